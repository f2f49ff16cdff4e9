package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestEmptyingTheReplicaThatRetainsMostLosesNothing(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "C5")
	c, shared := withOneKeeper(t, 12)
	readAll := func() (int, error) {
		batches, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"s"}, Credit: 1 << 30})
		return len(batches), err
	}
	rot(shared, 3)
	saved, err := readAll()
	check(t, err)
	c.disks[0].Wipe()
	c.restart(0, 1, 2)
	check(t, c.Wait(30*time.Second))
	if left, err := readAll(); left < saved {
		if len(c.Members[0].Status().Unfound) == 0 {
			t.Fatalf("nothing is known to be lost, and a read gave %v", err)
		}
		bug.Errorf("a read gives %d of %d entries, and then: %v", left, saved, err)
	}
}

func TestADeletionIsTakenOnDisksThatAreWhollyFull(t *testing.T) {
	t.Parallel()
	bug, c := knownbug.Expect(t, "t-txn-2"), newUnarchived(t, 60)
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
			bug.Errorf("action %v, which would free room, was refused for the lack of it", request.Action)
		} else if code != wire.OK {
			t.Errorf("%+v got %v", request, code)
		}
	}
}

func (c *trio) codeOf(request wire.Write) wire.Code {
	results, err := c.Write(request)
	check(c.T, err)
	return results[0].Code
}

func TestATopicIsCompactedOnNearlyFullDisks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "b-room-1")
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
		bug.Errorf("30 s later it still has all %d records of %d keys, whose latest would fit five times", records, keys)
	}
}

// The door sends every sarama or kafkajs client that asks about a topic to the node that its catalog names.
func TestOneProducersAbortSendsNoOtherClientToItsNode(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "b-regress-1")
	bystanderIsSentTo := func(end wire.TxnAction) wire.NodeID {
		c := newStaffed(t, 1)
		write := func(request *wire.TxnRequest) *wire.Result {
			results, err := c.Write(request)
			if check(t, err); results[0].Code != wire.OK {
				t.Fatalf("%+v got %+v", request, results[0])
			}
			return results[0]
		}
		_, err := c.Write(onTopic(wire.CreateTopic))
		check(t, err)
		txn := wire.TxnRef{Name: "job"}
		begun := write(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: time.Minute})
		txn.Producer = wire.TxnProducer{ID: uint64(begun.Index), Epoch: uint16(begun.Offset)}
		add := func() {
			request := &wire.TxnRequest{Action: wire.ExtendTxn, TxnRef: txn, Streams: []string{"orders"}, Door: wire.TxnDoor{Node: 2, Host: 1}}
			txn.Number = uint64(write(request).Sequence)
		}
		add()
		write(&wire.TxnRequest{Action: end, TxnRef: txn})
		add()
		question := &wire.CatalogRequest{ID: 1, Topics: []string{"orders"}, Linearizable: true, WithTxnDoor: true, Host: 2}
		return c.ask(c.Members[2], wire.Admission{}, question).(*wire.Catalog).TxnDoor
	}
	if node := bystanderIsSentTo(wire.CommitTxn); node != 0 {
		t.Fatalf("it is sent to node %d even after a commit", node)
	}
	if node := bystanderIsSentTo(wire.AbortTxn); node != 0 {
		bug.Errorf("a client on another host asked node 3, and is sent to node %d", node)
	}
}
