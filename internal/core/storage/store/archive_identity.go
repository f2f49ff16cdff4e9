package store

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// MarkerFolder holds the markers by which an archive is known. They belong to the place, and not to any cluster in it.
const MarkerFolder = "identity"

// markerText is for whoever comes across a marker. Only its name counts, so it has no bit that can rot.
const markerText = "Tideline recognizes this archive by this object. Keep it, and move it with the archive.\n"

// ErrOtherArchive reports that a replica's archive is not known to be the cluster's.
var ErrOtherArchive = errors.New("this is not the cluster's archive")

// MarkerName is the name of the object that gives an archive its identity.
func MarkerName(id wire.ArchiveID) string { return MarkerFolder + "/" + id.String() }

// CheckIdentity returns ErrOtherArchive unless the archive is the one that the log has adopted.
func CheckIdentity(archive Archive, id wire.ArchiveID) error {
	if id == 0 {
		return fmt.Errorf("%w, since the log has not adopted one yet", ErrOtherArchive)
	}
	_, err := archive.Get(MarkerName(id), 0, 0)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: it has no object %s. Mount or configure the archive that the other replicas use. Only if "+
			"this is that archive and it has lost the object, make an empty one of that name", ErrOtherArchive, MarkerName(id))
	}
	return err
}

// FindMarker returns the archive's lowest marker, durably, or ErrOtherArchive if it has none.
func FindMarker(archive Archive) (wire.ArchiveID, error) {
	id, err := lowestMarker(archive)
	if id == 0 && err == nil {
		err = fmt.Errorf("%w: it has no marker in %s/. Mount or configure the right one. If this is it, run `tideline mark-archive` once",
			ErrOtherArchive, MarkerFolder)
	}
	return id, err
}

// MarkArchive makes a place an archive, with the fresh ID, unless it is one. Only an operator's command may call it: to a replica,
// an empty mount point looks like a new archive. Commands that run at once may each leave a marker, and the lowest counts.
//
// It never writes a marker twice. The archive may be unmounted between two calls, and another place would then have it too.
func MarkArchive(archive Archive, fresh wire.ArchiveID) (wire.ArchiveID, error) {
	id, err := lowestMarker(archive)
	if id != 0 || err != nil {
		return id, err
	}
	if err := archive.Put(MarkerName(fresh), []byte(markerText)); err != nil {
		return 0, err
	}
	if id, err = lowestMarker(archive); id == 0 && err == nil {
		err = fmt.Errorf("%s was written, and is not there", MarkerName(fresh))
	}
	return id, err
}

// RestoreMarker gives an archive back a marker that it has lost, and reports whether it had. Only an operator's command may call it.
func RestoreMarker(archive Archive, id wire.ArchiveID) (wasLost bool, err error) {
	if err := CheckIdentity(archive, id); !errors.Is(err, ErrOtherArchive) {
		return false, err
	}
	if err := archive.Put(MarkerName(id), []byte(markerText)); err != nil {
		return false, err
	}
	return true, CheckIdentity(archive, id)
}

// lowestMarker is 0 if there is none. It passes over any that may not be durable.
func lowestMarker(archive Archive) (wire.ArchiveID, error) {
	names, err := archive.List(MarkerFolder + "/")
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		number, _ := strconv.ParseUint(strings.TrimPrefix(name, MarkerFolder+"/"), 16, 64)
		if id := wire.ArchiveID(number); id != 0 && name == MarkerName(id) {
			if err := archive.Sync(name); !errors.Is(err, ErrDamaged) {
				return id, err
			}
		}
	}
	return 0, nil
}

// Check is the job of making sure that the cluster's archive has a segment, just before a replica drops its own copy.
type Check struct {
	Segment wire.Segment
	ID      wire.ArchiveID
	// Read is what to read back and verify. With nothing, the object need only be there.
	Read       Ranges
	ChunkBytes int
}

// Run returns ErrDamaged if the segment should be uploaded again.
func (c Check) Run(archive Archive, reader *ArchiveReader) error {
	if err := CheckIdentity(archive, c.ID); err != nil {
		return err
	}
	name := ArchiveName(reader.History, c.Segment)
	if first, err := readObject(archive, name, 0, 1); err != nil {
		return err
	} else if len(first) == 0 {
		return fmt.Errorf("%w: the archive lacks %s", ErrDamaged, name)
	}
	for _, rest := range c.Read {
		for rest.From < rest.To {
			frames, err := reader.Medium(archive).Frames(reader.History, rest, c.ChunkBytes)
			if err != nil {
				return err
			}
			rest.From = frames[len(frames)-1].End()
		}
	}
	return archive.Sync(name)
}
