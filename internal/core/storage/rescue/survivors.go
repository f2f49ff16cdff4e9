package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Wreck is what is left of a dead cluster.
type Wreck struct {
	Cluster wire.ClusterID
	Disks   []store.Disk
	Archive store.Archive // Nil if there is none.
	// SetAside, if not nil, is given the stranded frames to keep. Only then can the seed be planted over them.
	SetAside func(wire.Frame)
	// RefillArchive allows segments to be put back in an archive that has none of the log, or is not the one that the log adopted.
	// Most likely it is the wrong one, so that is still reported.
	RefillArchive bool
	// TrustUnchecked allows a segment to be put back, or two sources to be joined, though nothing shows that they are the same log.
	TrustUnchecked bool
	// KeepDoubted allows a survivor's frames in doubt to be kept, where the archive has others.
	KeepDoubted bool
	// IsRehearsal says that the cluster lives on, so that nothing is put back in its archive.
	IsRehearsal bool

	window wire.Segment // Less than usualWindow only in tests.
}

// mayPutBack reports whether a rescue may write in a cluster's folder. That of a rehearsal is one too, whatever it is told.
func (w Wreck) mayPutBack(folder wire.ClusterID) bool {
	return !w.IsRehearsal && (folder.IsRehearsal() || !w.Cluster.IsRehearsal())
}

type survivor struct {
	*store.Survey
	disk store.Disk
	own  *wire.LogSummary
	// committed and earlier are marks that it knows to be committed. See committedMark.
	committed wire.LogID
	earlier   []wire.LogID
}

func newSurvivor(survey *store.Survey, disk store.Disk) (survivor, error) {
	if err := mendCheckpoint(survey, disk); err != nil {
		return survivor{}, err
	}
	if err := takeUnstamped(survey, disk); err != nil {
		return survivor{}, err
	}
	if survey.Manifest.Node.IsRelay() {
		survey.Commit = max(survey.Commit, survey.Last.End) // It took only committed frames.
	}
	own, err := logSummaryOf(survey)
	if err != nil {
		return survivor{}, err
	}
	s := survivor{Survey: survey, disk: disk, own: own}
	s.committed, s.earlier, err = s.committedMark()
	// The manifest lags behind the frames, and what they show to be committed is in no doubt.
	s.Manifest.SureTo = max(s.Manifest.SureTo, s.committed.End)
	return s, err
}

func takeUnstamped(survey *store.Survey, disk store.Disk) error {
	if count := len(survey.Frames); count > 0 {
		return survey.TakeUnstamped(disk, survey.Frames[count-1].Digest())
	}
	saved, err := checkpointed(survey)
	if err != nil {
		return err
	}
	return survey.TakeUnstamped(disk, saved.Digest)
}

func (s survivor) hasState() bool { return s.State != nil }

// FromSurvivors salvages the longest log that the disks and the archive add up to.
//
// Checkpoints and the archive hold only what is committed, so the furthest of them is a start that all agree on. From
// there the log is a chain: a frame that follows the same term at the same position follows the same log, whichever
// disk it is on. So what one disk has lost, its checkpoint included, another or the archive can stand in for.
//
// With ErrUntied it still returns what it found, of which no seed may be made.
func FromSurvivors(wreck Wreck) (*Salvage, error) {
	survivors, err := wreck.survey()
	if err != nil {
		return nil, err
	}
	best, shelf, err := wreck.mendedLog(survivors)
	if err != nil {
		return nil, err
	}
	if log := best.State; !slices.ContainsFunc(survivors, survivor.hasState) && log.History.TermStartBefore(log.LogID.End).Cluster != wreck.Cluster {
		// Nothing then says where the cluster's seed ended, nor under which earlier cluster the archive has the rest.
		best.damaged("no survivor has a checkpoint, and what is kept does not reach this cluster's first frame. The archive or " +
			"another survivor may have more: add that with --with, or compare what `tideline restore` keeps")
	}
	if shelf != nil {
		err = errors.Join(shelf.findHoles(best), shelf.compareWithRestore(best))
		shelf.findSuccessors(best)
		shelf.findUnplaced(best)
		best.anchored = shelf.anchoredReplicas(wreck.Cluster)
	}
	for _, from := range survivors { // One that joined by a replay never saw the seed, and its state may be the one that was taken.
		saved, trouble := checkpointed(from.Survey)
		if trouble != nil {
			return nil, trouble
		}
		best.State.Predecessors = slices.Concat(best.State.Predecessors, saved.Predecessors)
	}
	if best.findPredecessors(wreck.Archive); shelf != nil {
		err = errors.Join(err, best.findUsersNotes(shelf))
	}
	if log := best.State; wreck.Archive == nil && log.Archived > log.Deleted {
		best.damaged("segments %d to %d were archived, and the config has no [archive]", log.Deleted, log.Archived-1)
	}
	err = errors.Join(err, best.roots.confirm(survivors, best.State.History), best.findGaps(survivors, shelf),
		best.checkOneSide(survivors), shelf.reportOtherFrames(best, survivors),
		best.findStranded(survivors, wreck.SetAside), best.findRows(survivors, shelf))
	if err != nil {
		return nil, err
	}
	if !wreck.KeepDoubted {
		if err := shelf.checkDoubts(best, survivors); err != nil {
			return best, err
		}
	}
	return best, best.checkJoins(wreck.TrustUnchecked)
}

