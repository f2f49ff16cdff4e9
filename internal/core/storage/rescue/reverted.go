package rescue

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A leader that was reverted with its memory seals two frames under one mark, so two survivors' logs can differ though their
// terms agree. Only digests show that.

// firstOtherFrame finds where the survivor, whose checkpoint is given, has another frame of the same term than a seed. It goes
// by the latest frames with entries, whose digests a seed of any version has. checkSameLog compares the rest.
func (s survivor) firstOtherFrame(checkpoint, seed *state.State) (start wire.Position, found bool) {
	digests := map[wire.Position]uint32{}
	for _, p := range checkpoint.Whole.LoosePointers() {
		digests[p.At] = p.Digest
	}
	for _, frame := range s.Frames {
		digests[frame.Address()] = frame.Checksum()
	}
	latest := seed.Whole.LoosePointers()
	at := slices.IndexFunc(latest, func(p index.Pointer) bool {
		digest, isKnown := digests[p.At]
		return isKnown && digest != p.Digest && s.own.TermStarts.TermStartBefore(p.At) == seed.History.TermStartBefore(p.At)
	})
	if at < 0 {
		return 0, false
	}
	return latest[at].At - wire.StampBytes, true
}

// checkOtherFrame decides on a survivor that has another frame than the seed under one mark.
func (s *Seed) checkOtherFrame(survey *store.Survey, start wire.Position, isLonger bool) error {
	// A holder was among those that the seed was made from, so its log has been weighed already.
	isHolder := slices.ContainsFunc(s.holders, func(h holder) bool { return h.node == survey.Manifest.Node })
	// Damage can leave the commit position short of what the manifest still knows.
	isSure := !survey.Doubted().Overlaps(store.Range{From: start, To: start + 1})
	switch {
	case start < survey.Commit || isSure:
		return fmt.Errorf("the data directory has another frame at %v than the seed, and knows it to be committed. Make the "+
			"seed here instead, with `tideline force-restart`, and do not empty this directory", start)
	case isLonger && !isHolder:
		return fmt.Errorf("the data directory has another frame at %v than the seed, and a longer log. If this is the replica "+
			"that was reverted, move the directory away. See 'Two frames under one mark' in the runbook", start)
	}
	return nil
}

// weighDoubt reports whether a survivor's frame may be the log's. One that it holds in doubt beneath a snapshot is checked
// by the digest in that snapshot's index. If the index cannot be read there, the frame is taken, and its entries are listed.
func (s *Salvage) weighDoubt(found copyOf, survivors []survivor) bool {
	frame := found.frame
	if isRight, isKnown := s.checkDoubt(found, survivors); isKnown {
		return isRight
	}
	if frame.Entries() == 0 {
		s.EmptyInDoubt++
	} else if last := len(s.InDoubt) - 1; last >= 0 && s.InDoubt[last].To == frame.FirstIndex() {
		s.InDoubt[last].To = frame.EndIndex()
	} else {
		s.InDoubt = append(s.InDoubt, Entries{frame.FirstIndex(), frame.EndIndex()})
	}
	return true
}

// reportSeams lists the entries that a frame in doubt has displaced, and does not number as its own.
func (s *Salvage) reportSeams(seams []seam) {
	for _, seam := range seams {
		entries := Entries{min(seam.before, seam.after), max(seam.before, seam.after)}
		s.InDoubt = append(s.InDoubt, entries)
		s.damaged("the frames that meet at %v are of two logs, and disagree on the entries from index %d before index %d. One stands "+
			"in for a frame that is lost. Add another survivor with --with, or leave out the one that was reverted", seam.at, entries.From, entries.To)
	}
}

// isInDoubt reports whether a survivor's frame lies beneath the state that the log goes on from, and is not known to be
// committed. That state may be the survivor's own snapshot, or may come from another survivor or the archive.
func (s *Salvage) isInDoubt(found copyOf) bool {
	place := placeOf(found.frame)
	return found.from.Manifest.Doubted.Overlaps(place) || place.From < s.replayed && found.from.Doubted().Overlaps(place)
}

// checkDoubt reports whether a survivor's frame is the log's. That is not known of one in doubt whose index block cannot be read.
// Of a frame without entries, the index can show only that it is wrong.
func (s *Salvage) checkDoubt(found copyOf, survivors []survivor) (isRight, isKnown bool) {
	frame := found.frame
	isUnproven := s.unproven.Overlaps(placeOf(frame))
	if !s.isInDoubt(found) && !isUnproven || isConfirmed(frame, survivors) {
		return true, true
	}
	if isUnproven {
		return false, false // The index was made from this very frame.
	}
	if start := s.origins.start; !start.Digest.IsZero() && frame.End() == start.End && frame.Digest() != start.Digest {
		return false, true
	}
	return s.askIndex(frame, survivors)
}

