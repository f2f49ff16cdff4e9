package peer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// MaxConnections is room for every lane of every replica, many times over.
const MaxConnections = 1024

// Serve takes in the envelopes of the replicas that come to a gate, until the mesh's context ends.
func (m *Mesh) Serve(listener net.Listener) {
	socket.Accept(m.ctx, listener, m.Log, func(connection net.Conn) {
		if refusal := m.receive(connection); refusal != nil {
			connection.SetWriteDeadline(time.Now().Add(gate.LoginTime))
			socket.Write(connection, refusal)
			socket.Linger(connection)
		}
	})
}

// receive returns why the other side is turned away, or nil if the connection broke.
func (m *Mesh) receive(connection net.Conn) *wire.Result {
	source := &arrivals{source: connection}
	reader := socket.NewReader(source, nil)
	hello, err := readHello(reader)
	if err != nil {
		if !errors.Is(err, io.EOF) {
			gate.Complain(connection, err)
		}
		return socket.Complaint(err)
	}
	if refusal := m.admit(connection, hello); refusal != nil {
		gate.Complain(connection, errors.New(refusal.Detail))
		return refusal
	}
	if answer := m.answerAtOnce(hello); answer != nil {
		return answer
	}
	if !hello.From.IsRelay() {
		m.meet(hello)
	} else if refusal := m.countCaller(hello); refusal != nil {
		gate.Complain(connection, errors.New(refusal.Detail))
		return refusal
	} else {
		defer m.forgetCaller(hello.From)
	}
	in := &intake{mesh: m, hello: hello, source: source, reader: reader, vouched: m.vouchedBy(hello.From)}
	return in.run(connection)
}

func readHello(reader *socket.Reader) (*wire.PeerHello, error) {
	length, err := reader.Length()
	if err != nil {
		return nil, err
	}
	if length <= gate.LoginBytes {
		message, err := reader.Next()
		if hello, ok := message.(*wire.PeerHello); ok || err != nil {
			return hello, err
		}
	}
	return nil, fmt.Errorf("%w: this port is for replicas, and clients use the one named addr", wire.ErrMalformed)
}

// admit holds a replica to the ID in its certificate, since every envelope must then come from that ID.
func (m *Mesh) admit(connection net.Conn, hello *wire.PeerHello) *wire.Result {
	if slices.Contains(m.superseded(), hello.Cluster) {
		refusal := refuse(wire.Superseded, "cluster %v, at %s, carries on from cluster %v", m.Cluster, m.Address, hello.Cluster)
		refusal.Leader, refusal.Index = wire.NodeID(m.leader.Load()), m.partings.Load().(wire.Partings).From(hello.Cluster)
		return refusal
	}
	if m.Keyring != nil {
		certificate := connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
		if err := (security.Identity{Cluster: m.Cluster, Node: hello.From}).IsNamedBy(certificate); err != nil {
			return refuse(wire.Unauthenticated, "%v", err)
		}
	}
	if refusal := m.vet(hello); refusal != nil {
		return refusal
	}
	if m.IsRemoved(hello.From) {
		return nil // It keeps a stranger's limits, and is turned away at its first envelope.
	}
	if err := gate.Admit(connection); err != nil {
		return refuse(wire.Busy, "%v", err)
	}
	return nil
}

func (m *Mesh) vet(hello *wire.PeerHello) *wire.Result {
	switch {
	case hello.Version != wire.PeerProtocolVersion:
		return refuse(wire.WrongVersion, "%v", wire.ProtocolError(hello.Version))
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
