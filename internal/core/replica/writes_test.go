package replica

import (
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

// The queue is bounded by wire.Weight, so no part of a request that a client can inflate may be left out of it.
func TestAWriteCountsForAllThatItHolds(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 1<<20)
	conditions := slices.Repeat([]wire.Condition{{Stream: long[:wire.MaxNameBytes]}}, wire.MaxStreamsPerRead)
	for _, request := range []wire.Write{
		&wire.AppendRequest{Conditions: conditions},
		&wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Batch: wire.Batch(long)}}}},
		&wire.ClientRequest{Client: long},
		&wire.MemberRequest{Add: wire.Member{Addr: long, Peer: long, Kafka: long, HTTP: long}},
	} {
		if counted, held := wire.Weight(request), len(wire.Encode(nil, request)); counted < held {
			t.Errorf("a %T of %d bytes counts as %d", request, held, counted)
		}
	}
}

func TestARelayCannotPinALargeBundleWithOneSmallWrite(t *testing.T) {
	t.Parallel()
	appendOf := func(bytes int) wire.Write {
		part := wire.StreamBatch{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: make([]byte, bytes)})}
		return &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{part}}}
	}
	forward := &wire.Forward{Bundle: wire.Bundle{}.AddOne(appendOf(10)).AddOne(appendOf(100_000))}
	parts := forward.Open(wire.FirstRelay).Parts
	if isMostlyWaste(forward.Bundle, parts) {
		t.Error("a bundle of good appends is wasteful")
	}
	if parts[1].Refuse(0, &wire.Result{Code: wire.Denied}); !isMostlyWaste(forward.Bundle, parts) {
		t.Error("a bundle whose large append is refused is not wasteful")
	}

	spoiled := slices.Clone(forward.Bundle)
	spoiled[len(spoiled)/2]++
	if kept := (&wire.Forward{Bundle: spoiled}).Open(wire.FirstRelay).Parts; len(kept) > 0 {
		t.Error("a bundle whose large append is invalid is kept")
	}
}

// The windows count wire.Weight, so they bound the time that a frame takes only if that does.
func TestAnAppendOfManyTinyBatchesFillsAWindow(t *testing.T) {
	t.Parallel()
	part := wire.StreamBatch{Stream: "s", Batch: wire.NewBatch(wire.Record{})}
	for _, batches := range []int{8192, 120_000} {
		size := wire.Weight(&wire.AppendRequest{Append: wire.Append{Batches: slices.Repeat([]wire.StreamBatch{part}, batches)}})
		if size < DefaultLimits().UsualFlightBytes || size > maxWriteBytes {
			t.Errorf("%d batches count as %d bytes", batches, size)
		}
	}
}

// Several in one turn kept the leader from answering peer statuses, and its followers then took it for distant.
func TestAnAppendToAThousandStreamsNearlyFillsAWindowByItself(t *testing.T) {
	t.Parallel()
	request := new(wire.AppendRequest)
	for stream := range rune(1024) {
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: string(stream)})
	}
	if size := wire.Weight(request); size < DefaultLimits().UsualFlightBytes*9/10 {
		t.Errorf("it counts as %d bytes", size)
	}
}

func TestAConditionCountsAsMuchAsAnotherStream(t *testing.T) {
	t.Parallel()
	request := &wire.AppendRequest{Conditions: make([]wire.Condition, wire.MaxStreamsPerRead)}
	if size := wire.Weight(request); size < DefaultLimits().UsualFlightBytes/2 {
		t.Errorf("an append that looks up %d rows counts as %d bytes", len(request.Conditions), size)
	}
}
