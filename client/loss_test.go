package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// seeking is three replicas. The third keeps its whole log, and the others drop what is archived.
type seeking struct {
	lockstep.Cluster
	t       *testing.T
	all     []*lockstep.Member
	archive *disk.Archive
	seeker  *disk.Disk
}

func outOfReach(disk.Operation) error { return errors.New("the archive is out of reach") }

func (c *seeking) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// run lets only some of the replicas go on, until a condition holds.
func (c *seeking) run(members []*lockstep.Member, until func() bool) {
	c.t.Helper()
	c.Members = members
	c.require(c.Until(until))
}

func (c *seeking) losses() []client.Loss {
	var status client.Status
	for _, m := range c.all {
		node := client.Node{Status: client.ReplicaStatusOf(m.Status())}
		node.ID = node.Status.ID
		status.Nodes = append(status.Nodes, node)
	}
	return status.Losses()
}

// newSeeking cuts the third replica off before anything is archived. It then finds damage in a segment, which the others archive and drop.
func newSeeking(t *testing.T) *seeking {
	c := &seeking{t: t, archive: disk.NewArchive(1)}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, member := range members {
		config := replica.Config{
			Cluster: 7, Node: member.ID, Self: member, Seeds: []wire.NodeID{1, 2, 3}, HasArchive: true,
			Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(),
		}
		config.Limits.SegmentBytes, config.Timing.ScrubPause = 4*wire.BlockBytes, 10*time.Millisecond
		if member.ID != 3 {
			config.RetainBytes = 1
		}
		c.seeker = disk.New(uint64(member.ID))
		c.require(replica.Found(c.seeker, config.Cluster, member.ID, members))
		c.require(c.Start(config, store.Devices{Disk: c.seeker, Archive: c.archive}))
	}
	c.all, c.archive.Before = slices.Clone(c.Members), outOfReach
	for range 16 {
		_, err := c.Write(lockstep.Append("", 0, "s", nil))
		c.require(err)
	}
	c.require(c.Wait(time.Second))

	c.archive.Before = nil
	c.run(c.all[:2], func() bool { return c.all[0].Status().FirstLocal > 1 && c.all[1].Status().FirstLocal > 1 })
	c.seeker.FlipBit(store.SegmentName(1), wire.StampBytes+10, 0)
	c.run(c.all[2:], func() bool { return len(c.all[2].Status().Unfound) > 0 })
	return c
}

func TestNothingIsOfferedToGiveUpOnTheWordOfAReplicaThatHasNotHeardThatItIsArchived(t *testing.T) {
	if losses := newSeeking(t).losses(); len(losses) > 0 {
		t.Errorf("the archive is whole, and the losses are %v", losses)
	}
}

func TestASearchFromBeforeASegmentWasArchivedOffersNothingToGiveUp(t *testing.T) {
	c := newSeeking(t)
	c.archive.Before = outOfReach
	c.run(c.all, func() bool { return c.all[2].Status().Archived > 1 })
	c.require(c.Wait(5 * time.Second))
	if losses := c.losses(); len(losses) > 0 {
		t.Errorf("the archive is whole and out of reach, and the losses are %v", losses)
	}

	c.archive.Lose(store.ArchiveName(wire.History{{Cluster: 7}}, 1))
	c.archive.Before = nil
	c.run(c.all, func() bool { return len(c.losses()) > 0 })
}
