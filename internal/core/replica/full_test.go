package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
	"tideline/internal/server/heap"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const crampedSegment = 32 * wire.BlockBytes

// cramped is three replicas that keep two segments, and whose archive is down until it is mended.
type cramped struct {
	*testing.T
	lockstep.Cluster
	disks   []*disk.Disk
	archive *disk.Archive
}

func newCramped(t *testing.T) *cramped { return newCrampedWith(t, func(*replica.Config) {}) }

func newCrampedWith(t *testing.T, change func(*replica.Config), founded ...func(store.Disk) error) *cramped {
	c := &cramped{T: t, archive: disk.NewArchive(1)}
	for i := range 3 {
		config := configFor(wire.NodeID(i + 1))
		config.HasArchive, config.RetainBytes = true, 2*crampedSegment
		config.Limits.SegmentBytes, config.Limits.FrameBytes, config.Limits.CacheBytes = crampedSegment, wire.BlockBytes, crampedSegment
		change(&config)
		c.disks = append(c.disks, disk.New(uint64(i)))
		check(t, replica.Found(c.disks[i], config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		for _, step := range founded {
			check(t, step(c.disks[i]))
		}
		check(t, c.Start(config, store.Devices{Disk: c.disks[i], Archive: c.archive}))
	}
	check(t, c.Wait(3*time.Second))
	c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	c.growTo(6, 0)
	check(t, c.Wait(30*time.Second)) // For checkpoints.
	return c
}

func (c *cramped) leader() *wire.Status {
	for _, m := range c.Members {
		if status := m.Status(); status.Role == wire.Leader {
			return status
		}
	}
	return new(wire.Status)
}

func (c *cramped) try(request wire.Write) wire.Code {
	c.Helper()
	results, err := c.Write(request)
	check(c.T, err)
	return results[0].Code
}

func (c *cramped) append(bytes int) wire.Code {
	return c.try(lockstep.Append("", 0, "s", make([]byte, bytes)))
}

func (c *cramped) growTo(segment wire.Segment, within int) {
	for c.leader().Commit < segment.Start()+wire.Position(within) {
		if code := c.append(0); code != wire.OK {
			c.Fatalf("an append gave %v", code)
		}
	}
}

func (c *cramped) fill(which ...int) {
	for _, i := range which {
		c.disks[i].Capacity = c.disks[i].Used()
	}
}

// resumes mends the archive, and reports whether appends are then saved again.
func (c *cramped) resumes() bool {
	c.archive.Before = nil
	check(c.T, c.Wait(time.Minute))
	return c.leader().Node != 0 && c.append(0) == wire.OK
}

func TestALargeAppendDoesNotBlockTheCureOfFullDisks(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.growTo(6, crampedSegment*3/4)
	c.fill(0, 1, 2)
	if code := c.append(crampedSegment * 3 / 4); code != wire.OK {
		t.Errorf("an append for which the spare segments have room gave %v", code)
	}
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// The append would be moved to the last spare segment and end it, which would leave no room for the cure.
func TestAnAppendDoesNotTakeTheLastSpareSegment(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.fill(0, 1, 2)
	var burst []wire.Write
	for _, size := range []int{crampedSegment, crampedSegment / 2, crampedSegment} {
		burst = append(burst, lockstep.Append("", 0, "s", make([]byte, size)))
	}
	_, err := c.Write(burst...)
	check(t, err)
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// The burst is more than the spare segments hold, and comes before any replica has found that its disk is full.
func TestABurstOfAppendsDoesNotUseUpTheReserve(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.fill(0, 1, 2)
	var burst []wire.Write
	for range 40 {
		burst = append(burst, lockstep.Append("", 0, "s", make([]byte, crampedSegment/8)))
	}
	_, err := c.Write(burst...)
	check(t, err)
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

func TestGroupsGoOnWhileDisksAreFullAndLeaveRoomForTheCure(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.fill(0, 1, 2)
	for c.append(0) == wire.OK {
	}
	saved := func(group wire.Group) (count int) {
		request := wire.GroupRequest{Term: c.leader().Term, ChangeGroup: wire.ChangeGroup{Name: "g", Group: group}}
		for count < 1000 && c.try(new(request)) == wire.OK {
			count++
		}
		return count
	}
	segment := c.leader().Commit.Segment()
	offsets, rosters := saved(wire.Group{CommittedOffsets: []wire.CommittedOffset{{Topic: "s"}}}), saved(wire.Group{Roster: []byte("r")})
	if end := c.leader().Commit; offsets == 0 || rosters == 0 || end.Segment() != segment {
		t.Errorf("%d offsets and then %d rosters were saved, from segment %d to %v", offsets, rosters, segment, end)
	}
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// A file holds one segment and a little more, so an append that is larger than that needs room of its own.
func TestAnAppendLargerThanASegmentDoesNotBlockTheCureOfFullDisks(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.fill(0, 1, 2)
	if _, err := c.Write(lockstep.Append("", 0, "s", make([]byte, 2*crampedSegment))); err != nil || !c.resumes() {
		t.Errorf("the log stopped behind a frame that no disk has room for")
	}
}

// The follower has used its last room, so it can hear what is archived only from a snapshot, for which it has no room.
func TestAFullFollowerDropsWhatASnapshotSaysIsArchived(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	follower := int(c.leader().Node) % 3
	c.fill(follower)
	c.growTo(12, 0)
	for i := range 300 {
		c.try(lockstep.Append("", 0, fmt.Sprint("stream number ", i), nil))
	}
	if !c.resumes() {
		t.Fatal("a majority has room, and takes no append")
	}
	check(t, c.Wait(time.Minute))
	if status := c.Members[follower].Status(); status.DiskFull || status.Entries != c.leader().Entries {
		t.Errorf("the follower has %d of %d entries, and keeps the segments from %d", status.Entries, c.leader().Entries, status.FirstLocal)
	}
}

// The leader has room, so its own reserve does not hold the burst back. What the followers have reserved must.
func TestABurstDoesNotUseUpTheReserveOfFollowersThatFillFirst(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	leader := int(c.leader().Node) - 1
	c.fill((leader+1)%3, (leader+2)%3)
	now := replica.Now{Steady: c.Now(), Wall: c.Now().Milliseconds()}
	for i := range 40 { // Without waiting for answers, which may never come.
		request := lockstep.Append("", 0, "s", make([]byte, crampedSegment/8))
		request.ID = wire.RequestID(i + 1)
		c.Members[leader].Step(now, replica.FromClient{Connection: 1, Message: request})
	}
	check(t, c.Wait(5*time.Second))
	c.archive.Before = nil
	check(t, c.Wait(time.Minute))
	if follower := c.Members[(leader+1)%3].Status(); follower.DiskFull {
		t.Errorf("the archive is mended, and a full follower still keeps the segments from %d", follower.FirstLocal)
	}
}

// A majority has room, so the leader goes on, and the one follower takes frames that it then cannot write.
func TestAFollowerThatTookFramesWithoutRoomIsCured(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"a burst": slices.Repeat([]int{crampedSegment / 8}, 40), "one append": {2 * crampedSegment}} {
		c := newCramped(t)
		follower := int(c.leader().Node) % 3
		c.fill(follower)
		var burst []wire.Write
		for _, size := range sizes {
			burst = append(burst, lockstep.Append("", 0, "s", make([]byte, size)))
		}
		_, err := c.Write(burst...)
		check(t, err)
		check(t, c.Wait(5*time.Second))
		if !c.resumes() {
			t.Fatalf("%s: a majority has room, and takes no append", name)
		}
		c.growTo(c.leader().Commit.Segment()+4, 0)
		check(t, c.Wait(time.Minute))
		if status := c.Members[follower].Status(); status.DiskFull || status.Durable < c.leader().Commit {
			t.Errorf("%s: the follower has synced to %v, and keeps the segments from %d", name, status.Durable, status.FirstLocal)
		}
	}
}

func TestAnAppendLargerThanASegmentIsRefusedOnlyWithoutRoomForIt(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	if code := c.append(3 * crampedSegment); code != wire.OK {
		t.Errorf("with room, it gave %v", code)
	}
	check(t, c.Wait(time.Second))
	leader := int(c.leader().Node) - 1
	c.fill((leader+1)%3, (leader+2)%3)
	if code := c.append(3 * crampedSegment); code != wire.DiskFull {
		t.Errorf("with room only at the leader, it gave %v", code)
	}
	check(t, c.Wait(time.Second))
	if code := c.append(0); code != wire.OK {
		t.Errorf("a small one, for which there is room, gave %v", code)
	}
}

// A wide append is decided in slices, and nothing else is meanwhile. So it must not begin unless it can end.
func TestAWideAppendHoldsUpNoWriteWhenTheDisksFill(t *testing.T) {
	t.Parallel()
	for _, before := range []int{0, crampedSegment, 2 * crampedSegment} {
		c := newCramped(t)
		c.growTo(6, crampedSegment/2)
		c.fill(0, 1, 2)
		wide := lockstep.Append("", 0, "s", nil)
		for i := range 3 * replica.DefaultLimits().WideBatches {
			wide.Batches = append(wide.Batches, lockstep.Append("", 0, fmt.Sprint(i), nil).Batches...)
		}
		start := c.Now()
		_, err := c.Write(lockstep.Append("", 0, "s", make([]byte, before)), wide, lockstep.Append("", 0, "s", nil))
		if waited := c.Now() - start; err != nil || waited > time.Second {
			t.Errorf("behind %d bytes, the answers took %v: %v", before, waited, err)
		} else if !c.resumes() {
			t.Errorf("behind %d bytes, appends did not resume once the archive was mended", before)
		}
	}
}

// The leader finds its disk full only as the first append ends the segment, with the wide one next in line.
func TestAWideAppendIsAnsweredWhenOnlyTheLeadersDiskFills(t *testing.T) {
	t.Parallel()
	c := newCramped(t)
	c.growTo(6, crampedSegment/2)
	leader := int(c.leader().Node - 1)
	c.fill(leader)
	wide := lockstep.Append("", 0, "s", nil)
	for i := range 3 * replica.DefaultLimits().WideBatches {
		wide.Batches = append(wide.Batches, lockstep.Append("", 0, fmt.Sprint(i), nil).Batches...)
	}
	start := c.Now()
	_, err := c.Write(lockstep.Append("", 0, "s", make([]byte, crampedSegment/2)), wide, lockstep.Append("", 0, "s", nil))
	if waited := c.Now() - start; err != nil || waited > time.Second || !c.Members[leader].Status().DiskFull {
		t.Errorf("the answers took %v, and the disk is full: %v, %v", waited, c.Members[leader].Status().DiskFull, err)
	}
}

// The leader's segments would overrun files of the followers' own size.
func TestABurstDoesNotUseUpTheReserveOfFollowersWithSmallerFiles(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node != 1 {
			config.Limits.SegmentBytes /= 4
		}
	})
	if c.leader().Node != 1 {
		t.Fatal("the replica with the large files does not lead")
	}
	c.fill(1, 2)
	for range 40 {
		c.Members[0].Submit(lockstep.Append("", 0, "s", make([]byte, crampedSegment/8)))
	}
	check(t, c.Wait(5*time.Second))
	c.archive.Before = nil
	check(t, c.Wait(time.Minute))
	if follower := c.Members[1].Status(); follower.DiskFull {
		t.Errorf("the archive is mended, and a full follower still keeps the segments from %d", follower.FirstLocal)
	}
	c.Members[0].Results() // Of the burst.
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// The followers cannot grow their files for the new leader, so neither appends nor groups may use the little room that those have.
func TestALeaderWithLargerFilesLeavesFullFollowersTheirReserve(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) {
		if config.Node != 3 {
			config.Limits.SegmentBytes /= 4
		}
	})
	c.growTo(40, 0)
	check(t, c.Wait(30*time.Second)) // For checkpoints.
	c.fill(0, 1)
	if code := c.try(&wire.HandoverRequest{To: 3}); code != wire.OK {
		t.Fatalf("the handover gave %v", code)
	}
	for range 40 {
		c.Members[2].Submit(lockstep.Append("", 0, "s", make([]byte, crampedSegment/8)))
	}
	check(t, c.Wait(5*time.Second))
	for range 40 {
		change := wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte("r")}}
		c.Members[2].Submit(&wire.GroupRequest{Term: c.leader().Term, ChangeGroup: change})
		check(t, c.Wait(100*time.Millisecond))
	}
	c.Members[2].Results()
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// The follower has no room for the record of what is archived, and is not so far behind as to be sent a snapshot.
func TestAFullFollowerDropsWhatIsArchivedWhileTheLogIsQuiet(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.Limits.CacheBytes = 4 * crampedSegment })
	index := int(c.leader().Node) % 3
	c.fill(index)
	c.growTo(9, crampedSegment/2)
	if !c.resumes() {
		t.Fatal("a majority has room, and takes no append")
	}
	if follower := c.Members[index].Status(); follower.DiskFull {
		t.Errorf("it keeps the segments from %d, and the leader those from %d", follower.FirstLocal, c.leader().FirstLocal)
	}
	c.growTo(32, 0)
	check(t, c.Wait(time.Minute))
	if follower := c.Members[index].Status(); follower.DiskFull {
		t.Errorf("it has fallen out of the cache, and still keeps the segments from %d", follower.FirstLocal)
	}
}

