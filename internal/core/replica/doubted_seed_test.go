package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func (c *tail) salvage(survivors ...wire.NodeID) *rescue.Salvage {
	wreck := rescue.Wreck{Cluster: forkedCluster}
	for _, id := range survivors {
		wreck.Disks = append(wreck.Disks, c.disks[id])
	}
	salvage, err := rescue.FromSurvivors(wreck)
	check(c.t, err)
	return salvage
}

// plant founds one replica, as a cluster of its own.
func (c *tail) plant(salvage *rescue.Salvage, id wire.NodeID) error {
	members := []wire.Member{{ID: id}}
	seed := salvage.Seed(forkedCluster+1<<32, members)
	return seed.Plant(c.disks[id], store.Owner{Cluster: seed.Cluster, Node: id}, members)
}

// packIndex writes until an index block covers the frames so far.
func (c *tail) packIndex() {
	for range configFor(1).Limits.IndexFanout + 2 {
		c.write("later")
	}
}

// The second entry is in the frame that the first leader holds in doubt.
func TestAForcedRestartTellsOfAFrameInDoubt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isWrong, isPacked, hasBlock, wantsGap, wantsDoubt bool }{
		"wrong":                 {isWrong: true, wantsGap: true},
		"right":                 {},
		"wrong, block at hand":  {isWrong: true, isPacked: true, hasBlock: true, wantsGap: true},
		"right, block at hand":  {isPacked: true, hasBlock: true},
		"wrong, block not here": {isWrong: true, isPacked: true, wantsDoubt: true},
	} {
		c := newTail(t, "right")
		if c.moveOn(); test.isPacked {
			c.packIndex()
		}
		if test.isWrong {
			c.revertLeader()
		}
		other := c.Members[0].Status().Node
		c.damageRunningCopies()
		c.rejoin()
		survivors := []wire.NodeID{c.leader}
		if test.hasBlock {
			survivors = append(survivors, other)
		}
		salvage := c.salvage(survivors...)
		hasGap := slices.ContainsFunc(salvage.Damage, func(damage string) bool { return strings.Contains(damage, "from index 1 ") })
		if hasGap != test.wantsGap || slices.Contains(salvage.InDoubt, rescue.Entries{From: 1, To: 2}) != test.wantsDoubt {
			t.Errorf("%s: %v are in doubt, and the damage is %q", name, salvage.InDoubt, salvage.Damage)
		}
	}
}

// Damage ends this survivor's log at the frame, so only its manifest still says that the frame is committed.
func TestASeedIsNotPlantedOverACommittedFrameThatLiesBeforeDamage(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	holder := c.holderThatKnows()
	next := c.member(holder).Status().Durable
	c.write("later")
	check(t, c.Wait(100*time.Millisecond))
	c.stop(c.leader)
	check(t, c.Wait(3*time.Second)) // The election has it save its manifest.
	c.Members = nil
	c.disks[holder].FlipBit(store.SegmentName(next.Segment()), next.Within()+wire.StampBytes, 0)
	c.disks[c.leader] = newTail(t, "wrong", "after", "after").disks[c.leader]
	if err := c.plant(c.salvage(c.leader), holder); err == nil {
		t.Error("a seed without the committed frame was planted over it")
	}
}

// Only committed frames are packed, so each side must have committed its own: the log has forked.
func TestASeedIsNotPlantedOverAnOlderFrameOfAForkedLog(t *testing.T) {
	t.Parallel()
	c, fork := newTail(t, "right"), newTail(t, "wrong")
	holder := c.holderThatKnows()
	fork.moveOn()
	fork.packIndex()
	if err := c.plant(fork.salvage(fork.Members[1].Status().Node), holder); err == nil {
		t.Errorf("a seed without the committed frame was planted over it")
	}
}

