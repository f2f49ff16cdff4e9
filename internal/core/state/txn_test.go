package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/txns"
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
	if action == wire.CommitTxn {
		streams = new(c.planner.Txns().Row(c.Name)).View("", false).Streams
	}
	if result := c.expect(want, &wire.TxnRequest{Action: action, TxnRef: c.TxnRef, Streams: streams}); want == wire.OK {
		c.Number = uint64(result.Sequence)
	}
}

func (c *txnClient) stage(want wire.Code, stream string, sequence uint32, value string) {
	c.t.Helper()
	c.step(wire.OK, wire.ExtendTxn, stream)
	c.expect(want, c.batch(stream, sequence, value))
}

func (c *txnClient) batch(stream string, sequence uint32, value string) *wire.AppendRequest {
	request := produceTo(stream, "", wire.Producer{ID: c.Producer.ID, Epoch: c.Producer.Epoch, Sequence: sequence}, wire.Record{Value: []byte(value)})
	request.Rider = &wire.Rider{Txn: &wire.TxnRider{TxnRef: c.TxnRef}}
	return request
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
	if c.commit(); new(c.state.Txns.Get("writer")).Charge("")[quota.StateBytes] != txns.RowBytes {
		t.Error("a new epoch is still charged for the old one's partitions")
	}
}

func TestABatchThatWasGivenUpDoesNotJoinTheNextTransaction(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("out", 1)
	c := l.initTxn("writer")
	onNewConnection := c.batch("out", 0, "given up")
	c.step(wire.OK, wire.ExtendTxn, "out")
	late := c.batch("out", 0, "given up")
	c.step(wire.OK, wire.AbortTxn)
	c.restart()
	c.step(wire.OK, wire.ExtendTxn, "out")
	c.expect(wire.Busy, late)
	c.expect(wire.Busy, onNewConnection)
	c.stage(wire.OK, "out", 0, "wanted")
}

func TestAStreamsRosterAbortsItsFormerWorkersThoughTheyHaveNoOffsets(t *testing.T) {
	const process = "-00010203-0405-0607-0809-0a0b0c0d0e0f"
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("out", 1)
	staysOpen := map[string]bool{"g" + process + "-1": true, "g" + process + "-12": false, "g-other" + process + "-1": true, "g-sink": true}
	for name := range staysOpen {
		l.initTxn(name).stage(wire.OK, "out", 0, "payout")
	}
	l.commit()
	workers := &wire.GroupTxn{FormerWorkers: []string{"g" + process + "-12"}}
	l.expect(wire.OK, &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte{1}}, Txn: workers}})
	l.commit()
	for name, want := range staysOpen {
		if row := l.state.Txns.Get(name); row.IsOpen() != want {
			t.Errorf("%s is open: %v", name, !want)
		}
	}
}

func TestALargeTransactionIsNeitherStagedNorDecidedBeyondTheRoomToPublishIt(t *testing.T) {
	c, value := withStagedOffset(t), strings.Repeat("v", 10_000)
	txns := c.planner.Txns()
	txns.SetHeadroom(30_000, true)
	c.stage(wire.OK, "in", 0, value)
	c.stage(wire.OK, "in", 1, value)
	c.stage(wire.DiskFull, "in", 2, value)
	c.stage(wire.DiskFull, "in", 3, value) // It was sent behind that one, and is not out of order.
	txns.SetHeadroom(20_000, true)
	c.step(wire.DiskFull, wire.CommitTxn)
	txns.SetHeadroom(30_000, true)
	c.step(wire.Busy, wire.CommitTxn)
	c.commit()
	if txns.SetHeadroom(20_000, true); !txns.NeedsAllRoom() {
		t.Error("other writes may take the room of its pieces")
	}
	if c.expect(wire.OK, txns.NextPiece()); txns.NeedsAllRoom() {
		t.Error("room is kept for a piece that has been planned")
	}
}

func TestALargeTransactionIsHeldToItsTopicsSettingsAtItsCommit(t *testing.T) {
	for want, settings := range map[wire.Code]map[string]string{wire.TooLarge: {"max.message.bytes": "2000"}, wire.Invalid: {"cleanup.policy": "compact"}} {
		c := withStagedOffset(t)
		c.stage(wire.OK, "in", 0, strings.Repeat("v", 5000))
		c.expect(wire.OK, wire.NewSettingsRequest("in", settings))
		c.restart()
		c.step(want, wire.CommitTxn) // In pieces, as if it had over 8 MiB.
	}
}

func TestALargeTransactionIsDecidedOnlyOnceItsRoomIsAllocated(t *testing.T) {
	c := withStagedOffset(t)
	c.stage(wire.OK, "in", 0, "credit")
	c.stage(wire.OK, "in", 1, "debit")
	c.restart()
	txns, whole := c.planner.Txns(), c.planner.limits.WholeTxnBytes
	txns.SetAllocated(c.state.Txns.RoomForPieces(whole) - 1)
	c.step(wire.Busy, wire.CommitTxn)
	if c.commit(); txns.NextPiece() != nil {
		t.Fatal("it was decided though other files could take its room")
	}
	txns.SetAllocated(c.state.Txns.RoomForPieces(whole))
	c.step(wire.Busy, wire.CommitTxn)
	for range 2 {
		c.commit()
		c.expect(wire.OK, txns.NextPiece())
	}
	if c.commit(); c.state.Txns.RoomForPieces(whole) != 0 {
		t.Error("room is still kept for it once it is published")
	}
}

func TestADeletedStreamTakesItsOffsetsAndStagedRecords(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("s", "writer", 1, wire.Record{}))
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "s", Offset: 1}))
	l.initTxn("x").stage(wire.OK, "s", 0, "staged")
	l.commit()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: "s", Before: 1})
	l.commit()
	if offsets, row := l.state.CommittedOffsets("g"), l.state.Txns.Get("x"); len(offsets) > 0 || row.Writes("s") {
		t.Errorf("the group has %v, and the record is staged: %v", offsets, row.Writes("s"))
	}
}

func TestRoomThatIsNotKnownIsNotCalledFull(t *testing.T) {
	c, value := withStagedOffset(t), strings.Repeat("v", 10_000)
	txns := c.planner.Txns()
	c.stage(wire.OK, "in", 0, value)
	c.stage(wire.OK, "in", 1, value)
	txns.SetHeadroom(0, false)
	c.stage(wire.Busy, "in", 2, value)
	c.step(wire.Busy, wire.CommitTxn)
	if c.commit(); txns.NextPiece() != nil {
		t.Fatal("it was decided though nobody knew of room for it")
	}
	txns.SetHeadroom(30_000, true)
	c.step(wire.Busy, wire.CommitTxn)
	c.commit()
	if txns.SetHeadroom(0, false); txns.NeedsAllRoom() || txns.NextPiece() == nil {
		t.Error("other writes would be told that the disks are full, or it was not decided")
	}
}