// askIndex is checkDoubt for any frame.
func (s *Salvage) askIndex(frame wire.Frame, survivors []survivor) (isRight, isKnown bool) {
	next, err := s.pointerTo(frame.FirstIndex(), survivors)
	switch {
	case err != nil:
		return false, false
	case frame.Entries() > 0:
		return next.At == frame.Address() && next.Digest == frame.Checksum(), true
	case next.At != 0 && next.At < frame.End():
		return false, true
	case s.State.Rescues.Rewind(frame.FirstIndex()) == 0:
		return false, false
	}
	previous, err := s.pointerTo(s.State.Rescues.Rewind(frame.FirstIndex())-1, survivors)
	return false, err == nil && (previous.At == 0 || previous.At > frame.Start())
}

// pointerTo finds the frame that has an entry. It is zero if the log has no such entry.
func (s *Salvage) pointerTo(entry wire.Index, survivors []survivor) (found index.Pointer, err error) {
	err = s.State.Whole.Walk(index.Walk{
		Source: survivorDisks(survivors),
		Wanted: func(end index.Place) bool { return end.Index > entry },
		Visit: func(p index.Pointer) bool {
			found = p
			return false
		},
	})
	return found, err
}

// isConfirmed reports whether some survivor has that very frame, and knows it to be committed.
func isConfirmed(frame wire.Frame, survivors []survivor) bool {
	return slices.ContainsFunc(survivors, func(s survivor) bool { return !s.doubts(frame.Start()) && s.has(frame) })
}

// segmentToArchive returns no frames if the survivors lack a part of a segment, or have one that is known to be wrong. isShown says
// that it is known to be right. In the archive nothing would show that a frame had been in doubt, and a wrong object would keep
// the true one from being put back.
func (s *shelf) segmentToArchive(salvage *Salvage, survivors []survivor, segment wire.Segment) (_ []wire.Frame, isShown bool, _ error) {
	log := salvage.State
	isShown = (segment+1).Start() <= salvage.committed() && salvage.lastUntied() == 0
	frames, err := wholeSegment(survivors, segment, func(found copyOf) bool {
		if !log.History.Holds(found.frame) || len(survivors) > 1 && isOverruled(found.frame, survivors) {
			return false
		}
		// A survivor of the other side of a fork has no doubt of its frames.
		if isRight, isKnown := salvage.askIndex(found.frame, survivors); isKnown && !isRight {
			return false
		}
		isRight, isKnown := salvage.checkDoubt(found, survivors)
		isShown = isShown && isKnown && salvage.isTied(found, survivors)
		return isRight || !isKnown
	})
	if frames == nil {
		return nil, false, err
	}
	if amended, found := log.Hashes.AmendmentOf(segment); found {
		frames = asAmended(log, amended, frames)
		return frames, frames != nil, nil
	}
	hash := store.HashOfSegment(frames)
	if log.Hashes.Covers(segment) {
		reader := store.ArchiveReader{History: log.History, Hashes: log.Hashes}
		switch recorded, err := reader.SegmentHash(s.archive, segment); {
		case err == nil && recorded == hash:
			return frames, true, nil
		case !errors.Is(err, store.ErrDamaged):
			return nil, false, err
		}
	}
	// An upload that was cut short has left its block list, which goes first.
	if list := store.HashesName(log.History, hashtree.Above(segment, 0)); !isShown && s.has(list) {
		isShown, err = s.hashesTo(list, hash)
	}
	if isShown && err == nil {
		isShown, err = s.fitsItsNeighbours(log, frames)
	}
	return frames, isShown, err
}

// asAmended blanks a survivor's frames, which may be from before an erasure. It gives none unless they then have the amendment's hash.
// That is from the latest round, unless its search had yet to end.
func asAmended(log *state.State, amended wire.Amendment, frames []wire.Frame) []wire.Frame {
	erasures := &log.Cleaning.Erasures
	for _, count := range []uint64{erasures.Blanking.Due, erasures.Blanking.Begun} {
		if blanked, err := erasures.BlanksUpTo(count).ApplyAll(frames); err == nil && store.HashOfSegment(blanked) == amended.Actual {
			return blanked
		}
	}
	return nil
}

// fitsItsNeighbours is false if a segment's frames are not linked to a whole object beside them, as after a fork within a term.
func (s *shelf) fitsItsNeighbours(log *state.State, frames []wire.Frame) (bool, error) {
	first, last := frames[0], frames[len(frames)-1]
	for _, neighbour := range []wire.Segment{first.Start().Segment() - 1, last.End().Segment()} {
		if !s.hasSegment(neighbour) {
			continue
		}
		theirs, err := s.readSegment(neighbour, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return false, err
		}
		for _, frame := range theirs {
			if frame.End() == first.Start() && !first.Follows(frame.Tip()) || frame.Start() == last.End() && !frame.Follows(last.Tip()) {
				return false, nil
			}
		}
	}
	return true, nil
}

// survivorDisks is an index.Source.
type survivorDisks []survivor

func (disks survivorDisks) Fetch(pointers []index.Pointer, check index.Check) (found [][]byte, err error) {
	for i, p := range pointers {
		for _, from := range disks {
			// A disk that cannot be read gives nothing that passes the check.
			if data, _ := store.OnDisk(from.disk)(p.At, int(p.Length)); check(p, data) {
				found = append(found, data)
				break
			}
		}
		if len(found) == i {
			return nil, fmt.Errorf("no survivor has the index block at %v", p.At)
		}
	}
	return found, nil
}
