package rescue

import (
	"errors"
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// findSuccessors looks in the other clusters' folders for a log that carries on from the salvage's. The operator may have given
// the ID of a cluster that was restored long ago, and would leave out all that has been archived since.
//
// A folder that cannot be read may be an unrelated cluster's, so the operator must have a way past it.
func (s *shelf) findSuccessors(salvage *Salvage) {
	for _, folder := range s.clusters() {
		var other wire.ClusterID
		if other.UnmarshalText([]byte(folder)) != nil || other == salvage.Cluster || other.IsRehearsal() {
			continue
		}
		if slices.Contains(s.lineage.Forebears(salvage.Cluster), other) {
			continue
		}
		theirs := shelf{archive: s.archive, listing: s.listing}
		var unknown *wire.VersionError // An unrelated cluster may run a later release.
		err := theirs.learnLineage(other)
		if err == nil {
			err = theirs.traceLineage(other)
		}
		if err == nil && len(theirs.damagedStates) > 0 && theirs.lineageFrom.name == "" && theirs.tracedFrom == 0 {
			err = errors.New("its states are damaged, and its first segment does not say")
		}
		if err != nil && !errors.As(err, &unknown) {
			salvage.damaged("could not tell whether cluster %v carries on from this one: %v. If it does, what it has archived "+
				"is left out", other, err)
			continue
		}
		if forebears := theirs.lineage.Forebears(other); slices.Contains(forebears, salvage.Cluster) {
			salvage.damaged("cluster %v carries on from %v, and what it has archived is left out. Unless you mean to give that up, "+
				"restore with cluster = %q in the config", other, forebears, other)
		}
	}
}

// findUnplaced lists the clusters that have run with this archive, and that neither it nor the salvage's history says more of.
func (s *shelf) findUnplaced(salvage *Salvage) {
	known := append(salvage.State.History.Forebears(salvage.Cluster), salvage.Cluster)
	for _, name := range s.names {
		cluster, isAnchor := store.ParseAnchorName(name)
		if !isAnchor || slices.Contains(known, cluster) {
			continue
		}
		known = append(known, cluster)
		if !s.hasStateOf(cluster) {
			salvage.Unplaced = append(salvage.Unplaced, cluster)
		}
	}
}
