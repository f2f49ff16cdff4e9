package peer

import (
	"crypto/tls"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// Inquire asks a replica which release it runs, and returns nil if there is no answer. Tries, from 0, take its addresses in turn.
func (m *Mesh) Inquire(node wire.NodeID, try int) *wire.Result {
	l := &link{mesh: m, node: node, failures: try}
	var settings *tls.Config
	if m.Keyring != nil {
		settings = m.Keyring.ToPeer(node)
	}
	connection, err := l.open(m.ctx, settings)
	if err != nil {
		return nil
	}
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(dialTimeout))
	hello := l.hello()
	if hello.Inquires = true; socket.Write(connection, hello) != nil {
		return nil
	}
	answer, _ := socket.NewReader(connection, nil).Next()
	result, _ := answer.(*wire.Result)
	return result
}

// answerAtOnce is what ends a connection at its hello, or nil if envelopes may follow.
func (m *Mesh) answerAtOnce(hello *wire.PeerHello) *wire.Result {
	switch {
	case hello.Inquires:
		return &wire.Result{Offset: wire.Offset(wire.OldestFormat), Leader: wire.NodeID(m.leader.Load())}
	case m.Data == nil:
		return refuse(wire.Unavailable, "node %d waits for a majority to run its release, before it converts its directory", m.Node)
	}
	return nil
}
