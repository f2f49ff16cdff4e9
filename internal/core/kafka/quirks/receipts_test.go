package quirks

import (
	"testing"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func emptyRecord() sample { return sampleOf(wire.NewBatch(wire.Record{}), new([maxSampleWords]uint64)) }

func TestNoReceiptCoversABatchThatFailed(t *testing.T) {
	var r receipts
	for i, step := range []struct {
		epoch         uint16
		sequence      uint32
		code          protocol.Code
		offset, until wire.Offset
	}{
		{0, 0, protocol.None, 10, 11},
		{0, 1, protocol.RequestTimedOut, 0, 11},
		{0, 2, protocol.None, 12, 11}, // So number 1 is saved, and the client has not been told.
		{0, 1, protocol.None, 11, 12},
		{0, 3, protocol.UnknownServerError, 0, 12},
		{1, 0, protocol.None, 13, 14},
	} {
		mark := wire.Producer{ID: 1, Epoch: step.epoch, Sequence: step.sequence}
		r.note(step.code, &outcome{stream: keyOf("t"), mark: mark, offset: step.offset, count: 1}, emptyRecord())
		if until := r.heardUntil("t"); until != step.until {
			t.Errorf("after step %d the receipt is up to %d, not %d", i, until, step.until)
		}
	}
}

func TestForgettingFreesMemoryAndKeepsFailures(t *testing.T) {
	var c Client
	note := func(stream string, sequence uint32, code protocol.Code) {
		mark := wire.Producer{ID: 1, Sequence: sequence}
		c.receipts.note(code, &outcome{stream: keyOf(stream), mark: mark, offset: wire.Offset(sequence), count: 1}, emptyRecord())
	}
	note("failing", 0, protocol.RequestTimedOut)
	for partition := range 100 {
		note(wire.PartitionStream("t", partition), 0, protocol.None)
	}
	if !c.CanForget() {
		t.Fatal("it has nothing to forget")
	}
	c.Forget()
	if note("failing", 1, protocol.None); c.CanForget() || c.Bytes() != receiptBytes || c.receipts.heardUntil("failing") != 0 {
		t.Errorf("it keeps %d bytes: %+v", c.Bytes(), c.receipts)
	}
}
