package replica_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// rebuild empties a replica, lets it keep only this many segments, and requires that it becomes whole.
func (c *trio) rebuild(which int, segments int64) {
	c.Helper()
	c.disks[which] = disk.New(uint64(10 + which))
	c.retain(segments, false, which)
	c.restart(0, 1, 2)
	check(c.T, c.Wait(30*time.Second))
	if status := c.Members[which].Status(); status.MissingBytes > 0 || status.Commit != c.Members[(which+1)%3].Status().Commit {
		c.Fatalf("replica %d is not whole: %+v", which+1, status)
	}
}

// keepingFrom is a trio whose log has 40 segments, of which all keep about so many.
func keepingFrom(t *testing.T, shared *disk.Archive, kept int64) *trio {
	c := newTrio(t, shared)
	c.retain(kept, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(40)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	return c
}

func TestEmptiedReplicasThatKeepLessHaveTheArchiveMended(t *testing.T) {
	t.Parallel()
	for _, kept := range []int64{0, 25} {
		shared := disk.NewArchive(1)
		c := keepingFrom(t, shared, kept)
		good := map[wire.Segment][]byte{}
		for _, segment := range []wire.Segment{c.firstLocal()[0], 20, 33} {
			good[segment] = bytes.Clone(shared.Stored(objectOf(segment), 0, math.MaxInt))
			shared.FlipBit(objectOf(segment), 2*wire.BlockBytes+50, 0)
		}
		for which := range 3 {
			c.rebuild(which, 2)
		}
		c.expectDroppedAreIn(shared, 35)
		for segment, object := range good {
			if !bytes.Equal(shared.Stored(objectOf(segment), 0, math.MaxInt), object) {
				t.Errorf("no replica has segment %d any more, and it is damaged in the archive", segment)
			}
		}
	}
}

// Else every rebuild would read the whole archive.
func TestANewReplicaReadsBackNothingThatItsPeersHaveDropped(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 10)
	dropped, read := c.firstLocal()[0], map[wire.Segment]bool{}
	shared.Lose(objectOf(3))
	shared.Before = func(operation disk.Operation) error {
		for segment := range dropped {
			if strings.HasPrefix(operation.Name, objectOf(segment)) {
				read[segment] = true
			}
		}
		return nil
	}
	c.rebuild(2, 2)
	if len(read) > len(c.Members) { // A patrol reads one as each leader starts.
		t.Errorf("%d of the %d dropped segments were read", len(read), dropped)
	}
}

func TestANewReplicaThatKeepsLessBecomesWholeWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 10)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.rebuild(2, 2)
	if firsts := c.firstLocal(); !c.awaitsReading(firsts[0]) || !c.awaitsReading(firsts[2]-1) {
		t.Errorf("the replicas keep from %v, nothing could be read back, and the scrubber says %+v", firsts, c.scrub())
	}
	shared.Before = nil
	check(t, c.Wait(15*time.Second))
	if firsts := c.firstLocal(); firsts[2] < 35 || c.awaitsReading(firsts[2]-1) {
		t.Errorf("the archive is back, the replicas keep from %v, and the scrubber says %+v", firsts, c.scrub())
	}
}

func TestARebuildThatIsInterruptedEndsWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 0)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.disks[2], c.Transit = disk.New(12), 50*time.Millisecond
	c.retain(2, false, 2)
	c.restart(0, 1, 2)
	check(t, c.Until(func() bool {
		missing := c.Members[2].Status().MissingBytes
		return missing > 0 && missing < 30*tinySegment
	}))
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	if missing := c.Members[2].Status().MissingBytes; missing > 0 {
		t.Errorf("%d bytes are still missing", missing)
	}
}

func TestANewReplicaPassesOverDamageThatNoPeerCanMend(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 2)
	shared.FlipBit(objectOf(20), 2*wire.BlockBytes+50, 0)
	c.disks[1] = disk.New(11)
	c.retain(0, false, 1)
	c.restart(0, 1, 2)
	check(t, c.Wait(30*time.Second))
	if c.Members[1].Status().MissingBytes == 0 {
		t.Fatal("the replica that keeps everything has found the damaged part")
	}
	c.disks[2] = disk.New(12)
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	if status := c.Members[2].Status(); status.MissingBytes > 0 || status.FirstLocal < 35 {
		t.Errorf("the new replica keeps from %d, and misses %d bytes", status.FirstLocal, status.MissingBytes)
	}
}

