package relay

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// This file has a source send the log once, however many relays it feeds. Its children in its own zone are a team. It deals the
// frames out among them, and each passes its share to the rest. The source alone decides who passes what, message by message, so
// nothing has to be agreed on or mended when a child comes or goes. See journal/decisions/reads/teams.md.

const (
	// teamsFormat is the first in which relays pass frames to each other.
	teamsFormat wire.Format = 9
	// dealtBytes bounds a message of several frames. Its passer sends the copies one after another, so small ones arrive sooner.
	dealtBytes = 32 << 10
	// teamWindows is the most of the usual windows that a member may have unacknowledged, since it takes nothing while one passer is late.
	teamWindows = 4
	// The windows for new frames and for a backlog are these parts of a tour or two of the log. New frames may queue behind a backlog.
	newsShare, backlogShare = 2, 8
	// These parts of the log may be sent past a shunned passer, and dealt again.
	spareShare, againShare = 4, 16
	// leastWindowBytes lets a member catch up while the log is quiet.
	leastWindowBytes = 256 << 10
	// quietShare is the part of a window that, in a tour or two, is too little to be worth the connections between members.
	quietShare = 256
	// mostToursShunned bounds how long a member is sent nothing by way of a passer that has failed it.
	mostToursShunned = 64
)

// team is the source's record of its dealing.
type team struct {
	tree    *Tree
	key     uint64     // Admits a member's messages to the others. It is 0 until there have been two members.
	members []*visitor // Scratch.

	recentBytes int // Halved in each tour.
	measuredTo  wire.Position
	// spareBytes is how much more it may itself send to members that shun their passer. In an overload many do, for no good reason.
	spareBytes int
	// againBytes is how much more it may deal again on mere suspicion. That costs the team as much as the first time, so on full links
	// each repeat would make another passer late.
	againBytes int
	halvedAt   time.Duration
}

// membership is one visitor's part in that.
type membership struct {
	// hands is what has been dealt to it and not yet taken, in order.
	hands []hand
	load  int // What it has lately had to send, beyond what the least loaded has.
	// Unless earlyAfter is 0, the frames from there to earlyLast have been dealt to it ahead of a gap, which begins at next.
	earlyAfter wire.Position
	earlyLast  wire.LogID
	// introduced is the members whose addresses it has been given since introducedAt.
	introduced   []wire.NodeID
	introducedAt time.Duration
}

// hand is one message's frames, on their way to one member.
type hand struct {
	after, last wire.LogID
	via         wire.NodeID // 0 if the source has sent it itself.
	dealtAt     time.Duration
}

// grudge keeps a member's frames away from one passer.
type grudge struct {
	against       wire.NodeID
	until, length time.Duration
}

func (m *team) mayJoin(v *visitor) bool {
	return m.tree.HasTeams() && m.tree.subscribed(v) && v.Zone == m.tree.config.Zone && !v.Distant
}

// keyFor is what a beacon says of the team.
func (m *team) keyFor(v *visitor) uint64 {
	if !m.mayJoin(v) {
		return 0
	}
	if m.key == 0 && slices.ContainsFunc(m.tree.visitors, func(other *visitor) bool { return other != v && m.mayJoin(other) }) {
		m.key = m.tree.random.Uint64() | 1
	}
	return m.key
}

func (m *team) has(v *visitor) bool {
	return v.Team != 0 && v.Team == m.key && m.mayJoin(v)
}

// hasGivenKeyTo reports whether a child has been given the key. What it lacks waits until it has shown that, however long a full link
// makes it take, and is then dealt together with what others lack.
func (m *team) hasGivenKeyTo(v *visitor) bool {
	return m.key != 0 && m.mayJoin(v)
}

