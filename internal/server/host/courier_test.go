package host

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// slowHub takes a random time over each message, as a hub with many sessions does, and records their order.
type slowHub struct {
	mutex     sync.Mutex
	random    *rand.Rand
	delivered []wire.RequestID
}

func (h *slowHub) pause() {
	h.mutex.Lock()
	pause := time.Duration(h.random.IntN(100)) * time.Microsecond
	h.mutex.Unlock()
	time.Sleep(pause)
}

func (h *slowHub) Deliver(messages []replica.ToClient) {
	for _, outgoing := range messages {
		h.pause()
		h.mutex.Lock()
		h.delivered = append(h.delivered, outgoing.Message.(*wire.Entries).ID)
		h.mutex.Unlock()
	}
}

// A few messages are delivered on the caller's own goroutine, and many on the courier's. If the few overtook the many,
// a reader would get its entries out of order. Time is virtual, so every kind of overlap occurs in each run.
func TestRepliesNeverOvertakeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := &slowHub{random: rand.New(rand.NewPCG(1, 1))}
		c := startCourier(t.Context(), hub)
		random := rand.New(rand.NewPCG(2, 2))
		var sent wire.RequestID
		var messages []replica.ToClient // The replica also reuses its slice.
		for range 2000 {
			messages = messages[:0]
			for range 1 + random.IntN(2*fewMessages) {
				messages = append(messages, replica.ToClient{Connection: 1, Message: &wire.Entries{ID: sent}})
				sent++
			}
			c.send(messages)
			time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
		}
		time.Sleep(time.Hour)

		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		if len(hub.delivered) != int(sent) {
			t.Fatalf("%d of %d replies were delivered", len(hub.delivered), sent)
		}
		for i, id := range hub.delivered {
			if id != wire.RequestID(i) {
				t.Fatalf("reply %d was delivered in place of reply %d", id, i)
			}
		}
	})
}