func (c *trio) scrub() wire.Scrub { return c.Members[0].Status().Archive.Scrub }

func (c *trio) awaitsReading(segment wire.Segment) bool {
	return slices.ContainsFunc(c.scrub().Disks, func(d wire.DiskRange) bool { return d.Unread.Next <= segment && segment < d.Unread.To })
}

// withOneKeeper is a trio whose log has so many segments, of which only replica 1 keeps the old ones.
func withOneKeeper(t *testing.T, segments wire.Segment) (*trio, *disk.Archive) {
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 1, 2)
	c.restart(0, 1, 2)
	c.grow(segments)
	return c, shared
}

// rot damages the third frame of an object, and returns a test of whether it has been mended.
func rot(shared *disk.Archive, segment wire.Segment) (isMended func() bool) {
	good := bytes.Clone(shared.Stored(objectOf(segment), 0, math.MaxInt))
	shared.FlipBit(objectOf(segment), 2*wire.BlockBytes+50, 0)
	return func() bool { return bytes.Equal(shared.Stored(objectOf(segment), 0, math.MaxInt), good) }
}

func (c *trio) mustWrite(request func() wire.Write) {
	c.Helper()
	for range 20 {
		results, err := c.Write(request())
		if check(c.T, err); results[0].Code == wire.OK {
			return
		}
		check(c.T, c.Wait(time.Second))
	}
	c.Fatalf("%+v was refused", request())
}

// removeDeadKeeper stops replica 1, and removes it.
func (c *trio) removeDeadKeeper() {
	c.Helper()
	c.Members = c.Members[1:]
	c.mustWrite(func() wire.Write { return &wire.MemberRequest{Remove: 1} })
}

// replaceKeeper has a replica that keeps little take the place of replica 1, and returns once it alone has that vote.
func (c *trio) replaceKeeper() {
	c.Helper()
	config := c.configs[2]
	config.Node = 4
	check(c.T, c.Start(config, store.Devices{Disk: disk.New(4), Archive: c.archives[2]}))
	heir := c.Members[len(c.Members)-1]
	c.mustWrite(func() wire.Write {
		return &wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "a:1", Peer: "a:2", Replaces: 1}}
	})
	check(c.T, c.Until(func() bool { return len(heir.Status().Members) == 4 }))
	if c.Members[0].Status().Node == 1 {
		if err := c.Wait(time.Minute); !errors.Is(err, replica.ErrRemoved) {
			c.Fatalf("replica 1 was not removed: %v", err)
		}
		c.Members = c.Members[1:]
	}
	check(c.T, c.Until(func() bool { return len(heir.Status().Archive.Removed) == 1 && heir.Status().MissingBytes == 0 }))
}

func (c *trio) keeperMayGo() bool {
	for _, m := range c.Members {
		if m.Status().IsDisposable(1) {
			return true
		}
	}
	return false
}

// expectKeeperKept requires that at no moment of the next minute may the disk of replica 1 go.
func (c *trio) expectKeeperKept() {
	c.Helper()
	end := c.Now() + time.Minute
	if check(c.T, c.Until(func() bool { return c.Now() >= end || c.keeperMayGo() })); c.keeperMayGo() {
		c.Fatalf("the disk of replica 1 is called disposable: %+v", c.scrub())
	}
}

func (c *trio) expectKeeperReleased() {
	c.Helper()
	end := c.Now() + 30*time.Second
	if check(c.T, c.Until(func() bool { return c.Now() >= end || c.keeperMayGo() })); !c.keeperMayGo() {
		c.Fatalf("the disk of replica 1 must still be kept: %+v", c.scrub())
	}
}

