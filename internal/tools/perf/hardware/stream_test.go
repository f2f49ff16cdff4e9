package hardware

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/timeline"
)

// sink checks that messages come in order, and notes when the last did.
type sink struct {
	t       *testing.T
	clock   *timeline.Timeline
	refuses bool
	next    wire.RequestID
	lastAt  time.Duration
	closed  bool
}

func (s *sink) Admits(int) bool { return !s.refuses }
func (s *sink) SegmentDone()    {}
func (s *sink) Closed()         { s.closed = true }

func (s *sink) Receive(message wire.Message, _ int) {
	if id := wire.ReplyID(message); id != s.next {
		s.t.Fatalf("message %d came in place of %d", id, s.next)
	}
	s.next++
	s.lastAt = s.clock.Now()
}

// newNetwork has a round trip of 1 ms, and nothing else that takes any time to speak of.
func newNetwork(t *testing.T, settings string) *Network {
	profile := &Profile{Network: NetworkProfile{RoundTripMS: 1, MTU: 60000, WindowKiB: 1 << 20, LinkMBPerS: 1e6, BufferMS: 10}}
	if err := profile.Amend([]byte(settings)); err != nil {
		t.Fatal(err)
	}
	return NewNetwork(new(timeline.Timeline), profile, 1)
}

const megabytes = 100

// flood writes that many megabytes to a new stream.
func flood(t *testing.T, n *Network, from, to *Machine) (*Stream, *sink) {
	receiver := &sink{t: t, clock: n.Timeline}
	stream := n.NewStream(from, to, receiver, 0)
	data := make([]byte, 1e6)
	for id := range wire.RequestID(megabytes) {
		stream.Write(&wire.Entries{ID: id, Data: data})
	}
	stream.Close()
	return stream, receiver
}

func finish(n *Network) {
	for n.Timeline.Step() {
	}
}

func TestEachLimitSetsTheRate(t *testing.T) {
	for _, test := range []struct {
		settings    string
		connections int
		mbPerS      float64 // Of all together.
	}{
		{"network.connection_mb_s = 100", 1, 100},
		{"network.connection_mb_s = 100", 3, 300},
		{"network.link_mb_s = 100", 3, 100},
		{"network.stack_mb_s = 100", 3, 100},
		{"network.packet_us = 655.36", 3, 100},
		{"network.window_kib = 1000\nnetwork.round_trip_ms = 10.24", 1, 100},
		{"processor.socket_mb_s = 100", 3, 300}, // Four cores, less the replica's thread.
	} {
		n := newNetwork(t, test.settings)
		from := n.NewMachine(0, 4, 0)
		for range test.connections {
			flood(t, n, from, n.NewMachine(0, 4, 0))
		}
		finish(n)
		rate := float64(megabytes*test.connections) / n.Timeline.Now().Seconds()
		if rate < 0.95*test.mbPerS || rate > 1.02*test.mbPerS {
			t.Errorf("with %s, %d connections carried %.0f MB/s, not %v", test.settings, test.connections, rate, test.mbPerS)
		}
	}
}

func TestLossSlowsAConnectionAndLosesNothing(t *testing.T) {
	took := func(loss float64) time.Duration {
		n := newNetwork(t, "network.window_kib = 4096\nnetwork.mtu = 1500")
		to := n.NewMachine(0, 4, 0)
		to.Impairment.Loss = loss
		_, receiver := flood(t, n, n.NewMachine(0, 4, 0), to)
		finish(n)
		if receiver.next != megabytes || !receiver.closed {
			t.Errorf("at a loss of %v, %d messages arrived", loss, receiver.next)
		}
		return receiver.lastAt
	}
	// Mathis's formula gives a packet of 1,500 bytes, times 1.22, in each round trip, over the root of the loss: 13 MB/s.
	if lossy := took(0.02); lossy < 4*time.Second || lossy > 16*time.Second || took(0) > 100*time.Millisecond {
		t.Errorf("100 MB took %v with 2%% loss, and %v without", lossy, took(0))
	}
}

func TestAReceiverThatDoesNotReadHoldsTheSenderBack(t *testing.T) {
	n := newNetwork(t, "network.window_kib = 4096")
	stream, receiver := flood(t, n, n.NewMachine(0, 4, 0), n.NewMachine(0, 4, 0))
	receiver.refuses = true
	finish(n)
	if sent := megabytes*1e6 - stream.Unsent(); sent > 6<<20 {
		t.Errorf("%d bytes were sent to a receiver that read none", sent)
	}
	receiver.refuses = false
	stream.Resume()
	finish(n)
	if receiver.next != megabytes {
		t.Errorf("%d messages arrived once it read", receiver.next)
	}
}
