package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// ErrChangeLater means that a membership change should be asked for again shortly, perhaps of another leader.
var ErrChangeLater = errors.New("another change is under way, or replicas are still catching up")

// Changes go one step at a time, each only once the last has committed and the leader has committed in its own term.
// A step adds or removes one seat, or begins or ends the sharing of one, so any two majorities of neighbouring
// memberships overlap. A leader never removes itself: it hands over first.
//
// In plain Raft, a majority that commits a change holds all that came before it. Here it may have gaps. So the voters
// change only when a majority of the next ones hold the log up to the last change, with no gap. Every later frame is
// on a majority of the present voters, and so within any majority of the next.

// AddMember proposes a new learner. The node must be Accepting. With mayFork it does not return ErrMayFork.
func (n *Node) AddMember(member wire.Member, mayFork bool) error {
	l, membership := n.role.(*leader), n.log.Membership()
	old, present := membership.Find(member.ID)
	switch {
	case present && old.Addr == member.Addr && old.Peer == member.Peer:
		return checkRepeated(membership, old, member)
	case present || slices.Contains(membership.Removed, member.ID):
		return fmt.Errorf("the ID %d has been used; a new replica needs a new ID", member.ID)
	case member.ID.IsRelay():
		return fmt.Errorf("the ID %d is a relay's, and a relay needs only to be started", member.ID)
	case len(membership.Members) >= wire.MaxMembers:
		return fmt.Errorf("a cluster has at most %d members", wire.MaxMembers)
	case member.Replaces != 0 && !membership.IsVoter(member.Replaces):
		return fmt.Errorf("replica %d is not a voter, so it cannot be replaced", member.Replaces)
	}
	member.Learner = true
	next := membership.With(member)
	if err := l.checkGrowth(next); err != nil && !mayFork {
		return err
	}
	return l.changeAsAsked(next, noCall, fmt.Sprintf("adding replica %d as a learner", member.ID))
}

// checkRepeated says why a request to add a replica that is already a member asks for something other than was done.
func checkRepeated(membership wire.Membership, old, asked wire.Member) error {
	replacing := old.Replaces
	if !membership.IsVoter(replacing) {
		replacing = 0
	}
	isDone := asked.Replaces == 0 || slices.Contains(membership.Removed, asked.Replaces)
	switch {
	case old.Kafka != cmp.Or(asked.Kafka, old.Kafka) || old.HTTP != cmp.Or(asked.HTTP, old.HTTP): // It may have told those itself.
		return fmt.Errorf("replica %d is already a member, with other addresses; to change them, restart it with a new config", old.ID)
	case replacing == asked.Replaces || replacing == 0 && isDone:
		return nil
	case replacing != 0:
		return fmt.Errorf("replica %d is already set to replace replica %d; to undo that, remove replica %d before it votes, "+
			"and give it a new ID", old.ID, replacing, old.ID)
	}
	return fmt.Errorf("replica %d is already a member, and replaces nobody; to be rid of replica %d, remove it", old.ID, asked.Replaces)
}

// RemoveMember proposes that a member leave. The node must be Accepting. With mayFork it does not return ErrMayFork.
// Every try of one call gives the same number for it.
func (n *Node) RemoveMember(id wire.NodeID, mayFork bool, call uint64) error {
	l, membership := n.role.(*leader), n.log.Membership()
	if _, present := membership.Find(id); !present {
		if slices.Contains(membership.Removed, id) {
			return nil
		}
		return fmt.Errorf("replica %d is not a member", id)
	}
	next := membership.Without(id)
	// Learners may be waiting to make the cluster grow once this voter has gone.
	if err := l.checkGrowth(next); err != nil && !mayFork && membership.IsVoter(id) {
		return err
	}
	return l.changeAsAsked(next, call, fmt.Sprintf("removing replica %d", id))
}

func (l *leader) changeAsAsked(next wire.Membership, call uint64, why string) error {
	if _, sharing := l.log.Membership().Heir(); sharing {
		return ErrChangeLater
	}
	return l.changeFor(call, next, why)
}

// advanceMembership takes the next step for a learner that has caught up. A step that cannot be taken now is tried again.
func (l *leader) advanceMembership() {
	l.dropOldRollCalls()
	membership := l.log.Membership()
	if heir, sharing := membership.Heir(); sharing {
		old := heir.Replaces
		heir.Replaces = 0
		_ = l.change(membership.Without(old).With(heir), fmt.Sprintf("removing replica %d in favour of %d", old, heir.ID))
		return
	}
	for _, member := range membership.Members {
		if !member.Learner || !l.healthy(l.progressOf(member.ID)) {
			continue
		}
		if member.Learner = false; !membership.IsVoter(member.Replaces) {
			member.Replaces = 0
		}
		if l.change(membership.With(member), fmt.Sprintf("giving replica %d a vote", member.ID)) == nil {
			return
		}
	}
	l.followMoves()
}

func (l *leader) changing() bool { return l.log.membershipEnd > l.log.Commit().End }

// noCall stands for the leader's own steps, which it asks for in every turn.
const noCall = 0

func (l *leader) change(next wire.Membership, why string) error {
	return l.changeFor(noCall, next, why)
}

