package replica

import (
	"errors"

	"tideline/internal/store"
	"tideline/internal/wire"
)

// ErrShutDown is the Halt of a replica that was asked to stop.
var ErrShutDown = errors.New("shut down")

// ErrRemoved is the Halt of a replica that is no longer a member.
var ErrRemoved = errors.New("this replica was removed from the cluster")

// ErrForked is the Halt of a replica that holds committed entries which the cluster lost in an unconfirmed resume.
var ErrForked = errors.New("this replica holds committed entries that the cluster has lost")

var errUnbuilt = errors.New("the replica is not built yet")

// Replica is one member of the cluster. Only one thread may call it.
type Replica struct{}

// Found prepares an empty directory as one of a new cluster's first members. It refuses any other directory.
func Found(disk store.Disk, cluster wire.ClusterID, node wire.NodeID, members []wire.Member) error {
	return errUnbuilt
}

// Open recovers a replica from its directory, blocking on the disk as a job does. The seed must be fresh entropy:
// all of the replica's randomness, its boot number included, comes from it.
func Open(config Config, disk store.Disk, seed [2]uint64) (*Replica, error) { return nil, errUnbuilt }

// Step takes in one event. A driver should step all the events it has at hand, and then call Flush.
func (r *Replica) Step(now Now, event Event) {}

// Flush does the work that is best done once for many events, and returns all effects since the last Flush.
func (r *Replica) Flush(now Now) *Effects { return nil }

// Status describes the replica.
func (r *Replica) Status() *wire.Status { return nil }
