package security

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/tools/local/localtest"
)

// Bob's message is large, so it needs the memory that alice's would have kept for 30 seconds, and then again.
func TestUnfinishedMessagesHoldUpNoOtherUser(t *testing.T) {
	c := startCluster(t)
	bob := c.as("bob", "")
	localtest.Get(bob.Append(c.ctx, record("b.1", "small")))(t)
	huge := wire.Encode(nil, saving("", 0, "a.1", strings.Repeat("x", wire.MaxMessageBytes-1000)))
	credentials := socket.Credentials{TLS: c.Admin().TLS, User: "alice", Password: c.passwords["alice"]}
	sent := make(chan struct{}, 100)
	for _, address := range c.Addrs() {
		for range 12 {
			hog := c.dial(address, credentials, hello())
			go func() {
				hog.Write(huge[:4<<20+1000])
				sent <- struct{}{}
			}()
		}
	}
	for range 4 * len(c.Addrs()) { // So many are within her share.
		<-sent
	}
	for range 20 {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		_, err := bob.Append(ctx, client.Record{Stream: "b.1", Value: make([]byte, 100<<10)})
		cancel()
		localtest.Must(t, err)
	}
}

func TestKafkaDoorHangsUpOnARequestOfTooManyItems(t *testing.T) {
	c := startCluster(t)
	flood := &kmsg.DeleteGroupsRequest{Version: 2, Groups: slices.Repeat([]string{"a"}, 400_000)}
	v := c.visitsAs("alice")[2]
	connection := c.dial(v.address, socket.Credentials{TLS: c.Admin().TLS})
	connection.Write(slices.Concat(v.request, encode(flood)))
	io.Copy(io.Discard, connection)
	c.eventually("the replica says why", func() bool { return strings.Contains(c.Node(1).Log(), "DeleteGroups has 400000 items") })
}

func TestDeletingAnOffsetNeedsARightToItsTopic(t *testing.T) {
	c := startCluster(t)
	admin, alice := c.franzAs("admin"), c.franzAs("alice")
	localtest.Must(t, c.produce(admin, "b.1", "his"))
	commit := &kmsg.OffsetCommitRequest{Group: "a.group", Generation: -1,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "b.1", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}}}}
	c.eventually("the offset is committed", func() bool {
		return direct[*kmsg.OffsetCommitResponse](c, admin, commit).Topics[0].Partitions[0].ErrorCode == 0
	})
	deletion := &kmsg.OffsetDeleteRequest{Group: "a.group",
		Topics: []kmsg.OffsetDeleteRequestTopic{{Topic: "b.1", Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}}}}
	code := direct[*kmsg.OffsetDeleteResponse](c, alice, deletion).Topics[0].Partitions[0].ErrorCode
	c.expect("alice, who has the group and not the topic", kerr.ErrorForCode(code), kerr.TopicAuthorizationFailed)
	code = direct[*kmsg.OffsetDeleteResponse](c, admin, deletion).Topics[0].Partitions[0].ErrorCode
	c.expect("the admin", kerr.ErrorForCode(code), nil)
}

// The page asks replicas and relays in the same way. A replica stays on its list while it is down, so one is posed as.
func TestTheLivePageShowsEveryNodeAndPassesNoPasswordOn(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, localtest.Get(c.AddRelay())(t).Start())
	browser := c.browser(c.Admin().TLS)
	reporting := func() (count int) {
		response := localtest.Get(c.call(browser, "admin", c.passwords["admin"], "GET /live/data/cluster"))(t)
		defer response.Body.Close()
		var page struct{ Replicas []struct{ Report *struct{} } }
		localtest.Must(t, json.NewDecoder(response.Body).Decode(&page))
		for _, row := range page.Replicas {
			if row.Report != nil {
				count++
			}
		}
		return count
	}
	c.eventually("three replicas and the relay report", func() bool { return reporting() == 4 })

	posed := c.Node(3)
	posed.Kill()
	pair := localtest.Get(tls.LoadX509KeyPair(posed.Config.Security.Cert, posed.Config.Security.Key))(t)
	listener := localtest.Get(tls.Listen("tcp", posed.Config.HTTP, &tls.Config{Certificates: []tls.Certificate{pair}}))(t)
	defer listener.Close()
	received := make(chan http.Header, 100)
	go http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { received <- request.Header }))
	c.eventually("the page asks the impostor", func() bool { return reporting() > 0 && len(received) > 0 })
	if login := (<-received).Get("Authorization"); login != "" {
		t.Errorf("the page passed on %q", login)
	}
}

func TestAPeersCertificateOpensNothingButTheStatus(t *testing.T) {
	c := startCluster(t)
	asPeer := c.presenting(c.Node(2).Config)
	asPeer.ServerName = "peer.tideline.invalid"
	asPeer.InsecureSkipVerify = true
	browser := c.browser(asPeer)
	c.answers(browser, "", "", "GET /live/data/replica", http.StatusOK)
	for _, line := range []string{"GET /v1/read", "POST /v1/append/s", "GET /live/data/catalog", "GET /debug/pprof/heap"} {
		c.answers(browser, "", "", line, http.StatusUnauthorized)
	}
	c.answers(c.browser(c.Admin().TLS), "", "", "GET /live/data/replica", http.StatusUnauthorized)
}

func TestCommandsLogInAtARelayOnlyWhenToldTo(t *testing.T) {
	c := startCluster(t)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	environment := []string{
		"TIDELINE_CA=" + filepath.Join(c.dir, security.AuthorityFile), "TIDELINE_USER=admin", "TIDELINE_PASSWORD=" + c.passwords["admin"],
	}
	status := []string{"status", "--addr", c.Addrs()[0]}
	c.eventually("the relay answers", func() bool {
		return strings.Contains(succeed(t, environment, append(status, "--relays")...), "follows")
	})
	if out := succeed(t, environment, status...); !strings.Contains(out, "not asked") {
		t.Errorf("without --relays it printed\n%s", out)
	}

	var dialled sync.Map
	careful := c.connect(client.Config{
		TLS: c.Admin().TLS, User: "admin", Password: c.passwords["admin"], AvoidRelays: true, Timeout: time.Second,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			dialled.Store(address, true)
			return socket.DialTCP(ctx, address)
		},
	})
	careful.Status(c.ctx)
	careful.ReplicaStatus(context.Background(), int(relay.ID()))
	if _, went := dialled.Load(relay.Config.Addr); went {
		t.Error("a client that avoids relays dialled one")
	}
}
