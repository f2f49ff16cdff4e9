package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// newSide is one side of a log that has forked within a term. It has committed these writes, from the position at on.
func newSide(t *testing.T, writes ...wire.Write) *tail {
	c := newTailOf(t, nil, writes[:1])
	c.holderThatKnows()
	c.paused.Results()
	for _, write := range writes[1:] {
		_, err := c.Write(write)
		check(t, err)
	}
	check(t, c.Wait(time.Second))
	return c
}

func appends(value string, count int) (writes []wire.Write) {
	for range count {
		writes = append(writes, lockstep.Append("", 0, "s", []byte(value)))
	}
	return writes
}

// diskOf is that of a running replica.
func (c *tail) diskOf(member int) *disk.Disk { return c.disks[c.Members[member].Status().Node] }

func loseFrames(from *disk.Disk, start wire.Position, count int) {
	for at := start; count > 0; count-- {
		from.FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes, 0)
		from.FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.BlockBytes/4, 0) // An index block has a checksum of its own.
		if at += wire.BlockBytes; at.Within() == 64*wire.BlockBytes {
			at = (at.Segment() + 1).Start()
		}
	}
}

func (c *tail) upload(archive store.Archive, segment wire.Segment) (object string) {
	history := c.salvage(c.Members[0].Status().Node).State.History
	upload := store.Upload{Segment: segment, History: history, ChunkBytes: 1 << 20}
	_, err := upload.RunUnidentified(store.Devices{Disk: c.diskOf(0), Archive: archive})
	check(c.t, err)
	return store.ArchiveName(history, segment)
}

// isNoticed reports whether a forced restart refuses the disks, or says that they may be of two logs.
func isNoticed(t *testing.T, archive store.Archive, disks ...store.Disk) bool {
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: disks, Archive: archive})
	if errors.Is(err, rescue.ErrForked) || errors.Is(err, rescue.ErrUntied) {
		return true
	}
	check(t, err)
	return slices.ContainsFunc(salvage.Damage, func(damage string) bool {
		return strings.Contains(damage, "--trust-unchecked") || strings.Contains(damage, "another log") ||
			strings.Contains(damage, "another frame")
	})
}

// refusedAsUntied requires that a forced restart will not join the sources, and returns what it had found.
func refusedAsUntied(t *testing.T, archive store.Archive, disks ...store.Disk) *rescue.Salvage {
	t.Helper()
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: disks, Archive: archive})
	if !errors.Is(err, rescue.ErrUntied) {
		t.Fatalf("a forced restart from %d disks gave %v", len(disks), err)
	}
	return salvage
}

// The longer side has lost the only frame that the shorter one has after the fork.
func TestTwoSidesThatShareNoFrameAreNotJoinedUnnoticed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		own, other   []wire.Write
		isCheckpoint bool
		lost         int
		isOneLog     bool
	}{
		"after the checkpoint":    {own: appends("right", 3), other: appends("wrong", 1), lost: 1},
		"no entries":              {own: topics("right", 3), other: topics("wrong", 1), isCheckpoint: true, lost: 1},
		"the index block is lost": {own: appends("right", 140), other: appends("wrong", 1), isCheckpoint: true, lost: 150},
		"a later frame is shared": {own: appends("right", 3), other: appends("right", 2), lost: 1, isOneLog: true},
		"a block confirms it":     {own: appends("right", 140), other: appends("right", 1), lost: 1, isOneLog: true},
		"the index confirms it":   {own: appends("right", 3), other: appends("right", 1), isCheckpoint: true, lost: 1, isOneLog: true},
	} {
		long, short := newSide(t, test.own...), newSide(t, test.other...)
		if test.isCheckpoint {
			long.moveOn()
			check(t, long.Wait(15*time.Second))
		}
		own, other := long.diskOf(0), short.diskOf(1)
		survey, err := store.TakeSurvey(own)
		if check(t, err); test.isCheckpoint != (survey.CheckpointMark().End > long.at) {
			t.Fatalf("%s: the checkpoint is at %v, and the fork at %v", name, survey.CheckpointMark(), long.at)
		}
		loseFrames(own, long.at, test.lost)
		for _, disks := range [][]store.Disk{{own, other}, {other, own}} {
			if got := isNoticed(t, nil, disks...); got == test.isOneLog {
				t.Errorf("%s: noticed: %t", name, got)
			}
		}
	}
}

