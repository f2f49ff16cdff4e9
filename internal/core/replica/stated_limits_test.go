package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// askMetadata names so many topics, and returns why the door hung up, if it did.
func askMetadata(t *testing.T, topics int) error {
	f, request := newForgetful(t, 9), &kmsg.MetadataRequest{Version: 9}
	for n := range topics {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(fmt.Sprint("t", n))})
	}
	f.door = broker.New(broker.Config{Node: 1, NextTurn: func() int { return 0 }})
	f.door.Flush(0) // Its greeting.
	f.door.FromReplica(0, &wire.Welcome{Node: 1})
	f.door.FromClient(0, protocol.Request{Body: request})
	for ; f.doorTime < time.Minute; f.doorTime += 100 * time.Millisecond {
		effects := f.door.Flush(f.doorTime)
		if len(effects.ToClient) > 0 || effects.HangUp != nil {
			return effects.HangUp
		}
		for _, message := range effects.ToReplica {
			f.Members[0].Tell(message)
		}
		check(t, f.Wait(100*time.Millisecond))
		for _, reply := range f.Members[0].Replies() {
			f.door.FromReplica(f.doorTime, reply)
		}
	}
	t.Fatal("the door neither answered nor hung up")
	return nil
}

func TestMetadataMayNameTheStatedNumberOfTopics(t *testing.T) {
	t.Parallel()
	check(t, askMetadata(t, 16_384))
	if err := askMetadata(t, 32_768); err != nil {
		t.Errorf("the door hung up on 32,768 topics: %v", err)
	}
}
