package rescue

import (
	"errors"
	"fmt"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
)

// checkMarked refuses a place that may be a mount point. An archive that is nil, or out of reach, is reported elsewhere.
func checkMarked(archive store.Archive) error {
	if archive == nil {
		return nil
	}
	if _, err := store.FindMarker(archive); errors.Is(err, store.ErrOtherArchive) {
		return fmt.Errorf("%w. Do so too if the archive is lost for good, and this place is to be the new one", err)
	}
	return nil
}

// mayMark reports whether a place has the archive of a log from before markers. For a later log, a segment shows nothing: an
// upload may have left it beneath a mount point.
func mayMark(archive store.Archive, log *state.State) bool {
	if log.ArchiveID != 0 || log.Archived <= log.Deleted {
		return false
	}
	_, err := archive.Get(store.ArchiveName(log.History, log.Archived-1), 0, 0)
	return err == nil
}

// checkAdopted returns an error if the archive is known not to have the marker that the log adopted.
func (w Wreck) checkAdopted(log *state.State) error {
	if w.Archive != nil && log.ArchiveID != 0 && errors.Is(store.CheckIdentity(w.Archive, log.ArchiveID), store.ErrOtherArchive) {
		return fmt.Errorf("this place lacks its marker, %s. Mount or configure that archive, unless it is lost", store.MarkerName(log.ArchiveID))
	}
	return nil
}
