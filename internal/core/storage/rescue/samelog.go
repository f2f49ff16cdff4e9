package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A log can fork within one term, and then no mark tells its sides apart. So before a directory is founded from a seed, each of
// its frames is compared with the seed's log: by the seed's own digests, or by the archive where the log is archived.

// ErrForked refuses to mix two logs that have committed different frames at one position.
var ErrForked = errors.New("the log has forked")

// ErrUnchecked refuses a directory with frames that could not be shown to be the seed's, and are not known to be a loss either.
var ErrUnchecked = errors.New("the data directory may hold acknowledged entries that the seed lacks")

// fingerprint identifies one frame. Its checksum is for comparing it with an index, which has no more.
type fingerprint struct {
	offset   uint32 // In its segment.
	checksum uint32
	digest   wire.Digest128
}

func (p *fingerprint) Fields(c *wire.Codec) {
	c.Fixed32(&p.offset)
	c.Fixed32(&p.checksum)
	p.digest.Fields(c)
}

// stretch identifies consecutive frames of one segment.
type stretch struct {
	store.Range
	prints []fingerprint
}

func (s *stretch) Fields(c *wire.Codec) {
	s.Range.Fields(c)
	wire.List(c, &s.prints)
	c.Require(len(s.prints) > 0 && int64(s.prints[0].offset) == s.From.Within())
}

// fingerprints identifies frames of a log, in order. It may have gaps.
type fingerprints []stretch

func (f *fingerprints) add(frame wire.Frame) {
	start := frame.Start()
	if count := len(*f); count == 0 || (*f)[count-1].To != start || start.Within() == 0 {
		*f = append(*f, stretch{Range: store.Range{From: start}})
	}
	last := &(*f)[len(*f)-1]
	last.To = frame.End()
	last.prints = append(last.prints, fingerprint{uint32(start.Within()), frame.Checksum(), frame.Digest()})
}

// at finds the frame whose slot holds a position, which is not known in a gap.
func (f fingerprints) at(position wire.Position) (_ fingerprint, isKnown bool) {
	at := sort.Search(len(f), func(i int) bool { return f[i].To > position })
	if at == len(f) || f[at].From > position {
		return fingerprint{}, false
	}
	prints := f[at].prints
	return prints[sort.Search(len(prints)-1, func(i int) bool { return int64(prints[i+1].offset) > position.Within() })], true
}

// check reports whether a frame is the log's. Its digest covers its position.
func (f fingerprints) check(start wire.Position, digest wire.Digest128) (isSame, isKnown bool) {
	found, isKnown := f.at(start)
	return isKnown && found.digest == digest, isKnown
}

// checkPointer is check for the frame that an index points to.
func (f fingerprints) checkPointer(p index.Pointer) (isSame, isKnown bool) {
	found, isKnown := f.at(p.At)
	return isKnown && found.checksum == p.Digest, isKnown
}

// contradicts reports whether the log is known to reach a tip's position by another frame.
func (f fingerprints) contradicts(tip wire.Tip) bool {
	isSame, isKnown := f.check(tip.End-1, tip.Digest)
	return isKnown && !isSame
}

// differences is what a comparison found among the frames of a survivor that pass for the log's by their terms.
type differences struct {
	committed store.Ranges // Other frames, which the survivor knows to be committed.
	doubted   store.Ranges // Other frames, of which it does not know that.
	unchecked store.Ranges
	trouble   error // Why the archive was of no help, if that is known.
}

