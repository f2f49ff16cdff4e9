package rescue

import (
	"strconv"
	"strings"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// CompareWithAnchors reports as damage that a replica knew of more archived segments than are kept. Nothing else shows that the
// newest have been deleted. A forged copy can only raise a false alarm, so its signature is not needed.
func (s *Salvage) CompareWithAnchors(readCopy func(store.Owner) (store.Anchor, error)) {
	var archived wire.Segment
	var unread []error
	for _, owner := range s.anchored {
		if copied, err := readCopy(owner); err != nil {
			unread = append(unread, err)
		} else {
			archived = max(archived, copied.Archived)
		}
	}
	if _, kept := s.Kept(); kept < archived.Start() {
		s.damaged("the anchors in the archive show that it had the segments before %d, and the log that is kept ends at %v. Put the "+
			"newer objects back from a backup", archived, kept)
	} else if len(unread) > 0 && len(unread) == len(s.anchored) {
		s.damaged("could not tell whether the newest segments have been deleted, since no anchor in the archive can be read: %v", unread[0])
	}
}

// anchoredReplicas lists those of a cluster whose anchors have copies in the archive.
func (s *shelf) anchoredReplicas(cluster wire.ClusterID) (owners []store.Owner) {
	for _, name := range s.names {
		if !strings.HasPrefix(name, store.AnchorsFolder) {
			continue
		}
		node, _ := strconv.ParseUint(name[strings.LastIndex(name, "-")+1:], 10, 32)
		if owner := (store.Owner{Cluster: cluster, Node: wire.NodeID(node)}); name == store.AnchorName(owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}
