package store

import (
	"errors"
	"fmt"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// lostTerms is more elections than the lost part of a history is likely to have had. The new cluster skips them, so that Kafka's
// clients see its leader epochs as later than any that they know.
const lostTerms = 1 << 12

// Succeed makes a directory one of the first of a cluster that carries on from a dead one, with the state as of a mark.
// The directory is empty or the dead cluster's. All of the log before the mark is listed as missing, so that the
// ordinary fill keeps what checks out here and fetches the rest. A crash leaves it wholly one cluster's or the other's.
// sureTo is how far the caller has found the directory's own frames to be committed, which its manifest may not know.
// isNeeded says that the seed relies on frames that were read from this directory, and that no other survivor contradicted it.
func Succeed(disk Disk, owner Owner, dead wire.ClusterID, last wire.Tip, state []byte, sureTo wire.Position, isNeeded bool) error {
	survey, err := TakeSurvey(disk)
	if err != nil {
		return err
	}
	mark, old := last.LogID, new(Manifest)
	var doubted Ranges
	switch {
	case survey == nil:
		err = CheckNoSegments(disk)
	case survey.Manifest.Cluster == owner.Cluster:
		err = errors.New("the data directory is already the new cluster's, and needs only `tideline serve`")
	case survey.Manifest.Cluster != dead:
		err = fmt.Errorf("the data directory belongs to cluster %v, and the seed comes from cluster %v",
			survey.Manifest.Cluster, dead)
	default:
		old = &survey.Manifest
		old.SureTo = max(old.SureTo, sureTo)
		doubted = survey.doubtedBeneath(last)
	}
	if err != nil {
		return err
	}
	m := &Manifest{
		Generation: old.Generation + 1, Cluster: owner.Cluster, Node: owner.Node, Key: old.Key,
		Hard:  raft.HardState{Term: mark.Term + lostTerms, Standing: wire.Unproven},
		Floor: mark, Commit: mark.End, Missing: Ranges{}.With(Range{To: mark.End}), Doubted: doubted,
		Unneeded: len(doubted) > 0 && !isNeeded,
	}
	if m.Checkpoint, err = old.Checkpoint.WriteNext(disk, mark, state); err != nil {
		return err
	}
	return m.createFirst(disk)
}

// doubtedBeneath is what stays in doubt under a seed, which is to a survivor as a snapshot is. But the tail that the seed
// was made from is the new cluster's log, whether or not it was committed.
func (s *Survey) doubtedBeneath(seed wire.Tip) Ranges {
	if count := len(s.Frames); count > 0 && s.Frames[count-1].Tip() == seed {
		return s.Manifest.Doubted
	}
	return s.Doubted().Without(Range{seed.End, ^wire.Position(0)}).bounded(MaxDoubted)
}

// CheckNoSegments keeps segments that have lost their manifest from being written over. The key that sealed them went
// with it, so the new cluster could use none of them.
func CheckNoSegments(disk Disk) error {
	present, err := ListSegments(disk)
	if err == nil && len(present) > 0 {
		err = errors.New("the data directory has segments but no manifest; move it away, and found on an empty one")
	}
	return err
}
