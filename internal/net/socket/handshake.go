package socket

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
)

// computing holds a token for each handshake that is at work. When thousands of clients in one process dial at once, their open
// connections would otherwise wait behind all of those handshakes, look slow, and cause more dials.
var computing = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

// handshake secures a client's connection.
func handshake(ctx context.Context, connection net.Conn, settings *tls.Config) (*tls.Conn, error) {
	beneath := &handshaking{Conn: connection, ctx: ctx}
	secured := tls.Client(&Cork{Conn: beneath}, settings)
	beneath.acquire()
	err := secured.HandshakeContext(ctx)
	beneath.release()
	return secured, err
}

// handshaking gives up its token while it waits for the other side, so that a slow or distant node holds up no other dial.
type handshaking struct {
	net.Conn
	ctx      context.Context
	hasToken bool
}

// acquire does without if the context ends, which ends the handshake too.
func (h *handshaking) acquire() {
	select {
	case computing <- struct{}{}:
		h.hasToken = true
	case <-h.ctx.Done():
	}
}

func (h *handshaking) release() {
	if h.hasToken {
		h.hasToken = false
		<-computing
	}
}

func (h *handshaking) Read(buffer []byte) (int, error) {
	if h.hasToken {
		h.release()
		defer h.acquire()
	}
	return h.Conn.Read(buffer)
}

// NetConn is the connection beneath.
func (h *handshaking) NetConn() net.Conn { return h.Conn }