// mendedLog is longestLog once the archive's holes are filled. With each one the archive's log may reach further, and show more.
func (w Wreck) mendedLog(survivors []survivor) (*Salvage, *shelf, error) {
	earlier, unmarked := new(Salvage), checkMarked(w.Archive) // First, since it may be mounted once it has been found empty.
	for {
		best, shelf, err := w.longestLog(survivors)
		if err != nil {
			return nil, nil, err
		}
		best.PutBack, best.PutBackUnchecked = earlier.PutBack, earlier.PutBackUnchecked
		if unmarked != nil && !mayMark(w.Archive, best.State) {
			return nil, nil, unmarked
		}
		best.wrongPlace = cmp.Or(earlier.wrongPlace, w.checkAdopted(best.State), best.wrongPlace) // Uploads do not make it the right one.
		if best.wrongPlace != nil {
			best.damaged("the log's own archive may hold more than is kept: %v", best.wrongPlace)
			if !w.RefillArchive {
				return best, shelf, nil
			}
		}
		if shelf != nil && earlier.PutBack == 0 {
			err = best.checkBeforeUploads(survivors)
		}
		if shelf != nil && err == nil {
			err = shelf.putBack(best, survivors, w)
		}
		if err != nil || best.PutBack == earlier.PutBack {
			return best, shelf, err
		}
		if best.PutBack > int(best.State.LogID.End.Segment()) {
			return nil, nil, errors.New("the archive does not list the segments that were put back in it")
		}
		earlier = best
	}
}

// longestLog also returns the archive's shelf, unless the archive could not be used.
func (w Wreck) longestLog(survivors []survivor) (*Salvage, *shelf, error) {
	starter := slices.MaxFunc(survivors, func(a, b survivor) int {
		return a.Manifest.Checkpoint.LogID.Compare(b.Manifest.Checkpoint.LogID)
	}).Survey
	start, err := checkpointed(starter)
	if err != nil {
		return nil, nil, err
	}
	start.UndoSeed(w.Cluster)
	var sources []string
	for _, s := range survivors {
		sources = append(sources, "the disk of "+Name(s.Manifest.Node))
	}
	known, err := w.logForLineage(start, survivors)
	if err != nil {
		return nil, nil, err
	}
	shelf, archived, archiveErr := w.fromArchive(known, survivors)
	if archived != nil {
		archiveErr = cmp.Or(checkArchiveAgrees(archived.State, survivors), w.checkHashes(archived.State, start),
			w.checkArchiveHasTheirFrames(archived, survivors))
	}
	var taken roots
	if archiveErr == nil && archived != nil && archived.State.LogID.End > start.LogID.End {
		start, sources, taken = archived.State, append(sources, archived.Source), archived.roots
		starter = nil
	}
	best, err := followEach(survivors, start)
	if err != nil {
		return nil, nil, err
	}
	best.Cluster, best.Source, best.roots = w.Cluster, strings.Join(sources, " and "), taken
	best.origins.start, best.origins.starter = wire.Tip{LogID: start.LogID, Digest: start.Digest}, starter
	best.origins.finisher = cmp.Or(best.origins.finisher, starter)
	if archiveErr == nil && archived != nil {
		archiveErr = w.checkHashes(archived.State, best.State)
	}
	isEmpty := errors.Is(archiveErr, ErrNothingArchived)
	switch log := best.State; {
	case archiveErr == nil && archived != nil:
		shelf.excuseGivenUp(archived, log)
		best.Damage, best.OtherCopies = append(best.Damage, archived.Damage...), archived.OtherCopies
		if end := archived.State.LogID.End; starter == nil || archived.State.Archived > log.Archived {
			best.origins.archived = wire.Tip{LogID: archived.State.LogID, Digest: archived.State.Digest}
			best.origins.archivedHash = archived.roots.segments[(end - 1).Segment()]
		}
		if archived.State.Archived > log.Archived {
			log.Archived = archived.State.Archived
			log.Hashes.Tree = archived.State.Hashes.Tree
			best.roots = archived.roots
		}
	case isEmpty && (log.Archived <= log.Deleted || shelf.end() > 0):
	case isEmpty && w.RefillArchive:
		best.wrongPlace = archiveErr
	case archiveErr != nil:
		best.damaged("the archive, which may hold more than is kept, could not be used: %v", archiveErr)
		if shelf != nil && errors.Is(archiveErr, store.ErrDamaged) {
			// A page of hashes may have gone with a hole. Unless they start afresh, no replica accepts its other segments.
			if err := shelf.findHoles(best); err != nil {
				return nil, nil, err
			}
		}
		shelf = nil
	}
	best.ties, err = best.findTies(survivors)
	return best, shelf, err
}

