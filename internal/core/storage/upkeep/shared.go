package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// shared is what every kind of upkeep works with. Its methods say what the disk holds.
type shared struct {
	config Config
	Parts
	now time.Duration

	knownBlanks knownBlanks
}

// settled is how far the log is both committed and on this disk. The live log's writes are done with that part.
func (s *shared) settled() wire.Position { return min(s.State.LogID.End, s.Store.Durable()) }

func (s *shared) fillable() wire.Position { return min(s.settled(), s.Store.Saved().Floor.End) }

func (s *shared) missing() store.Ranges { return s.Store.Manifest().Missing }

// HasGap reports whether any of the log that this replica should hold is missing.
func (s *shared) HasGap() bool { return len(s.missing()) > 0 }

// MissingBytes estimates how much is missing.
func (s *shared) MissingBytes() (total uint64) {
	for _, r := range s.missing() {
		total += uint64(r.Bytes(s.config.SegmentBytes))
	}
	return total + s.Rows.MissingBytes()
}

// LacksUnarchived reports whether this replica misses any of the log that rests on the replicas' disks alone: what the archive
// has yet to take, or is known to have damaged. Until it has that, it cannot stand in for a disk that was lost.
func (s *shared) LacksUnarchived() bool {
	if s.Rows.LacksUnarchived() {
		return true
	}
	missing := s.missing()
	if len(missing) == 0 || !s.config.HasArchive {
		return len(missing) > 0
	}
	isLacked := func(damage wire.Span) bool { return missing.Overlaps(store.WholeSegment(damage.From.Segment())) }
	return missing[len(missing)-1].To > s.State.Archived.Start() || slices.ContainsFunc(s.State.Scrub.Damaged, isLacked)
}

func (s *shared) isGivenUp(at wire.Position) bool { return s.State.GivenUp.Overlaps(at, at+1) }

// lacking is all that the disk should not be expected to hold.
func (s *shared) lacking() store.Ranges {
	lacking := s.missing()
	for _, span := range s.State.GivenUp {
		lacking = lacking.With(store.Range(span))
	}
	return lacking
}

// held is the parts of a segment that are not missing here.
func (s *shared) held(segment wire.Segment) store.Ranges {
	held := store.Ranges{store.WholeSegment(segment)}
	for _, gap := range s.lacking() {
		held = held.Without(gap)
	}
	return held
}

func (s *shared) holdings() store.Holdings {
	m := s.Store.Manifest()
	return store.Holdings{History: s.State.History, Key: m.Key, Missing: s.lacking(), Doubted: m.Doubted}
}

// turnOf is the replica that should read a segment back. It is the leader only if there is no other, since every append waits for that.
func (s *shared) turnOf(segment wire.Segment) wire.NodeID {
	replicas := append(s.Node.Roster.InTouch(), s.config.Node)
	if len(replicas) > 1 {
		replicas = slices.DeleteFunc(replicas, func(id wire.NodeID) bool { return id == s.Node.Leader() })
	}
	slices.Sort(replicas)
	return replicas[int(segment)%len(replicas)]
}
