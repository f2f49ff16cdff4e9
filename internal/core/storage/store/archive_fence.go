package store

import (
	"cmp"
	"errors"
	"fmt"

	"tideline/internal/core/wire"
)

// To a replica that was removed, or is cut off or superseded, a purged segment looks lost, and it has a copy to mend that with.
// Erased bytes would so come back. It may reach nothing but the archive, so that is where it is told. A purge raises a fence and
// then lists. An upload writes and then looks at the fence, as it also does first. So one of the two sees the other.

// ErrPurged refuses to put back a segment that the log has deleted.
var ErrPurged = errors.New("the log has deleted that segment since this replica last heard")

// fence is the segment before which the archive is purged.
type fence struct{ before wire.Segment }

func (f *fence) Fields(c *wire.Codec) { wire.Uint(c, &f.before) }

// fenceName is that of the fence for a cluster's replicas, whichever folder they write in.
func fenceName(cluster wire.ClusterID) string { return cluster.String() + "/purged" }

func latestCluster(history wire.History) wire.ClusterID {
	return history.TermStartBefore(^wire.Position(0)).Cluster
}

// readFence takes a damaged one for none, since rot must not stop all uploads. The next purge writes it again.
func readFence(archive Archive, cluster wire.ClusterID) (wire.Segment, error) {
	const tries, mostBytes = 3, 64
	for range tries {
		var found fence
		data, err := archive.Get(fenceName(cluster), 0, mostBytes)
		switch {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnreadable):
			return 0, nil
		case err != nil:
			return 0, err
		case HasChecksum(data) && wire.Unmarshal(data[ChecksumBytes:], &found) == nil:
			return found.before, nil
		}
	}
	return 0, nil
}

func raiseFence(archive Archive, cluster wire.ClusterID, before wire.Segment) error {
	if present, err := readFence(archive, cluster); err != nil || present >= before {
		return err
	}
	return PutVerified(archive, fenceName(cluster), maxHashObjectBytes, WithChecksum(&fence{before}))
}

// CheckNotPurged returns ErrPurged if a segment lies behind the fence.
func CheckNotPurged(archive Archive, history wire.History, segment wire.Segment) error {
	before, err := readFence(archive, latestCluster(history))
	if segment < before {
		return fmt.Errorf("%w, as %s shows", ErrPurged, fenceName(latestCluster(history)))
	}
	return err
}

// retractIfPurged removes a segment that has just been written, and any state that went with it, if a purge has begun meanwhile.
func retractIfPurged(archive Archive, history wire.History, segment wire.Segment, written []object) error {
	before, err := readFence(archive, latestCluster(history))
	if segment >= before {
		return err
	}
	for _, o := range written {
		if number, _ := NumberOf(o.name); number < before && !(Purge{Before: before}).keepsHashes(o.name, number) {
			err = cmp.Or(err, archive.Remove(o.name))
		}
	}
	return cmp.Or(err, ErrPurged)
}
