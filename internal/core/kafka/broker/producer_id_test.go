package broker

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestASlowProducerIDIsKeptForTheNextRequest(t *testing.T) {
	client := newFakeNode(t, 2, 0).connect()
	for range 3 {
		client.ask(new(kmsg.InitProducerIDRequest))
		client.now += 450 * time.Millisecond
		response, answered := client.settle().(*kmsg.InitProducerIDResponse)
		if !answered || response.ErrorCode != protocol.CoordinatorLoadInProgress {
			t.Fatalf("before its timeout the client was told %+v", response)
		}
	}
	if len(client.opening) != 1 {
		t.Fatalf("the log was asked for %d IDs", len(client.opening))
	}
	client.conversation.FromReplica(client.now, &wire.Result{ID: client.opening[0], Client: wire.IssuedPrefix + "42"})
	if response := client.ask(new(kmsg.InitProducerIDRequest)).(*kmsg.InitProducerIDResponse); response.ProducerID != 42 {
		t.Fatalf("the next request got %+v", response)
	}
	if response := client.ask(new(kmsg.InitProducerIDRequest)); response != nil || len(client.opening) != 2 {
		t.Fatalf("a further producer got %+v, and not an ID of its own", response)
	}
}