// Both logs fill the first segment in one term, so the reverted leader has all of it, and it ends in frames that are in doubt.
// The archive has only the second, so a forced restart looks for the first on the survivor.
func TestAForcedRestartArchivesNoFrameInDoubt(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.holderThatKnows()
	c.paused.Results() // Or the answer to its first frame would pass for that to the next write.
	for c.Members[0].Status().Commit.Segment() < 2 {
		c.write("later")
	}
	c.stop(c.leader)
	c.moveOn()
	c.disks[c.leader] = newTail(t, "wrong", slices.Repeat([]string{"after"}, 64)...).disks[c.leader]
	c.rejoin()
	archive, history := disk.NewArchive(1), c.salvage(c.leader).State.History
	upload := store.Upload{Segment: 1, History: history, ChunkBytes: 1 << 20}
	_, err := upload.RunUnidentified(store.Devices{Disk: c.disks[c.Members[0].Status().Node], Archive: archive})
	check(t, err)
	salvage := refusedAsUntied(t, archive, c.disks[c.leader]) // Nothing confirms the second segment.
	name := store.ArchiveName(history, 0)
	if slices.Contains(archive.Names(), name) && bytes.Contains(archive.Stored(name, 0, 64*wire.BlockBytes), []byte("wrong")) {
		t.Errorf("%s now holds a frame that was never committed, and the seed counts %d segments as archived", name, salvage.State.Archived)
	}
	if len(salvage.InDoubt) == 0 {
		t.Error("the report does not say which entries are in doubt")
	}
}

// The same, but the reverted leader's frames only create topics, so the index has no digest of them.
func TestAForcedRestartArchivesNoFrameInDoubtThatHasNoEntries(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.holderThatKnows()
	c.paused.Results()
	for c.Members[0].Status().Commit.Segment() < 2 {
		c.write("later")
	}
	c.stop(c.leader)
	c.moveOn()
	var topics []wire.Write
	for i := range 65 {
		topics = append(topics, &wire.TopicRequest{Name: fmt.Sprint("wrong", i), Partitions: 1})
	}
	c.disks[c.leader] = newTailOf(t, nil, topics).disks[c.leader]
	c.rejoin()
	archive, history := disk.NewArchive(1), c.salvage(c.leader).State.History
	upload := store.Upload{Segment: 1, History: history, ChunkBytes: 1 << 20}
	_, err := upload.RunUnidentified(store.Devices{Disk: c.disks[c.Members[0].Status().Node], Archive: archive})
	check(t, err)
	salvage := refusedAsUntied(t, archive, c.disks[c.leader]) // Nothing confirms the second segment.
	name := store.ArchiveName(history, 0)
	if slices.Contains(archive.Names(), name) && bytes.Contains(archive.Stored(name, 0, 64*wire.BlockBytes), []byte("wrong")) {
		t.Errorf("%s holds frames that were never committed; %v are in doubt, and the damage is %q", name, salvage.InDoubt, salvage.Damage)
	}
}

// The log records the first segment as archived, with its hash, and then the object is lost. The first leader has all of
// that segment, and does not know the end of it to be committed.
func TestAForcedRestartMendsTheArchiveOnlyWithTheSegmentThatWasHashed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		value   string
		rejoins bool
	}{
		"wrong, beneath a snapshot": {"wrong", true},
		"right, beneath a snapshot": {"right", true},
		"wrong, in its tail":        {"wrong", false},
		"right, in its tail":        {"right", false},
	} {
		archive, more := disk.NewArchive(1), slices.Repeat([]string{"after"}, 64)
		c := newArchivedTail(t, archive, "right", more...)
		for id := range wire.NodeID(5) {
			if id+1 != c.leader {
				c.start(id + 1)
			}
		}
		c.holderThatKnows()
		c.stop(c.leader)
		c.moveOn()
		for c.Members[0].Status().Commit.Segment() < 20 {
			c.write("later")
		}
		c.moveOn()
		c.disks[c.leader] = newArchivedTail(t, disk.NewArchive(1), test.value, more...).disks[c.leader]
		if test.rejoins {
			c.rejoin()
		}
		object := store.ArchiveName(c.salvage(c.leader).State.History, 0)
		committed := slices.Clone(archive.Stored(object, 0, 64*wire.BlockBytes))
		if !bytes.Contains(committed, []byte("right")) {
			t.Fatalf("%s: the committed frame was not archived", name)
		}
		archive.Lose(object)
		salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{c.disks[c.leader]}, Archive: archive})
		check(t, err)
		isTold := slices.ContainsFunc(salvage.Damage, func(damage string) bool { return strings.Contains(damage, "segments 0 to 0 ") })
		isBack := slices.Contains(archive.Names(), object)
		if isBack != (test.value == "right") || isBack == isTold {
			t.Errorf("%s: put back: %t; the damage is %q", name, isBack, salvage.Damage)
		}
	}
}

