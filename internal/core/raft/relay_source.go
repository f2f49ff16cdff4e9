package raft

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// relaysPerSource is how many relays each follower is meant to supply, and then each relay.
const relaysPerSource = 4

// TopRelays are those that the followers are meant to supply. Only they get the proxies' copies of bundles, which spare the
// followers' links. The rest get whole frames from a relay above them, so that no node sends more as relays are added.
func TopRelays(relays []wire.Member, members int) []wire.Member {
	return relays[:min(len(relays), relaysPerSource*max(1, members-1))]
}

// sourcing is a relay's choice of source. Every relay works out the same tree from the same lists, so they spread out
// without a word to one another. A relay follows only one with a lower ID, so there can be no loop.
type sourcing struct {
	source    wire.NodeID
	caller    wire.NodeID // The last replica to call on this relay, or 0.
	prospects map[wire.NodeID]prospect
	tourAt    time.Duration // When next to visit everyone.
	rethinkAt time.Duration // When next to see whether a better source has turned up.
	sparedAt  time.Duration // When it last had a source other than the leader in view.

	// When the source last gave frames, and an answer for readers, or else owed none.
	suppliedAt, confirmedAt time.Duration

	partArrivedAt time.Duration // When more of a long message last came from the source.
	// slowSources counts the sources that were left in the middle of a message. It is forgotten after slowUntil.
	slowSources int
	slowUntil   time.Duration
}

// prospect is what a node that might be a source last said.
type prospect struct {
	leader wire.NodeID // 0 if it has nothing to offer.
	commit wire.Position
	// steadyAt is when it will have been in touch and level for a while. Until then it is only a last resort.
	steadyAt     time.Duration
	shunnedUntil time.Duration
}

func (n *Node) tourPause() time.Duration { return 10 * n.timers.Heartbeat }

func (r *relay) noteProspect(from *peer, envelope *wire.Envelope, beacon *wire.Beacon) {
	known := r.prospects[from.id]
	if beacon.Behind || !r.inTouch(from) {
		known.steadyAt = r.now + 3*r.tourPause()/2
	}
	from.boot, from.heardAt, from.touchUntil = envelope.FromBoot, r.now, r.now+5*r.tourPause()/2
	if from.id == r.source {
		from.touchUntil = r.now + r.timers.ElectionTimeout
	}
	known.leader, known.commit = 0, beacon.Commit.End
	if envelope.Standing == wire.Proven {
		known.leader = beacon.Leader
	}
	r.prospects[from.id] = known
}

// reviseProspects has the relay visit the members, the seeds in case those have all changed, and the relays that it
// might follow. While no replica is any use, that is all of those before it.
func (r *relay) reviseProspects() {
	wanted := slices.Concat(r.config.Seeds, []wire.NodeID{r.source, r.caller, r.config.Follow, r.planned()})
	for _, member := range r.Members() {
		wanted = append(wanted, member.ID)
	}
	if len(r.fitReplicas()) == 0 {
		for _, other := range r.relays[:r.rank()] {
			wanted = append(wanted, other.ID)
		}
	}
	wanted = slices.DeleteFunc(wanted, func(id wire.NodeID) bool { return id == 0 || slices.Contains(r.Removed(), id) })
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return !slices.Contains(wanted, p.id) })
	for _, id := range wanted {
		r.enrol(id)
	}
	for _, id := range slices.Sorted(maps.Keys(r.prospects)) {
		if r.find(id) == nil {
			delete(r.prospects, id)
		}
	}
}

// rank counts the relays before this one.
func (r *relay) rank() int {
	at, _ := findMember(r.relays, r.config.ID)
	return at
}

func (r *relay) fit(id wire.NodeID) bool {
	p, known := r.find(id), r.prospects[id]
	return p != nil && r.inTouch(p) && known.leader != 0 && r.now >= known.shunnedUntil
}

func (r *relay) leads(id wire.NodeID) bool { return r.prospects[id].leader == id }

