package store

import (
	"cmp"
	"errors"
	"fmt"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// Owner is the replica that a directory belongs to.
type Owner struct {
	Cluster wire.ClusterID
	Node    wire.NodeID
}

// Recovered is a directory that is ready for use: its manifest is durable and its log ends at the floor.
type Recovered struct {
	Manifest Manifest
	State    []byte
	Frames   []wire.Frame
	// Segments lists those that have a file, in order. One that is listed as missing may yet be whole there.
	Segments []wire.Segment
	// Unreadable is the block for which the disk is Lost, if one is. Then Manifest is not yet durable, and the one that is
	// still points to Former.
	Unreadable error
	Former     Checkpoint
	// FloorInDoubt is the survey's.
	FloorInDoubt bool

	newAnchorID uint64 // Not 0 if the anchor that the manifest names is missing, or another accuses the disk.
	named       naming
}

// Recover finds out what a directory holds and how far it can be trusted, and saves that verdict before anything else
// is written. It destroys nothing. The salt must be fresh entropy.
//
//	the directory                       standing           the log
//	whole, or with a torn tail          Unproven           as far as its frames are whole
//	a floor record is gone              Unproven, MayBeOld the same
//	synced frames are damaged           Lost               up to the damage
//	a block that it needs is unreadable Lost, unsaved      up to that block
//	a copy, made file by file           Lost               kept, but all of it is verified again
//	a copy, written over the files      Lost               the same
//	the checkpoint is damaged           Lost               empty
//	empty, or no readable manifest      Lost               empty
//	another replica's or cluster's      refused
func Recover(disk Disk, owner Owner, salt uint64, board *notice.Board) (*Recovered, error) {
	return RecoverAgainst(wire.LogID{}, func(*Manifest) {}, unknownDigest, disk, owner, salt, board)
}

// RecoverAgainst is Recover for a caller with evidence that a power cut would erase. It may make the restarted manifest Lost,
// before that is saved. The caller knows that the disk has held the witnessed frame, unless that is zero.
func RecoverAgainst(
	witnessed wire.LogID, accuse func(*Manifest), digestOf DigestOf, disk Disk, owner Owner, salt uint64, board *notice.Board,
) (*Recovered, error) {
	survey, err := takeSurvey(disk, Checkpoint.Read, digestOf)
	if err != nil {
		return nil, err
	}
	if survey == nil {
		board.Warn(notice.DiskEmpty, "the data directory holds no log; this replica will not vote or answer readers until "+
			"the others have rebuilt it (a new cluster needs `tideline found` first)")
		m := Manifest{Format: wire.OldestFormat, Generation: 1, Cut: 1, Cluster: owner.Cluster, Node: owner.Node, Salt: salt, Key: Key(salt)}
		if err := checkStrayFrames(disk, owner); err != nil {
			return nil, err
		}
		stale, err := findGenerationFiles(disk, 0)
		if err != nil {
			return nil, err
		}
		named, err := m.saveWithGenerationFile(disk, stale, m.create)
		return &Recovered{Manifest: m, named: named}, err
	}

	m := survey.Manifest
	if (Owner{m.Cluster, m.Node}) != owner {
		return nil, fmt.Errorf("the data directory belongs to replica %d of cluster %v, but the config is for replica %d of "+
			"cluster %v. %s", m.Node, m.Cluster, owner.Node, owner.Cluster, adviceFor(owner, m.Cluster))
	}
	survey.takeWitness(witnessed)
	m.Generation++
	m.Format = max(m.Format, wire.OldestFormat)
	m.MayBeOld = m.MayBeOld || m.Unnamed
	if survey.Damage != nil {
		m.noteDamage()
	}
	m.Salt, m.Key = cmp.Or(m.Salt, salt), cmp.Or(m.Key, Key(salt)) // A directory is founded without them.
	m.Floor, m.Cut, m.Commit, m.Hard = survey.Last, m.Generation, survey.Commit, survey.hardState()
	m.Missing = m.Missing.Without(Range{m.Commit, ^wire.Position(0)})
	// A fresh verdict of Lost takes a new salt, which voids the stamps of generations that this manifest has yet to reach.
	save := m.create
	switch {
	case survey.Copied:
		board.Warn(notice.DiskCopied, "the data directory is a copy and may be old; this replica will not vote or answer "+
			"readers until it is rebuilt")
		m.Missing = m.Missing.With(Range{m.First.Start(), m.Checkpoint.LogID.End})
		m.Hard.Standing, m.Salt = wire.Lost, salt
	case errors.Is(survey.Damage, ErrUnreadable):
		board.Warn(notice.DiskDamaged, "%v; this replica will not vote or answer readers until it is repaired, which "+
			"begins once the others have a leader", survey.Damage)
		m.Hard.Standing, m.Salt = wire.Lost, salt
		accuse(&m)
		return &Recovered{
			Manifest: m, State: survey.State, Frames: survey.Frames, Unreadable: survey.Damage, Former: survey.checkpoint,
			Segments: survey.segments, named: survey.generationFiles.naming(&m),
		}, nil
	case survey.Damage != nil:
		board.Warn(notice.DiskDamaged, "%v; this replica will not vote or answer readers until it is repaired", survey.Damage)
		m.Hard.Standing, m.Salt = wire.Lost, salt
	default:
		if survey.Torn {
			board.Info(notice.TornTailCut, "cut off an unsynced tail after %v", survey.Last)
		}
		if m.MayBeOld = m.MayBeOld || survey.FloorInDoubt; m.MayBeOld {
			board.Warn(notice.DiskUnnamed, "this disk was too full to rename a file, or a floor record on it is destroyed, so it cannot be "+
				"told from an older one; it counts only once a leader admits it, or every voter is heard. See 'A full disk' in the runbook")
		}
		save = m.write
	}
	accuse(&m)
	named, err := m.saveWithGenerationFile(disk, survey.generationFiles, save)
	return &Recovered{
		Manifest: m, State: survey.State, Frames: survey.Frames, Segments: survey.segments, FloorInDoubt: survey.FloorInDoubt, named: named,
	}, err
}

// adviceFor is what to do about a directory that is not the owner's. After a disaster it may have the only copy of the log.
func adviceFor(owner Owner, found wire.ClusterID) string {
	if owner.Node.IsRelay() || owner.Cluster == found {
		return "Correct the config, or point data_dir at a new directory"
	}
	return "Do not empty it: it may hold the only copy of some entries. After a forced restart or a restore, run " +
		"`tideline found --seed FILE` on it. Otherwise correct the config"
}

// hardState is the one to restart with, short of the verdict on the standing.
func (s *Survey) hardState() raft.HardState {
	m := &s.Manifest
	if s.Damage == nil && !s.Copied {
		return m.Hard.Restarted(s.Last)
	}
	// Only a generation file shows that the manifest is the latest, and so that no later cut or seal is forgotten.
	isLatest := !s.Copied && s.generationFiles.own != 0 && !m.MayBeOld && !errors.Is(s.Damage, ErrUnreadable)
	hadForgotten := m.Hard.Standing == wire.Lost && m.Hard.Held == wire.LogID{}
	if !isLatest || hadForgotten || s.formerEnd == (wire.LogID{}) {
		hard := m.Hard.Restarted(s.Last)
		hard.Held = wire.LogID{}
		return hard
	}
	hard := m.Hard.Restarted(s.formerEnd)
	if s.formerEnd.Compare(hard.Held) > 0 {
		hard.Held = s.formerEnd
	}
	return hard
}

// checkStrayFrames keeps a directory that has lost its manifest from being overwritten by the wrong cluster.
func checkStrayFrames(disk Disk, owner Owner) error {
	present, err := ListSegments(disk)
	for i := len(present) - 1; i >= 0 && err == nil; i-- {
		var cluster wire.ClusterID
		_, err = OnDisk(disk).Scan(WholeSegment(present[i]), surveyBytes, func(frame wire.Frame, _ []byte) bool {
			cluster = frame.Cluster()
			return true
		})
		if errors.Is(err, ErrDamaged) {
			err = nil
		}
		if cluster == owner.Cluster {
			break
		} else if cluster != 0 {
			return fmt.Errorf("the data directory has no manifest, and holds segments of cluster %v, not %v; "+
				"move it away, since it may hold the only copy of some entries", cluster, owner.Cluster)
		}
	}
	return err
}

// CheckUnused says why a directory cannot be founded, if it cannot.
func CheckUnused(disk Disk) error {
	m, err := readManifest(disk)
	if err != nil {
		return err
	}
	present, err := ListSegments(disk)
	if err == nil && (m != nil || len(present) > 0) {
		err = errors.New("the data directory has been used before, and a cluster is founded only on empty ones")
	}
	return err
}

// Found makes an empty directory one of a new cluster's first, with the state that the cluster starts from.
func Found(disk Disk, owner Owner, state []byte) (err error) {
	if err := CheckUnused(disk); err != nil {
		return err
	}
	m := &Manifest{
		Generation: 1, Cluster: owner.Cluster, Node: owner.Node,
		Hard: raft.HardState{Standing: wire.Unproven},
	}
	if m.Checkpoint, err = m.Checkpoint.WriteNext(disk, wire.LogID{}, state); err != nil {
		return err
	}
	return m.createFirst(disk)
}