// compareWith reads all of the survivor's frames from a segment up to the end of a log. The archive may be nil.
func (s survivor) compareWith(log *state.State, from wire.Segment, unarchived fingerprints, archive store.Archive) (found differences, err error) {
	segments, err := store.ListSegments(s.disk)
	if err != nil {
		return found, err
	}
	reader, doubted := store.ArchiveReader{History: log.History, Hashes: log.Hashes}, s.Doubted()
	slices.Sort(segments)
	for _, segment := range segments {
		if segment < from {
			continue
		}
		frames, err := s.framesLike(log, segment)
		if err != nil {
			return found, err
		}
		theirs := unarchived
		if segment < log.Archived && len(frames) > 0 && archive != nil {
			if theirs, err = archivedPrints(&reader, archive, log, frames); err != nil && !errors.Is(err, store.ErrDamaged) {
				archive = nil // Each further try could take as long as a timeout.
			}
			found.trouble = cmp.Or(found.trouble, err)
		}
		for _, frame := range frames {
			place := placeOf(frame)
			switch isSame, isKnown := theirs.check(frame.Start(), frame.Digest()); {
			case isSame:
			case !isKnown:
				found.unchecked = found.unchecked.With(place)
			case doubted.Overlaps(place):
				found.doubted = found.doubted.With(place)
			default:
				found.committed = found.committed.With(place)
			}
		}
	}
	return found, nil
}

// framesLike reads the survivor's frames in a segment that have the log's terms, whatever damage lies between them.
func (s survivor) framesLike(log *state.State, segment wire.Segment) (frames []wire.Frame, err error) {
	rest := store.WholeSegment(segment)
	rest.To = min(rest.To, log.LogID.End)
	for rest.From < rest.To && err == nil {
		before := rest.From
		rest.From, err = s.Scan(s.disk, rest, chunkBytes, func(frame wire.Frame, _ bool) bool {
			isLike := log.History.Holds(frame)
			if isLike && !log.GivenUp.Overlaps(frame.Start(), frame.End()) {
				frames = append(frames, frame)
			}
			return isLike
		})
		if err == nil && rest.From == before {
			rest.From, err = s.NextFrame(s.disk, log.History, rest)
		}
	}
	return frames, err
}

// archivedPrints identifies what the archive has in the place of some frames of one segment. With an error it has only a part.
func archivedPrints(reader *store.ArchiveReader, archive store.Archive, log *state.State, own []wire.Frame) (prints fingerprints, err error) {
	segment := own[0].Start().Segment()
	if log.Hashes.Covers(segment) {
		// That spares reading the object, and holds even if it is lost.
		if hash, err := reader.SegmentHash(archive, segment); err == nil && hash == store.HashOfSegment(own) {
			for _, frame := range own {
				prints.add(frame)
			}
			return prints, nil
		}
	}
	rest, last := store.WholeSegment(segment), own[len(own)-1].Start()
	for failures := 0; log.GivenUp.Skip(rest.From) <= last; {
		rest.From = log.GivenUp.Skip(rest.From)
		frames, err := reader.Medium(archive).Frames(log.History, rest, chunkBytes)
		for _, frame := range frames {
			prints.add(frame)
			rest.From, failures = frame.End(), 0
		}
		if err == nil {
			continue
		}
		if !errors.Is(err, store.ErrDamaged) {
			return prints, err
		}
		if failures++; failures == tries {
			return prints, err
		}
	}
	return prints, nil
}