// deal sends the members what they lack.
func (m *team) deal() {
	m.members = m.members[:0]
	var front wire.LogID
	for _, v := range m.tree.visitors {
		if m.has(v) && v.Taken.End >= m.tree.host.CacheStart() && !m.tree.host.Contradicts(v.Taken) {
			m.members = append(m.members, v)
			if v.closeGap(); v.reach().End >= front.End {
				front = v.reach()
			}
		}
	}
	if len(m.members) > 0 {
		m.measure()
		m.dealBacklogs(m.dealNews(front))
	}
}

// dealNews goes on from the furthest frame that has been dealt, at the pace of the fastest member, and returns how far it got.
//
// Late members are dealt these frames too, which costs the source nothing, and hold them. So a backlog does not grow, and any spare
// capacity clears it. If they had to overtake the log instead, the source would need room for it more than twice.
func (m *team) dealNews(front wire.LogID) wire.LogID {
	host := m.tree.host
	for front.End < host.Commit().End {
		var takers []*visitor
		mayGoOn := false
		for _, v := range m.members {
			if ahead := host.BytesBetween(v.Taken.End, front.End); ahead < teamWindows*m.tree.config.WindowBytes && (v.reach() == front || !v.hasGap()) {
				takers, mayGoOn = append(takers, v), mayGoOn || ahead < m.window(newsShare)
			}
		}
		if !mayGoOn {
			break
		}
		frames := host.FramesAfter(front, dealtBytes)
		if len(frames) == 0 {
			break
		}
		front = m.dealFrames(frames, takers)
	}
	return front
}

// dealBacklogs fills the gaps of late members. Those that have been sent the same go on together, and one such group at a time.
// The others get a trickle, so that they do not give the source up.
func (m *team) dealBacklogs(front wire.LogID) {
	t := m.tree
	var late []*visitor
	for _, v := range m.members {
		if v.next.End < front.End {
			late = append(late, v)
		}
	}
	for len(late) > 0 {
		slices.SortStableFunc(late, func(a, b *visitor) int { return cmp.Compare(a.next.End, b.next.End) })
		from, until, level := late[0].next, front.End, 0
		for ; level < len(late) && late[level].next == from; level++ {
			until = min(until, late[level].gapEnd(front))
		}
		if level < len(late) {
			until = min(until, late[level].next.End)
		}
		var frames []wire.Frame
		takers := m.takersAmong(late[:level], m.mayCatchUp(late[0], front))
		if len(takers) > 0 && from.End < until {
			frames = t.host.FramesAfter(from, min(dealtBytes, t.host.BytesBetween(from.End, until)))
		}
		if len(frames) == 0 {
			late = late[level:]
			continue
		}
		m.dealFrames(frames, takers)
		late = slices.DeleteFunc(late, func(v *visitor) bool { return v.next.End >= front.End })
	}
}

// mayCatchUp reports whether it is the turn of a late member's group. The one that lacks the least goes first, since it is the likeliest
// to have readers. But it waits for any that are only a little further behind, so that they go on together.
func (m *team) mayCatchUp(v *visitor, front wire.LogID) bool {
	var nearest *visitor
	awaitsTurn := func(other *visitor) bool { return other.next.End < front.End && !m.crawls(other) }
	for _, other := range m.members {
		if awaitsTurn(other) && (nearest == nil || other.next.End > nearest.next.End) {
			nearest = other
		}
	}
	if nearest == nil {
		return true
	}
	between := m.tree.host.BytesBetween
	isNear := func(other *visitor) bool {
		return between(other.next.End, nearest.next.End) <= max(between(nearest.next.End, nearest.gapEnd(front)), m.window(backlogShare))
	}
	goesFirst := func(other *visitor) bool { return awaitsTurn(other) && other.next.End < v.next.End && isNear(other) }
	return isNear(v) && !slices.ContainsFunc(m.members, goesFirst)
}

