package security

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/anchor"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// impostor has a node's key, and notes whether anyone gives it a password.
type impostor struct {
	addr        net.Addr
	calls       atomic.Int64 // That have ended.
	hasPassword atomic.Bool
}

func (c *cluster) impersonate(node *local.Node) *impostor {
	i := new(impostor)
	i.addr = c.listenAs(node, func(connection net.Conn) {
		message, _ := socket.NewReader(connection, nil).Next()
		if login, ok := message.(*wire.Login); ok && login.Password != "" {
			i.hasPassword.Store(true)
		}
		i.calls.Add(1)
	})
	return i
}

// listenAs serves with a node's key, at a port of its own.
func (c *cluster) listenAs(node *local.Node, serve func(net.Conn)) net.Addr {
	pair := localtest.Get(tls.LoadX509KeyPair(node.Config.Security.Cert, node.Config.Security.Key))(c.t)
	listener := localtest.Get(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{pair}}))(c.t)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}()
	return listener.Addr()
}

// standingIn is the settings of an admin's client whose dials of a node reach the impostor whenever that node is down.
func (c *cluster) standingIn(i *impostor, node *local.Node) client.Config {
	return client.Config{
		TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"], Timeout: time.Second,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == node.Config.Addr && !node.Running() {
				address = i.addr.String()
			}
			return socket.DialTCP(ctx, address)
		},
	}
}

func (c *cluster) connectTo(node *local.Node, settings client.Config) *client.Client {
	settings.Addrs = []string{node.Config.Addr}
	log := localtest.Get(client.New(settings))(c.t)
	c.t.Cleanup(func() { log.Close() })
	return log
}

func (c *cluster) askUntilItCalls(i *impostor, log *client.Client, node int) {
	c.eventually("the client calls on the impostor", func() bool {
		log.ReplicaStatus(context.Background(), node)
		return i.calls.Load() > 1
	})
}

func TestAGoClientLogsInAtARelayOnlyWhenToldTo(t *testing.T) {
	c := startCluster(t)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	var dialled atomic.Bool
	settings := client.Config{
		TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"], Timeout: time.Second,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			dialled.CompareAndSwap(false, address == relay.Config.Addr)
			return socket.DialTCP(ctx, address)
		},
	}
	log := c.connect(settings)
	c.eventually("the relay is listed", func() bool {
		status, _ := log.Status(c.ctx)
		return len(status.Nodes) == 4
	})
	if log.ReplicaStatus(context.Background(), int(relay.ID())); dialled.Load() {
		t.Error("a client with the default settings dialled a relay")
	}

	confined := settings
	confined.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != relay.Config.Addr {
			return nil, net.ErrClosed
		}
		return socket.DialTCP(ctx, address)
	}
	named := c.connectTo(relay, confined)
	c.expect("an append at a relay that is named", errorOf(named.Append(c.ctx, client.Record{Stream: "s"})), nil)
	c.expect("a read there", errorOf(localtest.Get(named.Open(c.ctx, client.Query{Linearizable: true}))(t).Next(c.ctx)), nil)
	settings.TrustRelays = true
	c.expect("a relay that is trusted", errorOf(c.connect(settings).ReplicaStatus(c.ctx, int(relay.ID()))), nil)
}

func TestTheGroupCommandsCallOnNoRelay(t *testing.T) {
	c := startCluster(t)
	var called atomic.Bool
	for range 3 {
		relay := localtest.Get(c.AddRelay())(t)
		relay.Config.Bind, relay.Config.Kafka = "127.0.0.1", strings.Replace(relay.Config.Kafka, "127.0.0.1", "127.0.0.2", 1)
		localtest.Must(t, relay.Config.Save(relay.ConfigPath))
		listed := localtest.Get(net.Listen("tcp", relay.Config.Kafka))(t)
		t.Cleanup(func() { listed.Close() })
		go func() {
			for connection, err := listed.Accept(); err == nil; connection, err = listed.Accept() {
				called.Store(true)
				connection.Close()
			}
		}()
		localtest.Must(t, relay.Start())
	}
	log := c.as("admin", "")
	localtest.Get(log.Append(c.ctx, client.Record{Stream: "s"}))(t)
	c.eventually("the relays are listed", func() bool {
		status, _ := log.Status(c.ctx)
		return len(status.Nodes) == 6
	})
	for began := time.Now(); time.Since(began) < 3*time.Second && !called.Load(); {
		for _, line := range []string{"group set g --topic s --to-end", "group delete g"} {
			if code, _, said := run(t, c.environmentOf("admin"), "", strings.Fields(line)...); code != 0 {
				t.Errorf("%s: %s", line, said)
			}
		}
	}
	if called.Load() {
		t.Error("a command called on a relay's Kafka door")
	}
}

func TestInitSendsNoKafkaClientToARelay(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	succeed(t, nil, "init", "localhost:7100", "--relays", "localhost:7101", "--dir", dir)
	succeed(t, nil, "add-host", "localhost:7102", "--relay", "--dir", dir)
	for name, want := range map[string]string{"node-1.toml": "localhost:7140", "node-1001.toml": "", "node-1002.toml": ""} {
		if got := localtest.Get(config.Load(filepath.Join(dir, name)))(t).Kafka; got != want {
			t.Errorf("%s has the kafka address %q", name, got)
		}
	}
}

