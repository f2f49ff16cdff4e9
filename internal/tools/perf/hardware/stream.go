package hardware

import (
	"bytes"
	"math"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

const (
	// SegmentBytes is the most that a machine handles as one packet. Its network card splits and joins smaller ones.
	SegmentBytes = 64 << 10
	// retransmitTimeout is Linux's least. It is the price of losing a packet that no other follows.
	retransmitTimeout = 200 * time.Millisecond
	// entriesHeaderBytes is about what a wire.Entries takes besides its data.
	entriesHeaderBytes = wire.MessageHeaderBytes + 24
)

// Receiver is the program at the far end of a stream.
type Receiver interface {
	// Admits reports whether it will read a message of this size now. After a refusal it must call Stream.Resume.
	Admits(bytes int) bool
	// Receive hands over a message, which the receiver may keep and change.
	Receive(message wire.Message, bytes int)
	// SegmentDone is called after the messages, if any, that a segment completed.
	SegmentDone()
	// Closed is called after the last message.
	Closed()
}

// Stream is one direction of a TCP connection. It delivers whole messages in order, and is held back by its own rate,
// its window, the two machines and a receiver that does not read.
type Stream struct {
	// OnSent, if set, is called whenever Unsent has fallen.
	OnSent func()
	// Packets counts those that were sent, and Lost those that had to be sent again. The owner may reset them.
	Packets, Lost int

	network  *Network
	from, to *Machine
	receiver Receiver

	// Offsets in the stream of bytes, from the latest to the earliest.
	written, sent, arrived, acknowledged, read int64

	messages  Queue[queuedMessage] // Written and not yet read.
	inTransit Queue[int]           // The sizes of the segments that are between the machines,
	receiving Queue[int]           // and of those that the far machine is working on.
	acks      Queue[ack]

	window      int           // The congestion window.
	shrinkAfter time.Duration // The window shrinks at most once in a round trip.
	sentAt      time.Duration // When the latest segment was sent.
	nextSendAt  time.Duration // When the connection's own rate allows another segment.
	departsAt   time.Duration // When the latest segment leaves the near machine,
	arrivesAt   time.Duration // reaches the far one,
	deliversAt  time.Duration // and is handed to the receiver.

	asleep  bool // Something will call wake.
	refused bool // The receiver would not read the next message.
	closing bool
	broken  bool

	wakeFunc, arriveFunc, deliverFunc func() // Bound once, since they are scheduled for every segment.
}

type queuedMessage struct {
	end     int64
	encoded []byte
	entries *wire.Entries // Set in place of encoded. With neither, this is the end of the stream.
}

type ack struct {
	at  time.Duration
	end int64
}

// NewStream opens a stream that can send once its handshake has taken the given time.
func (n *Network) NewStream(from, to *Machine, receiver Receiver, handshake time.Duration) *Stream {
	s := &Stream{network: n, from: from, to: to, receiver: receiver}
	s.window = n.Profile.Network.windowBytes()
	s.nextSendAt = n.Timeline.Now() + handshake
	s.wakeFunc = s.wake
	s.arriveFunc = s.arrive
	s.deliverFunc = s.deliver
	return s
}

// Write queues a message, and returns its size. Nothing is sent before Flush.
func (s *Stream) Write(message wire.Message) (size int) {
	if s.closing || s.broken {
		return 0
	}
	var queued queuedMessage
	if entries, ok := message.(*wire.Entries); ok {
		// These point into the log, which never changes. To copy them now would hold gigabytes for slow readers.
		own := *entries
		queued.entries = &own
		size = entriesHeaderBytes + entries.Size()
	} else {
		n := s.network
		n.scratch = n.coder.Encode(n.scratch[:0], message)
		queued.encoded = bytes.Clone(n.scratch)
		size = len(queued.encoded)
	}
	s.written += int64(size)
	queued.end = s.written
	s.messages.Push(queued)
	return size
}

// Unsent is how many bytes have been written and are still waiting on the near machine.
func (s *Stream) Unsent() int { return int(s.written - s.sent) }

// Close ends the stream after what has been written.
func (s *Stream) Close() {
	if s.closing || s.broken {
		return
	}
	s.closing = true
	s.written++
	s.messages.Push(queuedMessage{end: s.written})
	s.Flush()
}

// Abort drops the messages that have not been sent in full, and then ends the stream.
func (s *Stream) Abort() {
	if s.broken {
		return
	}
	var kept Queue[queuedMessage]
	for s.messages.Len() > 0 && s.messages.Front().end <= s.sent {
		kept.Push(s.messages.Pop())
	}
	s.messages = kept
	s.written = s.sent
	s.closing = false
	s.Close()
}

// Break drops everything. It is for a receiver that has gone, and is told nothing more.
func (s *Stream) Break() {
	s.broken = true
	s.messages = Queue[queuedMessage]{}
	s.written = s.sent
}

// Flush sends what the limits allow now, and arranges for the rest to follow.
func (s *Stream) Flush() {
	clock := s.network.Timeline
	for !s.asleep && s.sent < s.written {
		if cutOff := s.isolatedEnd(); cutOff != nil {
			s.asleep = true
			cutOff.parked = append(cutOff.parked, s)
			return
		}
		at, known := s.nextChance(clock.Now())
		if !known {
			return
		}
		if at > clock.Now() {
			s.asleep = true
			clock.At(at, s.wakeFunc)
			return
		}
		s.sendSegment(clock.Now())
	}
}

func (s *Stream) wake() {
	s.asleep = false
	s.Flush()
}

func (s *Stream) isolatedEnd() *Machine {
	switch {
	case s.from.isolated:
		return s.from
	case s.to.isolated:
		return s.to
	}
	return nil
}

// nextChance is when another segment may be sent. If that is not known yet, deliver or Resume will flush again.
func (s *Stream) nextChance(now time.Duration) (at time.Duration, known bool) {
	limits := &s.network.Profile.Network
	s.takeAcks(now)
	if s.refused && s.sent-s.read >= int64(limits.windowBytes()) {
		return 0, false
	}
	if s.sent-s.acknowledged >= int64(s.window) {
		if s.acks.Len() == 0 {
			return 0, false
		}
		return s.acks.Front().at, true
	}
	// Once a machine's queue is long, each connection gets one place in it, as under fair queueing.
	if s.from.sendBacklog(now) > limits.buffer() {
		return max(s.nextSendAt, s.departsAt), true
	}
	return s.nextSendAt, true
}

// takeAcks grows the window by a packet in each round trip, or by a sixteenth if that is more.
func (s *Stream) takeAcks(now time.Duration) {
	limits := &s.network.Profile.Network
	for s.acks.Len() > 0 && s.acks.Front().at <= now {
		end := s.acks.Pop().end
		growth := int(end-s.acknowledged) * max(limits.MTU, s.window/16) / s.window
		s.window = min(s.window+growth, limits.windowBytes())
		s.acknowledged = end
	}
}

// shrinkWindow backs off by CUBIC's factor.
func (s *Stream) shrinkWindow(now, roundTrip time.Duration) {
	if now < s.shrinkAfter {
		return
	}
	s.shrinkAfter = now + roundTrip
	s.window = max(s.window*7/10, 2*s.network.Profile.Network.MTU)
}

func (s *Stream) sendSegment(now time.Duration) {
	n := s.network
	room := s.window - int(s.sent-s.acknowledged)
	size := min(s.Unsent(), SegmentBytes, max(room, n.Profile.Network.MTU))
	gap := now - s.sentAt
	s.sentAt = now
	s.sent += int64(size)
	s.nextSendAt = now + Transfer(size, n.Profile.Network.ConnectionMBPerS*1e6)
	s.departsAt = s.from.Transmit(size)
	if s.from.Site != s.to.Site {
		s.to.FromAfar += int64(size)
	}

	arrivesAt := s.departsAt + n.Latency(s.from, s.to)
	s.Packets += n.Profile.Network.packets(size)
	if s.loses(size) {
		s.Lost++
		roundTrip := n.RoundTrip(s.from, s.to)
		s.shrinkWindow(now, roundTrip)
		arrivesAt += 2 * roundTrip
		if s.Unsent() == 0 {
			// TCP notices the loss when a later packet arrives. The gap before this one stands in for the gap after it.
			arrivesAt += min(gap, retransmitTimeout)
		}
	}
	s.arrivesAt = max(s.arrivesAt, arrivesAt)
	s.inTransit.Push(size)
	n.Timeline.At(s.arrivesAt, s.arriveFunc)
	if s.OnSent != nil {
		s.OnSent()
	}
}

// loses draws whether any packet of a segment is lost.
func (s *Stream) loses(size int) bool {
	limits := &s.network.Profile.Network
	kept := (1 - limits.LossPercent/100) * (1 - s.from.Impairment.Loss) * (1 - s.to.Impairment.Loss)
	return kept < 1 && s.network.random.Float64() >= math.Pow(kept, float64(limits.packets(size)))
}

// arrive has the far machine take a segment in. A full buffer there is a sign of congestion.
func (s *Stream) arrive() {
	n := s.network
	now := n.Timeline.Now()
	if backlog := s.to.receiveBacklog(now); backlog > n.Profile.Network.buffer() {
		s.shrinkWindow(now, backlog+n.RoundTrip(s.from, s.to))
	}
	size := s.inTransit.Pop()
	s.deliversAt = max(s.deliversAt, s.to.Receive(size))
	s.receiving.Push(size)
	n.Timeline.At(s.deliversAt, s.deliverFunc)
}

// deliver acknowledges a segment. The acknowledgement's cost is part of the segment's, but it waits in both queues.
func (s *Stream) deliver() {
	n := s.network
	now := n.Timeline.Now()
	s.arrived += int64(s.receiving.Pop())
	queued := s.to.sendBacklog(now) + s.from.receiveBacklog(now)
	s.acks.Push(ack{at: now + n.Latency(s.to, s.from) + queued, end: s.arrived})
	s.Resume()
}

// Resume offers the receiver the messages that have arrived.
func (s *Stream) Resume() {
	s.refused = false
	for s.messages.Len() > 0 && s.messages.Front().end <= s.arrived {
		size := int(s.messages.Front().end - s.read)
		if !s.receiver.Admits(size) {
			s.refused = true
			break
		}
		next := s.messages.Pop()
		s.read = next.end
		if next.encoded == nil && next.entries == nil {
			s.Break()
			s.receiver.Closed()
			return
		}
		s.receiver.Receive(s.network.open(next), size)
	}
	if !s.broken {
		s.receiver.SegmentDone()
		s.Flush()
	}
}

func (n *Network) open(queued queuedMessage) wire.Message {
	if queued.entries != nil {
		queued.entries.Settle()
		return queued.entries
	}
	message, err := n.coder.Decode(queued.encoded)
	assert.That(err == nil, "a message decodes as it was encoded")
	return message
}
