package security

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

// visit is what a user sends to a door, and a phrase that is in the answer only if the door let the user in.
type visit struct {
	address string
	request []byte
	sign    string
}

func (c *cluster) visits() []visit { return c.visitsAs("admin") }

func (c *cluster) visitsAs(user string) []visit {
	node, password := c.Node(1).Config, c.passwords[user]
	basic := base64.StdEncoding.EncodeToString([]byte(user + ":" + password))
	return []visit{
		{node.Addr, wire.Encode(wire.Encode(nil, &wire.Login{User: user, Password: password}), hello()), node.Peer},
		{node.HTTP, fmt.Appendf(nil, "GET /v1/status HTTP/1.1\r\nHost: h\r\nAuthorization: Basic %s\r\n\r\n", basic), "200 OK"},
		{node.Kafka, slices.Concat(encode(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}),
			encode(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + user + "\x00" + password)}),
			encode(&kmsg.MetadataRequest{Version: 2})), node.Cluster.String()},
	}
}

// enter returns the open connection, or nil if the door closed it.
func (c *cluster) enter(v visit) io.ReadCloser {
	connection := c.dial(v.address, socket.Credentials{TLS: c.Admin().TLS})
	connection.Write(v.request)
	for answer, buffer := "", make([]byte, 4096); !strings.Contains(answer, v.sign); {
		count, err := connection.Read(buffer)
		if answer += string(buffer[:count]); err != nil && !strings.Contains(answer, v.sign) {
			return nil
		}
	}
	return connection
}

func TestEachDoorLimitsItsConnections(t *testing.T) {
	const limit = 4
	c := startCluster(t, func(settings *config.Config) {
		settings.Limits.Connections = limit
		settings.Quotas.Connections = 2 * limit
	})
	for _, v := range c.visits() {
		var open io.Closer
		for range limit {
			c.eventually(v.address+" has room", func() bool {
				open = c.enter(v)
				return open != nil
			})
		}
		if c.enter(v) != nil {
			t.Errorf("%s let in one too many", v.address)
		}
		open.Close()
		c.eventually(v.address+" has room again", func() bool { return c.enter(v) != nil })
	}
}

func TestOneUserCannotTakeAllOfADoorsConnections(t *testing.T) {
	const limit, quota = 10, 6
	c := startCluster(t, func(settings *config.Config) { settings.Limits.Connections = limit })
	for door, v := range c.visitsAs("alice") {
		var open io.Closer
		for range quota {
			c.eventually(v.address+" has room", func() bool {
				open = c.enter(v)
				return open != nil
			})
		}
		if c.enter(v) != nil {
			t.Errorf("%s let alice exceed her quota", v.address)
		}
		if c.enter(c.visitsAs("bob")[door]) == nil {
			t.Errorf("%s turned bob away", v.address)
		}
		open.Close()
		c.eventually(v.address+" has room for alice again", func() bool { return c.enter(v) != nil })
	}
}

func TestEachDoorClosesIdleConnections(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.Limits.IdleSeconds = 1 })
	for _, v := range c.visits() {
		var open io.Reader
		c.eventually(v.address+" answers", func() bool {
			open = c.enter(v)
			return open != nil
		})
		c.expect(v.address, errorOf(io.ReadAll(open)), nil) // The other way for it to end is the test's own deadline.
	}
}

func TestAStrangersLargeRequestIsNotWaitedFor(t *testing.T) {
	c := startCluster(t)
	large := c.dial(c.Addrs()[0], socket.Credentials{TLS: c.Admin().TLS})
	large.Write(wire.Encode(nil, saving("", 0, "s", strings.Repeat("v", 1<<20)))[:100])
	if result := large.result(); result.Code != wire.Unauthenticated {
		t.Errorf("got %+v", result)
	}
}

func TestHealthChecksAnswerAUserWhoHasNoConnectionLeft(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.Quotas.Connections = 1 })
	v := c.visitsAs("alice")[1]
	c.eventually("alice has her one connection", func() bool { return c.enter(v) != nil })
	for line, want := range map[string]int{"GET /healthz": 200, "GET /metrics": 200, "GET /v1/status": 503} {
		c.answers(c.browser(c.Admin().TLS), "alice", c.passwords["alice"], line, want)
	}
}

// The whole attack is in test/promises/attack, and too large for every check. This is the part of its cure that only a process has.
func TestAReplicaKeepsItsMemoryUnderACeilingByDefault(t *testing.T) {
	c := startCluster(t)
	request := localtest.Get(http.NewRequest("GET", "https://"+c.leader().Config.HTTP+"/metrics", nil))(t)
	request.SetBasicAuth(c.Admin().User, c.Admin().Password)
	response := localtest.Get(c.browser(c.Admin().TLS).Do(request))(t)
	defer response.Body.Close()
	_, sample, _ := strings.Cut(string(localtest.Get(io.ReadAll(response.Body))(t)), "\ngo_gc_gomemlimit_bytes ")
	var limit float64
	if _, err := fmt.Sscan(sample, &limit); err != nil || limit > 1400<<20 {
		t.Errorf("the collector's limit is %g bytes (%v)", limit, err)
	}
}
