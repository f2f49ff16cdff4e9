// Package network carries messages between simulated places, as encoded bytes.
//
// Replicas talk over lanes, which keep their order until trouble makes them lose, repeat or reorder envelopes.
// A client talks over a [Connection], which like TCP never does those things, but may stall, break in the middle of a
// message, or deliver what was sent long after the client has hung up.
package network

import (
	"encoding/binary"
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
)

// Host is a machine, as the network sees it.
type Host interface {
	// Powered says whether the machine refuses connections when no process is there, instead of staying silent.
	Powered() bool
	// Listening says whether a process is there.
	Listening() bool
	Deliver(*wire.Envelope)
	// PartArrived says that more of a long envelope has come.
	PartArrived(from wire.NodeID, part health.Arrival)
	// Refused says that another machine has refused this one's envelope.
	Refused(by wire.NodeID)
	Accept(*Connection) Endpoint
}

// Network joins all places.
type Network struct {
	// ByReference hands over messages that are mostly log, as they are. They take the time that their bytes would, but
	// are encoded only to be mangled. It halves the cost of moving 90 GB, and leaves their codec to other runs.
	ByReference bool
	// Distance is added to the time of every message, as if each machine and client were in a site of its own.
	Distance time.Duration

	timeline *timeline.Timeline
	recorder *trace.Recorder
	seed     uint64
	latency  time.Duration

	hosts       [place.Limit]Host
	twins       []twin
	outlets     [place.Limit]timeline.Bandwidth
	links       [place.Limit][place.Limit]*link
	troubles    []*Trouble
	protected   []place.Set
	stalled     []*pipe
	connections []*Connection
	coder       wire.Coder
	buffer      []byte
	slab        []byte // What is left of the memory that small packets are cut from.
}

// link is one direction between two places.
type link struct {
	conditions
	from, to place.Place
	random   *chance.Stream
	earlier  map[string][]packet // By kind, for echoes.
	lanes    [wire.LaneCount]pipe
	arrive   func(packet)  // At the end of a lane.
	clearAt  time.Duration // When its last trouble had ended, and what that held up had arrived.
}

// New returns a network without trouble, in which a message typically takes the latency.
func New(timeline *timeline.Timeline, recorder *trace.Recorder, seed uint64, latency time.Duration) *Network {
	return &Network{timeline: timeline, recorder: recorder, seed: seed, latency: latency}
}

// Attach puts a machine at a place. All that it sends shares so many bytes a second, unless that is 0.
func (n *Network) Attach(where place.Place, host Host, bytesPerSecond int) {
	n.hosts[where], n.outlets[where].BytesPerSecond = host, bytesPerSecond
}

func (n *Network) link(from, to place.Place) *link {
	if n.links[from][to] == nil {
		l := &link{from: from, to: to, random: chance.New(n.seed, "link", int(from)*int(place.FirstRelay)+int(to))}
		l.arrive = func(sent packet) { n.arrive(l, sent) }
		l.earlier = map[string][]packet{}
		for lane := range l.lanes {
			l.lanes[lane].link = l
		}
		l.conditions, n.links[from][to] = n.conditionsOf(from, to), l
	}
	return n.links[from][to]
}

// packet is one message on its way.
type packet struct {
	serial uint64
	size   int
	data   []byte
	whole  wire.Message // Instead of data, if it goes by reference.
}

func (n *Network) encode(l *link, message wire.Message) packet {
	const checksumAt = 8
	sent := packet{serial: n.recorder.Serial()}
	if n.ByReference {
		sent.size = logBytes(message)
	}
	digest := uint64(sent.size)
	if sent.size > 0 {
		sent.whole = message
	} else {
		n.buffer = n.coder.Encode(n.buffer[:0], message)
		sent.size, sent.data = len(n.buffer), n.keep(n.buffer)
		digest = uint64(binary.LittleEndian.Uint32(sent.data[checksumAt:]))
	}
	n.recorder.Record(&trace.Event{Kind: trace.Sent, Place: l.from, Peer: l.to, Serial: sent.serial, Message: message},
		digest)
	return sent
}

func (n *Network) keep(encoded []byte) []byte {
	const slabBytes, largestCut = 16 << 10, 1 << 10
	if len(encoded) > largestCut {
		return slices.Clone(encoded)
	}
	if len(encoded) > len(n.slab) {
		n.slab = make([]byte, slabBytes)
	}
	kept := append(n.slab[:0:len(encoded)], encoded...)
	n.slab = n.slab[len(encoded):]
	return kept
}

// logBytes is about the size of a message that carries frames or entries, which no receiver changes. Else it is 0.
func logBytes(message wire.Message) int {
	switch message := message.(type) {
	case *wire.Entries:
		message.Settle()
		return len(message.Data)
	case *wire.Envelope:
		switch message.Body.(type) {
		case *wire.Replicate, *wire.Fetched, *wire.Loan:
			return message.EstimateSize()
		}
	}
	return 0
}

func (n *Network) decode(l *link, sent packet) wire.Message {
	message := sent.whole
	if message == nil {
		var err error
		if message, err = n.coder.Decode(sent.data); err != nil {
			failure.Raise(failure.Checksummed, "message #%d from %v to %v was intact: %v", sent.serial, l.from, l.to, err)
		}
	}
	n.recorder.Record(&trace.Event{
		Kind: trace.Delivered, Place: l.to, Peer: l.from, Serial: sent.serial, Message: message,
	}, sent.serial)
	return message
}

func (n *Network) drop(l *link, sent packet, reason string) {
	n.recorder.Record(&trace.Event{Kind: trace.Dropped, Place: l.to, Peer: l.from, Serial: sent.serial, Text: reason},
		sent.serial)
}

// mangle flips one of the packet's bits or cuts it short, and sees that the codec notices.
func (n *Network) mangle(l *link, sent packet) {
	if sent.whole != nil {
		sent.data = wire.Encode(nil, sent.whole)
	}
	if at := l.random.Below(len(sent.data)); l.random.OneIn(2) {
		sent.data[at] ^= 1 << l.random.Below(8)
	} else {
		sent.data = sent.data[:at]
	}
	if _, err := wire.Decode(sent.data); err == nil {
		failure.Raise(failure.Checksummed, "message #%d from %v to %v was mangled", sent.serial, l.from, l.to)
	}
	n.drop(l, sent, "mangled")
}