// The follower can drop two segments at first, and its backlog is many more. With a burst, it has already taken frames that found no room.
func TestAFullFollowerCatchesUpOnMoreThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	for _, burst := range []int{0, 40} {
		c := newCrampedWith(t, func(config *replica.Config) { config.Limits.CacheBytes = 64 * crampedSegment })
		index := int(c.leader().Node) % 3
		if burst == 0 && !c.resumes() {
			t.Fatal("the archive is mended, and no append is taken")
		}
		c.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
		c.fill(index)
		var writes []wire.Write
		for range burst + 1 {
			writes = append(writes, lockstep.Append("", 0, "s", make([]byte, crampedSegment/8)))
		}
		_, err := c.Write(writes...)
		check(t, err)
		c.growTo(30, 0)
		c.archive.Before = nil
		check(t, c.Wait(2*time.Minute))
		if status := c.Members[index].Status(); status.DiskFull || status.Durable < c.leader().Commit {
			t.Errorf("burst of %d: the follower has synced to %v, and keeps the segments from %d", burst, status.Durable, status.FirstLocal)
		}
	}
}

// The burst is more than the follower's whole log. If it took those frames, the checkpoint that frees the rest would wait behind them.
func TestAFollowerIsCuredThoughItTookMoreFramesThanItCanDrop(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.Limits.CacheBytes = 4 * crampedSegment })
	index := int(c.leader().Node) % 3
	c.resumes()
	c.fill(index)
	var burst []wire.Write
	for range 80 {
		burst = append(burst, lockstep.Append("", 0, "s", make([]byte, crampedSegment/8)))
	}
	_, err := c.Write(burst...)
	check(t, err)
	check(t, c.Wait(time.Minute))
	if status := c.Members[index].Status(); status.DiskFull {
		t.Errorf("the follower has synced to %v, and the log is committed to %v", status.Durable, c.leader().Commit)
	}
	c.disks[index].Capacity *= 4
	check(t, c.Wait(10*time.Second))
	if status := c.Members[index].Status(); status.DiskFull || status.Durable < c.leader().Commit {
		t.Errorf("with room, the follower has synced to %v", status.Durable)
	}
}

