package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// No replay can pass a deletion or a part that was given up, so the segments after one are of use only with a later state.
// A replica has none but its present one to upload, and that is ahead of the archive: by the open segment, and by any backlog.
// A state cannot be wound back. So a restore that has no other starts from that one, and gives up the log between the archive's
// last segment and the state. Those entries are lost in any restore. The difference is that their indexes stay taken.

// Tail is the end of a seed's log that the archive never had, and that the seed gives up.
type Tail struct {
	wire.Span
	Entries Entries
	// Copied is the earlier entries whose only copy a collection may have put there.
	Copied Entries
}

// salvageAhead returns nil unless a state that is ahead of the archive keeps segments which a replay to this mark cannot reach.
func (s *shelf) salvageAhead(cluster wire.ClusterID, reached wire.LogID) (*Salvage, error) {
	for _, name := range slices.Backward(s.names) {
		if !isStateOf(name, cluster) || slices.Contains(s.rejectedStates, name) {
			continue
		}
		salvage, err := s.attemptAhead(cluster, name, reached)
		for errors.Is(err, errStartAgain) {
			salvage, err = s.attemptAhead(cluster, name, reached)
		}
		if errors.Is(err, errNotCutOff) {
			break // An older state knows of no more deletions or losses.
		}
		if salvage != nil || err != nil {
			return salvage, err
		}
	}
	return nil, nil
}

// compareWithRestore is for a survivor that lags behind the archive. The state that is ahead cannot be joined to its log, and
// segments that no replay reaches may be too few for findHoles to take them for damage.
func (s *shelf) compareWithRestore(forced *Salvage) error {
	if len(forced.OutOfReach) == 0 {
		return nil
	}
	trial := *s // What that attempt rules out must not count for the forced restart.
	ahead, err := trial.salvageAhead(forced.Cluster, wire.LogID{})
	if err != nil {
		return err
	}
	if ahead == nil {
		trial.nameDamagedStates(forced)
	} else if kept, _ := ahead.Kept(); kept > forced.State.Entries() {
		forced.damaged("the survivors lag behind the archive, whose segments after a deletion or a give-up cannot be joined to "+
			"their log. Add a better survivor with --with, or use `tideline restore`, which keeps the entries before index %d", kept)
	}
	if len(forced.Damage) > 0 {
		return nil
	}
	return s.reportSequel(forced)
}

// reportSequel tells of archived frames that follow straight on from the survivors' log, though no replay of the archive reaches them.
func (s *shelf) reportSequel(forced *Salvage) error {
	log := forced.State
	if forced.OutOfReach[0] != log.LogID.End.Segment() {
		return nil
	}
	frames, err := s.readSegment(forced.OutOfReach[0], log.GivenUp, func(wire.Frame) bool { return true })
	if slices.ContainsFunc(frames, func(frame wire.Frame) bool { return frame.Follows(log.Tip()) }) {
		forced.damaged("the archive goes on beyond the survivors' log, from %v, but has no state from which a replay gets there. Add a "+
			"better survivor with --with, or put the archive's latest states back from a backup", log.LogID.End)
	}
	if errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}

// nameDamagedStates says why segments are left out, if a state that may have reached them could not be read.
func (s *shelf) nameDamagedStates(salvage *Salvage) {
	_, kept := salvage.Kept()
	isLater := func(name string) bool {
		return isStateOf(name, salvage.Cluster) && name >= store.StateName(salvage.Cluster, kept.Segment())
	}
	if len(salvage.OutOfReach) > 0 && slices.ContainsFunc(s.damagedStates, isLater) {
		salvage.damaged("%s", s.describeDamagedStates(salvage.OutOfReach[0]))
	}
}

func (s *shelf) describeDamagedStates(from wire.Segment) string {
	return fmt.Sprintf("these states are damaged: %s. No replay reaches the archive's segments %d to %d, so without a later state "+
		"their entries cannot be kept. Put one back from a backup", strings.Join(s.damagedStates, ", "), from, s.end()-1)
}

