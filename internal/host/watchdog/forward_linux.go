package watchdog

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"tideline/internal/config"
	"tideline/internal/security"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

const (
	// maxForwarded bounds the watchdog's memory, to about 150 MB with TLS. Further connections are reset.
	maxForwarded    = 2048
	copyBufferBytes = 16 << 10
	// readyTimeout is lost to each other replica that is silent too. It allows for a TLS handshake between distant sites.
	readyTimeout     = 700 * time.Millisecond
	handshakeTimeout = 5 * time.Second
)

// forwarder passes new connections to other replicas, for the length of one freeze.
type forwarder struct {
	ctx     context.Context
	stop    context.CancelFunc // Resets every forwarded connection, so that the clients come back to the thawed replica.
	keyring *security.Keyring  // Nil without security.
	members []wire.Member
	places  chan struct{} // Holds a token for each connection.
}

func newForwarder(encodedList []byte) (*forwarder, error) {
	var list fallbackList
	if err := json.Unmarshal(encodedList, &list); err != nil {
		return nil, err
	}
	settings := config.Config{Cluster: list.Self.Cluster, Security: list.Self.Security}
	settings.ID = list.Self.Node
	keyring, err := security.Open(settings)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	return &forwarder{ctx: ctx, stop: stop, keyring: keyring, members: list.Members, places: make(chan struct{}, maxForwarded)}, nil
}

// take never waits.
func (f *forwarder) take(client net.Conn) {
	select {
	case f.places <- struct{}{}:
		go func() {
			f.forward(client)
			<-f.places
		}()
	default:
		abort(client)
	}
}

// forward ends TLS itself, because the client expects the frozen replica's certificate. The login passes through.
func (f *forwarder) forward(accepted net.Conn) {
	defer abort(accepted)
	defer context.AfterFunc(f.ctx, func() { abort(accepted) })()
	client := accepted
	if f.keyring != nil {
		secured := tls.Server(accepted, f.keyring.ForDoors())
		ctx, cancel := context.WithTimeout(f.ctx, handshakeTimeout)
		defer cancel()
		if secured.HandshakeContext(ctx) != nil {
			return
		}
		client = secured
	}
	replica := f.dialReadyReplica()
	if replica == nil {
		return
	}
	go func() {
		pass(replica, client)
		replica.Close()
	}()
	if pass(client, replica) == nil {
		client.Close() // The replica ended in order, as after a failed login, and the client should get its last answer.
	}
}

// dialReadyReplica returns nil if none is ready. A frozen replica never is, so two watchdogs cannot forward to each other.
func (f *forwarder) dialReadyReplica() net.Conn {
	for _, at := range rand.Perm(len(f.members)) {
		member := f.members[at]
		if !f.isReady(member) {
			continue
		}
		ctx, cancel := context.WithTimeout(f.ctx, readyTimeout)
		connection, err := socket.DialTCP(ctx, member.Kafka)
		cancel()
		if err != nil {
			continue
		}
		if f.keyring != nil {
			return tls.Client(connection, f.keyring.ToPeer(member.ID))
		}
		return connection
	}
	return nil
}

func (f *forwarder) isReady(member wire.Member) bool {
	transport := &http.Transport{DisableKeepAlives: true}
	scheme := "http://"
	if f.keyring != nil {
		transport.TLSClientConfig = f.keyring.ToPeer(member.ID)
		scheme = "https://"
	}
	client := http.Client{Transport: transport, Timeout: readyTimeout}
	response, err := client.Get(scheme + member.HTTP + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// pass copies until the source ends. It hides the connections' types, or Go would splice them through two more descriptors.
func pass(to io.Writer, from io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, copyBufferBytes))
	return err
}

func abort(connection net.Conn) {
	socket.Reset(connection)
	connection.Close()
}