// The archive has the first segment, from either side, and the survivor's log does not record that.
func TestASurvivorIsNotJoinedToTheOtherSidesArchiveUnnoticed(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"right", "wrong"} {
		for _, lost := range []int{0, 1, 62} {
			c, archive := newSide(t, appends("right", 90)...), disk.NewArchive(1)
			newSide(t, appends(value, 70)...).upload(archive, 0)
			loseFrames(c.diskOf(0), c.at, lost)
			sharesNothing := lost == 62 // That is the rest of the segment, so even the right one cannot be told from the wrong.
			if got := isNoticed(t, archive, c.diskOf(0)); got != (value == "wrong" || sharesNothing) {
				t.Errorf("with the %s segment and %d frames lost, noticed: %t", value, lost, got)
			}
		}
	}
}

// The archive lacks the first segment, with its hash, and has the second from either side.
func TestAHoleInTheArchiveIsNotFilledFromTheOtherSide(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"right", "wrong"} {
		c, archive := newSide(t, appends(value, 90)...), disk.NewArchive(1)
		newSide(t, appends("right", 140)...).upload(archive, 1)
		before := len(archive.Names())
		isTold := isNoticed(t, archive, c.diskOf(0))
		if isUp := len(archive.Names()) > before; isUp != (value == "right") || isTold == isUp {
			t.Errorf("with the %s segment, put back: %t, noticed: %t", value, isUp, isTold)
		}
	}
}

// The archive has only the third segment. The operator has yet to choose a side.
func TestTwoSurvivorsThatDifferPutNothingInTheArchive(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{0, 1} {
		long, short := newSide(t, appends("right", 200)...), newSide(t, appends("wrong", 1)...)
		archive := disk.NewArchive(1)
		long.upload(archive, 2)
		before := len(archive.Names())
		loseFrames(long.diskOf(0), long.at, lost)
		isTold := isNoticed(t, archive, long.diskOf(0), short.diskOf(1))
		if isUp := len(archive.Names()) > before; isUp || !isTold {
			t.Errorf("with %d frames lost, put back: %t, noticed: %t", lost, isUp, isTold)
		}
	}
}

// The survivor died before it saved its manifest, so only its later frames say that the earlier ones are committed.
func TestASeedIsNotPlantedOverAForkThatOnlyTheFramesShow(t *testing.T) {
	t.Parallel()
	for _, damaged := range []string{"checkpoint", "frame"} {
		c, fork := newTail(t, "right"), newTail(t, "right")
		holder := c.holderThatKnows()
		check(t, c.Wait(15*time.Second))
		c.paused.Results()
		parting := c.member(holder).Status().Durable
		for range 6 {
			c.write("only here")
		}
		if damaged == "checkpoint" {
			c.damageCheckpoint(holder)
		} else {
			loseFrames(c.disks[holder], parting, 1)
		}
		fork.moveOn()
		if err := c.found(fork.salvage(fork.Members[1].Status().Node), holder, nil); !errors.Is(err, rescue.ErrForked) {
			t.Errorf("with a damaged %s it gave %v", damaged, err)
		}
	}
}

// The archive has only the second segment, from either side. The survivor has lost the end of the first, and some or all of the second.
func TestASpareFrameOfTheOtherSideIsNotKeptUnnoticed(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"right", "wrong"} {
		for _, lost := range []int{62 + 1, 62 + 64} {
			c, archive := newSide(t, topics("right", 140)...), disk.NewArchive(1)
			newSide(t, topics(value, 140)...).upload(archive, 1)
			c.moveOn()
			check(t, c.Wait(15*time.Second))
			loseFrames(c.diskOf(0), c.at, lost)
			if got := isNoticed(t, archive, c.diskOf(0)); got != (value == "wrong" || lost == 62+64) {
				t.Errorf("with the %s segment and %d frames lost, noticed: %t", value, lost, got)
			}
		}
	}
}