func (w Wreck) survey() (survivors []survivor, err error) {
	for _, disk := range w.Disks {
		switch survey, err := store.TakeSurvey(disk); {
		case err != nil:
			return nil, err
		case survey == nil:
			return nil, errors.New("a data directory holds no log, so its replica is not a survivor")
		case survey.Manifest.Cluster != w.Cluster:
			return nil, fmt.Errorf("a data directory belongs to cluster %v, not %v", survey.Manifest.Cluster, w.Cluster)
		default:
			found, err := newSurvivor(survey, disk)
			if err != nil {
				return nil, err
			}
			survivors = append(survivors, found)
		}
	}
	return survivors, checkOneFounding(survivors)
}

// logForLineage is what the survivors know of the earlier clusters, under which the archive has the start of the log. With no
// checkpoint, their frames may still tell.
func (w Wreck) logForLineage(start *state.State, survivors []survivor) (*state.State, error) {
	if w.Archive == nil || slices.ContainsFunc(survivors, survivor.hasState) {
		return start, nil
	}
	followed, err := followEach(survivors, start)
	if err != nil {
		return nil, err
	}
	if log := followed.State; log.History.TermStartBefore(log.LogID.End).Cluster == w.Cluster {
		return log, nil
	}
	return start, nil
}

func (w Wreck) fromArchive(known *state.State, survivors []survivor) (*shelf, *Salvage, error) {
	if w.Archive == nil {
		return nil, nil, nil
	}
	lineage := append(slices.Clone(known.History), wire.TermStart{Cluster: w.Cluster, Start: known.LogID.End})
	s, err := openShelf(w.Archive, w.Cluster, lineage, cmp.Or(w.window, usualWindow))
	if err != nil {
		return nil, nil, err
	}
	s.survivors = survivors
	var reached wire.Position
	salvage, err := s.salvage(w.Cluster)
	if err == nil {
		reached = salvage.State.LogID.End
	} else if !errors.Is(err, ErrNothingArchived) {
		return s, nil, err
	}
	sequel, trouble := s.salvageSequel(reached)
	if trouble != nil {
		return s, nil, trouble
	} else if sequel != nil {
		return sequel.roots.shelf, sequel, nil
	}
	return s, salvage, err
}

// checkHashes makes sure that a state from the archive has the hashes that the survivors recorded, before it is allowed
// to replace them. It does if the survivors' tree, with the further segments added, is the archive's tree.
func (w Wreck) checkHashes(archived, own *state.State) error {
	if archived.Archived < own.Archived {
		return nil // It will replace none.
	}
	if err := w.checkTree(archived, &archived.Hashes.Tree, own.Hashes.Tree, own.Deleted); err != nil {
		return err
	}
	if archived.LogID.End <= own.LogID.End {
		return nil // Only that tree is taken from it.
	}
	for _, exception := range archived.Hashes.Exceptions {
		if known, _ := own.Hashes.ExceptionFor(exception.Segment); known != exception && own.Hashes.Covers(exception.Segment) {
			return fmt.Errorf("it has another hash for segment %d than the survivors recorded: either a part of that was "+
				"given up later, or it was edited", exception.Segment)
		}
	}
	for _, exception := range own.Hashes.Exceptions {
		if err := w.checkKept(archived, exception); err != nil {
			return err
		}
	}
	return w.checkTree(archived, &archived.Hashes.Earlier, own.Hashes.Earlier, own.Deleted)
}

