package security

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/tools/local/localtest"
)

// Each caller claims to be replica 2 and then sends what no replica would. Only one that has been let in is told so.
func TestPeerPortTurnsAwayAllButTheReplicaItself(t *testing.T) {
	c := startCluster(t)
	const letIn = "only envelopes from replica 2"
	claim := &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: c.files().ID, From: 2, To: 1, Lane: wire.BulkLane}
	sibling := c.files()
	sibling.ID++
	for who, example := range map[string]struct {
		credentials socket.Credentials
		told        string
	}{
		"replica 2":                     {socket.Credentials{TLS: c.presenting(c.Node(2).Config)}, letIn},
		"no TLS":                        {socket.Credentials{}, ""},
		"no certificate":                {socket.Credentials{TLS: c.Admin().TLS}, "certificate required"},
		"the admin's password":          {c.Admin(), "certificate required"},
		"another authority's replica 2": {socket.Credentials{TLS: c.presenting(c.foreign().Enrol(2))}, "bad certificate"},
		"another cluster's replica 2":   {socket.Credentials{TLS: c.presenting(sibling.Enrol(2))}, "the certificate is for"},
		"replica 3":                     {socket.Credentials{TLS: c.presenting(c.Node(3).Config)}, "the certificate is for"},
	} {
		result := c.dial(c.Node(1).Config.Peer, example.credentials, claim, new(wire.Ping)).result()
		if !strings.Contains(result.Detail, example.told) || strings.Contains(result.Detail, letIn) != (example.told == letIn) {
			t.Errorf("%s: got %+v, want %q", who, result, example.told)
		}
	}
}

func TestReplicasSendNothingToAnImpostor(t *testing.T) {
	c := startCluster(t)
	c.Node(3).Kill()
	// One listener serves every case. A closed port cannot always be taken again at once: a child that another test has
	// just forked holds it until that child starts its own program.
	listener := localtest.Get(net.Listen("tcp", c.Node(3).Config.Peer))(t)
	defer listener.Close()
	for who, example := range map[string]struct {
		settings *tls.Config
		trusted  bool
	}{
		"replica 3":                     {c.files().Keyring(3).ForDoors(), true},
		"replica 2":                     {c.files().Keyring(2).ForDoors(), false},
		"another authority's replica 3": {c.foreign().Keyring(3).ForDoors(), false},
	} {
		for decided := false; !decided; {
			connection := tls.Server(localtest.Get(listener.Accept())(t), example.settings)
			message, err := socket.NewReader(connection, nil).Next()
			connection.Close()
			// On a busy machine a replica may give up on a handshake, which says nothing either way.
			alert, _ := errors.AsType[*net.OpError](err)
			trusted := err == nil
			rejected := alert != nil && alert.Op == "remote error"
			decided = trusted || rejected
			if decided && trusted != example.trusted {
				t.Errorf("%s: got %+v, %v", who, message, err)
			}
		}
	}
}

// The two clusters share only their authority.
func TestAReplicaOfADeadClusterIsToldSo(t *testing.T) {
	c := startCluster(t)
	c.Kill()
	survivor, leftover, seed := c.Node(1), c.Node(2), filepath.Join(t.TempDir(), "new.seed")
	said := succeed(t, nil, "force-restart", "--config", survivor.ConfigPath, "--seed", seed, "--may-lose-acknowledged-appends")
	localtest.Must(t, survivor.Config.Cluster.UnmarshalText([]byte(regexp.MustCompile(`5eed\w+`).FindString(said))))
	survivor.Config.Security.Forebears = []wire.ClusterID{leftover.Config.Cluster + 1}
	localtest.Must(t, survivor.Config.Save(survivor.ConfigPath))
	if code, _, said := run(t, nil, "", "found", "--config", survivor.ConfigPath, "--seed", seed); code != 1 || !strings.Contains(said, "forebears") {
		t.Fatalf("with the wrong forebear, found ended with %d:\n%s", code, said)
	}
	succeed(t, nil, "certify", "--config", survivor.ConfigPath)
	localtest.Must(t, input.DecodeTOML([]byte(regexp.MustCompile(`forebears = \[.*?\]`).FindString(said)), survivor.Config.Security))
	localtest.Must(t, survivor.Config.Save(survivor.ConfigPath))
	if code, _, said := run(t, nil, "", "found", "--config", survivor.ConfigPath, "--seed", seed); code != 1 || !strings.Contains(said, "forebears") {
		t.Fatalf("with the wrong forebear in the certificate alone, found ended with %d:\n%s", code, said)
	}
	succeed(t, nil, "certify", "--config", survivor.ConfigPath)
	succeed(t, nil, "found", "--config", survivor.ConfigPath, "--seed", seed)
	localtest.Must(t, survivor.Start())
	code, _, said := run(t, nil, "", "serve", "--config", leftover.ConfigPath)
	if code != 1 || !strings.Contains(said, replica.ErrSuperseded.Error()) {
		t.Errorf("the leftover ended with %d:\n%s", code, said)
	}
}

