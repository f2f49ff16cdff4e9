package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/wire"
)

func TestHeadersCountTowardTheLimits(t *testing.T) {
	withHeaders := func(count int) wire.Record { return wire.Record{Headers: make([]wire.Header, count)} }
	full := withHeaders(wire.MaxHeaders)
	for name, example := range map[string]struct {
		batch   wire.Batch
		refused bool
	}{
		"as many headers as an entry may have": {wire.NewBatch(full), false},
		"one more":                             {wire.NewBatch(withHeaders(wire.MaxHeaders + 1)), true},
		"a compressed bomb":                    {wiretest.Compressed(withHeaders(wiretest.BombHeaders)), true},
		"300,000 headers in all":               {wiretest.Compressed(slices.Repeat([]wire.Record{full}, 290)...), false},
		"400,000 headers in all":               {wiretest.Compressed(slices.Repeat([]wire.Record{full}, 390)...), true},
	} {
		request := wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: example.batch}}}}
		refusal := request.Check()
		if (refusal != nil) != example.refused || refusal != nil && refusal.Code != wire.TooLarge {
			t.Errorf("%s: got %+v", name, refusal)
		}
	}
}

func TestABuilderGivesTheSameBytesAsNewBatch(t *testing.T) {
	extra := wire.Header{Name: "extra", Value: []byte("x")}
	records := []wire.Record{
		{Time: 9, Key: []byte{}, Headers: []wire.Header{{Name: "a"}, {Value: make([]byte, 200)}}},
		{Time: -500, Value: make([]byte, 100)},
	}
	builder := wire.NewBatchBuilder(0)
	wiretest.Compressed(records...).Scan(func(record wire.RawRecord) { builder.Add(&record, extra) })
	for i := range records {
		records[i].Headers = append(records[i].Headers, extra)
	}
	if got, want := builder.Finish(), wire.NewBatch(records...); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestPiecesHoldOneCompressedBatchEachAndLeaveNoGap(t *testing.T) {
	whole := wiretest.HeaderBombs(1, 5)
	var data []byte
	next := whole.From
	for piece := range whole.Pieces {
		if piece.From != next || piece.Next != next+1 {
			t.Fatalf("after %d came [%d, %d)", next, piece.From, piece.Next)
		}
		next = piece.Next
		data = append(data, piece.Data...)
	}
	if next != whole.Next || !bytes.Equal(data, whole.Data) {
		t.Errorf("the pieces end at %d, and have %d of %d bytes", next, len(data), len(whole.Data))
	}
}

// The replies and the peers' messages have lists of lists, which take a hundred times more memory decoded than written.
func TestOnlyRequestsAreDecodedForAClient(t *testing.T) {
	for _, message := range []wire.Message{new(wire.Catalog), new(wire.Status), &wire.Envelope{Body: new(wire.PeerStatus)}} {
		if _, err := wire.CheckRequest(wire.Encode(nil, message)); err != wire.ErrNotARequest {
			t.Errorf("%T: got %v", message, err)
		}
	}
}