// mendFromKeeper does what `tideline mend` does.
func (c *trio) mendFromKeeper() (err error) {
	mender, err := rescue.OpenMender(store.Devices{Disk: c.disks[0], Archive: c.archives[0]})
	check(c.T, err)
	for _, span := range c.scrub().Damaged {
		_, failure := mender.Mend(span.From.Segment())
		err = errors.Join(err, failure)
	}
	return err
}

func TestWhatOnlyADeadMemberHasIsReadBackBeforeItsDiskMayGo(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*trio){
		"removed":  (*trio).removeDeadKeeper,
		"replaced": func(c *trio) { c.Members = c.Members[1:]; c.replaceKeeper() },
	} {
		t.Run(name, func(t *testing.T) {
			c, shared := withOneKeeper(t, 40)
			isMended := rot(shared, 20)
			leave(c)
			c.expectKeeperKept()
			check(t, c.mendFromKeeper())
			if c.expectKeeperReleased(); !isMended() {
				t.Error("the object is still damaged")
			}
		})
	}
}

func TestAReplicaThatIsBeingReplacedMendsTheArchive(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 40)
	isMended := rot(shared, 20)
	c.mustWrite(func() wire.Write {
		return &wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "a:1", Peer: "a:2", Replaces: 1}}
	})
	if check(t, c.Wait(5*time.Second)); !isMended() || c.keeperMayGo() {
		t.Fatalf("before its heir has started, the object is not mended, or the disk may go: %+v", c.scrub())
	}
	c.replaceKeeper()
	c.expectKeeperReleased()
}

func TestDamageIsRememberedWhileItsOnlyHolderIsSilent(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 40)
	isMended := rot(shared, 20)
	c.Members = c.Members[1:]
	c.mustWrite(func() wire.Write {
		return &wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "a:1", Peer: "a:2", Replaces: 1}}
	})
	if check(t, c.Wait(time.Minute)); len(c.scrub().Damaged) != 1 {
		t.Fatalf("the damage is not listed: %+v", c.scrub())
	}
	c.mustWrite(func() wire.Write { return &wire.MemberRequest{Remove: 4} })
	c.restart(0, 1, 2)
	if check(t, c.Wait(15*time.Second)); !isMended() || len(c.scrub().Damaged) > 0 {
		t.Errorf("the holder is back, and the object is damaged or listed: %+v", c.scrub())
	}
}

// Else a leader that took over just after a later removal would go by the reading of long ago.
func TestTheLogRecordsThatAReplacementWasCalledOff(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 10)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") } // So that the reading is worth a frame.
	c.mustWrite(func() wire.Write {
		return &wire.MemberRequest{Add: wire.Member{ID: 4, Addr: "a:1", Peer: "a:2", Replaces: 1}}
	})
	check(t, c.Wait(time.Second))
	shared.Before = nil
	check(t, c.Wait(5*time.Second))
	before := c.scrub().Disks[0]
	c.mustWrite(func() wire.Write { return &wire.MemberRequest{Remove: 4} })
	if check(t, c.Wait(time.Second)); before.Stage != wire.DiskLeaving || c.scrub().Disks[0].Stage != wire.DiskInUse {
		t.Errorf("the row went from %+v to %+v", before, c.scrub().Disks[0])
	}
}

// The object is lost, and so is the holder's first frame. Its disk still has the only copy of the later ones.
func TestOneFrameThatNobodyHasReleasesNoDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]struct {
		segment wire.Segment
		transit time.Duration
	}{"in a later segment": {20, 0}, "in the oldest": {0, 0}, "over a slow link": {0, 60 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			c, shared := withOneKeeper(t, 40)
			shared.Lose(objectOf(harm.segment))
			c.disks[0].FlipBit(store.SegmentName(harm.segment), 50, 0)
			c.Transit = harm.transit
			c.replaceKeeper()
			c.expectKeeperKept()
			if err := c.mendFromKeeper(); !errors.Is(err, store.ErrNoCopy) {
				t.Errorf("a mend gave %v", err)
			}
			c.expectKeeperKept()
		})
	}
}

