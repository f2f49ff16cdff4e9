package native

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/poll"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/session"
)

var onePoller = poll.NewGroup(1)

// startDoor serves a stand-in for the replica, which says OK to every write at once.
func startDoor(tb testing.TB) (address string, answered *atomic.Int64) {
	answered = new(atomic.Int64)
	listener, err := socket.TCP{Pollers: onePoller}.Listen("127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	ctx, bell := tb.Context(), queue.NewBell()
	inbox := session.NewInbox(bell)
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
			var spent []*wire.UserBundle
			for _, event := range events {
				if request, ok := event.(replica.FromClient); ok {
					result := &wire.Result{ID: request.Message.(wire.Write).Routing().ID}
					replies = append(replies, replica.ToClient{Connection: request.Connection, Message: result})
					answered.Add(1)
				} else if door, ok := event.(replica.FromDoor); ok {
					replies = append(replies, replica.ToClient{Answer: &replica.Answer{Bundle: door.Bundle, To: door.Bundle.Len()}})
					answered.Add(int64(door.Bundle.Len()))
					spent = append(spent, door.Bundle)
				}
			}
			hub.Deliver(replies)
			session.Recycle(spent)
		}
	}()
	return listener.Addr().String(), answered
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
	address, _ := startDoor(t)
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

// A few hundred bytes can expand to megabytes, and to check those on the poller would stop all its other connections.
func TestCompressedAppendsHoldUpNobodyElse(t *testing.T) {
	address, answered := startDoor(t)
	plain, compressed := dial(t, address, 1), dial(t, address, 1)
	plain.exchange(t)
	compressed.exchange(t)
	batch := compress(t, wire.NewBatch(slices.Repeat([]wire.Record{{Value: make([]byte, 1_000_000)}}, 8)...))
	compressed.requests, compressed.count = nil, 200
	for id := range wire.RequestID(compressed.count) {
		compressed.requests = wire.Encode(compressed.requests, &wire.AppendRequest{
			Route: wire.Route{ID: id + 1}, Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}},
		})
	}
	compressed.connection.Write(compressed.requests)
	compressed.requests = nil
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		compressed.exchange(t)
	}()
	for range 4 {
		plain.exchange(t)
	}
	if answered.Load() >= int64(compressed.count) {
		t.Error("four plain appends had to wait until 1.6 GB had been expanded")
	}
	<-finished
}

func compress(t *testing.T, plain wire.Batch) wire.Batch {
	const lengthAt, checksumAt, attributesAt = 8, 17, 21
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	batch := encoder.EncodeAll(plain[wire.BatchHeaderBytes:], slices.Clone(plain[:wire.BatchHeaderBytes]))
	binary.BigEndian.PutUint32(batch[lengthAt:], uint32(len(batch)-lengthAt-4))
	binary.BigEndian.PutUint16(batch[attributesAt:], uint16(compression.Zstd))
	binary.BigEndian.PutUint32(batch[checksumAt:], crc32.Checksum(batch[attributesAt:], crc32.MakeTable(crc32.Castagnoli)))
	return batch
}

// The time and the allocations include the callers', which share the process.
func BenchmarkAppends(b *testing.B) {
	for _, shape := range []struct{ connections, together int }{{64, 64}, {5000, 1}} {
		b.Run(fmt.Sprintf("%d connections, %d together", shape.connections, shape.together), func(b *testing.B) {
			address, _ := startDoor(b)
			before := memoryInUse()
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