// fitReplicas lists, in order, those other than the leader that would do as a source.
func (r *relay) fitReplicas() (ids []wire.NodeID) {
	for _, p := range r.peers {
		if !p.id.IsRelay() && r.fit(p.id) && !r.leads(p.id) {
			ids = append(ids, p.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// planned is the relay above this one in the tree, or 0 if that is a replica.
func (r *relay) planned() wire.NodeID {
	if beyond := r.rank() - relaysPerSource*max(1, len(r.fitReplicas())); beyond >= 0 {
		return r.relays[beyond/relaysPerSource].ID
	}
	return 0
}

// best is the source to have, or 0 if none is fit. The leader is the last resort, and only after a wait for another.
func (r *relay) best() wire.NodeID {
	choices := []wire.NodeID{r.config.Follow, r.planned()}
	followers := r.fitReplicas()
	for i := range followers {
		follower := followers[(r.rank()+i)%len(followers)]
		if r.now >= r.prospects[follower].steadyAt {
			choices = append(choices, follower)
		}
	}
	choices = append(choices, r.source)
	for _, p := range r.peers {
		choices = append(choices, p.id)
	}
	if at := slices.IndexFunc(choices, func(id wire.NodeID) bool { return r.fit(id) && !r.leads(id) }); at >= 0 {
		r.sparedAt = r.now
		return choices[at]
	}
	if at := slices.IndexFunc(choices, r.fit); at >= 0 && r.now-r.sparedAt > r.timers.ElectionTimeout+r.tourPause() {
		return choices[at]
	}
	return 0
}

func (r *relay) chooseSource() {
	willSoonHaveRoom := r.Conditions.Rationed && !r.Conditions.DiskHung
	if !r.storage.HasRoom(r.log.Last().End) && !willSoonHaveRoom {
		r.follow(0)
		return
	}
	r.judgeSource()
	// A relay that is catching up does not move for the sake of the tree, since it would start its snapshot again.
	if r.fit(r.source) && !r.leads(r.source) && (r.now < r.rethinkAt || r.leader() == 0) {
		r.sparedAt = r.now
		return
	}
	r.rethinkAt = r.now + r.tourPause()
	if best := r.best(); best != 0 {
		r.follow(best)
	} else if source := r.find(r.source); source == nil || !r.inTouch(source) {
		r.follow(0)
	}
}

// judgeSource shuns for a while a source that says all is well, and yet sends no frames or no answers.
func (r *relay) judgeSource() {
	excused := !r.fit(r.source) || r.isGateway()
	if excused || r.beacon.Commit.End <= r.log.Commit().End {
		r.suppliedAt = r.now
	}
	if excused || r.reads.answered >= r.reads.wanted {
		r.confirmedAt = r.now
	}
	waited, patience := r.now-min(r.suppliedAt, r.confirmedAt), 2*r.timers.Patience
	if waited <= patience {
		return
	}
	if r.now-r.partArrivedAt < r.timers.Patience && r.waitsForSlowSource(waited, patience) {
		return
	}
	r.prospects[r.source] = prospect{shunnedUntil: r.now + 3*r.timers.Patience}
}

// waitsForSlowSource decides about a source whose message is late, but still arriving. The first is left at once, since
// the slow link may be its own. If the next is slow too, the link is probably this relay's, and each move would only
// start the same transfer again beside the abandoned one. So each further source gets many times as long.
func (r *relay) waitsForSlowSource(waited, patience time.Duration) bool {
	const growth, mostSlowSources, memory = 16, 2, time.Minute
	if r.now > r.slowUntil {
		r.slowSources = 0
	}
	r.slowUntil = r.now + memory
	for range r.slowSources {
		patience *= growth
	}
	if waited <= patience {
		return true
	}
	r.slowSources = min(r.slowSources+1, mostSlowSources)
	return false
}

func (r *relay) follow(source wire.NodeID) {
	if source == r.source {
		return
	}
	if old := r.find(r.source); old != nil {
		old.owedPulse = true
	}
	r.chased = debt{}
	r.early = earlyFrames{}
	r.beacon.Commit = wire.Tip{}
	if source != 0 {
		if r.isGateway() {
			r.board.Info(notice.SourceFound, "taking news of the cluster from node %d", source)
		} else {
			r.board.Info(notice.SourceFound, "copying the log from node %d", source)
		}
		p := r.find(source)
		p.touchUntil = min(p.touchUntil, r.now+2*r.timers.ElectionTimeout)
	}
	r.source, r.attempt, r.visitAt = source, r.attempt+1, r.now
	r.suppliedAt, r.confirmedAt = r.now, r.now
	r.partArrivedAt = 0
	r.reads.askAgain()
}
