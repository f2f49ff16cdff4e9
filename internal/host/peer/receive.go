package peer

import (
	"fmt"
	"net"
	"time"

	"tideline/internal/host/socket"
	"tideline/internal/replica"
	"tideline/internal/wire"
)

// Until it has said who it is, a connection may cost only this much time and memory.
const (
	helloTimeout = 10 * time.Second
	helloBytes   = 1 << 10
)

// Serve takes in the envelopes of other replicas until the mesh's context ends.
func (m *Mesh) Serve(listener net.Listener) {
	socket.Accept(m.ctx, listener, m.Log, func(connection net.Conn) {
		if refusal := m.receive(connection); refusal != nil {
			connection.SetWriteDeadline(time.Now().Add(helloTimeout))
			socket.Write(connection, refusal)
			socket.Linger(connection)
		}
	})
}

// receive returns why the other side is turned away, or nil if the connection broke.
func (m *Mesh) receive(connection net.Conn) *wire.Result {
	reader := socket.NewReader(connection, nil)
	connection.SetReadDeadline(time.Now().Add(helloTimeout))
	hello, err := readHello(reader)
	if err != nil {
		return socket.Complaint(err)
	}
	if refusal := m.vet(hello); refusal != nil {
		return refusal
	}
	connection.SetReadDeadline(time.Time{})
	m.meet(hello)

	inbox := m.Data
	if hello.Lane == wire.ControlLane {
		inbox = m.Urgent
	}
	var batch []wire.Message
	var events []replica.Event
	for err == nil {
		batch, err = reader.Batch(batch)
		bytes := 0
		for _, message := range batch {
			envelope, ok := message.(*wire.Envelope)
			if !ok || envelope.From != hello.From || envelope.To != m.Node {
				return refuse(wire.Invalid, "only envelopes from replica %d to replica %d belong here", hello.From, m.Node)
			}
			precheck(envelope)
			bytes += envelope.EstimateSize()
			events = append(events, replica.FromPeer{Envelope: envelope})
		}
		inbox.Put(bytes, events...)
		clear(batch)
		clear(events)
		events = events[:0]
	}
	return socket.Complaint(err)
}

func readHello(reader *socket.Reader) (*wire.PeerHello, error) {
	length, err := reader.Length()
	if err != nil {
		return nil, err
	}
	if length <= helloBytes {
		message, err := reader.Next()
		if hello, ok := message.(*wire.PeerHello); ok || err != nil {
			return hello, err
		}
	}
	return nil, fmt.Errorf("%w: this port is for replicas, and clients use the one named addr", wire.ErrMalformed)
}

func (m *Mesh) vet(hello *wire.PeerHello) *wire.Result {
	switch {
	case hello.Version != wire.ProtocolVersion:
		return refuse(wire.WrongVersion, "replica %d speaks version %d of the protocol, not %d",
			m.Node, wire.ProtocolVersion, hello.Version)
	case hello.Cluster != m.Cluster:
		return refuse(wire.WrongCluster, "%s belongs to cluster %v, not %v", m.Address, m.Cluster, hello.Cluster)
	case hello.To != m.Node:
		return refuse(wire.Invalid, "%s is replica %d, not %d", m.Address, m.Node, hello.To)
	case hello.From == 0 || hello.From == m.Node || hello.Lane >= wire.LaneCount:
		return refuse(wire.Invalid, "replica %d cannot have lane %d from replica %d", m.Node, hello.Lane, hello.From)
	}
	return nil
}

func refuse(code wire.Code, format string, arguments ...any) *wire.Result {
	return &wire.Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// precheck spares the replica's goroutine from reading every byte of a forwarded append.
func precheck(envelope *wire.Envelope) {
	if forward, ok := envelope.Body.(*wire.Forward); ok {
		if request, ok := forward.Request.(*wire.AppendRequest); ok {
			request.Check()
		}
	}
}
