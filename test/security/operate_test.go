package security

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestChangesToUsersReachOpenConnections(t *testing.T) {
	c := startCluster(t)
	reader := localtest.Get(c.as("alice", "").Open(c.ctx, client.Query{Streams: []string{"a.1"}, Follow: true}))(t)
	events := localtest.Get(c.call(c.browser(c.Admin().TLS), "alice", c.passwords["alice"], "GET /v1/follow?stream=a.1"))(t)
	defer events.Body.Close()
	bob := c.dial(c.Addrs()[0], socket.Credentials{TLS: c.Admin().TLS, User: "bob", Password: c.passwords["bob"]}, hello())
	localtest.Get(bob.reader.Next())(t)

	c.user("change", "alice", "--read", "")
	c.expect("her open read", errorOf(reader.Next(c.ctx)), client.ErrDenied)
	if _, err := io.ReadAll(events.Body); err != nil || events.StatusCode != http.StatusOK {
		t.Errorf("her open HTTP read began with %d, and ended with %v", events.StatusCode, err)
	}
	localtest.Must(t, socket.Write(bob, &wire.Ping{ID: 1}))
	if pong, err := bob.reader.Next(); wire.ReplyID(pong) != 1 {
		t.Errorf("his connection did not outlast a change to her: %+v, %v", pong, err)
	}

	c.user("remove", "bob")
	if result := bob.result(); !strings.Contains(result.Detail, "account has changed") {
		t.Errorf("his connection ended with %+v", result)
	}
	c.expect("his return", errorOf(c.as("bob", "").End(c.ctx)), client.ErrUnauthenticated)

	localtest.Must(t, os.WriteFile(filepath.Join(c.dir, security.UsersFile), []byte("[broken"), 0o600))
	c.awaitLogs("CHANGES NO USER")
	c.expect("her append, with the file broken", errorOf(c.as("alice", "").Append(c.ctx, record("a.1", "v"))), nil)
}

// This follows "Replacing the authority" in docs/security.md.
func TestTheAuthorityIsReplacedWithoutARestart(t *testing.T) {
	c := startCluster(t)
	next, trusted := c.foreign(), filepath.Join(c.dir, security.AuthorityFile)
	oldText, nextText := localtest.Get(os.ReadFile(trusted))(t), localtest.Get(os.ReadFile(filepath.Join(next.Dir, security.AuthorityFile)))(t)
	stolen := c.presenting(c.files().Enrol(2))
	stolen.RootCAs = localtest.Get(security.Trusting(filepath.Join(next.Dir, security.AuthorityFile)))(t).RootCAs
	serves := func(address string) func() bool {
		return func() bool {
			connection, err := tls.Dial("tcp", address, stolen)
			return err == nil && connection.Close() == nil
		}
	}
	claim := &wire.PeerHello{Version: wire.PeerProtocolVersion, Cluster: next.ID, From: 2, To: 1, Lane: wire.BulkLane}
	stolenGets := func() string {
		return c.dial(c.Node(1).Config.Peer, socket.Credentials{TLS: stolen}, claim, new(wire.Ping)).result().Detail
	}

	localtest.Must(t, security.WriteSecret(trusted, slices.Concat(oldText, nextText)))
	for _, node := range c.Nodes() {
		succeed(t, nil, "certify", "--config", node.ConfigPath, "--authority", next.Dir)
	}
	for _, node := range c.Nodes() {
		for _, address := range []string{node.Config.Addr, node.Config.Kafka, node.Config.HTTP, node.Config.Peer} {
			c.eventually(address+" has the new certificate", serves(address))
		}
	}
	if told := stolenGets(); !strings.Contains(told, "only envelopes") {
		t.Errorf("while both authorities are trusted, an old certificate gets %q", told)
	}
	localtest.Must(t, security.WriteSecret(trusted, nextText))
	c.eventually("an old certificate is refused", func() bool { return strings.Contains(stolenGets(), "bad certificate") })
	log := c.connect(client.Config{TLS: stolen, User: "admin", Password: c.passwords["admin"]})
	localtest.Must(t, errorOf(log.Append(c.ctx, record("s", "v"))))
}