// The committed frame, which has entry 1, is lost with its index block. The reverted leader has one without entries in its place.
func TestAFrameInDoubtHidesNoEntriesOfTheOneThatIsLost(t *testing.T) {
	t.Parallel()
	c := newTail(t, "right")
	c.moveOn()
	c.packIndex()
	check(t, c.Wait(15*time.Second))
	loseFrames(c.diskOf(0), c.at, 1)
	loseFrames(c.diskOf(0), c.at+4*wire.BlockBytes, 140)
	c.disks[c.leader] = newTailOf(t, nil, topics("wrong", 1)).disks[c.leader]
	salvage := refusedAsUntied(t, nil, c.diskOf(0), c.disks[c.leader])
	if salvage.EmptyInDoubt != 1 || !slices.Contains(salvage.InDoubt, rescue.Entries{From: 1, To: 2}) {
		t.Errorf("%v and %d frames without entries are in doubt, and the damage is %q", salvage.InDoubt, salvage.EmptyInDoubt, salvage.Damage)
	}
}

// One survivor has lost a frame, and goes on from the reverted leader's. The index is then made from that frame, and proves nothing.
func TestAFrameThatTheNextSurvivorHasLostIsListedAsInDoubt(t *testing.T) {
	t.Parallel()
	c, reverted := newSide(t, appends("right", 3)...), newTail(t, "wrong")
	loseFrames(c.diskOf(0), c.at, 1)
	salvage := refusedAsUntied(t, nil, c.diskOf(0), reverted.disks[reverted.leader])
	if !slices.Contains(salvage.InDoubt, rescue.Entries{From: 1, To: 2}) {
		t.Errorf("%d entries are kept, and %v are in doubt", salvage.State.Entries(), salvage.InDoubt)
	}
}

// The reverted leader's second frame has no entries, and follows entry 1. The log has that entry only later.
func TestAFrameWithoutEntriesIsCheckedAgainstTheEntryBeforeIt(t *testing.T) {
	t.Parallel()
	c := newSide(t, topics("right", 3)...)
	c.moveOn()
	check(t, c.Wait(15*time.Second))
	loseFrames(c.diskOf(0), c.at, 2)
	c.disks[c.leader] = newTailOf(t, nil, append(appends("wrong", 1), topics("wrong", 1)...)).disks[c.leader]
	if salvage := c.salvage(c.Members[0].Status().Node, c.leader); salvage.EmptyInDoubt > 0 {
		t.Errorf("the frame is kept, and the damage is %q", salvage.Damage)
	}
}

// The archive has one side's state, and the segment in which that ends from either side.
func TestAnArchivedStateDoesNotRestOnTheOtherSidesFrames(t *testing.T) {
	t.Parallel()
	c := newSide(t, appends("right", 3)...)
	log := c.salvage(c.Members[0].Status().Node).State
	for _, value := range []string{"right", "wrong"} {
		archive := disk.NewArchive(1)
		newSide(t, appends(value, 70)...).upload(archive, 0)
		check(t, archive.Put(store.StateName(forkedCluster, 0), log.Freeze().Encode()))
		salvage, err := rescue.FromArchive(archive, forkedCluster)
		if check(t, err); strings.HasSuffix(salvage.Source, store.StateSuffix) != (value == "right") {
			t.Errorf("with the %s segment, the source is %s", value, salvage.Source)
		}
	}
}

// The archive lacks the first segment, and its second records the hash of that. The survivor has no frame to compare with the second.
func TestAHoleIsNotFilledAgainstTheHashThatALaterSegmentRecords(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"right", "wrong"} {
		grow := func(value string, segments wire.Segment) (*tail, *disk.Archive) {
			archive := disk.NewArchive(1)
			c := newArchivedTail(t, archive, value)
			c.holderThatKnows()
			c.paused.Results()
			for c.Members[0].Status().Commit < segments.Start()+2*wire.BlockBytes {
				c.write("later")
			}
			check(t, c.Wait(time.Duration(segments-1)*time.Second))
			return c, archive
		}
		c, _ := grow(value, 1)
		_, archive := grow("right", 2)
		history := c.salvage(c.Members[0].Status().Node).State.History
		archive.Lose(store.ArchiveName(history, 0))
		archive.Lose(store.HashesName(history, hashtree.Above(0, 0)))
		loseFrames(c.diskOf(0), wire.Segment(1).Start(), 2)
		wreck := rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{c.diskOf(0)}, Archive: archive, TrustUnchecked: true}
		salvage, err := rescue.FromSurvivors(wreck)
		if check(t, err); (salvage.PutBack > 0) != (value == "right") {
			t.Errorf("with the %s segment, %d were put back, and the damage is %q", value, salvage.PutBack, salvage.Damage)
		}
	}
}

