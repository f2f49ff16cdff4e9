package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestADeletionIsTakenOnDisksThatAreWhollyFull(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 60)
	for range 40 {
		c.do(t, lockstep.Append("", 0, "s", make([]byte, sampledBatch)))
	}
	for _, disk := range c.disks {
		disk.Capacity = disk.Used()
	}
	for c.codeOf(lockstep.Append("", 0, "kept", nil)) == wire.OK {
	}
	for _, request := range []*wire.TopicRequest{{Action: wire.TrimStream, Name: "s", Before: 40}, {Action: wire.DeleteTopic, Name: "s"}} {
		if code := c.codeOf(request); code == wire.DiskFull {
			t.Errorf("action %v, which would free room, was refused for the lack of it", request.Action)
		} else if code != wire.OK {
			t.Errorf("%+v got %v", request, code)
		}
	}
}

func TestATopicIsCompactedOnNearlyFullDisks(t *testing.T) {
	t.Parallel()
	const keys, records = 3, 60
	leftWith := func(room int64) int {
		c := newUnarchived(t, 60)
		c.do(t, &wire.TopicRequest{Name: "table", Partitions: 1}, configure("table", "cleanup.policy", "compact"))
		for i := range records {
			request := lockstep.Append("", 0, "table", nil)
			request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: fmt.Append(nil, i%keys), Value: make([]byte, sampledBatch)})
			c.do(t, request)
		}
		for _, disk := range c.disks {
			disk.Capacity = disk.Used() + room
		}
		check(t, c.Wait(30*time.Second))
		batches, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"table"}, Credit: 1 << 30})
		check(t, err)
		return len(batches)
	}
	if left := leftWith(30 * sampledSegment); left == records {
		t.Fatal("it is not compacted even with room")
	}
	if leftWith(sampledSegment) == records {
		t.Errorf("30 s later it still has all %d records of %d keys, whose latest would fit five times", records, keys)
	}
}

// fillUp lets other files take all that is free, and appends until that is refused.
func (c *trio) fillUp() {
	for _, disk := range c.disks {
		disk.Capacity = disk.Used()
	}
	for c.codeOf(lockstep.Append("", 0, "s", make([]byte, sampledBatch))) == wire.OK {
	}
}

// expectRoomSoon wants room for four segments, and so many batches of the stream "kept".
func (c *trio) expectRoomSoon(kept int) {
	c.Helper()
	check(c.T, c.Wait(time.Minute))
	for i := range 70 {
		if code := c.codeOf(lockstep.Append("", 0, "after", make([]byte, sampledBatch))); code != wire.OK {
			c.Fatalf("append %d got %v: %d segments are deleted, and a disk has %d bytes", i, code, c.deleted(), c.disks[0].Used())
		}
	}
	if found, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"kept"}, Credit: 1 << 30}); len(found) != kept {
		c.Errorf("%d batches were kept, of %d: %v", len(found), kept, err)
	}
}

func (c *trio) appendBatches(count int, streams ...string) {
	for i := range count {
		c.mustWrite(func() wire.Write { return lockstep.Append("", 0, streams[i%len(streams)], make([]byte, sampledBatch)) })
	}
}

func TestARemovalFreesDisksThatAreWhollyFull(t *testing.T) {
	t.Parallel()
	for _, action := range []wire.TopicAction{wire.DeleteTopic, wire.DeleteStream, wire.TrimStream} {
		for _, rowIsCold := range []bool{false, true} {
			t.Run(fmt.Sprint(action, rowIsCold), func(t *testing.T) {
				const batches = 170
				c := newUnarchived(t, 60)
				for i := 0; rowIsCold && i < len(c.configs); i++ {
					c.configs[i].Limits.GenerationBytes = 1500
				}
				c.restart(0, 1, 2)
				c.appendBatches(batches, "old")
				for i := range 200 {
					c.do(t, lockstep.Append("", 0, fmt.Sprint("other/", i), nil))
				}
				c.fillUp()
				request := &wire.TopicRequest{Action: action, Name: "old"}
				if action != wire.DeleteTopic {
					request.Before = batches
				}
				c.do(t, request)
				c.expectRoomSoon(1)
			})
		}
	}
}

// What is live is five times the reserve, and lies in every segment. So each collection makes the room for the next.
func TestFullDisksAreFreedAStepAtATimeAmongLiveEntries(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 200)
	c.appendBatches(1700, "s", "s", "s", "s", "s", "s", "s", "s", "s", "kept")
	c.fillUp()
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	c.expectRoomSoon(1 + 170)
}

