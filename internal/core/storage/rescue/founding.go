package rescue

import (
	"errors"
	"fmt"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// One cluster ID can name two logs, if it was founded twice (see raft/recovery_founding.go). Their running nodes ignore each other. A rescue
// must keep them apart too, or the longer would take the place of the one that the operator meant.

// ErrOtherFounding refuses to mix two logs that were founded apart.
var ErrOtherFounding = errors.New("the cluster was founded twice")

// logSummaryOf is the log that one disk has by itself.
func logSummaryOf(survey *store.Survey) (*wire.LogSummary, error) {
	own, err := checkpointed(survey)
	if err != nil {
		return nil, err
	}
	for _, frame := range survey.Frames {
		own.Apply(frame, func(string) {})
	}
	return logSummary(own, survey.Commit), nil
}

// foundingOf goes by what is committed, since a first leader's frames may have come to nothing.
func foundingOf(log *wire.LogSummary, cluster wire.ClusterID) wire.Founding {
	return log.TermStarts.Before(log.Commit.End).Founding(cluster)
}

func checkOneFounding(survivors []survivor) error {
	for i, one := range survivors {
		for _, other := range survivors[:i] {
			if cluster := one.Manifest.Cluster; foundingOf(one.own, cluster).Contradicts(foundingOf(other.own, cluster)) {
				return fmt.Errorf("%w, and replicas %d and %d have different logs. Make the seed without one of them",
					ErrOtherFounding, other.Manifest.Node, one.Manifest.Node)
			}
		}
	}
	return nil
}

// checkSameFounding protects a directory whose log has nothing to do with the seed's.
func (s *Seed) checkSameFounding(from survivor, first *state.State) error {
	if !foundingOf(from.own, s.Dead).Contradicts(foundingOf(logSummary(first, s.commit), s.Dead)) {
		return nil
	}
	return fmt.Errorf("%w, and the data directory has the other log. Make the seed here instead, with `tideline force-restart`, "+
		"or move this directory away", ErrOtherFounding)
}

// checkArchiveAgrees keeps the archive from overruling what a survivor knows to be committed.
func checkArchiveAgrees(archived *state.State, survivors []survivor) error {
	for _, s := range survivors {
		theirs, checkpoint := logSummary(archived, archived.LogID.End), s.CheckpointMark()
		// That mark is all that a survivor with a damaged checkpoint knows to be committed.
		if s.own.HasForkedFrom(theirs) || checkpoint.End <= archived.LogID.End && theirs.Lacks(checkpoint) {
			return errOtherArchive(s)
		}
	}
	return nil
}

// checkArchiveHasTheirFrames finds a fork within a term, which marks do not show. All frames differ from the fork on, so it is
// enough to compare the last that both have committed.
func (w Wreck) checkArchiveHasTheirFrames(salvage *Salvage, survivors []survivor) error {
	archived := salvage.State
	for _, s := range survivors {
		shared := min(s.committed.End, archived.LogID.End)
		if shared == 0 {
			continue
		}
		found, err := s.compareWith(archived, max(archived.Deleted, (shared-1).Segment()), nil, w.Archive)
		if err != nil {
			return err
		}
		recordsOther, err := s.recordsOtherHash(salvage.roots.segments) // It may have dropped those frames.
		if err != nil {
			return err
		}
		if len(found.committed) > 0 || recordsOther {
			return errOtherArchive(s)
		}
	}
	return nil
}

// recordsOtherHash reports whether a committed frame behind the survivor's damage has another hash for one of these segments.
// Those before the damage are in its state, which checkHashes compares.
func (s survivor) recordsOtherHash(hashes map[wire.Segment]wire.Hash) (differs bool, err error) {
	err = s.Remains(s.disk, 0, func(frame wire.Frame) {
		_ = frame.Commands(func(command wire.Command) { // What does not parse records nothing.
			if record, ok := command.(*wire.ArchivedSegment); ok && !record.Hash.IsZero() && !s.doubts(frame.Start()) {
				hash, isKnown := hashes[record.Segment]
				differs = differs || isKnown && hash != record.Hash
			}
		})
	})
	return differs, err
}

func errOtherArchive(s survivor) error {
	return fmt.Errorf("it holds another log than replica %d has committed, as after a second founding or a fork. To "+
		"keep the archive's, use `tideline restore`", s.Manifest.Node)
}
