package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"tideline/internal/replica"
	"tideline/internal/security"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

const (
	// dialTimeout ends a dial before TCP's own pauses between tries grow long.
	dialTimeout  = time.Second
	longestPause = 50 * time.Millisecond
	// A connection that has lasted for soundAfter was sound, so its end is news and not more of the same trouble.
	soundAfter = 250 * time.Millisecond
)

var errNoAddress = errors.New("its address is not known")

// link is one lane to one replica.
type link struct {
	mesh     *Mesh
	node     wire.NodeID
	lane     wire.Lane
	waiting  *queue.Queue[*wire.Envelope]
	bell     queue.Bell
	alsoWake queue.Bell // A link to dial once this one has a sound connection.

	trouble string // What the log last said was wrong.
}

// run dials whenever there is something to send, so a link to a replica that has left the cluster falls idle.
func (l *link) run(ctx context.Context) {
	for pause := time.Duration(0); ; pause = min(2*pause+time.Millisecond, longestPause) {
		select {
		case <-l.bell:
		case <-ctx.Done():
			return
		}
		connection, err := l.dial(ctx)
		if err != nil {
			l.waiting.Take(nil) // By the time that a dial succeeds these would be stale.
			l.dialFailed(err)
		} else {
			began := time.Now()
			l.carry(ctx, connection)
			if time.Since(began) > soundAfter {
				pause = 0
			}
			l.bell.Ring() // Dial again even with nothing to send: a refusal is the quickest news of a death.
		}
		time.Sleep(pause)
	}
}

func (l *link) dial(ctx context.Context) (net.Conn, error) {
	if l.mesh.Keyring == nil {
		return l.open(ctx, nil)
	}
	connection, err := l.open(ctx, l.mesh.Keyring.ToPeer(l.node))
	if errors.Is(err, security.ErrOtherCluster) {
		l.greetOtherCluster(ctx)
	}
	return connection, err
}

func (l *link) open(ctx context.Context, settings *tls.Config) (net.Conn, error) {
	address := l.mesh.addressOf(l.node)
	if address == "" {
		return nil, errNoAddress
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := l.mesh.Network.Dial(ctx, address)
	if err != nil || settings == nil {
		return connection, err
	}
	secured := tls.Client(connection, settings)
	if err := secured.HandshakeContext(ctx); err != nil {
		connection.Close()
		return nil, err
	}
	return secured, nil
}

// greetOtherCluster sends nothing but a hello, to hear whether that cluster carries on from this one.
func (l *link) greetOtherCluster(ctx context.Context) {
	connection, err := l.open(ctx, l.mesh.Keyring.ToOtherCluster())
	if err != nil {
		return
	}
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(dialTimeout))
	if socket.Write(connection, l.hello()) == nil {
		refusal, _ := socket.NewReader(connection, nil).Next()
		l.heed(refusal)
	}
}

// heed tells the replica if a refusal says that its cluster is dead.
func (l *link) heed(refusal wire.Message) {
	if result, ok := refusal.(*wire.Result); ok && result.Code == wire.Superseded {
		l.mesh.Urgent.Put(0, replica.Superseded{Detail: result.Detail})
	}
}

// dialFailed reports every refusal. A dead leader's last frames can arrive after the first, and seem to disprove it.
func (l *link) dialFailed(err error) {
	if l.lane == wire.ControlLane && errors.Is(err, syscall.ECONNREFUSED) {
		l.mesh.Urgent.Put(0, replica.PeerGone{Node: l.node})
	}
	l.report("cannot reach a replica", err)
}

// report logs trouble when it begins, not each time that it is met, and for one lane of the three.
func (l *link) report(trouble string, err error) {
	if l.lane != wire.ControlLane || trouble == l.trouble || l.mesh.ctx.Err() != nil {
		return
	}
	if l.trouble = trouble; trouble == "" {
		l.mesh.Log.Info("reached a replica", "peer", l.node)
	} else {
		l.mesh.Log.Warn(trouble, "peer", l.node, "error", err)
	}
}

// carry sends envelopes until the connection breaks.
func (l *link) carry(ctx context.Context, connection net.Conn) {
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	// The other side says nothing unless it turns this one away. Reading is how a break is noticed at once.
	broken := make(chan struct{})
	var refusal wire.Message
	go func() {
		defer close(broken)
		refusal, _ = socket.NewReader(connection, nil).Next()
		connection.Close()
	}()
	l.send(connection, broken)
	connection.Close()
	<-broken
	l.heed(refusal)
	if result, ok := refusal.(*wire.Result); ok {
		l.report("a replica turns this one away", fmt.Errorf("%v: %s", result.Code, result.Detail))
	}
}

func (l *link) hello() *wire.PeerHello {
	return &wire.PeerHello{
		Version: wire.ProtocolVersion,
		Cluster: l.mesh.Cluster,
		From:    l.mesh.Node,
		To:      l.node,
		Peer:    l.mesh.Address,
		Lane:    l.lane,
	}
}

func (l *link) send(connection net.Conn, broken <-chan struct{}) {
	err := socket.Write(connection, l.hello())
	sound := time.NewTimer(soundAfter)
	defer sound.Stop()
	var batch []*wire.Envelope
	for err == nil {
		batch = l.waiting.Take(batch)
		if len(batch) > 0 {
			err = socket.Write(connection, batch...)
			continue
		}
		select {
		case <-l.bell:
		case <-sound.C:
			l.report("", nil)
			l.alsoWake.Ring()
		case <-broken:
			return
		}
	}
}