// This does what the commands say to do, except that the hosts are one machine and share the directory.
func TestInitAndAddHostMakeAClusterThatWorks(t *testing.T) {
	t.Parallel()
	ports, dir := localtest.Get(local.ReservePorts())(t), t.TempDir()
	defer ports.Release()
	host := func(id int) string { return fmt.Sprint("localhost:", ports.First+id-1) }
	path := func(id int) string { return filepath.Join(dir, fmt.Sprintf("node-%d.toml", id)) }
	open := func() *local.Cluster {
		replicas := localtest.Get(local.Open(local.Options{Dir: dir, Binary: localtest.Binary(t)}))(t)
		t.Cleanup(replicas.Close)
		return replicas
	}
	// Package local knows a replica that it has started by this file.
	addPIDFile := func(id int) {
		text := fmt.Appendf(nil, "pid_file = 'node-%d.pid'\n%s", id, localtest.Get(os.ReadFile(path(id)))(t))
		localtest.Must(t, os.WriteFile(path(id), text, 0o600))
	}
	advice := succeed(t, nil, "init", host(1), host(2), host(3), "--relays", host(5), "--dir", dir, "--data-dir", ".", "--anchor-dir", ".")
	succeed(t, nil, "add-host", host(6), "--relay", "--dir", dir, "--data-dir", ".")
	addPIDFile(1001)
	addPIDFile(1002)
	succeed(t, nil, "add-host", host(7), "--gateway", "--dir", dir, "--data-dir", ".")
	addPIDFile(9001)
	succeed(t, nil, "add-host", host(4), "--dir", dir, "--data-dir", ".", "--anchor-dir", ".")
	if code, _, _ := run(t, nil, "", "init", host(1), "--dir", dir); code != 2 {
		t.Errorf("a second init in the same directory exits with %d", code)
	}
	for id := 1; id <= 4; id++ {
		if addPIDFile(id); id <= 3 {
			succeed(t, nil, "found", "--config", path(id))
		}
	}
	password := succeed(t, nil, "user", "add", "billing", "--file", filepath.Join(dir, "users.toml"), "--append", "invoices.")
	replicas := open()
	localtest.Must(t, replicas.Start())
	defer localtest.CheckLogs(t, replicas)

	_, exports, _ := strings.Cut(advice, "export ")
	admin := strings.Fields(exports)[:3]
	succeed(t, admin, "member", "add", "--addr", host(1), "--config", path(4), "--timeout", "2m")
	billing := []string{admin[0], "TIDELINE_USER=billing", "TIDELINE_PASSWORD=" + password}
	for stream, want := range map[string]int{"invoices.paid": 0, "orders": 3} {
		if code, _, complaint := run(t, billing, "v\n", "append", "--addr", host(4), "--stream", stream, "--timeout", "2m"); code != want {
			t.Errorf("appending to %s exits with %d: %s", stream, code, complaint)
		}
	}
	for _, node := range []string{"4", "1001", "1002"} {
		if values := succeed(t, admin, "read", "--addr", host(1), "--node", node, "--linearizable", "--timeout", "2m"); values != "v" {
			t.Errorf("node %s has %q", node, values)
		}
	}
	if code, _, complaint := run(t, billing, "v\n", "append", "--addr", host(7), "--stream", "invoices.paid", "--timeout", "2m"); code != 0 {
		t.Errorf("appending at the gateway exits with %d: %s", code, complaint)
	}
	succeed(t, admin, "user", "remove", "billing", "--addr", host(1), "--relays", "--timeout", "2m")
	(&cluster{t: t, ctx: patient(t)}).eventually("the gateway, which has no log, turns a removed user away", func() bool {
		_, _, complaint := run(t, billing, "", "status", "--addr", host(7))
		return strings.Contains(complaint, security.ErrStranger.Error())
	})
}
