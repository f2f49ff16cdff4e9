package native

import (
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"testing"

	"tideline/internal/host/gate"
	"tideline/internal/host/queue"
	"tideline/internal/host/session"
	"tideline/internal/host/socket"
	"tideline/internal/replica"
	"tideline/internal/wire"
)

// startDoor serves a stand-in for the replica, which says OK to every write at once.
func startDoor(tb testing.TB) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	ctx, bell := tb.Context(), queue.NewBell()
	inbox := queue.New[replica.Event](4<<20, bell)
	hub := session.NewHub(session.DefaultLimits(), inbox)
	go Serve(ctx, gate.Guard(listener, gate.Options{Connections: 10_000}), nil, hub, slog.New(slog.DiscardHandler))
	go func() {
		defer inbox.Shut()
		var events []replica.Event
		var replies []replica.ToClient
		for {
			select {
			case <-bell:
			case <-ctx.Done():
				return
			}
			events, replies = inbox.Take(events), replies[:0]
			for _, event := range events {
				if request, ok := event.(replica.FromClient); ok {
					result := &wire.Result{ID: request.Message.(wire.Write).Routing().ID}
					replies = append(replies, replica.ToClient{Connection: request.Connection, Message: result})
				}
			}
			hub.Deliver(replies)
		}
	}()
	return listener.Addr().String()
}

// caller sends the same run of 1 KiB appends again and again.
type caller struct {
	connection net.Conn
	reader     *socket.Reader
	requests   []byte
	count      int
}

func dial(tb testing.TB, address string, count int) *caller {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { connection.Close() })
	c := &caller{connection: connection, reader: socket.NewReader(connection, nil), count: count}
	batches := []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: make([]byte, 1024)})}}
	for id := range wire.RequestID(count) {
		request := &wire.AppendRequest{Route: wire.Route{ID: id + 1}, Append: wire.Append{Batches: batches}}
		c.requests = wire.Encode(c.requests, request)
	}
	return c
}

func (c *caller) exchange(tb testing.TB) {
	c.connection.Write(c.requests)
	for id := range wire.RequestID(c.count) {
		reply, err := c.reader.Next()
		if result, ok := reply.(*wire.Result); !ok || result.ID != id+1 {
			tb.Errorf("reply %d is %+v, %v", id+1, reply, err)
			return
		}
	}
}

// Each connection sends more than it may have unanswered, so it gets through only if answers make room.
func TestPipelinesAreAnsweredInOrder(t *testing.T) {
	address := startDoor(t)
	var group sync.WaitGroup
	for range 4 {
		c := dial(t, address, 1000)
		group.Go(func() {
			for range 10 {
				c.exchange(t)
			}
		})
	}
	group.Wait()
}

// The time and the allocations include the callers', which share the process.
func BenchmarkAppends(b *testing.B) {
	for _, shape := range []struct{ connections, together int }{{64, 64}, {5000, 1}} {
		b.Run(fmt.Sprintf("%d connections, %d together", shape.connections, shape.together), func(b *testing.B) {
			address, before := startDoor(b), memoryInUse()
			callers := make([]*caller, shape.connections)
			for i := range callers {
				callers[i] = dial(b, address, shape.together)
				callers[i].exchange(b)
			}
			idle := memoryInUse() - before
			b.ResetTimer()
			var group sync.WaitGroup
			for _, c := range callers {
				group.Go(func() {
					for range b.N / shape.connections / shape.together {
						c.exchange(b)
					}
				})
			}
			group.Wait()
			b.ReportMetric(idle/float64(shape.connections), "B/idle-connection")
		})
	}
}

func memoryInUse() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}
