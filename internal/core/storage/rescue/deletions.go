package rescue

import (
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// followDeletion applies a deletion of which a full archive has only a note. It goes no further than the last segment that is gone, so a
// note alone deletes nothing.
func (s *shelf) followDeletion(salvage *Salvage) {
	log := salvage.State
	for _, name := range slices.Backward(s.names) {
		before, _ := store.NumberOf(name)
		if before >= log.Archived || name != store.DeletionName(log.History, before) {
			continue
		}
		for before > log.Deleted && s.has(store.ArchiveName(log.History, before-1)) {
			before--
		}
		if before > log.Deleted {
			log.Expire(before)
			salvage.roots.shelf, salvage.roots.deletion = s, hashed{name, wire.HashOf([]byte(store.DeletionText))}
		}
	}
}