// The holder's first frames are damaged too: that of the rotten segment, and that of a later one.
func TestADamagedDiskStillMendsWhatItCan(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 40)
	isMended := rot(shared, 5)
	c.disks[0].FlipBit(store.SegmentName(5), 50, 0)
	c.disks[0].FlipBit(store.SegmentName(20), 50, 0)
	c.removeDeadKeeper()
	c.expectKeeperKept()
	check(t, c.mendFromKeeper())
	if c.expectKeeperReleased(); !isMended() {
		t.Error("the object is still damaged")
	}
}

func TestGivingUpTheDamageReleasesTheDisk(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 40)
	rot(shared, 5)
	c.removeDeadKeeper()
	check(t, c.Wait(5*time.Second))
	frame := wire.Span{From: wire.Segment(5).Start() + 2*wire.BlockBytes, To: wire.Segment(5).Start() + 3*wire.BlockBytes}
	if damaged := c.scrub().Damaged; !slices.Equal(damaged, wire.Spans{frame}) {
		t.Fatalf("%v is listed, and not %v", damaged, frame)
	}
	c.mustWrite(func() wire.Write { return &wire.GiveUpRequest{Span: frame} })
	c.expectKeeperReleased()
}

func TestNoDiskMayGoWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 10)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.replaceKeeper()
	c.expectKeeperKept()
	shared.Before = nil
	c.expectKeeperReleased()
}

// The list of damage is bounded, and what does not fit must not be forgotten.
func TestMoreDamageThanTheRecordListsIsMendedInRounds(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 80)
	var mended []func() bool
	for segment := range wire.Segment(70) {
		mended = append(mended, rot(shared, segment))
	}
	c.removeDeadKeeper()
	for range 2 {
		c.expectKeeperKept()
		check(t, c.mendFromKeeper())
	}
	if c.expectKeeperReleased(); slices.ContainsFunc(mended, func(isMended func() bool) bool { return !isMended() }) {
		t.Error("an object is still damaged")
	}
}

func TestTheNextLeaderResumesTheReadingBack(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 150)
	stuckAt, reread := objectOf(100), false
	shared.Before = func(operation disk.Operation) error {
		if reread = reread || stuckAt == "" && operation.Name == objectOf(30); operation.Name == stuckAt {
			return errors.New("unreachable")
		}
		return nil
	}
	c.removeDeadKeeper()
	c.expectKeeperKept()
	stuckAt = ""
	c.restart(1, 2)
	if c.expectKeeperReleased(); reread {
		t.Error("the reading began again")
	}
}

func TestStatusSaysWhyTheArchiveIsStalled(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 4)
	stalls := func() (all string) {
		for _, m := range c.Members {
			all += m.Status().Archive.Stall
		}
		return all
	}
	shared.Before = func(operation disk.Operation) error {
		if operation.Name == objectOf(6) {
			return errors.New("access denied")
		}
		return nil
	}
	if c.grow(9); !strings.Contains(stalls(), "segment 6") || !strings.Contains(stalls(), "access denied") {
		t.Errorf("the replicas say %q", stalls())
	}
	shared.Before = nil
	if c.grow(9); stalls() != "" {
		t.Errorf("the archive works again, and the replicas say %q", stalls())
	}
}

// member-2. Nobody has asked for a check, and the routine scrub is far off.
func TestWithNoArchiveADiskMayGoOnlyOnceAnotherCopyIsFoundSound(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string][2]int64{"in different frames": {1, 2}, "in the same frame": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.grow(40)
			check(t, c.Wait(time.Minute)) // For checkpoints.
			file := store.SegmentName(20)
			var good [2][]byte
			for i, block := range blocks {
				good[i] = bytes.Clone(c.disks[i+1].Durable(file, block*wire.BlockBytes+50, 1))
				c.disks[i+1].FlipBit(file, block*wire.BlockBytes+50, 0)
			}
			if c.removeDeadKeeper(); blocks[0] == blocks[1] {
				c.expectKeeperKept()
				return
			}
			c.expectKeeperReleased()
			isSound := func(i int) bool {
				return bytes.Equal(c.disks[i+1].Durable(file, blocks[i]*wire.BlockBytes+50, 1), good[i])
			}
			if !isSound(0) && !isSound(1) {
				t.Error("the disk may go, and both other copies are damaged")
			}
		})
	}
}
