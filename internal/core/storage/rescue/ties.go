package rescue

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A salvage may be pieced together from several sources. That they nowhere differ does not make them one log, since damage can
// hide all that two sides of a fork would differ in. It takes a frame in common: whoever has a frame has the log before it.
// The frame's link makes that so (see wire.Frame, and mayHideFork). An index has only 32 bits of a frame, so it can refute a tie, but prove none.

// ErrUntied refuses to join sources that may be of two logs.
var ErrUntied = errors.New("no seed can be made safely")

// origins says where the ends of a salvaged log came from. A nil survey stands for the archive.
type origins struct {
	start    wire.Tip      // Of the state that the survivors' frames were followed from.
	starter  *store.Survey // Whose state that is.
	finisher *store.Survey // Who gave the last frame, or else the starter.
	// archived ends the archive's log, if that is relied on beyond what the survivors have recorded.
	archived     wire.Tip
	archivedHash wire.Hash // Of its last segment.
}

// ties is how far each source is shown to have the salvaged log.
type ties map[*store.Survey]wire.Position

// link says that two sources have the frame that ends at a position in common.
type link struct {
	one, other *store.Survey
	end        wire.Position
}

// findTies starts from the source of the log's end, and goes on from one source to another by what they have in common.
func (s *Salvage) findTies(survivors []survivor) (ties, error) {
	var links []link
	for _, one := range survivors {
		for _, other := range survivors {
			if other.Survey == one.Survey {
				continue
			}
			end, err := s.lastInCommon(one, other)
			if err != nil {
				return nil, err
			}
			links = append(links, link{one.Survey, other.Survey, end})
		}
		if one.Survey != s.origins.starter {
			end, err := s.lastInCommonWithStart(one, survivors)
			if err != nil {
				return nil, err
			}
			links = append(links, link{one.Survey, s.origins.starter, end})
		}
		archived := s.origins.archived
		if archived.End > 0 && (one.passesThrough(s.State, archived) || one.goesOnFrom(s.State, archived) || s.hasLastArchived(one)) {
			links = append(links, link{one.Survey, nil, archived.End})
		}
	}
	proofs := slices.DeleteFunc(slices.Clone(links), func(l link) bool { return s.mayHideFork(l, survivors) })
	found := ties{s.origins.finisher: s.State.LogID.End}
	for range survivors { // No path is longer.
		for _, l := range proofs {
			found[l.one] = max(found[l.one], min(found[l.other], l.end))
			found[l.other] = max(found[l.other], min(found[l.one], l.end))
		}
	}
	for _, l := range links { // A survivor that adds nothing may still have lost the true frames.
		if !slices.Contains(proofs, l) && min(found[l.one], found[l.other]) < l.end {
			s.untiedEnd = max(s.untiedEnd, l.end)
		}
	}
	return found, nil
}

// ownFrames leaves out the frames in doubt beneath a snapshot, which say nothing about the survivor's later log.
func (s survivor) ownFrames(log *state.State, segment wire.Segment) ([]wire.Frame, error) {
	frames, err := s.framesLike(log, segment)
	return slices.DeleteFunc(frames, func(frame wire.Frame) bool { return s.Manifest.Doubted.Overlaps(placeOf(frame)) }), err
}

// lastFrame is the latest of the survivor's own frames, in the segments that start before a position, to pass a test. It may be nil.
func (s survivor) lastFrame(log *state.State, before wire.Position, test func(wire.Frame) bool) (wire.Frame, error) {
	segments, err := store.ListSegments(s.disk)
	if err != nil {
		return nil, err
	}
	slices.Sort(segments)
	for _, segment := range slices.Backward(segments) {
		if segment.Start() >= before {
			continue
		}
		frames, err := s.ownFrames(log, segment)
		if err != nil {
			return nil, err
		}
		for _, frame := range slices.Backward(frames) {
			if test(frame) {
				return frame, nil
			}
		}
	}
	return nil, nil
}

// lastInCommon is the end of one survivor's latest frame that the other has too, or lacks and has the link to.
func (s *Salvage) lastInCommon(one, other survivor) (wire.Position, error) {
	loose := s.State.Whole.LoosePointers() // Those may be from the very frames that are in question.
	frame, err := one.lastFrame(s.State, s.State.LogID.End, func(frame wire.Frame) bool {
		if !other.Manifest.Doubted.Overlaps(placeOf(frame)) && other.has(frame) {
			return true
		}
		if !other.hasLinkTo(frame) {
			return false
		}
		if other.Damage == nil && frame.Start() >= other.Last.End {
			return true // Writes land in any order, so it died with the next frame and without this one.
		}
		if frame.Entries() == 0 || len(loose) > 0 && frame.Address() >= loose[0].At {
			return false
		}
		isRight, _ := s.askIndex(frame, []survivor{other})
		return isRight
	})
	if frame == nil {
		return 0, err
	}
	return frame.End(), nil
}

// lastInCommonWithStart goes by what the starter knows of frames, even if they are lost: the digest of its state's last, and its links.
func (s *Salvage) lastInCommonWithStart(from survivor, survivors []survivor) (wire.Position, error) {
	start := s.origins.start
	if from.passesThrough(s.State, start) {
		return start.End, nil
	}
	frame, err := from.lastFrame(s.State, start.End, func(frame wire.Frame) bool { return frame.Entries() > 0 && frame.End() <= start.End })
	if frame == nil {
		return 0, err
	}
	isLinked := slices.ContainsFunc(survivors, func(other survivor) bool { return other.Survey == s.origins.starter && other.hasLinkTo(frame) })
	if isRight, _ := s.askIndex(frame, survivors); !isRight || !isLinked {
		return 0, nil
	}
	return frame.End(), nil
}