// takersAmong is those of a late group that are to be sent more now. They go at the pace of the fastest, and one is left out
// only if it is far behind that. Otherwise a full link would part them, as each one's window opened at another time.
//
// Newcomers wait for a moment, since a dead relay's children all come at once, and lack the same.
func (m *team) takersAmong(group []*visitor, hasTurn bool) (takers []*visitor) {
	t, mayGoOn := m.tree, false
	for _, v := range group {
		if ahead := t.host.BytesBetween(v.Taken.End, v.next.End); ahead < 2*m.window(newsShare) {
			takers = append(takers, v)
			isStarved := ahead == 0 && t.now-max(v.movedAt, v.startedAt) >= 2*t.visitPause()
			mayGoOn = mayGoOn || isStarved || hasTurn && ahead < m.window(backlogShare) && t.now-v.startedAt >= t.timers.Heartbeat/2
		}
	}
	if !mayGoOn {
		return nil
	}
	return takers
}

// window is a fraction of a second of the log, whatever its rate. A backlog that was sent at once would hold up all else on the link for
// seconds. Relays would then leave, and each be sent its backlog again elsewhere.
func (m *team) window(share int) int {
	usual := m.tree.config.WindowBytes
	return min(max(m.recentBytes/share, min(usual, leastWindowBytes)), teamWindows*usual/2)
}

// crawls reports whether a member has long failed to take what it was sent.
func (m *team) crawls(v *visitor) bool {
	return v.Taken.End < v.next.End && len(v.hands) > 0 && m.tree.now-v.hands[0].dealtAt > 2*m.tree.timers.ElectionTimeout
}

// dealFrames returns where they end.
func (m *team) dealFrames(frames []wire.Frame, takers []*visitor) wire.LogID {
	after, last := frames[0].After(), frames[len(frames)-1].LogID()
	for _, v := range takers {
		at, _ := v.findHand(last.End)
		v.hands = slices.Insert(v.hands, at, hand{after: after, last: last})
		switch {
		case v.next == after:
			v.next = last
			v.closeGap()
		case v.hasGap():
			v.earlyLast = last
		default:
			v.earlyAfter, v.earlyLast = after.End, last
		}
	}
	m.route(frames, takers, m.recentBytes > m.tree.config.WindowBytes/quietShare)
	return last
}

func (v *visitor) hasGap() bool { return v.earlyAfter != 0 }

// closeGap notes whether a member has now been sent all that comes before its early frames.
func (v *visitor) closeGap() {
	if v.hasGap() && v.next.End >= v.earlyAfter {
		if v.earlyAfter = 0; v.earlyLast.End > v.next.End {
			v.next = v.earlyLast
		}
	}
}

// reach is the end of the furthest frame that a member has been dealt.
func (v *visitor) reach() wire.LogID {
	if v.hasGap() {
		return v.earlyLast
	}
	return v.next
}

// gapEnd is where a late member's backlog ends.
func (v *visitor) gapEnd(front wire.LogID) wire.Position { return cmp.Or(v.earlyAfter, front.End) }

// route sends frames to the members that have a hand of them: by way of one, if they may be passed.
func (m *team) route(frames []wire.Frame, takers []*visitor, mayPass bool) {
	after, last := frames[0].After(), frames[len(frames)-1].LogID()
	var passer *visitor
	if mayPass && len(takers) > 1 {
		passer = m.choosePasser(takers)
	}
	bytes := m.tree.host.BytesBetween(after.End, last.End)
	var passTo []wire.Contact
	for _, v := range takers {
		dealt := v.handEnding(last.End)
		if dealt.via, dealt.dealtAt = 0, m.tree.now; v == passer {
			continue
		}
		if passer == nil {
			m.sendFrames(v, after, frames, nil)
		} else if m.shuns(v, passer) && m.spareBytes >= bytes {
			m.spareBytes -= bytes
			m.sendFrames(v, after, frames, nil)
		} else {
			dealt.via, passTo = passer.Self.ID, append(passTo, m.introduce(v, passer))
		}
	}
	if passer != nil {
		m.sendFrames(passer, after, frames, passTo)
		m.charge(takers, passer, bytes, len(passTo))
	}
}

// handEnding is nil if the member has no such hand.
func (v *visitor) handEnding(end wire.Position) *hand {
	at, found := v.findHand(end)
	if !found {
		return nil
	}
	return &v.hands[at]
}

