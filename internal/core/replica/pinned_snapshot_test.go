package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// asksForAnySnapshot plays a relay's stolen key for 100 ms. It visits each replica, and asks for a snapshot however old.
func (c *cramped) asksForAnySnapshot() { c.asksForAnySnapshotAs(wire.FirstRelay) }

func (c *cramped) asksForAnySnapshotAs(thief wire.NodeID) {
	c.askForSnapshot(thief, 1)
	check(c.T, c.Wait(100*time.Millisecond))
}

func (c *cramped) askForSnapshot(thief wire.NodeID, after wire.Position) {
	for _, m := range c.Members {
		now := replica.Now{Steady: c.Now(), Wall: c.Now().Milliseconds()}
		tell := func(incarnation wire.Incarnation, body wire.Body) {
			envelope := &wire.Envelope{From: thief, FromIncarnation: 1, To: m.Status().Node, ToIncarnation: incarnation, Body: body}
			m.Step(now, replica.FromPeer{Envelope: envelope})
		}
		tell(0, &wire.Visit{Self: wire.Member{ID: thief}})
		tell(m.Incarnation, wire.RequestSnapshot(after))
	}
}

// Replica 3 is away while the log leaves the caches. The others must not keep the snapshots that they took for the thief before that.
func TestARelaysKeyKeepsNoSnapshotFromAReplica(t *testing.T) {
	t.Parallel()
	var config replica.Config
	c := newCrampedWith(t, func(each *replica.Config) { config = *each })
	c.Members = c.Members[:2]
	for range 30 {
		c.asksForAnySnapshot()
	}
	for range 10 {
		c.appendHalfSegments(1)
		c.asksForAnySnapshot()
	}
	for range 30 {
		c.asksForAnySnapshot()
	}
	check(t, c.Start(config, store.Devices{Disk: c.disks[2], Archive: c.archive}))
	for range 50 {
		c.asksForAnySnapshot()
	}
	if got := c.Members[2].Status().Entries; got != c.leader().Entries {
		t.Errorf("after 5 s the replica has %d of %d entries", got, c.leader().Entries)
	}
	check(t, c.Wait(30*time.Second))
	if got := c.Members[2].Status().Entries; got != c.leader().Entries {
		t.Errorf("without the thief, the replica has %d of %d entries", got, c.leader().Entries)
	}
}

// The follower is full and within the leader's cache, so it learns what it may drop only from a new snapshot. The log is quiet, so
// the thief's never leaves the cache.
func TestARelaysKeyKeepsNoNewsFromAFullFollower(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.Limits.CacheBytes = 16 * crampedSegment })
	index := int(c.leader().Node) % 3
	c.fill(index)
	c.growTo(9, crampedSegment/2)
	for range 30 {
		c.asksForAnySnapshot()
	}
	c.archive.Before = nil
	for range 900 {
		c.asksForAnySnapshot()
	}
	if follower := c.Members[index].Status(); follower.DiskFull {
		t.Errorf("after 90 s it keeps the segments from %d, and the leader those from %d", follower.FirstLocal, c.leader().FirstLocal)
	}
}

// As above, but the one that is full is another relay.
func TestARelaysKeyKeepsNoNewsFromAFullRelay(t *testing.T) {
	t.Parallel()
	c, _ := newFullRelay(t)
	relay := c.Members[3]
	for range 30 {
		c.asksForAnySnapshotAs(wire.FirstRelay + 1)
	}
	c.appendHalfSegments(50)
	for range 600 {
		c.asksForAnySnapshotAs(wire.FirstRelay + 1)
	}
	if status := relay.Status(); status.DiskFull {
		t.Errorf("after a minute it keeps the segments from %d, and the leader those from %d", status.FirstLocal, c.leader().FirstLocal)
	}
	check(t, c.Wait(time.Minute))
	if status := relay.Status(); status.DiskFull || status.Durable < c.leader().Commit {
		t.Errorf("without the thief, the relay has synced to %v of %v", status.Durable, c.leader().Commit)
	}
}

// Two slow relays each hold on to a snapshot, and the thief always wants a newer one.
func TestARelaysKeyRestartsNoOtherRelaysSnapshot(t *testing.T) {
	t.Parallel()
	const first, second, thief = wire.FirstRelay, wire.FirstRelay + 1, wire.FirstRelay + 2
	c := newCrampedWith(t, func(each *replica.Config) { each.Limits.CacheBytes = 64 * crampedSegment })
	c.resumes()
	source, marks := c.leader().Node%3+1, map[wire.NodeID][]wire.LogID{}
	c.Alter = func(envelope *wire.Envelope) {
		if chunk, ok := envelope.Body.(*wire.SnapshotChunk); ok && envelope.From == source && !slices.Contains(marks[envelope.To], chunk.LogID) {
			marks[envelope.To] = append(marks[envelope.To], chunk.LogID)
		}
	}
	var wants [3]wire.Position
	for _, asker := range []wire.NodeID{first, second, thief, thief} {
		c.appendHalfSegments(1)
		wants[asker-first] = c.leader().Commit
		for range 250 {
			for relay := first; relay <= asker; relay++ {
				c.askForSnapshot(relay, wants[relay-first])
			}
			check(t, c.Wait(100*time.Millisecond))
		}
	}
	if len(marks[first]) != 1 || len(marks[second]) != 1 || len(marks[thief]) != 2 {
		t.Errorf("the relays were sent the snapshots %v", marks)
	}
}
