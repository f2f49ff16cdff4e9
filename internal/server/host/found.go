package host

import (
	"errors"
	"fmt"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// Found prepares the configured directory as one of a new cluster's first members, and the archive for that cluster.
func Found(settings config.Config) error {
	if err := checkAnchorApart(settings); err != nil {
		return err
	}
	if err := replica.CheckFounders(settings.ID, settings.WireMembers()); err != nil {
		return err
	}
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	if err == nil && shared != nil {
		err = store.CheckArchiveUnused(shared, settings.Cluster)
	}
	if err != nil {
		return fmt.Errorf("%s was left as it is: %w", settings.DataDir, err)
	}
	directory, err := disk.Open(settings.DataDir, settings.DirectIO)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := foundOn(directory, shared, settings); err != nil {
		return fmt.Errorf("%s: %w", settings.DataDir, err)
	}
	return reserveCheckpoint(directory, settings)
}

func foundOn(directory store.Disk, shared store.Archive, settings config.Config) error {
	found := func() error { return replica.Found(directory, settings.Cluster, settings.ID, settings.WireMembers()) }
	if shared == nil {
		return found()
	}
	if err := store.CheckUnused(directory); err != nil {
		return err
	}
	if _, err := store.MarkArchive(shared, wire.ArchiveID(freshID())); err != nil {
		return err
	}
	return store.FoundOnce(shared, directory, store.Owner{Cluster: settings.Cluster, Node: settings.ID}, freshID(), found)
}

// MarkArchive makes the configured place an archive, unless it is one already.
func MarkArchive(settings config.Config) (id wire.ArchiveID, isNew bool, err error) {
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	if err != nil {
		return 0, false, err
	}
	if shared == nil {
		return 0, false, errors.New("the config has no [archive]")
	}
	if id = rescue.AdoptedArchive(shared, settings.Cluster); id != 0 {
		isNew, err = store.RestoreMarker(shared, id)
		return id, isNew, err
	}
	fresh := wire.ArchiveID(freshID())
	id, err = store.MarkArchive(shared, fresh)
	return id, id == fresh, err
}

// freshID is never 0.
func freshID() uint64 { return freshSeed()[0] | 1 }
