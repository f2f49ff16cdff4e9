package session

import (
	"slices"
	"strings"
	"testing"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

func TestHangingUpDoesNotFreeTheChargeForWritesThatStillWait(t *testing.T) {
	hub := newHub()
	for range 2 {
		s := openAs(hub, "mallory")
		s.Submit(write(wire.Route{ID: 1}, 90))
		s.Close()
	}
	expect(t, !openAs(hub, "mallory").Admits(50*kilobyte), "her next connection waits")
	expect(t, openAs(hub, "bob").Admits(50*kilobyte), "another user's does not")
	drain(hub)
	expect(t, openAs(hub, "mallory").Admits(50*kilobyte), "she has room once the replica has taken them")
}

// The batches point into the message, so padding elsewhere in it would be held but not charged.
func TestAnAppendCannotBePaddedWithALongOwner(t *testing.T) {
	padded := write(wire.Route{ID: 1}, 1)
	padded.Owner = strings.Repeat("x", 1<<20)
	_, err := new(wire.Coder).Decode(wire.Encode(nil, padded))
	expect(t, err != nil, "the message is malformed")
}

func TestARefusedAppendKeepsNoMemoryThatItIsNotChargedFor(t *testing.T) {
	hub := newHub()
	invalid := write(wire.Route{ID: 1}, 60)
	invalid.Batches[0].Stream = ""
	request := wire.NewRefillable(64 * kilobyte)
	expect(t, new(wire.Coder).Refill(request, wire.Encode(nil, invalid)) == nil, "it decodes")
	open(hub).Submit(request)
	expect(t, request.Room() <= Cost(request), "it holds no more than it costs")
}

func TestARelayGivesTheLeaderLittleToDecompress(t *testing.T) {
	record := wire.Record{Time: 7, Value: []byte("value")}
	relayed := func(batches int) *wire.AppendRequest {
		hub := newHub()
		hub.OnRelay = true
		parts := slices.Repeat([]wire.StreamBatch{{Stream: "s", Batch: wiretest.Compressed(record)}}, batches)
		open(hub).Submit(&wire.AppendRequest{Append: wire.Append{Batches: parts}})
		request := drain(hub)[0].(replica.FromClient).Message.(*wire.AppendRequest)
		expect(t, request.Check() == nil && len(request.Batches) == batches, "the append is valid")
		return request
	}
	expect(t, relayed(10).Batches[0].Batch.Compressed(), "a cheap append stays as it was sent")
	for _, part := range relayed(5000).Batches {
		expect(t, slices.Equal(part.Batch, wire.NewBatch(record)), "a costly one has the same records, uncompressed")
	}
}

func TestTinyKafkaBatchesAreChargedForWhatTheDoorKeeps(t *testing.T) {
	s := open(newHub())
	for id := range wire.RequestID(100) {
		tiny := write(wire.Route{ID: id + 1}, 0)
		tiny.ToTopic = true
		s.Submit(tiny)
	}
	expect(t, !s.Admits(kilobyte), "a hundred of them take the session's 100 KiB")
}

func TestARequestIsChargedWhileItIsBeingDecoded(t *testing.T) {
	hub := newHub()
	openAs(hub, "mallory").Work(2*hub.limits.UserUnanswered, func() {
		expect(t, !openAs(hub, "mallory").Admits(50*kilobyte), "her other workers cannot overshoot the limit too")
		expect(t, openAs(hub, "bob").Admits(50*kilobyte), "another user does not wait")
	})
	expect(t, openAs(hub, "mallory").Admits(50*kilobyte), "the reservation ends with the step")
}

func TestTheReplicaIsToldWhoseSessionItIs(t *testing.T) {
	hub := newHub()
	hub.Open(security.Peer, traffic.Native, func() {}).Submit(&wire.Hello{})
	hello := drain(hub)[0].(replica.FromClient).Message.(*wire.Hello)
	expect(t, hello.User() == security.Peer.Name, "the Hello names the user, so that readers can take turns by user")
}