// committedMark is the last mark that the survivor knows to be committed. Damage, even to its checkpoint, does not undo that knowledge.
// Nor does a restart since, after which the frames behind the damage still say what their leader knew.
// It also returns an early and a late mark of each term before that, since two elections can have been held for one term.
func (s survivor) committedMark() (mark wire.LogID, earlier []wire.LogID, err error) {
	for _, termStart := range s.own.TermStarts.Before(s.own.Commit.End) {
		before := wire.LogID{Term: s.own.TermStarts.TermStartBefore(termStart.Start).Term, End: termStart.Start}
		earlier = append(earlier, before, wire.LogID{Term: termStart.Term, End: termStart.Start + 1})
	}
	mark = s.own.Commit
	raise := func(to wire.LogID) {
		if to.End <= mark.End {
			return
		}
		if to.Term != mark.Term {
			earlier = append(earlier, mark, to)
		}
		mark = to
	}
	// If the checkpoint is lost, only the frames beneath it still say where its terms began.
	checkpoint := s.CheckpointMark()
	var chain []wire.LogID // Those that the latest frame is known to follow, from the last that is committed.
	ownTerm := max(mark.Term, checkpoint.Term)
	err = s.Remains(s.disk, mark.End, func(frame wire.Frame) {
		isBeneath := frame.Start() < checkpoint.End
		if !isBeneath {
			raise(checkpoint)
		}
		if frame.Cluster() == s.Manifest.Cluster {
			ownTerm = max(ownTerm, frame.Term())
		} else if frame.Term() < ownTerm {
			return // A forebear's, which an earlier rescue gave up. Damage has laid it bare.
		}
		if len(chain) == 0 || chain[len(chain)-1] != frame.After() {
			chain = []wire.LogID{frame.After()}
		}
		chain = append(chain, frame.LogID())
		commit := frame.Commit()
		if !isBeneath && !s.doubts(frame.Start()) {
			commit = frame.End()
		}
		for len(chain) > 1 && chain[1].End <= commit {
			chain = chain[1:]
		}
		if chain[0].End <= commit {
			raise(chain[0])
		}
	})
	raise(checkpoint)
	return mark, earlier, err
}

// checkPassesThrough returns ErrForked if the survivor has committed a mark that a log does not pass through.
func (s survivor) checkPassesThrough(log *state.State, commit wire.Position) error {
	committed := s.committed
	// Then the survivor may only have gone further, or have overruled a tail that was never committed. Other checks decide on it.
	mayExtend := committed.End > max(commit, log.Archived.Start()) && committed.Compare(log.LogID) > 0
	kept := logSummary(log, commit)
	// Nothing has replaced the leftovers in a part that was given up, and a disk without its checkpoint takes them for committed.
	lacks := func(mark wire.LogID) bool { return mark.End > 0 && kept.Lacks(mark) && !isGivenUp(log, mark) }
	// Even one that has gone further must agree with what the log has committed, and terms only rise along a log.
	contradicts := func(mark wire.LogID) bool {
		return lacks(mark) && (mark.End <= commit || mark.Term < kept.Commit.Term)
	}
	hasForked := s.own.HasForkedFrom(kept) && !isGivenUp(log, s.own.Commit) || slices.ContainsFunc(s.earlier, contradicts)
	if hasForked || !mayExtend && (lacks(committed) || slices.ContainsFunc(s.earlier, lacks)) {
		return fmt.Errorf("%w: replica %d has committed a log to %v, which the seed's does not pass through", ErrForked, s.Manifest.Node, committed)
	}
	return nil
}

// checkCheckpointAgrees returns ErrForked if the survivor's checkpoint lists another frame than a log has. Its own frames may not
// show that, since those beneath a snapshot are absent or in doubt.
func (s survivor) checkCheckpointAgrees(log *state.State, prints fingerprints) error {
	saved, err := checkpointed(s.Survey)
	if err != nil {
		return err
	}
	for _, p := range saved.Whole.LoosePointers() {
		start := p.At - wire.StampBytes
		if isSame, isKnown := prints.checkPointer(p); isKnown && !isSame {
			return fmt.Errorf("%w: the checkpoint of replica %d has another frame at %v than the seed", ErrForked, s.Manifest.Node, start)
		}
	}
	// The index lists no frame without entries, but the checkpoint has the digest of its last. Other terms are compared by marks.
	tip := wire.Tip{LogID: saved.LogID, Digest: saved.Digest}
	if !tip.Digest.IsZero() && log.History.TermStartBefore(tip.End).Term == tip.Term && prints.contradicts(tip) {
		return fmt.Errorf("%w: the checkpoint of replica %d ends in another frame at %v than the seed", ErrForked, s.Manifest.Node, tip.End)
	}
	return nil
}

