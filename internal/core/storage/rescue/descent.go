package rescue

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A cluster that is lost before it has archived a segment leaves no frame in the next one's log, which must stop its replicas all
// the same. Its anchors do not say whether it carried on from that log or only shares the archive. So its founders leave a note.

// descentName is that of the note. It is filed as an anchor is, where every release expects objects that are no part of a log.
func descentName(cluster, dead wire.ClusterID) string {
	return fmt.Sprintf("%s/%v-after-%v", store.AnchorsFolder, cluster, dead)
}

// NoteDescent records in the archive which cluster the seed's carries on from, and its YoungForebears. A rehearsal takes no
// cluster's place.
func (s *Seed) NoteDescent(young ...wire.ClusterID) error {
	if s.Archive == nil || s.Cluster.IsRehearsal() {
		return nil
	}
	note := "Young forebears:\n"
	for _, cluster := range young {
		note += cluster.String() + "\n"
	}
	return s.Archive.Put(descentName(s.Cluster, s.Dead), []byte(note))
}

// notedForebears is the IDs in the note that another founder of the seed's cluster has left, if the listing has one.
func (s *Seed) notedForebears(names []string) ([]string, error) {
	name := descentName(s.Cluster, s.Dead)
	if !slices.Contains(names, name) {
		return nil, nil
	}
	note, err := s.Archive.Get(name, 0, math.MaxInt)
	return strings.Fields(string(note)), err
}

// YoungForebears is the other clusters that were founded to carry on from the seed's history, and have archived no state.
//
// Notes have no order, so only a cluster's first founder knows that all the others are older. A later one may find the cluster
// that has since taken this one's place, and so counts only those that the first noted.
func (s *Seed) YoungForebears() (young []wire.ClusterID, err error) {
	if s.Archive == nil || s.Cluster.IsRehearsal() {
		return nil, nil
	}
	first, err := state.Decode(s.state)
	if err != nil {
		return nil, err
	}
	names, err := s.Archive.List(store.AnchorsFolder + "/")
	if err != nil {
		return nil, err
	}
	if len(names) == 0 && first.Archived > 0 {
		// A note left in a bare mount point would never be seen.
		if all, err := s.Archive.List(""); err != nil {
			return nil, err
		} else if len(all) == 0 {
			return nil, errors.New("it is empty, and may not be mounted")
		}
	}
	isLate := slices.ContainsFunc(names, func(name string) bool { // An anchor shows that as well as a note does.
		cluster, _ := store.ParseAnchorName(name)
		return cluster == s.Cluster
	})
	noted, err := s.notedForebears(names)
	if err != nil {
		return nil, err
	}
	dead := append(first.History.Forebears(s.Cluster), s.Dead)
	for next := 0; next < len(dead); next++ { // It grows, since one young cluster can carry on from another.
		for _, name := range names {
			other, _ := store.ParseAnchorName(name)
			if name != descentName(other, dead[next]) || other == s.Cluster || slices.Contains(dead, other) {
				continue
			}
			if isLate && !slices.Contains(noted, other.String()) {
				continue
			}
			own, err := s.Archive.List(other.String() + "/")
			if err != nil {
				return nil, err
			}
			if theirs := (shelf{names: own}); !theirs.hasStateOf(other) {
				dead, young = append(dead, other), append(young, other)
			}
		}
	}
	return young, nil
}
