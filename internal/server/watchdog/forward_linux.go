package watchdog

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

const (
	// maxForwarded bounds the watchdog's memory, to about 150 MB with TLS. Further connections are reset.
	maxForwarded    = 2048
	copyBufferBytes = 16 << 10
	// readyTimeout is lost to each other replica that is silent too. It allows for a TLS handshake between distant sites.
	readyTimeout     = 700 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// askEvery bounds how often a replica is asked whether it is ready, however many connections wait.
	askEvery = 50 * time.Millisecond
	// holdLimit is how long a connection waits for an election. A reset would double the client's back-off, so that it
	// came back long after the new leader. The limit is for a client that could reach a majority when the watchdog cannot.
	holdLimit = 2 * time.Second
)

// readiness is what came of asking a replica.
type readiness int

const (
	silent  readiness = iota
	unready           // It answers, but has no leader or is catching up.
	ready
)

// fallback is another replica, with its latest answer.
type fallback struct {
	wire.Member
	asking     sync.Mutex // Guards the rest.
	readiness  readiness
	answeredAt time.Time
}

// forwarder passes new connections to other replicas, for the length of one freeze.
type forwarder struct {
	ctx     context.Context
	stop    context.CancelFunc // Resets every forwarded connection, so that the clients come back to the thawed replica.
	keyring *security.Keyring  // Nil without security.
	others  []*fallback
	places  chan struct{} // Holds a token for each connection.

	readyTimeout, holdLimit time.Duration // The constants, except in tests.
}

func newForwarder(encodedList []byte) (*forwarder, error) {
	var list fallbackList
	if err := json.Unmarshal(encodedList, &list); err != nil {
		return nil, err
	}
	if list.TakesCertificates {
		return nil, errors.New("a login by certificate cannot be passed on")
	}
	settings := config.Config{Cluster: list.Self.Cluster, Security: list.Self.Security}
	settings.ID = list.Self.Node
	keyring, err := security.Open(settings)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	f := &forwarder{ctx: ctx, stop: stop, keyring: keyring, places: make(chan struct{}, maxForwarded)}
	f.readyTimeout, f.holdLimit = readyTimeout, holdLimit
	for _, member := range list.Members {
		f.others = append(f.others, &fallback{Member: member})
	}
	return f, nil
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
	replica := f.awaitReadyReplica()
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

// awaitReadyReplica returns a connection to another replica, or nil. It waits only while one may soon be ready.
func (f *forwarder) awaitReadyReplica() net.Conn {
	deadline := time.Now().Add(f.holdLimit)
	for {
		connection, anyUnready := f.dialReadyReplica()
		if connection != nil || !anyUnready || f.ctx.Err() != nil || time.Now().After(deadline) {
			return connection
		}
		time.Sleep(askEvery)
	}
}

// dialReadyReplica returns nil if none is ready. A frozen replica never is, so two watchdogs cannot forward to each other.
func (f *forwarder) dialReadyReplica() (_ net.Conn, anyUnready bool) {
	for _, at := range rand.Perm(len(f.others)) {
		other := f.others[at]
		if answer := f.readinessOf(other); answer != ready {
			anyUnready = anyUnready || answer == unready
			continue
		}
		ctx, cancel := context.WithTimeout(f.ctx, f.readyTimeout)
		connection, err := socket.DialTCP(ctx, other.Kafka)
		cancel()
		if err != nil {
			continue
		}
		if f.keyring != nil {
			connection = tls.Client(connection, f.keyring.ToPeer(other.ID))
		}
		return connection, anyUnready
	}
	return nil, anyUnready
}

// readinessOf shares one question among all the connections that wait for its answer.
func (f *forwarder) readinessOf(other *fallback) readiness {
	wantedAt := time.Now()
	other.asking.Lock()
	defer other.asking.Unlock()
	if wantedAt.Sub(other.answeredAt) >= askEvery {
		other.readiness = f.ask(other.Member)
		other.answeredAt = time.Now()
	}
	return other.readiness
}

func (f *forwarder) ask(member wire.Member) readiness {
	transport := &http.Transport{DisableKeepAlives: true}
	scheme := "http://"
	if f.keyring != nil {
		transport.TLSClientConfig = f.keyring.ToPeer(member.ID)
		scheme = "https://"
	}
	client := http.Client{Transport: transport, Timeout: f.readyTimeout}
	response, err := client.Get(scheme + member.HTTP + "/readyz")
	if err != nil {
		return silent
	}
	response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return unready
	}
	return ready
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
