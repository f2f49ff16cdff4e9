package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// To a replica that was removed, or is cut off or superseded, a purged segment looks lost, and it has a copy to mend that with.
// Erased bytes would so come back. It may reach nothing but the archive, so that is where it is told. A purge raises a fence and
// then lists. An upload writes and then looks at the fence, as it also does first. So one of the two sees the other.
// A sender that has died takes nothing back, so entries are also written under a claim, with a look at the fence between the two.

// ErrPurged refuses to put back a segment that the log has deleted.
var ErrPurged = errors.New("the log, or a cluster that carries on from it, has deleted that segment since this replica last heard")

// HoldsEntries reports whether an object is a segment or a state, which has the records of open transactions.
func HoldsEntries(name string) bool {
	_, isNumbered := NumberOf(name)
	return isNumbered && (strings.HasSuffix(name, segmentSuffix) || strings.Contains(name, StateSuffix) && !strings.HasSuffix(name, SignatureSuffix))
}

// fenced has each upload of entries heed the fence of a log with this history.
func (d Devices) fenced(history wire.History) Devices {
	d.fencedAs = history
	return d
}

// fence is the segment before which the archive is purged.
type fence struct {
	before wire.Segment
	// successors have purged further. Each counts only while its seed's record stands: the operator deletes that to give the
	// successor up, and the old cluster must then fill its folder again.
	successors []successorsFence
}

type successorsFence struct {
	cluster wire.ClusterID
	before  wire.Segment
}

func (f *fence) Fields(c *wire.Codec) {
	wire.Uint(c, &f.before)
	if len(f.successors) > 0 || c.Decoding() && len(c.Rest()) > 0 {
		wire.List(c, &f.successors)
	}
}

func (f *successorsFence) Fields(c *wire.Codec) {
	wire.Uint(c, &f.cluster)
	wire.Uint(c, &f.before)
}

// fenceName is that of the fence for a cluster's replicas, whichever folder they write in.
func fenceName(cluster wire.ClusterID) string { return cluster.String() + "/purged" }

func latestCluster(history wire.History) wire.ClusterID {
	return history.TermStartBefore(^wire.Position(0)).Cluster
}

// readFence takes a damaged one for none, since rot must not stop all uploads. The next purge writes it again.
func readFence(archive Archive, cluster wire.ClusterID) (fence, error) {
	const usualBytes = 64 // Only a fence with several successors is longer.
	for _, most := range []int{usualBytes, math.MaxInt, math.MaxInt} {
		var found fence
		data, err := archive.Get(fenceName(cluster), 0, most)
		switch {
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrUnreadable):
			return fence{}, nil
		case err != nil:
			return fence{}, err
		case HasChecksum(data) && wire.Unmarshal(data[ChecksumBytes:], &found) == nil:
			return found, nil
		}
	}
	return fence{}, nil
}

// raiseFence tells a cluster's replicas of a purge by that cluster or by a successor.
func raiseFence(archive Archive, cluster, purger wire.ClusterID, before wire.Segment) error {
	f, err := readFence(archive, cluster)
	if err != nil || f.before >= before ||
		slices.ContainsFunc(f.successors, func(s successorsFence) bool { return s.cluster == purger && s.before >= before }) {
		return err
	}
	hasRecord := false // A seed that was made without the archive has none.
	if purger != cluster {
		if hasRecord, err = isRecorded(archive, purger); err != nil {
			return err
		}
	}
	f.successors = slices.DeleteFunc(f.successors, func(s successorsFence) bool { return s.cluster == purger })
	if hasRecord {
		f.successors = append(f.successors, successorsFence{purger, before})
	} else {
		f.before = before
	}
	return PutVerified(archive, fenceName(cluster), maxHashObjectBytes, WithChecksum(&f))
}

// fenceBeyond gives the furthest fence that counts and that a segment lies behind. If there is none, the result is no more than the segment.
func fenceBeyond(archive Archive, cluster wire.ClusterID, segment wire.Segment) (wire.Segment, error) {
	f, err := readFence(archive, cluster)
	for _, successor := range f.successors {
		if successor.before <= max(segment, f.before) {
			continue
		}
		if counts, err := isRecorded(archive, successor.cluster); err != nil {
			return f.before, err
		} else if counts {
			f.before = successor.before
		}
	}
	return f.before, err
}

// CheckNotPurged returns ErrPurged if a segment lies behind the fence.
func CheckNotPurged(archive Archive, history wire.History, segment wire.Segment) error {
	before, err := fenceBeyond(archive, latestCluster(history), segment)
	if segment < before {
		return fmt.Errorf("%w, as %s shows", ErrPurged, fenceName(latestCluster(history)))
	}
	return err
}

// retractIfPurged removes a segment that has just been written, and any state that went with it, if a purge has begun meanwhile.
func retractIfPurged(archive Archive, history wire.History, segment wire.Segment, written []object) error {
	before, err := fenceBeyond(archive, latestCluster(history), segment)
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
