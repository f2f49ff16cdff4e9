package replica

import (
	"slices"
	"strings"
	"testing"

	"tideline/internal/wire"
)

// The queue is bounded by sizeOf, so no part of a request that a client can inflate may be left out of it.
func TestAWriteCountsForAllThatItHolds(t *testing.T) {
	long := strings.Repeat("x", 1<<20)
	conditions := slices.Repeat([]wire.Condition{{Stream: long[:wire.MaxNameBytes]}}, wire.MaxStreamsPerRead)
	for _, request := range []wire.Write{
		&wire.AppendRequest{Conditions: conditions},
		&wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Batch: wire.Batch(long)}}}},
		&wire.ClientRequest{Client: long},
		&wire.MemberRequest{Add: wire.Member{Addr: long, Peer: long, Kafka: long, HTTP: long}},
	} {
		if counted, held := sizeOf(request), len(wire.Encode(nil, request)); counted < held {
			t.Errorf("a %T of %d bytes counts as %d", request, held, counted)
		}
	}
}
