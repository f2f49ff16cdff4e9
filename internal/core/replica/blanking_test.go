package replica_test

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

var toBlank, besideIt = []byte("a value to blank"), []byte("the value beside it")

// withValueToBlank has it first in the stream "s", in a segment that only replica 1 and the archive keep.
func withValueToBlank(t *testing.T) (*trio, *disk.Archive) {
	archive := disk.NewArchive(1)
	archive.KeepsVersions = true
	c := newTrio(t, archive)
	c.retain(2, false, 1, 2)
	c.restartWithBlanking()
	c.appendValueToBlank()
	return c, archive
}

func (c *trio) appendValueToBlank() {
	both := lockstep.Append("", 0, "s", nil)
	both.Batches[0].Batch = wire.NewBatch(wire.Record{Value: toBlank}, wire.Record{Value: besideIt})
	c.do(c.T, both)
	c.grow(24)
}

func (c *trio) restartWithBlanking() {
	for i := range c.configs {
		c.configs[i].Limits.BlankedSegments = replica.DefaultLimits().BlankedSegments
	}
	c.restart(0, 1, 2)
}

// eraseAndSearch reports whether the erasure was blanked.
func (c *trio) eraseAndSearch(archive *disk.Archive, disks ...*disk.Disk) (isBlanked bool) {
	c.Helper()
	c.eraseFirstEntry()
	check(c.T, c.Until(func() bool { return c.Members[0].Status().Erasures.Erased == 1 }))
	c.expectNowhere(archive, disks...)
	for _, m := range c.Members {
		isBlanked = isBlanked || m.Posted[notice.ErasureBlanked]
	}
	return isBlanked
}

func (c *trio) expectNowhere(archive *disk.Archive, disks ...*disk.Disk) {
	c.Helper()
	search := func(name string, data []byte) {
		if bytes.Contains(data, toBlank) {
			c.Errorf("%s has the value", name)
		}
	}
	for _, name := range archive.Names() {
		search(name, archive.Stored(name, 0, math.MaxInt))
	}
	archive.OldVersions(search)
	for _, d := range disks {
		for _, name := range d.Names() {
			search(name, d.Durable(name, 0, int(d.Size(name))))
		}
	}
}

func (c *trio) expectOnlyTheValueBeside() {
	c.Helper()
	for _, m := range c.Members {
		batches, err := c.ReadWith(m, wire.ReadRequest{Streams: []string{"s"}, Origin: wire.FromOldest, Linearizable: true, Credit: 1 << 20})
		if check(c.T, err); batches[0].Batch.Offset() != 1 || batches[0].Batch.Count() != 1 || !bytes.Contains(batches[0].Batch, besideIt) {
			c.Errorf("replica %d begins with %q", m.Status().Node, batches[0].Batch)
		}
	}
}

func TestABlankedSegmentIsReadMendedAndRestoredFromAnyState(t *testing.T) {
	t.Parallel()
	c, archive := withValueToBlank(t)
	if !c.eraseAndSearch(archive, c.disks[:]...) {
		t.Fatal("the log was collected")
	}
	c.expectOnlyTheValueBeside()
	for segment := range wire.Segment(3) {
		archive.Lose(objectOf(segment))
	}
	for range 3 { // Each reader that meets a loss has it mended.
		_, _ = c.Read(c.Members[1], "s")
		check(t, c.Wait(10*time.Second))
	}
	c.expectNowhere(archive)
	c.expectOnlyTheValueBeside()

	for _, name := range archive.Names() {
		if strings.Contains(name, store.StateSuffix) {
			archive.Lose(name)
		}
	}
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(t, err)
	if check(t, salvage.ReadArchive(archive, rescue.Reading{})); salvage.Damage != nil || salvage.State.Archived < 24 {
		t.Errorf("a full replay has %d segments: %q", salvage.State.Archived, salvage.Damage)
	}
}