func TestARelayServesUsersAndCannotPassForAReplica(t *testing.T) {
	c := startCluster(t)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	alice := c.as("alice", "")
	localtest.Get(alice.Append(c.ctx, client.Record{Stream: "a.x"}))(t)
	query := client.Query{Streams: []string{"a.x"}, Linearizable: true, Node: int(relay.ID())}
	localtest.Get(localtest.Get(alice.Open(c.ctx, query))(t).Next(c.ctx))(t)
	c.expect("another user's read at the relay", errorOf(c.as("bob", "").Open(c.ctx, query)), client.ErrDenied)

	claim := &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: c.files().ID, From: 2, To: 1}
	result := c.dial(c.Node(1).Config.Peer, socket.Credentials{TLS: c.presenting(relay.Config)}, claim).result()
	if result.Code != wire.Unauthenticated {
		t.Errorf("a relay that claims to be replica 2 got %+v", result)
	}
}

func TestARelayPassesOnItsUsersWritesButNoChangeOfMembers(t *testing.T) {
	c := startCluster(t)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	// ask gives the first answer that is neither a wait for the relay to find a leader nor a sign of a busy machine.
	ask := func(user string, write func() wire.Write) (result *wire.Result) {
		credentials := socket.Credentials{TLS: c.Admin().TLS, User: user, Password: c.passwords[user]}
		c.eventually("the relay has an answer from the leader", func() bool {
			result = c.dial(relay.Config.Addr, credentials, &wire.Hello{Version: wire.ProtocolVersion}, write()).result()
			return result.Code != wire.NotLeader && result.Code != wire.Unknown
		})
		return result
	}
	localtest.Get(c.Settle(c.ctx))(t)
	route := wire.Route{ID: 1}
	if result := ask("alice", func() wire.Write { return &wire.ClientRequest{Route: route} }); result.Code != wire.OK {
		t.Errorf("alice asked the relay for a client ID, and got %+v", result)
	}
	removed := c.leader().ID()%3 + 1
	result := ask("admin", func() wire.Write { return &wire.MemberRequest{Route: route, Remove: removed} })
	if !strings.Contains(result.Detail, "send it to a replica") {
		t.Errorf("a relay passed on the removal of a member, and got %+v", result)
	}

	// The Go client goes round the relay by itself.
	admin := localtest.Get(client.New(client.Config{
		Addrs: []string{relay.Config.Addr}, TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"],
	}))(t)
	defer admin.Close()
	c.expect("a removal by a client that knows only the relay", admin.RemoveMember(c.ctx, int(removed)), nil)
}

// Replica 3 is dead. Whoever has its address answers that its own cluster carries on from this one, and has a leader.
func TestOnlyASuccessorsReplicaStopsTheCluster(t *testing.T) {
	c := startCluster(t)
	c.leader()
	c.Node(3).Kill()
	listener := localtest.Get(net.Listen("tcp", c.Node(3).Config.Peer))(t)
	defer listener.Close()
	claim := func(settings *tls.Config) {
		for range 40 { // Each replica dials again only when it has dealt with the last answer.
			connection := tls.Server(localtest.Get(listener.Accept())(t), settings)
			if _, err := socket.NewReader(connection, nil).Next(); err == nil {
				socket.Write(connection, &wire.Result{Code: wire.Superseded, Leader: 1})
			}
			connection.Close()
		}
	}
	listener.(*net.TCPListener).SetDeadline(time.Now().Add(localtest.Patience))
	sibling, seeded := c.files(), c.files()
	sibling.ID, seeded.ID = config.NewClusterID(), config.NewSeededID(sibling.ID)
	for _, keyring := range []*security.Keyring{c.files().Keyring(3), sibling.Keyring(3), seeded.Keyring(wire.FirstRelay)} {
		claim(keyring.ForDoors())
	}
	localtest.Get(c.as("alice", "").Append(c.ctx, client.Record{Stream: "a.x"}))(t)
}

