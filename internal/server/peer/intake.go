package peer

import (
	"errors"
	"net"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// intake is the reading side of a connection whose hello has been accepted.
type intake struct {
	mesh    *Mesh
	hello   *wire.PeerHello
	source  *arrivals
	reader  *socket.Reader
	vouched *security.Vouched

	batch  []wire.Message
	events []replica.Event
	bytes  int // Of the events.

	hasEnded bool
	refusal  *wire.Result // Nil if the connection broke.
}

// run returns why the other side is turned away, or nil if the connection broke.
func (in *intake) run(connection net.Conn) *wire.Result {
	inbox, collect := in.mesh.Data, in.collect
	if in.hello.Lane == wire.ControlLane {
		inbox = in.mesh.Urgent
	}
	isCollected := in.hello.Lane == wire.ControlLane && !in.hello.From.IsRelay()
	for !in.hasEnded {
		if isCollected {
			in.mesh.Collector.Lend(connection, collect)
		}
		if !in.hasEnded {
			in.awaitBatch()
		}
		if len(in.events) > 0 {
			inbox.PutAndCall(in.mesh.Arrived, in.bytes, in.events...)
		}
		in.forgetEvents()
	}
	return in.refusal
}

func (in *intake) awaitBatch() {
	length, err := in.reader.Length()
	if err != nil {
		in.end(socket.Complaint(err))
		return
	}
	if length > longMessageBytes {
		in.source.watch(length, func(part health.Arrival) {
			in.mesh.Urgent.OfferQuietly(replica.PartArrived{From: in.hello.From, Arrival: part})
		})
	}
	in.takeBatch()
	in.source.report = nil
}

// collect is for the replica's turn, which then takes the events. It leaves a long message to the connection's goroutine.
func (in *intake) collect() (more bool) {
	const turnBytes = 256 << 10
	isLong := false
	for !in.hasEnded && in.bytes < turnBytes {
		length, err := in.reader.Length()
		if isLong = err == nil && length > longMessageBytes; err == nil && !isLong {
			err = in.reader.Await(length)
		}
		if isLong || errors.Is(err, poll.ErrWouldBlock) {
			break
		} else if err != nil {
			in.end(socket.Complaint(err))
		} else {
			in.takeBatch()
		}
	}
	for _, event := range in.events {
		in.mesh.Urgent.Insist(event)
	}
	in.forgetEvents()
	return !in.hasEnded && !isLong
}

// takeBatch makes events of the next message, and of any that have wholly arrived behind it.
func (in *intake) takeBatch() {
	var err error
	in.batch, err = in.reader.Batch(in.batch)
	defer clear(in.batch)
	if err != nil {
		in.end(socket.Complaint(err))
	}
	from, to := in.hello.From, in.mesh.Node
	if len(in.batch) > 0 && in.mesh.IsRemoved(from) {
		in.turnAwayRemoved(in.batch[0])
		return
	}
	for _, message := range in.batch {
		if voucher, ok := message.(*wire.Voucher); ok && in.vouched != nil {
			in.vouched.Add(voucher)
			continue
		}
		envelope, ok := message.(*wire.Envelope)
		if !ok || envelope.From != from || envelope.To != to {
			in.end(refuse(wire.Invalid, "only envelopes from replica %d to replica %d belong here", from, to))
			return
		}
		precheck(envelope)
		if in.vouched != nil {
			judgeRelayed(envelope, in.vouched)
		}
		in.add(envelope)
	}
}

// turnAwayRemoved passes on nothing of a removed replica's message but which run sent it, so that the run is told to stop.
func (in *intake) turnAwayRemoved(message wire.Message) {
	from := in.hello.From
	if envelope, ok := message.(*wire.Envelope); ok {
		in.add(&wire.Envelope{From: from, FromIncarnation: envelope.FromIncarnation, To: in.mesh.Node, Body: new(wire.PeerStatus)})
	}
	in.end(refuse(wire.Denied, "replica %d was removed from the cluster", from))
}

func (in *intake) add(envelope *wire.Envelope) {
	in.bytes += envelope.EstimateSize()
	in.events = append(in.events, replica.FromPeer{Envelope: envelope})
}

func (in *intake) forgetEvents() {
	clear(in.events)
	in.events, in.bytes = in.events[:0], 0
}

func (in *intake) end(refusal *wire.Result) { in.hasEnded, in.refusal = true, refusal }

// precheck spares the replica's goroutine from reading every byte of a bundle.
func precheck(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Forward:
		body.Open(envelope.From)
	case *wire.BundleCopy:
		body.ID()
	}
}
