package host

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
)

// The read's last message from the replica is at the end of a crowd, which the courier takes a while over.
func TestTheFanoutStageNeverOvertakesTheCourier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 4 * fewMessages
		hub := &slowHub{random: rand.New(rand.NewPCG(1, 1))}
		c := startCourier(t.Context(), hub)
		f := startFanout(t.Context(), fanout.New(fanout.Config{Turns: 256, ChunkBytes: 1 << 20}), c, queue.New[replica.Event](1, nil))
		var messages []replica.ToClient
		for id := range wire.RequestID(crowd) {
			messages = append(messages, replica.ToClient{Connection: 1, Message: &wire.Entries{ID: id}})
		}
		saved := &wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{})}}}
		c.send(messages)
		f.give(&fanout.Orders{List: []fanout.Order{
			&fanout.Read{Loan: 1, Connection: 1, ID: crowd, Until: wire.Forever, Credit: 1 << 20},
			fanout.Committed{Frame: wire.SealFrame(wire.FrameHeader{Term: 1, Entries: 1}, []wire.Command{saved})},
		}})
		time.Sleep(time.Hour)

		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		if len(hub.delivered) != crowd+1 || hub.delivered[crowd] != crowd {
			t.Errorf("the messages came in the order %v", hub.delivered)
		}
	})
}