// checkKept makes sure that a later state still has an exception, or has moved an early one into its tree.
func (w Wreck) checkKept(archived *state.State, exception hashtree.Exception) error {
	if _, found := archived.Hashes.ExceptionFor(exception.Segment); found {
		return nil
	}
	if !exception.IsEarly() || !archived.Hashes.Covers(exception.Segment) {
		return errHashesDiffer
	}
	reader := store.ArchiveReader{History: archived.History, Hashes: archived.Hashes}
	hash, err := reader.HashInTree(w.Archive, exception.Segment)
	if err == nil && hash != exception.Actual {
		return errHashesDiffer
	}
	return err
}

var errHashesDiffer = errors.New("its hashes differ from those that the survivors recorded, so it was edited")

func (w Wreck) checkTree(archived *state.State, theirs *hashtree.Tree, extended hashtree.Tree, deleted wire.Segment) error {
	if extended.End == 0 {
		return nil
	}
	if theirs.End > 0 && theirs.From < extended.From { // No frame records that a seed did so.
		return errors.New("it has no usable state from after an earlier rescue started the hashes afresh, so they cannot be compared")
	}
	reader := store.ArchiveReader{History: archived.History, Hashes: archived.Hashes}
	for segment := max(extended.End, deleted); theirs.Covers(segment); segment++ {
		hash, err := reader.HashInTree(w.Archive, segment)
		if err != nil {
			return err
		}
		extended.Add(segment, hash)
	}
	if !extended.Equal(theirs) {
		return errHashesDiffer
	}
	return nil
}

// followEach gives each survivor its turn to be believed first, since their uncommitted tails may differ.
func followEach(survivors []survivor, start *state.State) (best *Salvage, err error) {
	strayed, err := strayedBeneath(start, survivors)
	if err != nil {
		return nil, err
	}
	encoded := start.Freeze().Encode()
	for i := range survivors {
		found, err := followFrom(slices.Concat(survivors[i:], survivors[:i]), encoded, strayed)
		if err != nil {
			return nil, err
		}
		if best == nil || logSummary(found.State, found.commit).Outranks(logSummary(best.State, best.commit)) {
			best = found
		}
	}
	return best, nil
}

// follow offers extend each frame that follows the log's last mark. That applies the frame, or refuses it.
func follow(survivors []survivor, log *state.State, extend func(copyOf) bool) (*Salvage, error) {
	commit, certain := wire.Position(0), log.Entries()
	ownCommit := survivors[0].Commit // The others' may be that of another tail.
	for _, s := range survivors {
		commit = max(commit, s.Commit)
	}
	start, hasState := log.LogID.End, slices.ContainsFunc(survivors, survivor.hasState)
	var from origins
	var lastTime int64
	var tail []wire.Frame // Not known to be committed.
	_, err := walk(survivors, store.Range{From: log.LogID.End, To: ^wire.Position(0)}, func(found copyOf) bool {
		frame := found.frame
		// Any survivor's state already has all that is kept of the clusters before. Without one, their frames are replayed too.
		isLeftover := frame.Cluster() != found.from.Manifest.Cluster && (hasState || !found.from.MayBeItsLogs(frame))
		if frame.After() != log.LogID || isLeftover || !extend(found) {
			return false
		}
		from.finisher, lastTime = found.from.Survey, frame.Time()
		ownCommit = max(ownCommit, frame.Commit())
		for commit, tail = max(commit, frame.Commit()), append(tail, frame); len(tail) > 0 && tail[0].End() <= commit; {
			certain, tail = tail[0].EndIndex(), tail[1:]
		}
		return true
	})
	return &Salvage{
		State: log, Uncertain: int(wire.Distance(certain, log.Entries())), commit: min(ownCommit, log.LogID.End), replayed: start, origins: from,
		LastTime: lastTime,
	}, err
}

// logSummary ranks a log as an election would. After two unconfirmed ones, the higher term may be that of a stray frame.
func logSummary(log *state.State, commit wire.Position) *wire.LogSummary {
	return &wire.LogSummary{
		Last: log.LogID, Commit: wire.LogID{Term: log.History.TermStartBefore(commit).Term, End: commit}, TermStarts: log.History,
	}
}

// copyOf is a frame as one survivor has it.
type copyOf struct {
	frame  wire.Frame
	from   survivor
	sealed bool
}

