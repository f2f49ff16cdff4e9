package store

import (
	"errors"
	"fmt"
)

// No checksum can tell damage to the last write from a write that a power cut tore. Only a second write, which begins once the first
// has landed, can. So a written frame is anchored, by two small writes at once: a floor record, with which the directory itself shows
// damage, and the anchor, which also shows a rollback. Either device may then be bad, or both be damaged, and the loss is noticed.
// A seal says as much, but it takes two syncs and seals take turns. These take one, and overlap.
//
// See journal/decisions/writes/one-sync-commits.md.

// AnchorWritesInFlight is twice a replica's flushes, so that a frame seldom waits for one to end.
const AnchorWritesInFlight = 8

// anchoring is the state of those writes.
type anchoring struct {
	asked    progress // The furthest that any has been begun for.
	inFlight int

	hasSlots  bool // A seal has cleared the floor records' slots.
	isWriting [floorSlots]bool
	// kept is the slot with the furthest record that has landed, which a power cut must not tear. last is the latest to be taken.
	kept, last int
}

// takeSlot goes round them, so that one which is damaged is soon written again.
func (a *anchoring) takeSlot() int {
	for a.last = (a.last + 1) % floorSlots; a.isWriting[a.last] || a.last == a.kept; {
		a.last = (a.last + 1) % floorSlots
	}
	a.isWriting[a.last] = true
	return a.last
}

// anchorSuffices reports whether those writes would show the loss of what is written. Otherwise those frames wait for a seal.
func (s *Store) anchorSuffices() bool {
	if !s.anchoring.hasSlots || !s.saved.usesFloorSlots() || s.newAnchorID != 0 || !s.StateSaved() || s.sealing.isLate {
		return false
	}
	return s.saved.mayAnchor(s.written.mark) && s.written.mark.Compare(s.saved.furthestHeld()) > 0
}

// anchorIsDue reports whether Advance will begin to anchor all that is written.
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
	record, slot, salt := floorRecord{s.saved.Generation, reach.mark}, s.anchoring.takeSlot(), s.saved.Salt
	Start(s.jobs, JobAnchor, func(devices Devices) (struct{}, error) {
		anchored := devices.raiseAnchor(reach.mark, 0)
		recorded := record.write(devices.Disk, slot, salt)
		if err := anchored(); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, recorded
	}, func(_ struct{}, err error) { s.finishAnchoring(reach, slot, err) })
}

func (s *Store) finishAnchoring(reach progress, slot int, err error) {
	a := &s.anchoring
	a.inFlight, a.isWriting[slot] = a.inFlight-1, false
	switch {
	case errors.Is(err, ErrNoSpace): // The next seal covers those frames, or waits for room.
	case err != nil:
		s.failure = fmt.Errorf("the log could not be anchored, so this replica can acknowledge nothing more: %w", err)
	case reach.bytes > s.durable.bytes: // A later write may have landed first, or a cut of these frames been sealed.
		s.durable, a.kept = reach, slot
	}
}