func (l *leader) changeFor(call uint64, next wire.Membership, why string) error {
	if l.changing() {
		return ErrChangeLater
	}
	seats := next.Seats()
	if healthy := l.countSeats(seats, l.healthy); healthy < majority(len(seats)) {
		// Just after an election the voters may not be admitted yet. That passes, as a lag does, and silence may not.
		if l.countSeats(seats, l.audible) >= majority(len(seats)) {
			return ErrChangeLater
		}
		return fmt.Errorf("only %d of the %d voters that would remain are caught up and in touch, which is no majority",
			healthy, len(seats))
	}
	if !next.IsVoter(l.config.ID) {
		l.offerHandover("this replica is to be removed")
		return ErrChangeLater
	}
	if !slices.Equal(seats, l.log.seats) && l.countSeats(seats, l.inherited) < majority(len(seats)) {
		return ErrChangeLater
	}
	if raisesTolerance(l.log.seats, seats) && !l.allKnowOf(next) {
		return ErrChangeLater
	}
	if !slices.Equal(seats, l.log.seats) && l.countSeats(seats, l.writes) < majority(len(seats)) {
		return l.awaitWriters(seats)
	}
	if !slices.Equal(seats, l.log.seats) && l.countSeats(seats, l.isLevel) < majority(len(seats)) {
		return ErrChangeLater
	}
	if !slices.Equal(seats, l.log.seats) && !l.answerRollCall(call, seats) {
		return errRollCall
	}
	assert.That(l.established(), "a leader changes the members only once it has committed in its term")
	assert.That(max(len(seats)-len(l.log.seats), len(l.log.seats)-len(seats)) <= 1, "a change adds or removes at most one seat")
	l.rollCalls = nil
	l.board.Info(notice.MembershipChanged, "%s; the voters are now %v", why, next.Voters())
	commands, entries := []wire.Command{&next}, 0
	if l.EventsOfChange != nil {
		if events := l.EventsOfChange(&next); events != nil {
			commands, entries = append(commands, events), events.Batches[0].Batch.Count()
		}
	}
	l.Propose(commands, entries)
	l.reviseMembers()
	return nil
}

// rollCall is a round of heartbeats that began after a change of voters was asked for. All else that a leader knows of a voter
// may be from just before it went silent.
type rollCall struct {
	call      uint64      // It serves no other, since this one may have been abandoned long ago.
	seats     []wire.Seat // Of the change that began it.
	round     uint64
	expiresAt time.Duration
}

var errRollCall = fmt.Errorf("%w: a majority of the voters that would remain has yet to answer", ErrChangeLater)

// answerRollCall reports whether a majority of the seats have answered one, and begins one if need be.
func (l *leader) answerRollCall(call uint64, seats []wire.Seat) bool {
	at := slices.IndexFunc(l.rollCalls, func(roll rollCall) bool { return roll.call == call && l.now < roll.expiresAt })
	if at < 0 {
		at, l.heartbeatAt = len(l.rollCalls), l.now
		l.rollCalls = append(l.rollCalls, rollCall{call: call, seats: seats, round: l.round + 1, expiresAt: l.now + 2*l.timers.Grace})
	}
	hasAnswered := func(p *progress) bool { return p.id == l.config.ID || p.round >= l.rollCalls[at].round }
	return l.countSeats(seats, hasAnswered) >= majority(len(seats))
}

// dropOldRollCalls also forgets those whose change would now be refused, so that late answers do not serve a later try.
func (l *leader) dropOldRollCalls() {
	l.rollCalls = slices.DeleteFunc(l.rollCalls, func(roll rollCall) bool {
		return l.now >= roll.expiresAt || l.countSeats(roll.seats, l.audible) < majority(len(roll.seats))
	})
}

// countSeats counts the seats whose holders all pass the test.
func (l *leader) countSeats(seats []wire.Seat, test func(*progress) bool) (count int) {
	for _, seat := range seats {
		if test(l.progressOf(seat[0])) && test(l.progressOf(seat[1])) {
			count++
		}
	}
	return count
}

func (l *leader) audible(p *progress) bool {
	return p.id == l.config.ID || l.Roster.heardWithin(l.Roster.enrol(p.id), l.timers.ElectionTimeout)
}

// isLevel reports whether a member lacks at most the last moments' commits. A change takes effect at once, so every append
// would wait until a laggard that its majority needs had caught up.
func (l *leader) isLevel(p *progress) bool {
	return p.id == l.config.ID || p.match >= l.log.Commit().End || l.now-p.pace.levelAsOf < l.timers.Grace
}

// writes reports whether a member has room, and has lately synced a frame. One whose disk has hung goes on sending its status. A change
// takes effect before it commits, so if its majority rested on such a voter, nothing could commit it or undo it.
func (l *leader) writes(p *progress) bool {
	return l.hasRoom(p) && p.match > l.termStart && l.now-p.matchedAt < l.timers.Grace
}

func (l *leader) hasRoom(p *progress) bool {
	if p.id == l.config.ID {
		return !l.Conditions.DiskFull
	}
	return !l.Roster.enrol(p.id).peerStatus.DiskFull
}

// awaitWriters puts a change off. If the log has merely been quiet, it gives the voters a frame to write.
func (l *leader) awaitWriters(seats []wire.Seat) error {
	end := l.log.Last().End
	mayWrite := func(p *progress) bool { return l.writes(p) || l.hasRoom(p) && p.match == end }
	if l.countSeats(seats, mayWrite) >= majority(len(seats)) && l.storage.HasRoom(end) {
		l.Propose(nil, 0)
	}
	return fmt.Errorf("%w: no majority of the voters that would remain has room, and has lately written to its disks", ErrChangeLater)
}

// inherited reports whether a member holds everything up to the latest membership's frame.
func (l *leader) inherited(p *progress) bool {
	whole := l.whole()
	if p.id != l.config.ID {
		whole = l.Roster.enrol(p.id).peerStatus.Whole
	}
	return l.healthy(p) && whole >= l.log.membershipEnd
}

// whole is how far this replica has synced the committed log, or 0 if it has a gap that the archive does not cover.
func (n *Node) whole() wire.Position {
	if n.Conditions.LacksUnarchived {
		return 0
	}
	return min(n.log.Commit().End, n.storage.Durable())
}
