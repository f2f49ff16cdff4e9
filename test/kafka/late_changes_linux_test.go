package kafka

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestADeletionUnreadAtAPausedDoorSparesANewerTopic(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.native.CreateTopic(c.ctx, "orders", 1, nil))
	follower := c.follower()
	door, late := c.dial(follower), &kmsg.DeleteTopicsRequest{TopicNames: []string{"orders"}}
	door.ask(new(kmsg.ApiVersionsRequest))
	localtest.Must(t, follower.Pause())
	time.Sleep(50 * time.Millisecond)
	_, unsent := door.Write(encode(late)) // On a slow machine the watchdog may have reset it.
	time.Sleep(250 * time.Millisecond)    // The client gives up.
	localtest.Must(t, c.native.DeleteTopic(c.ctx, "orders"))
	localtest.Must(t, c.native.CreateTopic(c.ctx, "orders", 1, nil))
	if localtest.Must(t, follower.Resume()); unsent != nil {
		t.Skip(unsent)
	}
	if answer, ok := door.receive(late).(*kmsg.DeleteTopicsResponse); ok && answer.Topics[0].ErrorCode == 0 {
		t.Error("the newer topic was deleted")
	}
}

func TestATopicIsDeletedAmidItsWriters(t *testing.T) {
	c := startCluster(t)
	admin := localtest.Get(kadm.NewOptClient(kgo.SeedBrokers(c.brokers...)))(t)
	defer admin.Close()
	localtest.Must(t, c.native.CreateTopic(c.ctx, "orders", 1, nil))
	ctx, stop := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 32 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.native.Append(ctx, client.Record{Stream: "orders"})
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	localtest.Get(admin.DeleteTopic(c.ctx, "orders"))(t)
}