var errNotCutOff = errors.New("nothing was deleted or given up beyond the replay's end")

// attemptAhead returns nil if the state is damaged, or keeps no more than the replay.
func (s *shelf) attemptAhead(cluster wire.ClusterID, name string, reached wire.LogID) (*Salvage, error) {
	log, hash, err := s.readState(name)
	if log == nil {
		return nil, err
	}
	if !isCutOff(log, reached.End, log.LogID.End) {
		return nil, errNotCutOff
	}
	r := s.newReplay(cluster, log, "the archive, with its "+name)
	if err := r.bearsOut(log); !errors.Is(err, store.ErrDamaged) {
		return nil, err // If the archive has all of its log, the replay has had its chance with it.
	}
	end := max(log.Archived, log.Deleted) + wire.Segment(len(r.unrecorded))
	// A segment that an earlier attempt rejected ends the log, or every attempt would reject it again.
	for ; end > s.limit && len(r.unrecorded) > 0; end-- {
		delete(r.unrecorded, end-1)
	}
	keepsMore := end > log.Deleted && end.Start() > reached.End && isCutOff(log, reached.End, end.Start())
	if !keepsMore || !log.History.Passes(reached, log.LogID.End) {
		return nil, nil
	}
	if err := r.recordSegmentsBefore(end); err != nil {
		return nil, err
	}
	r.salvage.roots = roots{shelf: s, segments: r.unrecorded, state: hashed{name, hash}}
	r.salvage.Damage = slices.Clone(s.damage)
	return r.salvage, r.giveUpTail()
}

// isCutOff reports whether a deletion or a part that was given up stops a replay between two positions.
func isCutOff(log *state.State, from, to wire.Position) bool {
	return log.Deleted.Start() > from || log.GivenUp.Overlaps(from, to)
}

// giveUpTail gives up all of the salvage's log that is not archived. No frame records that, and none need: no replay gets past it.
func (r *replay) giveUpTail() error {
	log := r.salvage.State
	first, err := r.archivedEntries()
	if err != nil {
		return err
	}
	tail := &Tail{Span: wire.Span{From: log.Archived.Start(), To: log.LogID.End}, Entries: Entries{first, log.Entries()}}
	if from, may := log.Cleaning.Whole.MayBeLost(wire.Spans{tail.Span}); may {
		tail.Copied = Entries{from, log.Cleaning.Whole.Tree.End.Index}
	}
	log.GiveUpTail(tail.From, first)
	r.salvage.Tail = tail
	r.salvage.damaged("the segments after a deletion or a give-up can be kept only with a state that is ahead of them. The log "+
		"between, from %v to %v, is absent or damaged in the archive, and will be given up: see 'A state that is ahead of the "+
		"archive' in the runbook", tail.From, tail.To)
	return nil
}

// archivedEntries is the index after the last entry of the last archived segment that can be read.
func (r *replay) archivedEntries() (wire.Index, error) {
	log := r.salvage.State
	for segment := log.Archived; segment > log.Deleted; segment-- {
		frames, err := r.readSegment(segment-1, log.GivenUp, log.History.Holds)
		if err != nil && !errors.Is(err, store.ErrDamaged) {
			return 0, err
		}
		if len(frames) > 0 {
			return frames[len(frames)-1].EndIndex(), nil
		}
	}
	return 0, nil
}

// checkNotInTail protects a survivor that has some of what a restore gave up. Only such a loss reaches the end of a log, since
// any other is followed by the frame that records it.
func checkNotInTail(from survivor, first *state.State) error {
	saved, err := checkpointed(from.Survey)
	if err != nil {
		return err
	}
	for _, span := range first.GivenUp {
		if span.To == first.LogID.End && from.Last.End > span.From && !slices.Contains(saved.GivenUp, span) {
			return fmt.Errorf("the data directory is a better survivor: its log reaches %v, and the seed gives up all from %v. Make "+
				"the seed here instead, with `tideline force-restart`, or move this directory away to give up what it holds",
				from.Last, span.From)
		}
	}
	return nil
}