func (v *visitor) findHand(end wire.Position) (at int, found bool) {
	return slices.BinarySearchFunc(v.hands, end, func(h hand, end wire.Position) int { return cmp.Compare(h.last.End, end) })
}

func (m *team) sendFrames(v *visitor, after wire.LogID, frames []wire.Frame, passTo []wire.Contact) {
	message := &wire.Replicate{Attempt: v.Attempt, After: after, Proof: m.tree.host.CommitProof(), Frames: frames, PassTo: passTo}
	if v.Distant {
		v.strand = (v.strand + 1) % wire.MaxStrands
		message.Strand = v.strand
	}
	m.tree.host.SendTo(v.Self.ID, v.incarnation, message)
}

// measure counts what has been committed since it last did.
func (m *team) measure() {
	t := m.tree
	if tours := (t.now - m.halvedAt) / t.tourPause(); tours > 0 {
		m.recentBytes, m.halvedAt = m.recentBytes>>tours, t.now
	}
	commit := t.host.Commit().End
	if m.measuredTo >= t.host.CacheStart() && m.measuredTo != 0 {
		bytes := t.host.BytesBetween(m.measuredTo, commit)
		m.recentBytes += bytes
		m.spareBytes = min(m.spareBytes+bytes/spareShare, max(m.window(backlogShare), bytes))
		m.againBytes = min(m.againBytes+bytes/againShare, m.window(backlogShare))
	}
	m.measuredTo = commit
}

// choosePasser takes the least loaded of those that seem sound. It takes one even if none does: in an overload all seem slow, and
// the source could least of all afford to send to each. A late member's frames queue behind its backlog, so it is spared if few are late.
func (m *team) choosePasser(takers []*visitor) (passer *visitor) {
	passerIsSound, late := false, 0
	for _, v := range takers {
		if v.hasGap() {
			late++
		}
	}
	for _, v := range takers {
		shunned := 0
		for _, other := range takers {
			if m.shuns(other, v) {
				shunned++
			}
		}
		isSound := 2*shunned < len(takers)-1 && !m.isSilent(v) && (!v.hasGap() || 3*late > len(takers))
		if passer == nil || isSound && !passerIsSound || isSound == passerIsSound && v.load < passer.load {
			passer, passerIsSound = v, isSound
		}
	}
	return passer
}

// charge evens out what the members send. One that feeds relays of its own sends them every byte once.
func (m *team) charge(takers []*visitor, passer *visitor, bytes, copies int) {
	least := passer.load
	passer.load += bytes * copies
	for _, v := range takers {
		if v.weight() > 1 {
			v.load += bytes
		}
		v.load = min(max(v.load-least, 0), m.tree.config.WindowBytes+bytes*len(takers))
	}
}

// introduce leaves out an address that the passer has lately been given.
func (m *team) introduce(v, passer *visitor) wire.Contact {
	if m.tree.now-passer.introducedAt > m.tree.tourPause() {
		passer.introduced, passer.introducedAt = passer.introduced[:0], m.tree.now
	}
	if slices.Contains(passer.introduced, v.Self.ID) {
		return wire.Contact{ID: v.Self.ID}
	}
	passer.introduced = append(passer.introduced, v.Self.ID)
	return v.contact()
}

// isSilent reports whether a child has gone, or missed a visit.
func (m *team) isSilent(v *visitor) bool {
	return v == nil || !m.tree.isChild(v) || m.tree.now-v.heardAt > m.tree.visitPause()+m.tree.timers.Heartbeat
}

func (m *team) shuns(v, passer *visitor) bool {
	return slices.ContainsFunc(v.grudges, func(g grudge) bool { return g.against == passer.Self.ID && m.tree.now < g.until })
}