// Nothing after the checkpoint can be dropped, so the file for the next one must have been allocated.
func TestDisksThatFillBeforeTheirFirstCheckpointAreCured(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.Timing.Checkpoint = time.Hour }, store.ReserveCheckpoint)
	c.fill(0, 1, 2)
	c.growTo(7, 0)
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// Nothing was reserved when these directories were made, as with a replica that joins or is rebuilt.
func TestARunningReplicaReservesRoomForItsFirstCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.Timing.Checkpoint = time.Hour })
	c.fill(0, 1, 2)
	c.growTo(7, 0)
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// newUncheckpointed has only the checkpoint that it was founded with.
func newUncheckpointed(t *testing.T) *cramped {
	return newCrampedWith(t, func(config *replica.Config) {
		config.Timing.Checkpoint, config.Limits.CheckpointBytes = time.Hour, 1<<30
	}, store.ReserveCheckpoint)
}

// outgrowReserve makes streams whose names take more than founding has reserved, unless that is refused.
func (c *cramped) outgrowReserve() wire.Code {
	for i := range store.CheckpointReserveBytes / 200 / 50 {
		request := lockstep.Append("", 0, "s", nil)
		for j := range 50 {
			request.Batches = append(request.Batches, lockstep.Append("", 0, fmt.Sprintf("%0100d%0100d", j, i), nil).Batches...)
		}
		if code := c.try(request); code != wire.OK {
			return code
		}
	}
	return wire.OK
}