// walk goes through a range for as long as some survivor has a frame to accept, and returns where it stopped. The others
// only stand in for the first, one frame at a time, so that they cannot lead it onto a tail of their own.
func walk(survivors []survivor, rest store.Range, accept func(copyOf) bool) (wire.Position, error) {
	for turn, maxBytes := 0, 1; turn < len(survivors) && rest.From < rest.To; {
		from := survivors[turn]
		doubted := from.Doubted()
		reached, err := from.Scan(from.disk, rest, maxBytes, func(frame wire.Frame, sealed bool) bool {
			if doubted.Overlaps(placeOf(frame)) && isOverruled(frame, survivors) {
				return false
			}
			return accept(copyOf{frame, from, sealed})
		})
		switch {
		case err != nil:
			return reached, err
		case reached == rest.From:
			turn, maxBytes = turn+1, 1
		case turn == 0:
			maxBytes = chunkBytes
		default:
			turn = 0
		}
		rest.From = reached
	}
	return rest.From, nil
}

// isOverruled reports whether some survivor has another frame of that term there, and knows it to be committed. The leader
// of the term was then reverted with its memory.
func isOverruled(frame wire.Frame, survivors []survivor) bool {
	return slices.ContainsFunc(survivors, func(s survivor) bool { return !s.doubts(frame.Start()) && s.hasRivalOf(frame) })
}

func (s survivor) doubts(at wire.Position) bool {
	return s.Doubted().Overlaps(store.Range{From: at, To: at + 1})
}

// hasRivalOf reports whether the disk has another frame of that term there. A disk that cannot be read has none.
func (s survivor) hasRivalOf(frame wire.Frame) (has bool) {
	_, _ = s.Scan(s.disk, store.Range{From: frame.Start(), To: ^wire.Position(0)}, 1, func(own wire.Frame, _ bool) bool {
		has = own.Term() == frame.Term() && own.Digest() != frame.Digest()
		return false
	})
	return has
}

func placeOf(frame wire.Frame) store.Range { return store.Range{From: frame.Start(), To: frame.End()} }

func unarchived(log *state.State) wire.Position { return max(log.Archived, log.Deleted).Start() }

// findStranded reports each survivor's damage, unless the log that was found goes past all that the survivor had.
func (s *Salvage) findStranded(survivors []survivor, setAside func(wire.Frame)) error {
	kept, counted := s.State.LogID, map[wire.LogID]bool{}
	for _, from := range survivors {
		node, beyond := from.Manifest.Node, false
		err := from.stranded(s.State, func(frame wire.Frame) {
			if beyond = true; counted[frame.LogID()] {
				return
			}
			counted[frame.LogID()], s.Stranded = true, s.Stranded+frame.Entries()
			if setAside != nil {
				setAside(frame)
			}
		})
		switch {
		case err != nil:
			return err
		case beyond:
			s.damaged("the log is broken at %v, and replica %d has more of it after that", kept.End, node)
		case from.Damage != nil && (kept.Compare(from.Last) <= 0 || kept.Compare(from.Manifest.Floor) < 0):
			s.damaged("the log of replica %d ends early: %v", node, from.Damage)
		}
		if setAside != nil {
			s.setAside = append(s.setAside, node)
		}
	}
	return nil
}

// stranded visits the whole frames that lie beyond damage, and that a log neither holds nor has overruled.
//
// Raft's election rule ensures that a log with a later term has every committed frame of earlier terms, so a frame that
// such a log lacks was never acknowledged. An unconfirmed election may have broken that rule. After one, the terms say
// nothing, and every frame that the log lacks is counted.
//
// A power cut leaves such frames beyond a torn write too. So on a disk with no other sign of damage, they count only if they show
// that some of their entries were committed.
func (s survivor) stranded(log *state.State, visit func(wire.Frame)) error {
	var doubtful []wire.Frame
	isShown, entriesEnd := s.CutShort(), ^wire.Position(0)
	return s.Remains(s.disk, unarchived(log), func(frame wire.Frame) {
		held := frame.End() <= log.LogID.End && log.History.Holds(frame)
		overruled := log.Unconfirmed == 0 && frame.LogID().Compare(log.LogID) <= 0
		if held || overruled {
			return
		}
		if frame.Entries() > 0 {
			entriesEnd = min(entriesEnd, frame.End())
		}
		if doubtful, isShown = append(doubtful, frame), isShown || entriesEnd <= frame.Commit(); isShown {
			for _, frame := range doubtful {
				visit(frame)
			}
			doubtful = nil
		}
	})
}
