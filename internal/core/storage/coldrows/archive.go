package coldrows

import (
	"cmp"
	"fmt"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// readBackChunks is how much of an object is read back with one request.
const readBackChunks = 4

// UploadBefore returns the work of archiving the files that a segment adopts. A state that goes up with the
// segment is ahead of it, and needs the later files too, and those of segments that were deleted before there was an archive.
func (k *Keeper) UploadBefore(segment wire.Segment, withState bool) func(store.Devices) error {
	k.shelf.review()
	var files []*rowfile.File
	for _, file := range k.shelf.wanted {
		isNeeded := file.Segment == segment || withState && (file.Segment > segment || file.Segment < k.State.Deleted)
		// One that is lost for good must not keep the log from being archived.
		if isNeeded && !k.isArchived(file) && !k.copier.isLost(file) {
			files = append(files, file)
		}
	}
	if files == nil {
		return func(store.Devices) error { return nil }
	}
	id, chunkBytes := k.State.ArchiveID, readBackChunks*k.config.ChunkBytes
	return func(devices store.Devices) error {
		err := store.CheckIdentity(devices.Archive, id)
		for i := 0; i < len(files) && err == nil; i++ {
			err = upload(devices, files[i], chunkBytes)
		}
		// The archive may have been unmounted meanwhile, and even be back.
		for i := 0; i < len(files) && err == nil; i++ {
			if err = store.CheckIdentity(devices.Archive, id); err == nil {
				_, err = devices.Archive.Get(files[i].ArchiveName(), 0, 1)
			}
		}
		return err
	}
}

func upload(devices store.Devices, file *rowfile.File, chunkBytes int) error {
	for _, source := range []rowfile.Source{OnDisk(devices.Disk), InArchive(devices.Archive)} {
		if data := source(file, 0, int(file.Bytes)); rowfile.IsSound(&file.RowFile, data) {
			return store.PutVerified(devices.Archive, file.ArchiveName(), chunkBytes, data)
		}
	}
	return fmt.Errorf("this replica has no sound copy of %s yet", rowfile.Name(file.RowFileID))
}

// archiveScrub returns the leader's work on the archive's copy of a file, given its bytes, or nil. Once in each pass that also removes
// the cluster's objects that the state has forgotten.
func (s *shelf) archiveScrub(file *rowfile.File, beginsPass bool) func(store.Archive, []byte) error {
	id, cold := s.State.ArchiveID, s.State.Cold
	mayWrite := file.Cluster == s.config.Cluster || !s.config.Cluster.IsRehearsal()
	if !s.Node.Accepting() || !s.isArchived(file) || id == 0 || !mayWrite {
		return nil
	}
	cluster := s.config.Cluster
	folder, chunkBytes := cluster.String()+"/", readBackChunks*s.config.ChunkBytes
	return func(archive store.Archive, data []byte) error {
		if err := store.CheckIdentity(archive, id); err != nil {
			return err
		}
		if err := store.PutVerified(archive, file.ArchiveName(), chunkBytes, data); err != nil || !beginsPass {
			return err
		}
		if err := store.CheckNotSucceeded(archive, cluster); err != nil {
			return err
		}
		kept := make(map[uint64]bool)
		for live := range cold.Runs.Files() {
			kept[live.Number] = true
		}
		for _, retired := range cold.Retired {
			kept[retired.Number] = true
		}
		for _, number := range cold.Due() {
			kept[number] = true
		}
		names, err := archive.List(folder + rowfile.Prefix)
		for _, name := range names {
			if number, isRows := rowfile.NumberOf(name[len(folder):]); isRows && number <= cold.Numbered && !kept[number] {
				err = cmp.Or(err, archive.Remove(name))
			}
		}
		return err
	}
}
