package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A replica that has fallen out of the others' caches needs a snapshot of the state. A snapshot holds only what is
// committed, so any replica can send it, and no change of leader makes it useless. The replica that needs one therefore
// chooses the sender, and names it in its peer statuses. Package upkeep moves the bytes.

const (
	// A source is expected to encode and to send the state at least this fast, and is given up for the next if it does not.
	encodedBytesPerSecond = 100 << 20
	sentBytesPerSecond    = 40 << 20
	// mostSlowSources is how many are given up for being slow. At most two replicas are broken, so if a third is slow too the
	// cause is this replica's own link, and starting again would only lose what has arrived.
	mostSlowSources = 2
	// slowEncoding is the further time that those later sources get before their first chunk.
	slowEncoding = 500 * time.Millisecond
)

// Snapshots decides who sends a snapshot to whom.
type Snapshots struct {
	*Node
	request snapshotRequest
}

// snapshotRequest is a replica's wish for a snapshot. It is zero while there is none.
type snapshotRequest struct {
	after    wire.Position // The snapshot must reach this far, which is where the leader's cache starts.
	source   wire.NodeID
	arriving bool // The source has sent something.
	// creditUntil moves on with what the source delivers. It is given up once that is an election timeout in the past.
	creditUntil time.Duration
	tried       []wire.NodeID // In this round of the peers.
	givenUp     int
}

// Sender is the node from which this one takes a snapshot, or 0.
func (s *Snapshots) Sender() wire.NodeID {
	if r, isRelay := s.role.(*copier); isRelay {
		return cmp.Or(r.newsFrom, r.uplink.Source())
	}
	source, _ := s.asked()
	return source
}

// Arriving tells the node that its source has delivered more of a snapshot.
func (s *Snapshots) Arriving(bytes int) {
	r := &s.request
	// A few chunks are in flight at once, so over a long path each is worth a share of the round trip, whatever its size.
	earned := max(time.Duration(bytes)*time.Second/sentBytesPerSecond, s.judge.baseline.RoundTrip/4)
	r.creditUntil = min(r.creditUntil+earned, s.now)
	if r.givenUp >= mostSlowSources {
		r.creditUntil = s.now + s.timers.ElectionTimeout
	}
	r.arriving = true
	s.NoteDelivery(r.source)
}

// Installing tells the node that the whole snapshot has arrived, so the source is no longer to blame for the wait.
func (s *Snapshots) Installing() { s.request.creditUntil = s.now }

// expectsOne reports whether this replica waits for a snapshot that is likely to come. If its only source never sends
// one, another leader may be just what it needs.
func (s *Snapshots) expectsOne() bool {
	r := &s.request
	return r.source != 0 && (r.arriving || r.givenUp < mostSlowSources)
}

func (s *Snapshots) advance() {
	r := &s.request
	if r.after != 0 && (r.after <= s.log.Commit().End || s.Role() == wire.Leader) {
		*r = snapshotRequest{}
	}
	// The need may have come from a replica that is no use, and that alone could meet it. A lesser need then replaces it.
	needed := s.neededAfter()
	if r.after == 0 || needed != 0 && needed < r.after && !r.arriving {
		*r = snapshotRequest{after: needed}
	}
	sourceDelivers := r.source != 0 && s.now < r.creditUntil+s.timers.ElectionTimeout
	if r.after == 0 || sourceDelivers && !s.isDisputed(s.Roster.enrol(r.source)) {
		return
	}
	if r.source != 0 {
		r.tried = append(r.tried, r.source)
		r.givenUp++
	}
	r.source = 0
	r.arriving = false
	source := s.chooseSource()
	if source == nil {
		return
	}
	if len(r.tried) > 0 {
		s.board.Trace(notice.SnapshotSourceChanged)
	}
	r.source = source.id
	r.creditUntil = s.now + time.Duration(source.peerStatus.StateBytes)*time.Second/encodedBytesPerSecond
	if r.givenUp >= mostSlowSources {
		r.creditUntil += slowEncoding // Its state may have grown far beyond its checkpoint.
	}
	s.Roster.statusDueAt = s.now
}

