package rescue

import (
	"slices"

	"tideline/internal/core/wire"
)

// LostFrom is the index from which the dead cluster may have acknowledged entries that are not kept. A later leader may have
// replaced the survivor's uncommitted tail, so that is where the tail begins.
func (s *Salvage) LostFrom() wire.Index {
	return s.State.Rescues.Rewind(s.State.Entries()) - wire.Index(s.Uncertain)
}

// partings says where the new log leaves each predecessor's, so that one which comes back to life can tell what only it has.
func (s *Salvage) partings() wire.Partings {
	kept, _ := s.Kept()
	end, history := min(kept, s.LostFrom()), s.State.History
	partings := wire.Partings{{Cluster: s.Cluster, Index: end}}
	for _, rescue := range s.State.Rescues {
		if first := slices.IndexFunc(history, func(start wire.TermStart) bool { return start.Term == rescue.Term }); first > 0 {
			partings = append(partings, wire.Parting{Cluster: history[first-1].Cluster, Index: min(end, rescue.Index)})
		}
	}
	if last := history.TermStartBefore(s.State.LogID.End).Cluster; last != s.Cluster { // That one has left no frame.
		partings = append(partings, wire.Parting{Cluster: last, Index: end})
	}
	// A cluster on another branch shares with the new log as much as both share with some third one.
	for _, record := range s.successions {
		if !s.isPredecessor(record.Cluster) || partings.From(record.Cluster) > 0 {
			continue
		}
		shared := wire.Parting{Cluster: record.Cluster}
		for _, theirs := range record.Partings {
			shared.Index = max(shared.Index, min(theirs.Index, partings.From(theirs.Cluster)))
		}
		partings = append(partings, shared)
	}
	return partings
}