// Each collection copies again all that the last one did, so here the second gains nothing.
func TestFullDisksAreFreedThoughHalfOfEachSegmentIsLive(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Expect(t, "room-2"), newUnarchived(t, 60)
	c.appendBatches(340, "s", "kept")
	c.fillUp()
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	check(t, c.Wait(time.Minute))
	for i := range 70 {
		if c.codeOf(lockstep.Append("", 0, "after", make([]byte, sampledBatch))) == wire.DiskFull {
			bug.Errorf("the deletion of 170 batches made room for %d", i)
			return
		}
	}
}

func TestFullDisksAreFreedAtOnceEveryTime(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 24)
	for i := range c.configs {
		c.configs[i].Timing.CleanPause = time.Minute
	}
	c.restart(0, 1, 2)
	for round := range 4 {
		c.appendBatches(70, "s")
		c.fillUp()
		check(t, c.Wait(2*time.Second))
		c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
		check(t, c.Wait(5*time.Second))
		if code := c.codeOf(lockstep.Append("", 0, "after", nil)); code != wire.OK {
			t.Fatalf("5 s after deletion %d an append got %v", round, code)
		}
	}
}

// The log is smaller than retain_mb, so nothing would be dropped.
func TestADeletionFreesFullDisksThatHaveAnArchive(t *testing.T) {
	t.Parallel()
	c := newSampled(t, 60, disk.NewArchive(1))
	for i := range c.configs {
		c.configs[i].RetainBytes = 50 * sampledSegment
	}
	c.restart(0, 1, 2)
	c.appendBatches(170, "s")
	c.fillUp()
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	c.expectRoomSoon(1)
}

func TestWhatMayBeSentWithoutEndLeavesRoomForADeletion(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 60)
	c.appendBatches(170, "s")
	for range 600 {
		c.do(t, lockstep.Append("", 0, "trimmed", nil))
	}
	c.fillUp()
	term, trimmed := c.Members[0].Status().Term, wire.Offset(0)
	for _, next := range []func() wire.Write{
		func() wire.Write {
			return &wire.GroupRequest{Term: term, ChangeGroup: wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte{1}}}}
		},
		func() wire.Write {
			trimmed++
			return &wire.TopicRequest{Action: wire.TrimStream, Name: "trimmed", Before: trimmed}
		},
	} {
		saved := 0
		for ; c.codeOf(next()) == wire.OK; saved++ {
		}
		if saved == 0 || trimmed >= 600 {
			t.Fatalf("%d were saved of %T", saved, next())
		}
	}
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	c.expectRoomSoon(1)
}

func TestACompactedTopicDoesNotKeepFullDisksFull(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		keys    int
		deletes bool
	}{{3, false}, {3, true}, {30, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newUnarchived(t, 60)
			if test.deletes {
				c.appendBatches(170, "s")
			}
			c.do(t, &wire.TopicRequest{Name: "table", Partitions: 1}, configure("table", "cleanup.policy", "compact"))
			for i := range 170 {
				request := lockstep.Append("", 0, "table", nil)
				request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: fmt.Append(nil, i%test.keys), Value: make([]byte, sampledBatch)})
				c.do(t, request)
			}
			c.fillUp()
			if check(t, c.Wait(20*time.Second)); test.deletes {
				c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
			}
			c.expectRoomSoon(1)
		})
	}
}

func TestAUserWhoHasWrittenItsShareMayDeleteIt(t *testing.T) {
	t.Parallel()
	c := newShared(t, 20)
	c.fillAs("mallory")
	for _, request := range []*wire.TopicRequest{{Action: wire.TrimStream, Before: 1}, {Action: wire.DeleteTopic}} {
		request.Name, request.Owner = "mallory", "mallory"
		if code := c.try(request); code != wire.OK {
			t.Errorf("action %v got %v", request.Action, code)
		}
	}
}

func TestAnErasureFreesDisksThatAreWhollyFull(t *testing.T) {
	t.Parallel()
	for _, archive := range []*disk.Archive{nil, disk.NewArchive(1)} {
		c := newSampled(t, 60, archive)
		c.appendBatches(170, "s")
		c.fillUp()
		c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 1, Until: 170}}})
		c.expectRoomSoon(1)
		if erasures := c.Members[0].Status().Erasures; erasures.Collected != 1 {
			t.Errorf("the erasure has not used the room that it made: %+v", erasures)
		}
	}
}