// checkSameLog protects a survivor of the other side of a fork.
func (s *Seed) checkSameLog(from survivor, first *state.State) error {
	const advice = "To keep its side, make the seed here instead, with `tideline force-restart`. To give that up, move this directory away"
	if err := cmp.Or(from.checkPassesThrough(first, s.commit), from.checkCheckpointAgrees(first, s.prints)); err != nil {
		return fmt.Errorf("%w. %s", err, advice)
	}
	found, err := from.compareWith(first, first.Deleted, s.prints, s.Archive)
	switch {
	case err != nil:
		return err
	case len(found.committed) > 0:
		return fmt.Errorf("%w: the data directory has another frame at %v than the seed, and knows it to be committed. %s",
			ErrForked, found.committed[0].From, advice)
	case !s.RefuseUnchecked:
		return nil
	case from.endsUncompared(first):
		return fmt.Errorf("%w: its log ends at %v, in a part that was given up, and cannot be compared there. If no machine was ever "+
			"rolled back or reverted, that is only a leftover: add --trust-unchecked", ErrUnchecked, from.committed)
	case len(found.doubted) > 0:
		return fmt.Errorf("%w: it has another frame of the same term at %v, and does not know whether that was committed. If this "+
			"is the replica that was reverted, add --trust-unchecked. See 'Two frames under one mark' in the runbook",
			ErrUnchecked, found.doubted[0].From)
	case len(found.unchecked) > 0:
		place := found.unchecked[0]
		return fmt.Errorf("%w: its frames from %v to %v could not be compared (%w). If no machine was ever rolled back or "+
			"reverted, they are the seed's own: add --trust-unchecked", ErrUnchecked, place.From, place.To, s.whyUnchecked(found, first))
	}
	return nil
}

func (s *Seed) whyUnchecked(found differences, first *state.State) error {
	if found.unchecked[0].From < unarchived(first) {
		return cmp.Or(found.trouble, errors.New("they are archived, and the config has no [archive]"))
	}
	return errors.New("the seed was made without them")
}

// checkBeforeUploads is checkOneSide ahead of time. Uploads cannot be undone, and what they cover would no longer be compared.
func (s *Salvage) checkBeforeUploads(survivors []survivor) error {
	if len(survivors) == 1 {
		return nil
	}
	trial := *s
	trial.Damage = slices.Clone(s.Damage)
	if err := trial.findGaps(survivors, nil); err != nil {
		return err
	}
	s.untiedEnd = trial.untiedEnd // While the log may be of two sides, only a hash shows which the archive has.
	return trial.checkOneSide(survivors)
}

// checkOneSide keeps a salvage from being pieced together from both sides of a fork.
func (s *Salvage) checkOneSide(survivors []survivor) error {
	if len(survivors) == 1 {
		return nil // The fingerprints are of its own frames.
	}
	for _, from := range survivors {
		if err := cmp.Or(from.checkPassesThrough(s.State, s.committed()), from.checkCheckpointAgrees(s.State, s.prints)); err != nil {
			return fmt.Errorf("%w. Make the seed from one side alone", err)
		}
		if from.endsUncompared(s.State) {
			s.Uncompared = append(s.Uncompared, from.Manifest.Node)
		}
		found, err := from.compareWith(s.State, unarchived(s.State).Segment(), s.prints, nil)
		if err != nil {
			return err
		}
		if len(found.committed) > 0 {
			return fmt.Errorf("%w: replica %d has committed another frame at %v than some other survivor has. Make the seed from "+
				"one side alone", ErrForked, from.Manifest.Node, found.committed[0].From)
		}
	}
	return s.checkIndexAgrees(survivors)
}

// checkIndexAgrees finds a frame of the other side that stands in for one which the state's own side has lost.
func (s *Salvage) checkIndexAgrees(survivors []survivor) (err error) {
	if len(s.prints) == 0 {
		return nil
	}
	// If an index block is lost, the rest goes unchecked here. The new cluster's readers still check each frame by the index.
	_ = s.State.Whole.Walk(index.Walk{
		Source: survivorDisks(survivors),
		Wanted: func(end index.Place) bool { return end.Index > s.printsFrom },
		Visit: func(p index.Pointer) bool {
			start := p.At - wire.StampBytes
			if isSame, isKnown := s.prints.checkPointer(p); isKnown && !isSame {
				err = fmt.Errorf("%w: one survivor has another frame at %v than the index of another. Make the seed from one "+
					"side alone", ErrForked, start)
			}
			return err == nil
		},
	})
	return err
}