func TestDisksAreCuredThoughTheStateHasOutgrownItsReserve(t *testing.T) {
	t.Parallel()
	c := newUncheckpointed(t)
	if code := c.outgrowReserve(); code != wire.OK {
		t.Fatalf("an append gave %v", code)
	}
	c.fill(0, 1, 2)
	c.growTo(c.leader().Commit.Segment()+1, 0)
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// The log still has room while the state grows, as it has in its spare segments, but no checkpoint file can be enlarged.
func TestDisksAreCuredThoughTheStateGrowsAfterTheyFill(t *testing.T) {
	t.Parallel()
	c := newUncheckpointed(t)
	for _, directory := range c.disks {
		directory.Before = func(o disk.Operation) error {
			if o.Verb == disk.Allocate && strings.HasPrefix(o.Name, "checkpoint") {
				return store.ErrNoSpace
			}
			return nil
		}
	}
	if code := c.outgrowReserve(); code != wire.OK && code != wire.DiskFull {
		t.Fatalf("an append gave %v", code)
	}
	c.fill(0, 1, 2)
	for _, directory := range c.disks {
		directory.Before = nil
	}
	c.untilRefused(func() wire.Code { return c.append(0) })
	if !c.resumes() {
		t.Error("appends did not resume once the archive was mended")
	}
}

// keptForAFollower is the most frames that a leader keeps, and the size of its state. A full follower stays in touch and
// takes nothing, so it needs every frame from there on.
func keptForAFollower(t *testing.T, quota int64) (most, stateBytes int) {
	return cachedBeside(t, quota, 0)
}

// cachedBeside is keptForAFollower while the leader's links hold so many bytes of frames that have left its cache.
func cachedBeside(t *testing.T, quota int64, unsent int) (most, stateBytes int) {
	c := newCrampedWith(t, func(config *replica.Config) { config.Quotas.TotalBytes = quota })
	for i := range 300 {
		c.try(lockstep.Append("", 0, fmt.Sprintf("%0200d", i), nil))
	}
	check(t, c.Wait(30*time.Second))
	leader := c.Members[c.leader().Node-1]
	leader.NoteUnsent(unsent)
	c.fill(int(c.leader().Node) % 3)
	for range 200 {
		c.append(crampedSegment / 8)
		most = max(most, leader.CachedBytes())
	}
	return most, leader.CheckpointBytes()
}

func TestTheFramesThatAreKeptForAFollowerAreBounded(t *testing.T) {
	t.Parallel()
	const usual, unsettled = upkeep.CacheStretch * crampedSegment, crampedSegment / 4
	most, stateBytes := keptForAFollower(t, 0)
	if bound := usual + 4*stateBytes; most <= usual+unsettled || most > bound+unsettled {
		t.Errorf("the leader kept %d bytes, and should keep from %d to %d", most, usual, bound)
	}
}

// A run at full size would take gigabytes, so this measures what is kept for each byte of a small state, and scales that.
func TestTheFramesThatAreKeptForAFollowerFitUnderTheCeiling(t *testing.T) {
	t.Parallel()
	most, stateBytes := keptForAFollower(t, 80<<10) // The streams fill this quota.
	perStateByte := float64(most-upkeep.CacheStretch*crampedSegment) / float64(stateBytes)
	largestState := float64(quota.Defaults().TotalBytes)
	frames := float64(upkeep.CacheStretch*replica.DefaultLimits().CacheBytes) + perStateByte*largestState
	const smallRequests = 3072 * 64 << 10 // What one user may have at the HTTP door, however short memory is.
	// The collector lets the heap grow by at least a fifth of what is live.
	if needed := (frames + largestState + smallRequests) * 6 / 5; needed > heap.UsualCeiling {
		t.Errorf("the largest state, its frames and one user need %.0f MiB, and the ceiling is %d", needed/(1<<20), heap.UsualCeiling>>20)
	}
}