// The reverted leader has met nobody, so its frames are its uncommitted tail. The log goes on from another survivor's
// checkpoint, and that one has lost the first segment, of which the log has no hash.
func TestAForcedRestartChecksATailThatLiesBeneathAnotherCheckpoint(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.holderThatKnows()
	c.paused.Results()
	for c.Members[0].Status().Commit.Segment() < 2 {
		c.write("later")
	}
	c.stop(c.leader)
	c.moveOn()
	c.disks[c.leader] = newTail(t, "wrong", slices.Repeat([]string{"after"}, 64)...).disks[c.leader]
	other := c.Members[0].Status().Node
	archive, history := disk.NewArchive(1), c.salvage(other).State.History
	upload := store.Upload{Segment: 1, History: history, ChunkBytes: 1 << 20}
	_, err := upload.RunUnidentified(store.Devices{Disk: c.disks[other], Archive: archive})
	check(t, err)
	for at := c.at.Within(); at < 64*wire.BlockBytes; at += wire.BlockBytes {
		c.disks[other].FlipBit(store.SegmentName(0), at+wire.StampBytes, 0)
	}
	disks := []store.Disk{c.disks[c.leader], c.disks[other]}
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: disks, Archive: archive})
	check(t, err)
	if salvage.PutBack > 0 || len(salvage.InDoubt)+len(salvage.Damage) == 0 {
		t.Errorf("%d segments were put back, %v are in doubt, and the damage is %q", salvage.PutBack, salvage.InDoubt, salvage.Damage)
	}
}

// Nothing is reverted. The first survivor has all of the first segment, and does not know it to be committed. The second has lost
// that segment, and has a checkpoint beyond it. The archive has the next two, which reach further than either survivor.
func TestAForcedRestartKeepsTheArchivesEntriesWhicheverSurvivorIsFirst(t *testing.T) {
	t.Parallel()
	more := slices.Repeat([]string{"after"}, 64)
	c := newTail(t, "right", more...)
	for id := range wire.NodeID(5) {
		if id+1 != c.leader {
			c.start(id + 1)
		}
	}
	c.holderThatKnows()
	c.stop(c.leader)
	c.moveOn()
	c.disks[c.leader] = newTail(t, "right", more...).disks[c.leader]
	check(t, c.Wait(15*time.Second))
	other := c.Members[0].Status().Node
	c.stop(other)
	for at := int64(0); at < 64*wire.BlockBytes; at += wire.BlockBytes {
		c.disks[other].FlipBit(store.SegmentName(0), at+wire.StampBytes, 0)
	}
	for c.Members[0].Status().Commit.Segment() < 4 {
		c.write("later")
	}
	uploader := c.Members[0].Status().Node
	from := func(first, second wire.NodeID) *rescue.Salvage {
		archive, history := disk.NewArchive(1), c.salvage(uploader).State.History
		for _, segment := range []wire.Segment{1, 2} {
			upload := store.Upload{Segment: segment, History: history, ChunkBytes: 1 << 20}
			_, err := upload.RunUnidentified(store.Devices{Disk: c.disks[uploader], Archive: archive})
			check(t, err)
		}
		disks := []store.Disk{c.disks[first], c.disks[second]}
		salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: disks, Archive: archive})
		check(t, err)
		return salvage
	}
	all, got := from(other, c.leader).State.Entries(), from(c.leader, other)
	if kept := got.State.Entries(); kept < all {
		t.Errorf("%d of %d entries are kept; %v are in doubt, and the damage is %q", kept, all, got.InDoubt, got.Damage)
	}
}