// settle forgets the hands that a member has taken. If the next is overdue, all that its passer owes is dealt again.
func (m *team) settle(v *visitor) {
	for len(v.hands) > 0 && v.hands[0].last.End <= v.Taken.End {
		v.hands = v.hands[1:]
	}
	if len(v.hands) == 0 || v.hands[0].via == 0 || v.hands[0].after.End > v.Taken.End || !m.isOverdue(v) {
		return
	}
	late := v.hands[0]
	for _, other := range m.awaiting(late) {
		if other == v || other.heardAt-late.dealtAt > m.tree.timers.Heartbeat/2 {
			m.bearGrudge(other, late.via)
		}
	}
	for i := range v.hands {
		owed := v.hands[i]
		if owed.via != late.via {
			continue
		}
		var frames []wire.Frame
		if owed.after.End >= m.tree.host.CacheStart() {
			frames = m.tree.host.FramesAfter(owed.after, m.tree.host.BytesBetween(owed.after.End, owed.last.End))
		}
		if len(frames) == 0 {
			v.hands[i].via = 0 // The next probe has the member start again.
		} else {
			m.tree.board.Trace(notice.FramesDealtAgain)
			m.againBytes = max(m.againBytes-m.tree.host.BytesBetween(owed.after.End, owed.last.End), -m.window(backlogShare))
			m.route(frames, m.awaiting(owed), true)
		}
	}
}

// awaiting lists the children that are not known to have got a hand from its passer.
func (m *team) awaiting(owed hand) (children []*visitor) {
	for _, v := range m.tree.visitors {
		if same := v.handEnding(owed.last.End); same != nil && *same == owed && m.tree.subscribed(v) {
			children = append(children, v)
		}
	}
	return children
}

// isOverdue judges a member's first hand by a later one that has overtaken it, and not by the clock alone. When a link is full
// all are late, and to send them again would fill it more.
func (m *team) isOverdue(v *visitor) bool {
	const slowestByte = 100 * time.Nanosecond
	first := v.hands[0]
	waited := m.tree.now - first.dealtAt
	if waited < 3*m.tree.timers.Heartbeat/2 {
		return false
	}
	passer, later := m.tree.visitor(first.via), v.handEnding(v.Beyond)
	isOvertaken := later != nil && waited > 3*m.tree.timers.Heartbeat/2+2*(m.tree.now-later.dealtAt)
	if m.againBytes > 0 && (isOvertaken || v.probeOwed && m.isSilent(passer)) {
		return true
	}
	sending := time.Duration(len(m.members)*m.tree.host.BytesBetween(first.after.End, first.last.End)) * slowestByte
	return v.probeOwed && (passer == nil || !m.tree.isChild(passer)) || m.tree.now-max(v.movedAt, first.dealtAt) > m.tree.timers.ElectionTimeout+sending
}

// bearGrudge lasts longer each time, since each new try of a bad passer holds the member up. It takes the place of the oldest if a
// third of the team would be shunned: the rest could not pass everything on, and would be shunned in turn.
func (m *team) bearGrudge(v *visitor, passer wire.NodeID) {
	v.grudges = slices.DeleteFunc(v.grudges, func(g grudge) bool { return m.tree.now > g.until+4*g.length })
	at := slices.IndexFunc(v.grudges, func(g grudge) bool { return g.against == passer })
	if at < 0 {
		v.grudges = v.grudges[max(len(v.grudges)+1-max(len(m.members)/3, 1), 0):]
		at, v.grudges = len(v.grudges), append(v.grudges, grudge{against: passer, length: m.tree.tourPause()})
	} else {
		v.grudges[at].length = min(4*v.grudges[at].length, mostToursShunned*m.tree.tourPause())
	}
	v.grudges[at].until = m.tree.now + v.grudges[at].length
}

// sentItself is how far the source has itself sent a visitor all that it lacks.
func (v *visitor) sentItself() wire.LogID {
	if at := slices.IndexFunc(v.hands, func(h hand) bool { return h.via != 0 }); at >= 0 && v.hands[at].after.End < v.next.End {
		return v.hands[at].after
	}
	return v.next
}