func TestARemovedReplicaPutsNoBlankedRecordBack(t *testing.T) {
	t.Parallel()
	c, archive := withValueToBlank(t)
	c.removeDeadKeeper()
	if !c.eraseAndSearch(archive, c.disks[1:]...) {
		t.Fatal("the log was collected")
	}
	mender, err := rescue.OpenMender(store.Devices{Disk: c.disks[0], Archive: archive})
	check(t, err)
	for segment := range wire.Segment(3) {
		_, err := mender.Mend(segment)
		check(t, err)
		upload := store.Upload{Segment: segment, History: wire.History{{Cluster: configFor(1).Cluster}}, Mending: true, ChunkBytes: tinySegment}
		_, _ = upload.RunUnidentified(store.Devices{Disk: c.disks[0], Archive: archive})
	}
	c.expectNowhere(archive)
	c.expectOnlyTheValueBeside()
}

func TestATopicThatHasBeenInATransactionIsCollected(t *testing.T) {
	t.Parallel()
	c, archive := withValueToBlank(t)
	c.transact(2, 0, wire.AbortTxn)
	if c.eraseAndSearch(archive, c.disks[:]...) {
		t.Error("the aborted batches stay, since the erasure was blanked")
	}
}

func TestBlankingTakesACopyThatLiesBehindASegmentsLastFrame(t *testing.T) {
	t.Parallel()
	c, archive := withValueToBlank(t)
	name, stale := store.SegmentName(10), make([]byte, wire.BlockBytes)
	copy(stale, toBlank)
	check(t, c.disks[0].Write(name, 2*tinySegment, stale))
	check(t, c.disks[0].Sync(name))
	if !c.eraseAndSearch(archive, c.disks[:]...) {
		t.Error("the log was collected")
	}
}

// The wipe that follows a collection removes a leftover copy, and can run beside a later erasure's rewrite on every replica at once.
func TestACopyThatIsRemovedHalfWrittenReplacesNoSegment(t *testing.T) {
	t.Parallel()
	const copyName = "rewritten"
	c := newTrio(t, nil)
	removed := 0
	for i, d := range c.disks {
		c.configs[i].Limits.ChunkBytes = wire.BlockBytes
		d.After = func(operation disk.Operation) {
			if operation.Name == copyName && operation.Verb == disk.Sync {
				d.After, removed = nil, removed+1
				check(t, d.Remove(copyName))
			}
		}
	}
	c.restartWithBlanking()
	c.appendValueToBlank()
	c.eraseFirstEntry()
	check(t, c.Until(func() bool { return c.Members[0].Status().Erasures.Erased == 1 }))
	if c.expectOnlyTheValueBeside(); removed != len(c.disks) {
		t.Errorf("%d copies were removed", removed)
	}
	for i, d := range c.disks {
		for segment := range wire.Segment(3) {
			if _, err := store.OnDisk(d).Scan(store.WholeSegment(segment), tinySegment, func(wire.Frame, []byte) bool { return true }); err != nil {
				t.Errorf("replica %d, segment %d: %v", i+1, segment, err)
			}
		}
	}
}

// The runbook has an operator put a lost object back from a backup. No disk has the segment any more.
func TestAnObjectThatComesBackFromBeforeAnErasureIsBlankedAgain(t *testing.T) {
	t.Parallel()
	c, archive := withValueToBlank(t)
	c.removeDeadKeeper()
	backup := map[string][]byte{}
	for _, name := range archive.Names() {
		if data := archive.Stored(name, 0, math.MaxInt); bytes.Contains(data, toBlank) {
			backup[name] = bytes.Clone(data)
		}
	}
	if !c.eraseAndSearch(archive, c.disks[1:]...) {
		t.Fatal("the log was collected")
	}
	for name, data := range backup {
		check(t, archive.Put(name, data))
	}
	_, _ = c.Read(c.Members[1], "s")
	check(t, c.Wait(10*time.Second))
	c.expectNowhere(archive)
	c.expectOnlyTheValueBeside()
}
