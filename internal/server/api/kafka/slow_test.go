package kafka

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

func TestASlowProduceHasTimeWhileMemoryIsAmple(t *testing.T) {
	const pieceBytes, pieces = 1 << 10, 200 // One a second.
	partition := kmsg.ProduceRequestTopicPartition{Records: make([]byte, pieces*pieceBytes)}
	topic := kmsg.ProduceRequestTopic{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{partition}}
	produce := &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}
	request := new(kmsg.RequestFormatter).AppendRequest(nil, produce, 1)
	for _, ample := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			limits := session.DefaultLimits()
			if !ample {
				limits.UserUnanswered = len(request) + pieceBytes
			}
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute) // For the door's goroutines to end.
			defer stop()
			inbox := session.NewInbox(queue.NewBell())
			hub := session.NewHub(limits, inbox)
			d := &door{hub: hub, log: slog.New(slog.DiscardHandler), began: time.Now(), spareIDs: newSpareIDs(ctx, hub)}
			near, far := net.Pipe()
			defer near.Close()
			go d.converse(far, socket.NewReader(far, nil), security.Anyone, new(login), func(error) { far.Close() })
			synctest.Wait()
			for _, event := range inbox.Take(nil) {
				if greeting, ok := event.(replica.FromClient); ok {
					hub.Deliver([]replica.ToClient{{Connection: greeting.Connection, Message: new(wire.Welcome)}})
				}
			}
			var err error
			for rest := request; len(rest) > 0 && err == nil; time.Sleep(time.Second) {
				var count int
				near.SetWriteDeadline(time.Now().Add(time.Second))
				count, err = near.Write(rest[:min(len(rest), pieceBytes)])
				rest = rest[count:]
			}
			if arrived := err == nil; arrived != ample {
				t.Errorf("with ample memory %t, the request ended with %v", ample, err)
			}
		})
	}
}
