package store

import (
	"errors"
	"fmt"

	"tideline/internal/wire"
)

// ArchiveName is the name of a sealed segment's object, which is filed under the cluster that sealed it. The object is
// the segment with its stamps zeroed, so every replica would write the same bytes.
func ArchiveName(history wire.History, segment wire.Segment) string {
	return history.ReignEnding((segment + 1).Start()).Cluster.String() + "/" + SegmentName(segment)
}

// UploadsAhead is how many segments may be on their way to the archive at once. They can arrive in any order.
const UploadsAhead = 3

// StateSuffix ends the name of every state in the archive.
const StateSuffix = ".state"

// StateName is the name of an archived state whose last frame lies in the segment.
func StateName(cluster wire.ClusterID, segment wire.Segment) string {
	return fmt.Sprintf("%v/%010d%s", cluster, segment, StateSuffix)
}

// InArchive is the medium of archived segments.
func InArchive(archive Archive, history wire.History) Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		return orEmpty(archive.Get(ArchiveName(history, at.Segment()), at.Within(), length))
	}
}

// ErrOwnCopy wraps the reason that a replica could not read a segment which it meant to archive.
var ErrOwnCopy = errors.New("this replica's own copy")

// Upload makes sure that the archive holds a sealed, committed segment, by reading the object back. It leaves a good
// object alone, since writing it again could only harm it. The frames that end the segment may be given from memory.
func Upload(devices Devices, history wire.History, segment wire.Segment, cached []wire.Frame, chunkBytes int) error {
	for _, frame := range cached { // This copy will be the only one, and must not replace a good one.
		if _, err := wire.ParseFrame(frame); err != nil {
			return fmt.Errorf("a frame has changed in memory: %w", err)
		}
	}
	rest := WholeSegment(segment)
	if len(cached) > 0 {
		rest.To = cached[0].Start()
	}
	var frames []wire.Frame
	for ; rest.From < rest.To; rest.From = frames[len(frames)-1].End() {
		more, err := OnDisk(devices.Disk).Frames(history, rest, chunkBytes)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrOwnCopy, err)
		}
		frames = append(frames, more...)
	}
	object := slotParts(append(frames, cached...), unsigned)
	return PutVerified(devices.Archive, ArchiveName(history, segment), chunkBytes, object...)
}

// PutVerified stores an object unless the archive has it already, and reads it back.
func PutVerified(archive Archive, name string, chunkBytes int, object ...[]byte) error {
	err := compare(archive, name, object, chunkBytes)
	for tries := 0; tries < 3 && errors.Is(err, ErrDamaged); tries++ {
		if err = archive.Put(name, object...); err == nil {
			err = compare(archive, name, object, chunkBytes)
		}
	}
	return err
}

func compare(archive Archive, name string, object Parts, chunkBytes int) error {
	at := int64(0)
	for want := range object.Steps(func() int { return chunkBytes }) {
		got, err := orEmpty(archive.Get(name, at, want.Bytes()))
		if err != nil {
			return err
		}
		if !want.Equal(got) {
			return fmt.Errorf("%w: the archive's %s reads back differently", ErrDamaged, name)
		}
		at += int64(len(got))
	}
	return nil
}
