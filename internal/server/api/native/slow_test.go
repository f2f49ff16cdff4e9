package native

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

func TestASlowRequestHasTimeWhileMemoryIsAmple(t *testing.T) {
	const pieceBytes, pieces = 1 << 10, 200 // One a second.
	batch := wire.NewBatch(wire.Record{Value: make([]byte, pieces*pieceBytes)})
	request := wire.Encode(nil, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}}})
	for _, ample := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			limits := session.DefaultLimits()
			if !ample {
				limits.UserUnanswered = len(request) + pieceBytes
			}
			hub := session.NewHub(limits, session.NewInbox(queue.NewBell()))
			near, far := net.Pipe()
			defer near.Close()
			go func() {
				defer far.Close()
				converse(far, socket.NewReader(far, nil), security.Anyone, hub, func() {})
			}()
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
