package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const sampledSegment, sampledBatch = 1 << 20, 60_000

// newUnarchived has disks of so many segments, which only a collection can free. Its samples are far shorter than a segment.
func newUnarchived(t *testing.T, segments int64) *trio { return newSampled(t, segments, nil) }

func newSampled(t *testing.T, segments int64, archive *disk.Archive) *trio {
	c := newTrio(t, archive)
	for i := range c.configs {
		limits := &c.configs[i].Limits
		limits.SegmentBytes, limits.UncommittedBytes, limits.PackBytes = sampledSegment, sampledSegment, 16<<10
		limits.WholeTxnBytes = 2 * sampledBatch // So that the leader publishes, with no door.
		c.configs[i].Timing.CleanPause, c.disks[i].Capacity = 5*time.Second, segments*sampledSegment
	}
	c.restart(0, 1, 2)
	for _, stream := range []string{"personal", "kept", "s"} {
		c.mustWrite(func() wire.Write { return lockstep.Append("", 0, stream, nil) })
	}
	return c
}

func (c *trio) erasePersonal() {
	c.do(c.T, &wire.TopicRequest{Action: wire.EraseStream, Name: "personal", Ranges: wire.OffsetRanges{{Until: 1}}})
}

// transact stages batches for the stream "s", and ends the transaction after a while.
func (c *trio) transact(batches int, open time.Duration, end wire.TxnAction) {
	txn := wire.TxnRef{Name: "job", OwnEpoch: true}
	results, err := c.Write(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: time.Hour})
	check(c.T, err)
	txn.Producer = wire.TxnProducer{ID: uint64(results[0].Index), Epoch: uint16(results[0].Offset)}
	for sequence := range uint32(batches) {
		batch := lockstep.Append("", 0, "s", make([]byte, sampledBatch))
		batch.ToTopic, batch.Rider = true, &wire.Rider{Txn: &wire.TxnRider{TxnRef: txn}}
		batch.Batches[0].Batch.Mark(wire.Producer{ID: txn.Producer.ID, Epoch: txn.Producer.Epoch, Sequence: sequence})
		c.do(c.T, batch)
	}
	check(c.T, c.Wait(open))
	request := &wire.TxnRequest{Action: end, TxnRef: txn}
	if end == wire.CommitTxn {
		request.Streams = []string{"s"}
	}
	_, err = c.Write(request) // A commit in pieces is answered with Busy.
	check(c.T, err)
	check(c.T, c.Wait(100*time.Millisecond))
}

func TestDeletingFreesDisksOnWhichACollectionRanOutOfRoom(t *testing.T) {
	t.Parallel()
	for _, fillsUp := range []bool{false, true} {
		c := newUnarchived(t, 60)
		for range 170 {
			c.do(t, lockstep.Append("", 0, "s", make([]byte, sampledBatch)))
		}
		before := c.disks[0].Used()
		c.erasePersonal()
		check(t, c.Until(func() bool { return c.disks[0].Used() > before+2*sampledSegment }))
		for _, disk := range c.disks {
			disk.Capacity = before + 7*sampledSegment
		}
		check(t, c.Wait(5*time.Second))
		if status := c.Members[0].Status().Erasures; status.Erased != 0 {
			t.Fatal("the copy found room")
		}
		c.do(t, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "s"})
		for i := 0; fillsUp && i < len(c.disks); i++ {
			c.disks[i].Capacity = c.disks[i].Used()
		}
		for fillsUp && !c.Members[0].Status().DiskFull {
			_, err := c.Write(lockstep.Append("", 0, "small", nil))
			check(t, err)
		}
		check(t, c.Wait(time.Minute))
		if status := c.Members[0].Status().Erasures; status.Erased != 1 {
			t.Fatalf("filled up %v: the erasure has come to %+v, and a disk has %d bytes", fillsUp, status, c.disks[0].Used())
		}
		if kept, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"kept"}, Credit: 1 << 30}); len(kept) != 1 {
			t.Errorf("%d batches were kept: %v", len(kept), err)
		}
		for range 100 {
			c.do(t, lockstep.Append("", 0, "after", make([]byte, sampledBatch)))
		}
	}
}

// Each transaction takes one segment, which so begins with its staged batches.
func newLogOfTransactions(t *testing.T) *trio {
	c := newUnarchived(t, 60)
	for segment := range wire.Segment(20) {
		c.transact(7, time.Second, wire.CommitTxn)
		for c.Members[0].Status().Commit.Segment() == segment {
			c.do(t, lockstep.Append("", 0, "padding", nil))
			check(t, c.Wait(100*time.Millisecond))
		}
	}
	return c
}

func TestAnErasureBeginsNoCopyOfTransactionsThatCannotFit(t *testing.T) {
	t.Parallel()
	c := newLogOfTransactions(t)
	for _, disk := range c.disks {
		disk.Capacity = disk.Used() + 8*sampledSegment
	}
	check(t, c.Wait(15*time.Second))
	before := c.disks[0].Used()
	c.erasePersonal()
	check(t, c.Wait(time.Minute))
	if taken := c.disks[0].Used() - before; taken > 3*store.CheckpointReserveBytes {
		t.Errorf("the erasure took %d bytes", taken)
	}
}

func TestTrimmedTransactionsAreCollected(t *testing.T) {
	t.Parallel()
	c := newLogOfTransactions(t)
	before := c.disks[0].Used()
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "s", Before: 20 * 7})
	check(t, c.Wait(time.Minute))
	if used := c.disks[0].Used(); used > before/2 {
		t.Errorf("a disk had %d bytes, and has %d", before, used)
	}
}

func TestCheckpointsGiveBackTheRoomOfATransactionThatHasEnded(t *testing.T) {
	t.Parallel()
	c := newUnarchived(t, 60)
	c.transact(100, 30*time.Second, wire.AbortTxn)
	check(t, c.Wait(30*time.Second))
	for _, name := range []string{"checkpoint-0", "checkpoint-1"} {
		if beyond, _ := c.disks[0].Read(name, 2*sampledSegment, 1); len(beyond) > 0 {
			t.Errorf("%s is still large", name)
		}
	}
	c.restart(0, 1, 2)
	c.mustWrite(func() wire.Write { return lockstep.Append("", 0, "kept", nil) })
}