// hasLinkTo reports whether the survivor's frame after this one, which it does not doubt, names this one's digest.
func (s survivor) hasLinkTo(frame wire.Frame) (has bool) {
	_, _ = s.Scan(s.disk, store.Range{From: frame.End(), To: ^wire.Position(0)}, 1, func(next wire.Frame, _ bool) bool {
		has = next.Previous() == frame.Tip() && frame.Digest().IsLinked() && !s.Manifest.Doubted.Overlaps(placeOf(next))
		return false
	})
	return has // A disk that cannot be read has none.
}

// passesThrough reports whether the survivor has the frame that ends at a tip, or a checkpoint there.
func (s survivor) passesThrough(log *state.State, tip wire.Tip) bool {
	if tip.Digest.IsZero() {
		return false // The log is empty, or the state is of a release that kept no digest.
	}
	if s.Manifest.Checkpoint.LogID == tip.LogID {
		saved, err := checkpointed(s.Survey)
		return err == nil && saved.Digest == tip.Digest
	}
	frames, _ := s.ownFrames(log, (tip.End - 1).Segment()) // A disk that cannot be read has none.
	return slices.ContainsFunc(frames, func(frame wire.Frame) bool { return frame.Tip() == tip })
}

// goesOnFrom is for a survivor that had yet to fill in the frame which ends at a tip. It reports whether links lead from there to its
// checkpoint, or to a frame that it does not doubt. One that had the frame and lost it still needs the operator's word.
func (s survivor) goesOnFrom(log *state.State, tip wire.Tip) bool {
	if !s.Manifest.Missing.Overlaps(store.Range{From: tip.End - 1, To: tip.End}) {
		return false
	}
	saved, err := checkpointed(s.Survey)
	for last := (wire.Tip{}); err == nil && tip != last && tip.Digest.IsLinked(); {
		last = tip
		frames, _ := s.framesLike(log, tip.End.Segment()) // A disk that cannot be read has none.
		for _, frame := range frames {
			if frame.Previous() != tip {
				continue
			}
			if tip = frame.Tip(); tip.Digest == saved.Digest || !s.Manifest.Doubted.Overlaps(placeOf(frame)) {
				return true
			}
		}
	}
	return false
}

// hasLastArchived reports whether the survivor has the archive's last segment, or has its hash in the log, as after dropping it.
func (s *Salvage) hasLastArchived(from survivor) bool {
	last := (s.origins.archived.End - 1).Segment()
	frames, _ := from.ownFrames(s.State, last) // A disk that cannot be read has none.
	if len(frames) > 0 && store.HashOfSegment(frames) == s.origins.archivedHash {
		return true
	}
	frame, _ := from.lastFrame(s.State, s.State.LogID.End, func(frame wire.Frame) (has bool) {
		_ = frame.Commands(func(command wire.Command) {
			record, isRecord := command.(*wire.ArchivedSegment)
			has = has || isRecord && record.Segment == last && record.Hash == s.origins.archivedHash
		})
		return has
	})
	return frame != nil
}

// isTied reports whether a survivor's frame is shown to be of the same log as the rest. One in doubt may be shown so by itself.
func (s *Salvage) isTied(found copyOf, survivors []survivor) bool {
	if found.frame.End() <= s.ties[found.from.Survey] {
		return true
	}
	return s.isInDoubt(found) && s.lastKnown([]wire.Frame{found.frame}, survivors) > 0
}

// lastKnown is the end of the latest frame of one object that is shown to be the log's, or else 0.
func (s *Salvage) lastKnown(frames []wire.Frame, survivors []survivor) wire.Position {
	for _, frame := range slices.Backward(frames) {
		isShared := slices.ContainsFunc(survivors, func(from survivor) bool {
			return frame.End() <= s.ties[from.Survey] && !from.Manifest.Doubted.Overlaps(placeOf(frame)) && from.has(frame)
		})
		if isShared || frame.Tip() == s.origins.start {
			return frame.End()
		}
	}
	return 0
}

// lastUntied is the end of the last part that is not shown to be of the same log as the log's end, or else 0.
func (s *Salvage) lastUntied() wire.Position {
	end := s.untiedEnd
	if start := s.origins.start.End; s.ties[s.origins.starter] < start {
		end = max(end, start)
	}
	if archived := s.origins.archived.End; s.ties[nil] < archived {
		end = max(end, archived)
	}
	return end
}

// checkJoins refuses a log with such a part. To accept damage is to accept a loss, but this could be a log that no leader wrote,
// so it takes a consent of its own.
func (s *Salvage) checkJoins(trustUnchecked bool) error {
	end := s.lastUntied()
	if end > 0 && !trustUnchecked {
		return fmt.Errorf("%w: the log before %v and the log after it come from different sources, and no frame shows that they are "+
			"one log. Make the seed from one source alone, or, if no machine was ever rolled back or reverted, add --trust-unchecked", ErrUntied, end)
	}
	s.JoinedUnchecked = end
	return nil
}
