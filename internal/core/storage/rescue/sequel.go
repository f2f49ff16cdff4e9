package rescue

import (
	"cmp"
	"errors"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A replay of the archive may end early, or have no start, and the archive still go on beyond the survivors. A survivor's state then
// takes the place of an archived one.

// ownLog is the log that a survivor has by itself, tail and all.
func (s survivor) ownLog() (*Salvage, error) {
	start, err := s.start()
	if err != nil {
		return nil, err
	}
	return followEach([]survivor{s}, start)
}

func (s survivor) start() (*state.State, error) {
	start, err := checkpointed(s.Survey)
	if err == nil {
		start.UndoSeed(s.Manifest.Cluster)
	}
	return start, err
}

// salvageSequel returns nil unless a replay from a survivor's state passes both this position and all that they know to be committed.
func (s *shelf) salvageSequel(reached wire.Position) (best *Salvage, _ error) {
	for _, from := range s.survivors {
		reached = max(reached, from.Commit)
	}
	for _, from := range s.survivors {
		if s.end().Start() <= reached {
			break
		}
		own, err := from.ownLog()
		saved, trouble := from.start() // The tail may never have been committed.
		if err := cmp.Or(err, trouble); err != nil {
			return nil, err
		}
		for _, start := range []*state.State{own.State, saved} {
			found, err := s.replayFrom(from, start)
			if err != nil {
				return nil, err
			}
			if found != nil && found.State.LogID.End > reached {
				best, reached = found, found.State.LogID.End
			}
		}
	}
	return best, nil
}

// replayFrom returns nil unless the archive bears the state out and goes on from it. What it rules out counts only for that result.
func (s *shelf) replayFrom(from survivor, start *state.State) (*Salvage, error) {
	if start.LogID.End == 0 {
		return nil, nil
	}
	trial, encoded := *s, start.Freeze().Encode()
	trial.damage = slices.Clone(s.damage)
	for trial.hasSegment(start.LogID.End.Segment()) {
		log, err := state.Decode(encoded)
		if err != nil {
			return nil, err
		}
		r := trial.newReplay(from.Manifest.Cluster, log, "the archive, replayed from the state of "+Name(from.Manifest.Node))
		r.startEnd, r.startIsRecorded = log.LogID.End, true
		if err = r.bearsOut(log); err == nil {
			err = r.run()
		}
		switch {
		case errors.Is(err, errStartAgain):
		case errors.Is(err, store.ErrDamaged) || err == nil && log.LogID == start.LogID:
			return nil, nil
		default:
			r.salvage.Damage = append(trial.damage, r.salvage.Damage...)
			return r.salvage, err
		}
	}
	return nil, nil
}

// isVouchedFor reports whether a survivor shows an archived segment, which has this hash, to be its own log's to the last frame.
func (s *shelf) isVouchedFor(segment wire.Segment, hash wire.Hash) (bool, error) {
	for _, from := range s.survivors {
		own, err := from.ownLog()
		if err != nil {
			return false, err
		}
		is, err := s.isOfLog(from, own, segment, hash)
		if is || err != nil && !errors.Is(err, store.ErrDamaged) {
			return is, err
		}
	}
	return false, nil
}

// isOfLog goes by the hash, or else by the link in the next frame, or else by the index. An edit can keep the CRCs of that, but the
// segment still needs its block list and signature.
func (s *shelf) isOfLog(from survivor, own *Salvage, segment wire.Segment, hash wire.Hash) (bool, error) {
	log := own.State
	if log.Hashes.Covers(segment) {
		reader := store.ArchiveReader{History: log.History, Hashes: log.Hashes}
		recorded, err := reader.SegmentHash(s.archive, segment)
		return err == nil && recorded == hash, err
	}
	frames, err := s.readSegment(segment, log.GivenUp, log.History.Holds)
	if len(frames) == 0 || store.HashOfSegment(frames) != hash {
		return false, err
	}
	last := frames[len(frames)-1]
	next, err := from.ownFrames(log, segment+1)
	if err != nil || len(next) > 0 && next[0].Previous() == last.Tip() && last.Digest().IsLinked() {
		return err == nil, err
	}
	isRight, _ := own.askIndex(last, s.survivors)
	return isRight && s.has(store.HashesName(s.lineage, hashtree.Above(segment, 0))), nil
}
