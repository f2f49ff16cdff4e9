package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// The disks fill while the state has more staged records than a checkpoint has room for.
func TestATransactionEndsOnFullDisksAndSoFreesThem(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{time.Hour, 20 * time.Second} {
		c := newCramped(t)
		for _, disk := range c.disks {
			disk.Capacity = disk.Used() + 32*crampedSegment
		}
		txn := wire.TxnRef{Name: "large", OwnEpoch: true}
		results, err := c.Write(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: timeout})
		check(t, err)
		txn.Producer.ID = uint64(results[0].Index)
		code := wire.OK
		for sequence := uint32(0); code == wire.OK; sequence++ {
			batch := lockstep.Append("", 0, "s", make([]byte, crampedSegment*7/8))
			batch.ToTopic, batch.Rider = true, &wire.Rider{Txn: &wire.TxnRider{TxnRef: txn}}
			batch.Batches[0].Batch.Mark(wire.Producer{ID: txn.Producer.ID, Sequence: sequence})
			code = c.try(batch)
		}
		if code != wire.DiskFull {
			t.Fatalf("a batch gave %v", code)
		}
		if timeout == time.Hour {
			if code := c.try(&wire.TxnRequest{Action: wire.AbortTxn, TxnRef: txn}); code != wire.OK {
				t.Errorf("the abort gave %v", code)
			}
		} else {
			check(t, c.Wait(2*timeout))
			if code := c.try(&wire.TxnRequest{Action: wire.CommitTxn, TxnRef: txn}); code != wire.StaleEpoch {
				t.Errorf("long after its timeout, the commit gave %v", code)
			}
		}
		if !c.resumes() {
			t.Errorf("with a timeout of %v, appends did not resume once the archive was mended", timeout)
		}
	}
}

func TestFullDisksLeaveNoCommitHalfDone(t *testing.T) {
	t.Parallel()
	// Eight fit in a segment, as with batches of 8 MB by default.
	if _, left := unpublishedOnFullDisks(t, crampedSegment/8-1024); left > 0 {
		t.Errorf("%d records are not published", left)
	}
}

func TestNobodyReadsPartOfACommitThatFullDisksHaveStopped(t *testing.T) {
	t.Parallel()
	c, left := unpublishedOnFullDisks(t, crampedSegment/4) // These batches waste the ends of files.
	if left == 0 {
		t.Fatal("the disks did not stop it")
	}
	countAt := func(member *lockstep.Member, linearizable bool) (records int) {
		batches, err := c.ReadWith(member, wire.ReadRequest{Streams: []string{"s"}, Linearizable: linearizable, Credit: 1 << 30})
		check(t, err)
		for _, delivery := range batches {
			if len(delivery.Batch) > crampedSegment/4 {
				records++
			}
		}
		return records
	}
	for _, member := range c.Members {
		if records := countAt(member, false); records > 0 {
			t.Errorf("with %d records unpublished, a reader has the other %d", left, records)
		}
	}
	c.leaveRoom(100, 0, 1, 2)
	check(t, c.Wait(10*time.Second))
	for _, member := range c.Members {
		if records := countAt(member, true); records != largeTxnBatches {
			t.Errorf("once there is room, a reader has %d records", records)
		}
	}
}

const largeTxnBatches = 40

// unpublishedOnFullDisks fills the disks just as a large transaction is decided.
func unpublishedOnFullDisks(t *testing.T, batchBytes int) (*cramped, wire.Index) {
	c := newCrampedWith(t, func(config *replica.Config) { config.Limits.WholeTxnBytes = crampedSegment })
	c.leaveRoom(100, 0, 1, 2)
	txn := wire.TxnRef{Name: "large", OwnEpoch: true}
	results, err := c.Write(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: time.Hour})
	check(t, err)
	txn.Producer.ID = uint64(results[0].Index)
	for sequence := range uint32(largeTxnBatches) {
		batch := lockstep.Append("", 0, "s", make([]byte, batchBytes))
		batch.ToTopic, batch.Rider = true, &wire.Rider{Txn: &wire.TxnRider{TxnRef: txn}}
		batch.Batches[0].Batch.Mark(wire.Producer{ID: txn.Producer.ID, Sequence: sequence})
		c.must(batch)
	}
	check(t, c.Wait(time.Second))
	before := c.leader().Entries
	for _, disk := range c.disks {
		disk.Capacity = 1 // Other files take the rest, and all that is freed later. No replica has measured that yet.
	}
	results, err = c.Write(&wire.TxnRequest{Action: wire.CommitTxn, TxnRef: txn, Streams: []string{"s"}})
	if check(t, err); results[0].Index != wire.Index(txn.Producer.ID) {
		t.Fatalf("the commit was not decided: %+v", results[0])
	}
	check(t, c.Wait(10*time.Second))
	return c, before + largeTxnBatches - c.leader().Entries
}