// The log lives on reused files, and the state has grown by far less than its files have to spare.
func TestARestartDoesNotMakeADiskFull(t *testing.T) {
	t.Parallel()
	c := newSampled(t, 60, disk.NewArchive(1))
	c.retain(4, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.appendBatches(170, "s")
	for i := range 200 {
		c.do(t, lockstep.Append("", 0, fmt.Sprintf("%0200d", i), nil))
	}
	for _, disk := range c.disks {
		disk.Capacity = disk.Used()
	}
	c.restart(0, 1, 2)
	check(t, c.Wait(5*time.Second))
	for i := range 170 {
		if check(t, c.Wait(100*time.Millisecond)); c.codeOf(lockstep.Append("", 0, "s", make([]byte, sampledBatch))) != wire.OK {
			t.Fatalf("append %d was refused", i)
		}
	}
}

// Each deletion that is sent alone takes a block, and frees nothing here.
func TestManySmallDeletionsLeaveRoomForALargeOne(t *testing.T) {
	t.Parallel()
	const small = 2 * sampledSegment / wire.BlockBytes
	bug, c := knownbug.Expect(t, "room-3"), newUnarchived(t, 60)
	c.appendBatches(170, "s")
	for i := range small {
		c.do(t, lockstep.Append("", 0, fmt.Sprint("small-", i), nil))
	}
	c.fillUp()
	for i := range small {
		c.codeOf(&wire.TopicRequest{Action: wire.DeleteTopic, Name: fmt.Sprint("small-", i)})
	}
	if code := c.codeOf(&wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"}); code != wire.OK {
		bug.Errorf("the deletion that would free the disks got %v", code)
	}
}

// The first leader gives up the open segment for a restore point, and the last cannot be sealed for another.
func TestANewLeaderGoesOnFreeingFullDisksThatHaveAnArchive(t *testing.T) {
	t.Parallel()
	for _, kept := range []int{0, 3} { // Those are still being copied when it comes.
		c := newSampled(t, 60, disk.NewArchive(1))
		c.appendBatches(kept, "kept")
		c.appendBatches(170, "s")
		c.fillUp()
		c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
		open := c.Members[0].Status().Commit.Segment()
		for c.Members[0].Status().Commit <= (open+1).Start()+wire.Position(kept*sampledBatch/2) {
			check(t, c.Wait(time.Millisecond))
		}
		c.restart(0, 1, 2)
		c.expectRoomSoon(1 + kept)
	}
}

func TestFullDisksAreFreedOnceTheArchiveIsBack(t *testing.T) {
	t.Parallel()
	archive := disk.NewArchive(1)
	c := newSampled(t, 60, archive)
	c.appendBatches(170, "s")
	c.fillUp()
	archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	check(t, c.Wait(30*time.Second))
	archive.Before = nil
	c.expectRoomSoon(1)
}

// newInLastSegment has an archive, full disks, and so many batches of a topic that it has just deleted.
func newInLastSegment(t *testing.T, batches int) *trio {
	c := newSampled(t, 60, disk.NewArchive(1))
	c.appendBatches(batches, "s")
	for range 600 {
		c.do(t, lockstep.Append("", 0, "trimmed", nil))
	}
	c.fillUp()
	for before := wire.Offset(1); c.codeOf(&wire.TopicRequest{Action: wire.TrimStream, Name: "trimmed", Before: before}) == wire.OK; before++ {
	}
	c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
	return c
}

func TestADeletionFreesFullDisksThoughTrimsHaveReachedTheLastSegment(t *testing.T) {
	t.Parallel()
	newInLastSegment(t, 340).expectRoomSoon(1)
}

// The archive's only state came with the first segment.
func TestADeletionFreesAShortLogThatHasReachedItsLastSegment(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Expect(t, "room-4"), newInLastSegment(t, 100)
	check(t, c.Wait(time.Minute))
	if code := c.codeOf(lockstep.Append("", 0, "after", nil)); code != wire.OK {
		bug.Errorf("a minute later an append got %v", code)
	}
}

// The second trim comes while the cleaner is looking up where the streams start, which the first has set going.
func TestFullDisksAreFreedByARemovalThatCloselyFollowsAnother(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 60)
	for i := range c.configs {
		c.configs[i].Timing.CleanPause = time.Minute
	}
	c.restart(0, 1, 2)
	c.appendBatches(170, "s")
	c.fillUp()
	for _, m := range c.Members {
		m.Delay = func(kind store.JobKind) time.Duration {
			return map[store.JobKind]time.Duration{store.JobFind: 2 * time.Second}[kind]
		}
	}
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "s", Before: 1})
	check(t, c.Wait(time.Second))
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "s", Before: 170})
	for _, m := range c.Members {
		m.Delay = nil
	}
	check(t, c.Wait(10*time.Second))
	if code := c.codeOf(lockstep.Append("", 0, "after", nil)); code != wire.OK {
		t.Errorf("10 s later an append got %v", code)
	}
}
