package rescue

import (
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// AdoptedArchive is the marker that a cluster's replicas look for, according to the log that this place has of it. It is 0 if the place
// does not have that much of the log, as an empty mount point does not.
func AdoptedArchive(archive store.Archive, cluster wire.ClusterID) wire.ArchiveID {
	salvage, err := FromArchive(archive, cluster)
	if err != nil {
		return 0
	}
	return salvage.State.ArchiveID
}