// Only the frames behind the survivor's damage differ from the seed's. The manifest alone would leave them in doubt, which the flag overrides.
func TestFramesBehindDamageShowAForkWithinATerm(t *testing.T) {
	t.Parallel()
	c, fork := newTail(t, "right"), newSide(t, append(appends("right", 1), appends("wrong", 10)...)...)
	holder := c.holderThatKnows()
	check(t, c.Wait(15*time.Second))
	c.paused.Results()
	parting := c.member(holder).Status().Durable
	for range 6 {
		c.write("only here")
	}
	loseFrames(c.disks[holder], parting, 1)
	if err := c.found(fork.salvage(fork.Members[1].Status().Node), holder, nil); !errors.Is(err, rescue.ErrForked) {
		t.Errorf("it gave %v", err)
	}
}

// The longer side has lost its first frame after the fork. Of the shorter side, one survivor knows its own to be committed, and
// vouches for the copy that another holds in doubt.
func TestAFrameInDoubtIsNotTakenOnTheWordOfTheOtherSide(t *testing.T) {
	t.Parallel()
	long, short := newSide(t, topics("right", 3)...), newSide(t, topics("wrong", 1)...)
	long.moveOn()
	check(t, long.Wait(15*time.Second))
	loseFrames(long.diskOf(0), long.at, 1)
	doubter := newTailOf(t, nil, topics("wrong", 1))
	refusedAsUntied(t, nil, long.diskOf(0), doubter.disks[doubter.leader], short.diskOf(1))
	refusedAsUntied(t, nil, long.diskOf(0), doubter.disks[doubter.leader])
}

// The archive has the first and third segments of one side. The survivor, of the other, has only its second whole. If that filled
// the hole, the archive would end in the survivor's own frames, and so seem to be its log.
func TestASurvivorIsNotTiedToTheArchiveByItsOwnUpload(t *testing.T) {
	t.Parallel()
	c, other, archive := newSide(t, topics("wrong", 140)...), newSide(t, topics("right", 200)...), disk.NewArchive(1)
	c.moveOn()
	check(t, c.Wait(15*time.Second))
	other.upload(archive, 0)
	other.upload(archive, 2)
	loseFrames(c.diskOf(0), c.at, 62)
	loseFrames(c.diskOf(0), wire.Segment(2).Start(), 64)
	before := len(archive.Names())
	if isTold := isNoticed(t, archive, c.diskOf(0)); !isTold || len(archive.Names()) > before {
		t.Errorf("noticed: %t, and %d objects were uploaded", isTold, len(archive.Names())-before)
	}
}

// The shorter side's survivor has only its checkpoint to show for its frames after the fork, and those have no entries.
func TestACheckpointShowsAForkByItsLastFrame(t *testing.T) {
	t.Parallel()
	long, short := newSide(t, topics("right", 5)...), newSide(t, topics("wrong", 3)...)
	check(t, short.Wait(15*time.Second))
	loseFrames(short.diskOf(1), short.at, 3)
	_, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{long.diskOf(0), short.diskOf(1)}})
	if !errors.Is(err, rescue.ErrForked) {
		t.Errorf("a forced restart from both sides gave %v", err)
	}
}

// The survivor has lost the frame that its checkpoint ends in, and the reverted leader has its own there, without entries.
func TestAFrameInDoubtIsCheckedByTheCheckpointThatEndsThere(t *testing.T) {
	t.Parallel()
	c, reverted := newSide(t, topics("right", 1)...), newTailOf(t, nil, topics("wrong", 1))
	check(t, c.Wait(15*time.Second))
	loseFrames(c.diskOf(0), c.at, 1)
	salvage, err := rescue.FromSurvivors(rescue.Wreck{Cluster: forkedCluster, Disks: []store.Disk{c.diskOf(0), reverted.disks[reverted.leader]}})
	if check(t, err); salvage.EmptyInDoubt > 0 || len(salvage.Damage) == 0 {
		t.Errorf("%d frames are kept in doubt, and the damage is %q", salvage.EmptyInDoubt, salvage.Damage)
	}
}
