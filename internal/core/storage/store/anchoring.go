package store

import "fmt"

// No checksum can tell damage to the last write from a write that a power cut tore. Only a second write, which begins once the first
// has landed, can. That is the anchor's: a disk that starts behind its anchor has been damaged or rolled back, and is Lost.
// A seal says as much, but it takes two syncs and seals take turns. Writes to the anchor take one, and overlap.
//
// See journal/decisions/writes/one-sync-commits.md.

// AnchorWritesInFlight is twice a replica's flushes, so that a frame seldom waits for one to end.
const AnchorWritesInFlight = 8

// anchoring is the state of the writes that raise the anchor over written frames.
type anchoring struct {
	asked    progress // The furthest that any has been begun for.
	inFlight int
}

// anchorSuffices reports whether the anchor alone would show the loss of what is written. Otherwise those frames wait for a seal.
func (s *Store) anchorSuffices() bool {
	if !s.limits.HasAnchor || s.newAnchorID != 0 || !s.StateSaved() || s.sealing.isLate {
		return false
	}
	return s.saved.mayAnchor(s.written.mark) && s.written.mark.Compare(s.saved.furthestHeld()) > 0
}

// anchorIsDue reports whether Advance will begin a write for all that is written.
func (s *Store) anchorIsDue() bool {
	a := &s.anchoring
	return s.written.bytes > max(a.asked.bytes, s.durable.bytes) && a.inFlight < AnchorWritesInFlight && s.anchorSuffices()
}

func (s *Store) startAnchoring() {
	if !s.anchorIsDue() {
		return
	}
	reach := s.written
	s.anchoring.asked = reach
	s.anchoring.inFlight++
	raise := func(devices Devices) (struct{}, error) { return struct{}{}, devices.raiseAnchor(reach.mark, 0)() }
	Start(s.jobs, JobAnchor, raise, func(_ struct{}, err error) {
		s.anchoring.inFlight--
		if err != nil {
			s.failure = fmt.Errorf("this replica can acknowledge nothing more: %w", err)
			return
		}
		s.durable = reach.orLater(s.durable) // A cut that followed these frames may have been sealed meanwhile.
	})
}
