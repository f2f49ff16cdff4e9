package security

import (
	"errors"
	"net/http"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
)

// It asks the node directly, since a client that finds no leader says "unavailable" by itself.
func TestANodeThatHasNotHeardWhoTheUsersAreDeniesNothing(t *testing.T) {
	c := startCluster(t)
	stale, browser := c.Node(1), c.browser(c.Admin().TLS)
	knowsAlice := func() bool {
		response, err := c.call(browser, "alice", c.passwords["alice"], "GET /v1/status")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	for range 3 { // Later frames tell its disk that alice's account is committed.
		localtest.Get(c.as("alice", "").Append(c.ctx, record("a.1", "v")))(t)
	}
	c.awaitEntries(stale, 3)
	localtest.Must(t, stale.Stop())
	c.user("change", "alice", "--append", "new", "--groups", "new")
	for _, node := range c.Nodes() {
		node.Kill()
	}
	localtest.Must(t, stale.Start())
	c.eventually("alice can log in", knowsAlice)

	alice := socket.Credentials{TLS: c.Admin().TLS, User: "alice", Password: c.passwords["alice"]}
	if result := c.dial(stale.Config.Addr, alice, hello(), saving("", 0, "new", "v")).result(); result.Code != wire.Unavailable {
		t.Errorf("an append got %v: %s", result.Code, result.Detail)
	}
	for _, request := range []kmsg.Request{
		&kmsg.HeartbeatRequest{Group: "new"},
		&kmsg.AddOffsetsToTxnRequest{TransactionalID: "job", Group: "new"},
		&kmsg.AddPartitionsToTxnRequest{TransactionalID: "job", Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "new", Partitions: []int32{0}}}},
		&kmsg.DescribeACLsRequest{},
	} {
		door := c.franzAs("alice").SeedBrokers()[0]
		localtest.Get(door.Request(c.ctx, kmsg.NewPtrApiVersionsRequest()))(t) // So it is not the login that fails.
		if response, err := door.Request(c.ctx, request); err == nil {
			t.Errorf("%s got %+v", kmsg.NameForKey(request.Key()), response)
		}
	}
}

func TestANodeThatHasLostItsPeersCallsNoLoginWrongAndDeniesNothing(t *testing.T) {
	c := startCluster(t)
	lonely, browser := c.Node(1), c.browser(c.Admin().TLS)
	statusFor := func(user, line string) int {
		response := localtest.Get(c.call(browser, user, c.passwords[user], line))(t)
		defer response.Body.Close()
		return response.StatusCode
	}
	c.eventually("a stranger is called one", func() bool { return statusFor("newcomer", "GET /v1/status") == http.StatusUnauthorized })
	c.Node(2).Kill()
	c.Node(3).Kill()
	c.eventually("a stranger is put off", func() bool { return statusFor("newcomer", "GET /v1/status") == http.StatusServiceUnavailable })

	for _, line := range []string{"GET /v1/read?stream=new&timeout=1s", "GET /debug/pprof/heap"} {
		if status := statusFor("alice", line); status != http.StatusServiceUnavailable {
			t.Errorf("%s got %d", line, status)
		}
	}
	if status := statusFor("alice", "GET /v1/status"); status != http.StatusOK {
		t.Errorf("a known user got %d", status)
	}
	for _, request := range []wire.Message{saving("", 0, "new", "v"), &wire.CatalogRequest{ID: 1, Topics: []string{"new"}}} {
		alice := socket.Credentials{TLS: c.Admin().TLS, User: "alice", Password: c.passwords["alice"]}
		if result := c.dial(lonely.Config.Addr, alice, hello(), request).result(); result.Code != wire.Unavailable {
			t.Errorf("%T got %v: %s", request, result.Code, result.Detail)
		}
	}
	if err := c.franz(c.Admin().TLS, mechanisms("newcomer", "secret")[0]).Ping(c.ctx); err == nil || errors.Is(err, kerr.SaslAuthenticationFailed) {
		t.Errorf("a login by Kafka got %v", err)
	}
}