// Replica 3 is dead, and a replica of some seeded cluster has its address and a leader. It is the rehearsal of a restore, in
// the hands of a thief, and says the same as a real successor.
func TestAnotherSeededClusterDoesNotStopThisOne(t *testing.T) {
	c := startCluster(t)
	c.leader()
	c.Node(3).Kill()
	listener := localtest.Get(net.Listen("tcp", c.Node(3).Config.Peer))(t)
	defer listener.Close()
	seeded := c.files()
	seeded.ID = wire.RehearsalPrefix | seeded.ID%(1<<32)
	settings := seeded.Keyring(3).ForDoors()
	var calls atomic.Int32
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			connection := tls.Server(accepted, settings)
			if _, err := socket.NewReader(connection, nil).Next(); err == nil {
				socket.Write(connection, &wire.Result{Code: wire.Superseded, Leader: 1})
			}
			connection.Close()
			calls.Add(1)
		}
	}()
	hasStopped := func() bool { return !c.Node(1).Running() || !c.Node(2).Running() }
	c.eventually("the claim is acted on or ignored", func() bool { return hasStopped() || calls.Load() > 200 })
	if hasStopped() {
		t.Errorf("a replica of the live cluster exited")
	}
}

// Replica 1 has no leader, so only the certificate of whoever has replica 3's address decides whether it stops.
func TestOnlyASuccessorsCertificateStopsAReplicaWithNoLeader(t *testing.T) {
	c := startCluster(t)
	c.Node(2).Kill()
	c.Node(3).Kill()
	listener := localtest.Get(net.Listen("tcp", c.Node(3).Config.Peer))(t)
	defer listener.Close()
	var settings atomic.Pointer[tls.Config]
	var calls atomic.Int32
	sibling, unrelated, rehearsal, successor := c.files(), c.files(), c.files(), c.files()
	rehearsal.ID = wire.RehearsalPrefix | rehearsal.ID%(1<<32)
	sibling.ID ^= 1 << 20
	unrelated.ID, unrelated.Forebears = config.NewSeededID(sibling.ID), []wire.ClusterID{sibling.ID}
	successor.ID, successor.Forebears = config.NewSeededID(successor.ID), []wire.ClusterID{successor.ID}
	settings.Store(sibling.Keyring(3).ForDoors())
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			connection := tls.Server(accepted, settings.Load())
			if _, err := socket.NewReader(connection, nil).Next(); err == nil {
				socket.Write(connection, &wire.Result{Code: wire.Superseded, Leader: 1})
			}
			connection.Close()
			calls.Add(1)
		}
	}()
	for who, keyring := range map[string]*security.Keyring{
		"its own cluster's replica":   c.files().Keyring(3),
		"an unseeded cluster":         sibling.Keyring(3),
		"an unrelated seeded cluster": unrelated.Keyring(3),
		"a rehearsal":                 rehearsal.Keyring(3),
		"the successor's relay":       successor.Keyring(wire.FirstRelay),
	} {
		settings.Store(keyring.ForDoors())
		calls.Store(0)
		c.eventually("the claim is acted on or ignored", func() bool { return !c.Node(1).Running() || calls.Load() > 20 })
		if !c.Node(1).Running() {
			t.Fatalf("%s stopped the replica", who)
		}
	}
	settings.Store(successor.Keyring(3).ForDoors())
	c.eventually("the successor stops the replica", func() bool { return !c.Node(1).Running() })
}

func TestARemovedReplicasKeyOpensNothing(t *testing.T) {
	c := startCluster(t)
	removed := c.Node(3)
	status := func() int {
		settings := c.files().Keyring(3).ToPeersDoor(1)
		browser := &http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}}
		response, err := browser.Get("https://" + c.Node(1).Config.HTTP + "/live/data/replica")
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	c.eventually("a member's key opens the HTTP door", func() bool { return status() == http.StatusOK })
	localtest.Must(t, c.as("admin", "").RemoveMember(c.ctx, 3))
	c.eventually("the HTTP door turns the key away", func() bool { return status() == http.StatusUnauthorized })

	hello := &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: c.files().ID, From: 3, To: 1, Lane: wire.CopyLane}
	envelope := &wire.Envelope{From: 3, FromIncarnation: 1, To: 1, Body: new(wire.PeerStatus)}
	result := c.dial(c.Node(1).Config.Peer, socket.Credentials{TLS: c.presenting(removed.Config)}, hello, envelope).result()
	if result.Code != wire.Denied {
		t.Errorf("the peer port answered %+v", result)
	}
}