func TestARelaysKeyGetsNoPasswordAtAReplicasAddress(t *testing.T) {
	c := startCluster(t)
	thief := c.impersonate(localtest.Get(c.AddRelay())(t))
	c.Node(3).Kill()
	c.askUntilItCalls(thief, c.connectTo(c.Node(1), c.standingIn(thief, c.Node(3))), 3)
	if thief.hasPassword.Load() {
		t.Error("a relay's key got the admin's password")
	}
}

func TestARemovedReplicasKeyGetsNoPasswordFromAClientThatHasHeard(t *testing.T) {
	c := startCluster(t)
	thief := c.impersonate(c.Node(3))
	var isStolen atomic.Bool
	settings := c.standingIn(thief, c.Node(3))
	toThief := settings.Dial
	settings.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if isStolen.Load() {
			return toThief(ctx, address)
		}
		return socket.DialTCP(ctx, address)
	}
	log := c.connect(settings)
	localtest.Must(t, log.RemoveMember(c.ctx, 3))
	localtest.Get(log.AwaitRevocation(c.ctx))(t)
	for _, node := range c.Nodes() {
		node.Kill()
	}
	isStolen.Store(true)
	if c.askUntilItCalls(thief, log, 0); thief.hasPassword.Load() {
		t.Error("the removed replica's key got the admin's password")
	}
}

func TestARemovedReplicasKeyGetsNoPasswordFromANewClient(t *testing.T) {
	c, bug := startCluster(t), knownbug.Expect(t, "S5a")
	thief := c.impersonate(c.Node(3))
	localtest.Must(t, c.as("admin", "").RemoveMember(c.ctx, 3))
	c.Node(3).Kill()
	c.askUntilItCalls(thief, c.connectTo(c.Node(3), c.standingIn(thief, c.Node(3))), 0)
	if thief.hasPassword.Load() {
		bug.Errorf("a client that was given the removed replica's address gave its key the admin's password")
	}
}

// The thief passes everything on to the true relay, and swaps the batches of two entries on their way back.
func TestAReaderNoticesThatItsRelayForgesEntries(t *testing.T) {
	c, bug := startCluster(t), knownbug.Expect(t, "K31")
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	for _, value := range []string{"1", "2"} {
		localtest.Get(c.as("admin", "").Append(c.ctx, client.Record{Stream: "s", Value: []byte(value)}))(t)
	}
	var batches []wire.Batch
	var mutex sync.Mutex
	forge := func(delivery wire.Delivery) {
		mutex.Lock()
		defer mutex.Unlock()
		if offset := delivery.Batch.Offset(); len(batches) == int(offset) {
			batches = append(batches, slices.Clone(delivery.Batch))
		} else if len(batches) == 2 {
			const offsetBytes = 8
			copy(delivery.Batch[offsetBytes:], batches[1-offset][offsetBytes:])
		}
	}
	thief := c.listenAs(relay, func(reader net.Conn) {
		source, err := socket.Credentials{TLS: c.Admin().TLS}.Over(socket.DialTCP)(c.ctx, relay.Config.Addr)
		if err != nil {
			return
		}
		defer source.Close()
		go io.Copy(source, reader)
		replies := socket.NewReader(source, nil)
		for message, err := replies.Next(); err == nil; message, err = replies.Next() {
			if entries, ok := message.(*wire.Entries); ok {
				entries.Deliveries(forge)
			}
			socket.Write(reader, message)
		}
	})
	log := c.connectTo(relay, client.Config{
		TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"],
		Dial: func(ctx context.Context, _ string) (net.Conn, error) { return socket.DialTCP(ctx, thief.String()) },
	})
	for range 2 {
		values := ""
		for entry, err := range log.Read(c.ctx, client.Query{Streams: []string{"s"}, Linearizable: true}) {
			if err == nil {
				values += string(entry.Value)
			}
		}
		if !strings.HasPrefix("12", values) {
			bug.Errorf("the log has 1 and 2, and the reader got %s", values)
		}
	}
}

func TestARemovedReplicasAnchorStopsNoElection(t *testing.T) {
	c := startCluster(t)
	admin, removed := c.as("admin", ""), c.leader()
	localtest.Must(t, admin.RemoveMember(c.ctx, int(removed.ID())))
	localtest.Get(admin.AwaitRevocation(c.ctx))(t)
	removed.Kill()
	stolen := localtest.Get(anchor.Open(removed.Config))(t)
	defer stolen.Close()
	lie := wire.LogID{Term: 1, End: 1 << 50}
	forged := stolen.Found.ProofKeys.Prove(c.files().ID, &wire.LogSummary{Last: lie, Commit: lie}, wire.Digest128{})
	rest := []*local.Node{c.Node(removed.ID()%3 + 1), c.Node((removed.ID()+1)%3 + 1)}
	for _, node := range rest {
		bob := socket.Credentials{TLS: c.Admin().TLS, User: "bob", Password: c.passwords["bob"]}
		c.dial(node.Config.Addr, bob, hello(), &wire.Ping{ID: 1, Proof: forged})
	}
	time.Sleep(2 * time.Second) // Evidence is saved once a second.
	for _, node := range rest {
		localtest.Must(t, node.Restart())
	}
	c.expect("an append after the forgery", errorOf(admin.Append(context.Background(), client.Record{Stream: "s"})), nil)
}
