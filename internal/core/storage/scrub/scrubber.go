// Package scrub reads the archive back, has it mended while a good copy exists, and decides when an old disk may go.
//
// The leader keeps one small record, [wire.Scrub], and commits it to the log, so the next leader resumes from there.
// It hands the reading to its followers, many segments at a time.
//
//   - disks.go is the rules of that record: what each disk holds, what must be read back for it, and when it is disposable.
//   - leader.go chooses what to read. A disk's range goes at full speed, oldest first, since the fewest replicas hold that.
//     Two paced patrols cover all the rest. states.go guards the latest state.
//   - tasks.go gives out the orders, and worker.go carries them out.
//
// Nothing here holds up a replica or a change of members. Only the operator waits, for the word that a disk may go.
package scrub

import (
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Config is the scrubber's sizes and times.
type Config struct {
	Self         wire.NodeID
	HasArchive   bool
	SegmentBytes int
	ChunkBytes   int
	Retry        time.Duration // How long to wait for a peer before asking again.
	Pause        time.Duration // The patrols together read a chunk in this time, or more in a large archive.
}

// Parts are the other parts of the replica.
type Parts struct {
	// UploadRows returns the work of archiving the files that the present state names.
	UploadRows func() func(store.Devices) error

	Node   *raft.Node
	State  *state.State
	Jobs   *store.Jobs
	Board  *notice.Board
	Random *rand.Rand
	// Tell sends a body to a replica, which may be this one.
	Tell func(to wire.NodeID, body wire.Body)
	// NewReader makes a reader for one job, and Fetched takes the hash objects that it loaded.
	NewReader func() store.ArchiveReader
	Fetched   func(store.HashCache)
}

// replica is what the scrubber's sides share.
type replica struct {
	Config
	Parts
	now time.Duration
	// checkedRemovals is how many removals came before a reading of this disk that found all that is not archived sound.
	checkedRemovals int
}

// Scrubber is one replica's part in the scrub.
type Scrubber struct {
	replica *replica
	worker  worker
	leader  *leader // Nil unless this replica leads.

	told     wire.Kept
	toldTerm wire.Term
	toldAt   time.Duration
}

// New makes a replica's scrubber.
func New(config Config, parts Parts) *Scrubber {
	r := &replica{Config: config, Parts: parts}
	return &Scrubber{replica: r, worker: worker{replica: r}}
}

// SetTime tells the scrubber the time.
func (s *Scrubber) SetTime(now time.Duration) { s.replica.now = now }

// Advance does what is due, given what this replica's disk keeps, and after how many removals that has been checked. The state
// must have applied everything that is committed.
func (s *Scrubber) Advance(kept wire.Kept, checkedRemovals int) {
	r := s.replica
	if r.State.ArchiveID == 0 && !s.KeepsADisk() || r.Self.IsRelay() {
		return
	}
	r.checkedRemovals = checkedRemovals
	if !s.leads() && r.Node.Accepting() {
		s.leader = newLeader(r)
	}
	if r.State.ArchiveID != 0 {
		s.tellKept(kept)
	}
	if s.leads() {
		s.leader.advance()
	}
}

// KeepsADisk reports whether the log has yet to call some removed replica's disk disposable.
func (s *Scrubber) KeepsADisk() bool {
	log := s.replica.State
	return slices.ContainsFunc(log.Membership.Removed, func(id wire.NodeID) bool { return !slices.Contains(log.Scrub.Disposable, id) })
}

func (s *Scrubber) leads() bool {
	if node := s.replica.Node; s.leader != nil && (s.leader.term != node.Term() || node.Role() != wire.Leader) {
		s.leader = nil
	}
	return s.leader != nil
}

// tellKept goes on until the log agrees. A quiet log may not for long, since a drop is not worth a frame of its own.
func (s *Scrubber) tellKept(kept wire.Kept) {
	r := s.replica
	row := findDisk(r.State.Scrub.Disks, r.Self)
	if row != nil && row.Reported && row.Oldest == kept.Oldest || r.Node.Leader() == 0 {
		return
	}
	if kept != s.told || s.toldTerm != r.Node.Term() || r.now-s.toldAt >= r.Retry {
		s.told, s.toldTerm, s.toldAt = kept, r.Node.Term(), r.now
		r.Tell(r.Node.Leader(), &wire.Kept{Oldest: kept.Oldest, CheckedFrom: kept.CheckedFrom})
	}
}

// Receive handles the bodies that are the scrubber's, and ignores others.
func (s *Scrubber) Receive(from wire.NodeID, body wire.Body) {
	if from.IsRelay() {
		return
	}
	switch body := body.(type) {
	case *wire.ScrubOrder:
		s.worker.receive(from, *body)
	case *wire.ScrubReport:
		if s.leads() {
			s.leader.receiveReport(from, body)
		}
	case *wire.Kept:
		if s.leads() {
			s.leader.record.hear(from, *body)
		}
	}
}

// Suspect has the leader look into a segment in which this replica has met damage.
func (s *Scrubber) Suspect(segment wire.Segment) {
	if r := s.replica; r.Node.Leader() != 0 && !r.Self.IsRelay() {
		r.Tell(r.Node.Leader(), &wire.ScrubReport{Outcome: wire.ScrubDamaged, Damage: wire.Span(store.WholeSegment(segment))})
	}
}

// Record adds the scrubber's record, if that is due, to the commands about old segments that the leader is about to propose.
func (s *Scrubber) Record(commands []wire.Command) []wire.Command {
	if !s.leads() {
		return commands
	}
	return s.leader.addRecord(commands)
}

// Status is the committed record, with a leader's later progress in its patrols.
func (s *Scrubber) Status() wire.ArchiveStatus {
	log := s.replica.State
	status := wire.ArchiveStatus{Scrub: log.Scrub, Removed: log.Membership.Removed, Deleted: log.Deleted, Stall: s.worker.stall()}
	if s.leads() {
		status.Scrub.Patrols = s.leader.record.Patrols
	}
	return status
}
