package peer

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

func startMesh(tb testing.TB, node wire.NodeID, keyring *security.Keyring) (*Mesh, queue.Bell) {
	network, bell := socket.TCP{Direct: true}, queue.NewBell()
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	mesh := NewMesh(tb.Context(), Options{
		Cluster: 7, Node: node, Address: listener.Addr().String(), WindowBytes: 16 << 20, Network: network, Keyring: keyring,
		Urgent: queue.New[replica.Event](1<<30, nil), Data: queue.New[replica.Event](1<<30, nil),
		Arrived: bell.Ring, Log: slog.New(slog.DiscardHandler),
	})
	go mesh.Serve(gate.Guard(listener, gate.Options{TLS: keyring.ForPeers(), Connections: MaxConnections, Log: mesh.Log}))
	return mesh, bell
}

func startMeshes(tb testing.TB, secured bool) (sender, receiver *Mesh, arrived queue.Bell) {
	var keyrings [2]*security.Keyring
	if secured {
		cluster := securitytest.NewCluster(tb, 7)
		keyrings = [2]*security.Keyring{cluster.Keyring(1), cluster.Keyring(2)}
	}
	sender, _ = startMesh(tb, 1, keyrings[0])
	receiver, arrived = startMesh(tb, 2, keyrings[1])
	sender.Learn([]wire.Member{{ID: 2, Peer: receiver.Address}})
	return sender, receiver, arrived
}

func frameOf(bytes int, fill byte) wire.Frame {
	value := make([]byte, bytes)
	for i := range value {
		value[i] = fill + byte(i%251)
	}
	saved := &wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: value})}}}
	return wire.SealFrame(wire.FrameHeader{Term: 1, Entries: 1}, []wire.Command{saved})
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFrame sends one frame at a time over loopback, and reports the processor time of both ends.
func BenchmarkFrame(b *testing.B) {
	for _, secured := range []bool{false, true} {
		for _, kib := range []int{4, 32, 96, 256} {
			b.Run(fmt.Sprintf("tls=%t/%dKiB", secured, kib), func(b *testing.B) {
				sender, receiver, arrived := startMeshes(b, secured)
				ballast := make([]byte, 256<<20) // A replica's heap is this large, so it collects as seldom.
				envelope := &wire.Envelope{From: 1, To: 2, Body: &wire.Replicate{Frames: []wire.Frame{frameOf(kib<<10, 0)}}}
				var events []replica.Event
				began := processorTime()
				for b.Loop() {
					sender.Enqueue(envelope).Flush()
					for events = receiver.Data.Take(events); len(events) == 0; events = receiver.Data.Take(events) {
						<-arrived
					}
				}
				b.ReportMetric(float64(processorTime()-began)/float64(b.N*kib), "cpu-ns/KiB")
				ballast[0]++
			})
		}
	}
}