// firstOtherFrame compares a log, up to a position, with the archived segments that it does not record. The archive's own replay
// did not reach those, since an earlier one is absent or damaged.
func (s *shelf) firstOtherFrame(salvage *Salvage, survivors []survivor, end wire.Position) (at wire.Position, found bool, _ error) {
	log := salvage.State
	for segment := unarchived(log).Segment(); segment.Start() < end; segment++ {
		if !s.hasSegment(segment) {
			continue
		}
		frames, err := s.readSegment(segment, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return 0, false, err
		}
		for _, frame := range frames {
			isSame, isKnown := salvage.prints.check(frame.Start(), frame.Digest())
			if frame.Start() < end && (isKnown && !isSame || !log.History.Holds(frame) || isOverruled(frame, survivors)) {
				return frame.Start(), true, nil
			}
		}
	}
	return 0, false, nil
}

// reportOtherFrames tells of committed frames in the archive whose place the log has given to others. The shelf may be nil.
func (s *shelf) reportOtherFrames(salvage *Salvage, survivors []survivor) error {
	if s == nil {
		return nil
	}
	at, found, err := s.firstOtherFrame(salvage, survivors, salvage.State.LogID.End)
	if found {
		salvage.damaged("the archive has another frame at %v than the survivors, and that one was committed. It cannot be kept without "+
			"segment %d. Put that back from a backup, or add another survivor with --with", at, unarchived(salvage.State).Segment())
	}
	return err
}

// checkDoubts refuses a log that has frames in doubt beneath committed ones, where the archive has others. The new cluster would
// believe them. The archive's cannot simply take their place, since it may be of the other side of a fork. The shelf may be nil.
func (s *shelf) checkDoubts(salvage *Salvage, survivors []survivor) error {
	log := salvage.State
	for segment := unarchived(log).Segment(); s != nil && segment.Start() < salvage.committed(); segment++ {
		if !s.hasSegment(segment) {
			continue
		}
		archived, err := s.readSegment(segment, log.GivenUp, func(wire.Frame) bool { return true })
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return err
		}
		others := slices.DeleteFunc(archived, func(frame wire.Frame) bool {
			isSame, isKnown := salvage.prints.check(frame.Start(), frame.Digest())
			return isSame || !isKnown || frame.Start() >= salvage.committed()
		})
		if len(others) == 0 {
			continue
		}
		for _, from := range survivors {
			own, err := from.framesLike(log, segment)
			if err != nil {
				return err
			}
			own = slices.DeleteFunc(own, func(frame wire.Frame) bool {
				isKept, _ := salvage.prints.check(frame.Start(), frame.Digest())
				isContested := slices.ContainsFunc(others, func(other wire.Frame) bool { return other.Start() < frame.End() && frame.Start() < other.End() })
				return !isKept || !isContested || !from.doubts(frame.Start())
			})
			if len(own) > 0 && slices.ContainsFunc(slices.Concat(own, others), isForReaders) {
				return fmt.Errorf("%w: replica %d has a frame in doubt at %v, and the archive has another there, so it may have been "+
					"reverted. Leave its directory out, or use `tideline restore` if it is the only survivor. Either gives up what only "+
					"it holds. With --keep-doubted its frames are kept in place of the archive's, and earlier entries may become "+
					"unreadable", ErrUntied, from.Manifest.Node, own[0].Start())
			}
		}
	}
	return nil
}

// isForReaders reports whether a frame has entries or an index block. All else that it does is in the state already.
func isForReaders(frame wire.Frame) bool {
	has := frame.Entries() > 0
	_ = frame.Commands(func(command wire.Command) { // What does not parse holds no block.
		_, isBlock := command.(*wire.IndexBlock)
		has = has || isBlock
	})
	return has
}
