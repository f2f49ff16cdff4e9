package rescue

import (
	"errors"
	"fmt"
	"slices"

	"tideline/internal/state"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// chunkBytes is how much of the log is read at a time.
const chunkBytes = 4 << 20

// Salvage is the longest prefix of a dead cluster's log that could be found.
type Salvage struct {
	Cluster wire.ClusterID
	State   *state.State
	// Source says, for people, where it was found.
	Source string
	// Uncertain is how many of the last entries were not known to be committed. They are kept, since any of them may
	// have been acknowledged, and none can have been refused.
	Uncertain int
	// Damage lists what should have been there and was not. Each means a loss beyond the one that is expected.
	Damage []string
}

func (s *Salvage) damaged(format string, args ...any) {
	s.Damage = append(s.Damage, fmt.Sprintf(format, args...))
}

// FromSurvivor salvages all that one replica's disk holds, unless the archive holds more.
func FromSurvivor(devices store.Devices, cluster wire.ClusterID) (*Salvage, error) {
	survey, err := store.TakeSurvey(devices.Disk)
	switch {
	case err != nil:
		return nil, err
	case survey == nil:
		return nil, errors.New("the data directory holds no log, so this replica is not a survivor")
	case survey.Manifest.Cluster != cluster:
		return nil, fmt.Errorf("the data directory belongs to cluster %v, not %v", survey.Manifest.Cluster, cluster)
	}
	own := &Salvage{Cluster: cluster, Source: fmt.Sprintf("the disk of replica %d", survey.Manifest.Node)}
	if own.State, err = checkpointed(survey); err != nil {
		return nil, err
	}
	for _, frame := range survey.Frames {
		own.State.Apply(frame, func(string) {})
		if frame.End() > survey.Commit {
			own.Uncertain += frame.Entries()
		}
	}
	if survey.Damage != nil {
		own.damaged("the disk's log ends early: %v", survey.Damage)
	}
	if devices.Archive != nil {
		lineage := append(slices.Clone(own.State.History), wire.Reign{Cluster: cluster, Start: own.State.Mark.End})
		switch archived, err := fromArchive(devices.Archive, cluster, lineage); {
		case errors.Is(err, ErrNothingArchived) && own.State.Archived <= own.State.Deleted:
		case err != nil:
			own.damaged("the archive, which may hold more than this disk, could not be used: %v", err)
		case archived.State.Mark.Compare(own.State.Mark) > 0:
			archived.Damage = append(own.Damage, archived.Damage...) // The disk may have had more, beyond its damage.
			return archived, nil
		case own.State.History.Passes(archived.State.Mark, own.State.Mark.End):
			own.State.Archived = max(own.State.Archived, archived.State.Archived)
			own.Damage = append(own.Damage, archived.Damage...)
		}
	}
	listed := survey.Manifest.Missing.Without(store.Range{To: own.State.Archived.Start()})
	holdings := store.Holdings{History: own.State.History, Key: survey.Manifest.Key, Missing: listed}
	for _, gap := range unfilled(devices.Disk, holdings) {
		own.damaged("the log from %v to %v is neither on this disk nor in the archive; its entries can never be read "+
			"unless another survivor brings them", gap.From, gap.To)
	}
	return own, nil
}

// unfilled is what the disk really lacks of the ranges that are listed as missing. A manifest lags behind the filling.
func unfilled(disk store.Disk, holdings store.Holdings) (gaps store.Ranges) {
	for _, rest := range holdings.Missing {
		for rest.From < rest.To {
			frames, err := holdings.Frames(disk, rest, chunkBytes)
			if len(frames) > 0 {
				rest.From = frames[len(frames)-1].End()
			}
			if err != nil {
				gap := store.Range{From: rest.From, To: min(rest.To, (rest.From.Segment() + 1).Start())}
				gaps, rest.From = gaps.With(gap), gap.To
			}
		}
	}
	return gaps
}

func checkpointed(survey *store.Survey) (*state.State, error) {
	if survey.State == nil {
		return state.New(wire.Membership{}), nil
	}
	return state.Decode(survey.State)
}
