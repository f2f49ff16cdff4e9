package state

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// txnClient is a producer that keeps one epoch for many transactions, and its door.
type txnClient struct {
	*leader
	wire.TxnRef
}

func (l *leader) initTxn(name string) *txnClient {
	result := l.expect(wire.OK, &wire.TxnRequest{Action: wire.InitTxn, TxnRef: wire.TxnRef{Name: name}, Timeout: time.Minute})
	return &txnClient{l, wire.TxnRef{Name: name, Producer: wire.TxnProducer{ID: uint64(result.Index), Epoch: uint16(result.Offset)}}}
}

func (l *leader) createTopic(name string, partitions uint32) {
	l.t.Helper()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.CreateTopic, Name: name, Partitions: partitions})
}

func (c *txnClient) step(want wire.Code, action wire.TxnAction, streams ...string) {
	c.t.Helper()
	if result := c.expect(want, &wire.TxnRequest{Action: action, TxnRef: c.TxnRef, Streams: streams}); want == wire.OK {
		c.Number = uint64(result.Sequence)
	}
}

func (c *txnClient) stage(want wire.Code, stream string, sequence uint32, value string) {
	c.t.Helper()
	c.step(wire.OK, wire.ExtendTxn, stream)
	request := produceTo(stream, "", wire.Producer{ID: c.Producer.ID, Epoch: c.Producer.Epoch, Sequence: sequence}, wire.Record{Value: []byte(value)})
	request.Rider = &wire.Rider{Txn: &wire.TxnRider{TxnRef: c.TxnRef}}
	c.expect(want, request)
}

func TestOnlyOneTransactionsPartitionsAreLimited(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	var streams []string
	for topic := 0; len(streams) <= wire.MaxTxnStreams; topic++ {
		l.createTopic(fmt.Sprint("day-", topic), wire.MaxPartitions)
		for partition := range wire.MaxPartitions {
			streams = append(streams, wire.PartitionStream(fmt.Sprint("day-", topic), partition))
		}
	}
	c := l.initTxn("writer")
	c.step(wire.OK, wire.ExtendTxn, streams[:wire.MaxTxnStreams]...)
	c.stage(wire.OK, "day-0", 0, "first")
	c.step(wire.Invalid, wire.ExtendTxn, streams[wire.MaxTxnStreams])
	c.step(wire.OK, wire.AbortTxn)
	c.step(wire.OK, wire.ExtendTxn, streams[wire.MaxTxnStreams:]...)
	l.commit()

	c.leader = newLeader(t, reloaded(t, l.state), roomyLimits())
	c.stage(wire.SequenceGap, "day-0", 0, "first") // A late copy.
	c.stage(wire.OK, "day-0", 1, "second")
	c.initTxn("writer")
	if c.commit(); new(c.state.txn("writer")).charge("")[stateBytes] != txnRowBytes {
		t.Error("a new epoch is still charged for the old one's partitions")
	}
}