// neededAfter is where the leader's cache starts if this log ends before that, and otherwise 0. While there is no
// leader it goes by the best log in touch, so that the transfer can run during the wait for an election.
func (s *Snapshots) neededAfter() wire.Position {
	f, following := s.role.(*follower)
	if !following {
		return 0
	}
	var needed wire.Position
	if s.Leader() != 0 {
		needed = f.report.SnapshotAfter
	} else if best := s.bestPeer(); best != nil && best.peerStatus.CacheStart > s.log.Last().End {
		needed = best.peerStatus.CacheStart
	}
	if needed <= s.log.Commit().End {
		return 0
	}
	return needed
}

// bestPeer is the peer in touch that is most likely to lead next, or nil.
func (s *Snapshots) bestPeer() (best *peer) {
	for _, p := range s.Roster.peers {
		if s.now < p.countsUntil && (best == nil || p.peerStatus.Outranks(&best.peerStatus.LogSummary)) {
			best = p
		}
	}
	return best
}

// chooseSource tries each peer that has enough of the log in turn. It prefers sound ones, then spares the leader,
// and then takes the nearest.
func (s *Snapshots) chooseSource() *peer {
	r := &s.request
	able := slices.DeleteFunc(slices.Clone(s.Roster.peers), func(p *peer) bool { return !s.canSend(p) })
	untried := slices.DeleteFunc(slices.Clone(able), func(p *peer) bool { return slices.Contains(r.tried, p.id) })
	if len(untried) == 0 {
		r.tried = nil
		untried = able
	}
	if len(untried) == 0 {
		return nil
	}
	rank := func(p *peer) int {
		switch {
		case !s.judge.sound(p):
			return 2
		case p.id == s.Leader():
			return 1
		}
		return 0
	}
	return slices.MinFunc(untried, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.link.RoundTrip(), b.link.RoundTrip()))
	})
}

func (s *Snapshots) canSend(p *peer) bool {
	if p.id == s.Leader() {
		return true // Even if its history has forked from this one. The snapshot then shows that, and this replica stops.
	}
	forked := s.Evidence.hasForkedFrom(&p.peerStatus.LogSummary) || s.isDisputed(p)
	return s.Roster.inTouch(p) && p.peerStatus.Commit.End >= s.request.after && !forked
}

// isDisputed reports whether a peer's committed log contradicts the leader's, or with no leader, that of any peer in touch.
// It may then hold a lost history, and a replica that took its snapshot would be stopped along with it.
func (s *Snapshots) isDisputed(p *peer) bool {
	leader := s.Leader()
	return slices.ContainsFunc(s.Roster.peers, func(other *peer) bool {
		judges := other.id == leader || leader == 0 && s.Roster.inTouch(other)
		return judges && p.peerStatus.HasForkedFrom(&other.peerStatus.LogSummary)
	})
}

// SnapshotWanted is a node that waits for a snapshot from this one.
type SnapshotWanted struct {
	Node  wire.NodeID
	After wire.Position // The snapshot must reach this far.
}

// Wanted lists the replicas that have chosen this node as their source, its relays that have fallen out of
// its cache, and those that ask for news.
func (s *Snapshots) Wanted() (wanted []SnapshotWanted) {
	for id, after := range s.tree.SnapshotsWanted {
		wanted = append(wanted, SnapshotWanted{Node: id, After: after})
	}
	for _, p := range s.Roster.peers {
		if p.peerStatus.SnapshotFrom == s.config.ID && s.Roster.heardWithin(p, s.timers.ElectionTimeout) {
			wanted = append(wanted, SnapshotWanted{Node: p.id, After: p.peerStatus.SnapshotAfter})
		}
	}
	return wanted
}
