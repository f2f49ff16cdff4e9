package rescue

import (
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A frame is fitted to the log by the mark that it follows. After a revert with memory, two logs share their marks, and one's frames
// would pass for the other's next. So before a survivor adds to the log, all that it has of the log so far must be the same.

// joiner decides whose frames may extend one log.
type joiner struct {
	// strayed is the survivors whose own log has parted from this one.
	strayed []*store.Survey
	// added is the frames so far, and compared is how many of them each survivor has been compared with.
	added    []addedFrame
	compared map[*store.Survey]int
	// unproven is the frames that were in doubt where they were found, and that a survivor which has lost its own went on from.
	unproven store.Ranges
}

type addedFrame struct {
	header    wire.Frame
	place     store.Range
	isDoubted bool
}

// admits reports whether a frame that follows the log's last mark follows the log itself, as far as its disk can show.
func (j *joiner) admits(found copyOf) bool {
	from := found.from
	if slices.Contains(j.strayed, from.Survey) {
		return false
	}
	unproven := j.unproven
	for _, earlier := range j.added[j.compared[from.Survey]:] {
		// What lies beneath a snapshot is not what the survivor's later frames follow.
		if earlier.place.From >= from.Manifest.JoinedAt && from.hasRivalOf(earlier.header) {
			j.strayed = append(j.strayed, from.Survey)
			return false
		}
		if earlier.isDoubted && !from.has(earlier.header) {
			unproven = unproven.With(earlier.place)
		}
	}
	j.unproven = unproven
	j.added = append(j.added, addedFrame{headerOf(found.frame), placeOf(found.frame), from.doubts(found.frame.Start())})
	j.compared[from.Survey] = len(j.added)
	return true
}

// has reports whether the disk has that very frame, of which the header is enough. A disk that cannot be read has none.
func (s survivor) has(frame wire.Frame) (has bool) {
	_, _ = s.Scan(s.disk, store.Range{From: frame.Start(), To: ^wire.Position(0)}, 1, func(own wire.Frame, _ bool) bool {
		has = own.Digest() == frame.Digest()
		return false
	})
	return has
}

// strayedBeneath lists the survivors whose tails can be shown to have parted from a log before the state that it goes on from.
func strayedBeneath(start *state.State, survivors []survivor) (strayed []*store.Survey, err error) {
	judge := &Salvage{State: start, replayed: start.LogID.End}
	for _, from := range survivors {
		hasStrayed := false
		check := func(frame wire.Frame) {
			switch joinedAt := from.Manifest.JoinedAt; {
			case hasStrayed || frame.Start() >= start.LogID.End || !start.History.Holds(frame):
			case frame.End() >= start.LogID.End && !start.Digest.IsZero() && joinedAt != start.LogID.End:
				hasStrayed = frame.Digest() != start.Digest
			case frame.Start() >= joinedAt:
				isRight, isKnown := judge.checkDoubt(copyOf{frame: frame, from: from}, survivors)
				hasStrayed = isKnown && !isRight || from.doubts(frame.Start()) && isOverruled(frame, survivors)
			}
		}
		for _, frame := range from.Frames {
			check(frame)
		}
		if err := from.Remains(from.disk, from.CheckpointMark().End, check); err != nil {
			return nil, err
		}
		if hasStrayed {
			strayed = append(strayed, from.Survey)
		}
	}
	return strayed, nil
}

// followFrom is follow from an encoded state. Damage can hide the frame at which a survivor strayed, and then only the state can
// tell, by refusing a later one. That spoils the state, so the log is followed again with that frame left out.
func followFrom(survivors []survivor, start []byte, strayed []*store.Survey) (*Salvage, error) {
	var misfits []copyOf
	var unproven store.Ranges // A misfit leaves the frames before it in doubt.
	for {
		log, err := state.Decode(start)
		if err != nil {
			return nil, err
		}
		j, before := joiner{strayed: slices.Clone(strayed), compared: map[*store.Survey]int{}, unproven: unproven}, len(misfits)
		recipes := make(map[uint64]streams.Recipe)
		salvage, err := follow(survivors, log, func(found copyOf) bool {
			isMisfit := slices.ContainsFunc(misfits, func(misfit copyOf) bool { return misfit.frame.Tip() == found.frame.Tip() })
			if len(misfits) > before || isMisfit || !j.admits(found) {
				return false
			}
			recordSkipped(log, found.frame, survivors)
			noteRecipes(log, recipes)
			if applyUntrusted(log, found.frame) != nil {
				misfits = append(misfits, found)
				return false
			}
			return true
		})
		if err != nil {
			return nil, err
		}
		if unproven = j.unproven; len(misfits) > before {
			continue
		}
		for _, misfit := range misfits {
			salvage.damaged("replica %d has a frame at %v that follows another log than the one that is kept, in the same term. See "+
				"'Two frames under one mark' in the runbook", misfit.from.Manifest.Node, misfit.frame.Start())
			if start := misfit.frame.Start(); !misfit.from.doubts(start - 1) { // What is kept stands in for a committed frame.
				salvage.untiedEnd = max(salvage.untiedEnd, start)
			}
		}
		salvage.unproven, salvage.recipes = j.unproven, recipes
		return salvage, nil
	}
}

// recordSkipped does what a seed did, which no frame records: it counts as archived the segments before the first that a frame records.
func recordSkipped(log *state.State, frame wire.Frame, survivors []survivor) {
	var first *wire.ArchivedSegment
	_ = frame.Commands(func(command wire.Command) { // If it does not parse, applying it will say so.
		if record, ok := command.(*wire.ArchivedSegment); ok && first == nil {
			first = record
		}
	})
	for segment := unarchived(log).Segment(); first != nil && !first.Hash.IsZero() && segment < first.Segment; segment++ {
		// If a segment cannot be read, the hashes start afresh after it, and the new cluster hashes the earlier ones again.
		frames, _ := wholeSegment(survivors, segment, func(found copyOf) bool { return log.History.Holds(found.frame) })
		if frames != nil {
			log.AddArchived(segment, store.HashOfSegment(frames))
		}
	}
}
