package replica_test

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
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

func (c *trio) codeOf(request wire.Write) wire.Code {
	results, err := c.Write(request)
	check(c.T, err)
	return results[0].Code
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
