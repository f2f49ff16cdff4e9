package security

import (
	"net"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
)

// line is a bare connection, for messages that the client would not send.
type line struct {
	net.Conn
	reader *socket.Reader
}

func (c *cluster) dial(address string, credentials socket.Credentials, first ...wire.Message) line {
	connection := localtest.Get(credentials.Over(socket.DialTCP)(c.ctx, address))(c.t)
	c.t.Cleanup(func() { connection.Close() })
	deadline, _ := c.ctx.Deadline()
	connection.SetDeadline(deadline)
	socket.Write(connection, first...)
	return line{connection, socket.NewReader(connection, nil)}
}

func hello() wire.Message { return &wire.Hello{Version: wire.ProtocolVersion} }

// result is the next Result, or if the connection ends first, one that is Unknown.
func (l line) result() *wire.Result {
	for {
		message, err := l.reader.Next()
		if err != nil {
			return &wire.Result{Code: wire.Unknown, Detail: err.Error()}
		}
		if result, ok := message.(*wire.Result); ok {
			return result
		}
	}
}

// ask puts one request to the leader.
func (c *cluster) ask(user string, request wire.Message) *wire.Result {
	if write, ok := request.(wire.Write); ok {
		*write.Routing() = wire.Route{ID: 1}
	}
	credentials := socket.Credentials{TLS: c.Admin().TLS, User: user, Password: c.passwords[user]}
	return c.dial(c.leader().Config.Addr, credentials, hello(), request).result()
}

func record(stream, value string) client.Record {
	return client.Record{Stream: stream, Value: []byte(value)}
}

func saving(id string, sequence wire.Sequence, stream, value string) *wire.AppendRequest {
	return &wire.AppendRequest{Route: wire.Route{ID: 1}, Append: wire.Append{Client: id, Sequence: sequence,
		Batches: []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(wire.Record{Value: []byte(value)})}}}}
}

func TestNativeDoorTurnsStrangersAway(t *testing.T) {
	c := startCluster(t)
	trust, password := c.Admin().TLS, c.passwords["alice"]
	for who, settings := range map[string]client.Config{
		"no TLS":                      {},
		"no login":                    {TLS: trust},
		"a wrong password":            {TLS: trust, User: "alice", Password: c.passwords["bob"]},
		"an unknown user":             {TLS: trust, User: "mallory", Password: password},
		"a password as the user":      {TLS: trust, User: password, Password: "alice"},
		"a replica's own certificate": {TLS: c.presenting(c.Node(2).Config)},
	} {
		c.expect(who, errorOf(c.connect(settings).Append(c.ctx, record("a.1", who))), client.ErrUnauthenticated)

		// A stranger need not wait to be told.
		credentials := socket.Credentials{TLS: settings.TLS, User: settings.User, Password: settings.Password}
		rude := c.dial(c.leader().Config.Addr, credentials, hello(), saving("", 0, "a.1", who))
		if result := rude.result(); result.Code != wire.Unauthenticated {
			t.Errorf("%s: got %+v", who, result)
		}
	}
	deceived := socket.Credentials{TLS: c.trustingAnother(), User: "alice", Password: password}
	if _, err := deceived.Over(socket.DialTCP)(c.ctx, c.Addrs()[0]); err == nil || !strings.Contains(err.Error(), "x509") {
		t.Errorf("a client logged in to a replica with a certificate that it does not trust: %v", err)
	}
	localtest.Must(t, errorOf(c.as("alice", "").Append(c.ctx, record("a.1", "hers"))))
	c.holds("a.1=hers")
}

func TestNativeDoorEnforcesRights(t *testing.T) {
	c := startCluster(t)
	alice, admin, ctx := c.as("alice", ""), c.as("admin", ""), c.ctx
	read := func(streams ...string) (err error) {
		for _, err = range alice.Read(ctx, client.Query{Streams: streams}) {
		}
		return err
	}
	fenced := func(stream string) error {
		return errorOf(alice.AppendBatch(ctx, client.Batch{
			Records: []client.Record{record("a.1", "fenced")}, If: []client.Condition{{Stream: stream}}}))
	}
	c.expect("her stream", errorOf(alice.Append(ctx, record("a.1", "first"))), nil)
	c.expect("his stream", errorOf(alice.Append(ctx, record("b.1", "no"))), client.ErrDenied)
	c.expect("both", errorOf(alice.Append(ctx, record("a.1", "no"), record("b.1", "no"))), client.ErrDenied)
	c.expect("a condition on his", fenced("b.1"), client.ErrDenied)
	c.expect("a condition on hers", fenced("a.2"), nil)
	c.expect("reading hers", read("a.1"), nil)
	c.expect("reading both", read("a.1", "b.1"), client.ErrDenied)
	c.expect("reading what she may only append to", read("shared"), client.ErrDenied)
	c.expect("reading everything", read(), client.ErrDenied)
	c.expect("reading the stream with no name", read(""), client.ErrDenied)
	c.expect("the end of hers", errorOf(alice.End(ctx, "a.1", "shared")), nil)
	c.expect("the end of his", errorOf(alice.End(ctx, "b.1")), client.ErrDenied)
	if result := c.ask("alice", &wire.ResumeRequest{ID: 1}); result.Code != wire.Denied {
		t.Errorf("a resume got %+v", result)
	}
	c.expect("an introduction", alice.Introduce(ctx, 1, 2), client.ErrDenied)
	c.expect("a handover", errorOf(alice.Handover(ctx, 0)), client.ErrDenied)
	c.expect("removing a member", alice.RemoveMember(ctx, 3), client.ErrDenied)
	c.expect("adding one", alice.AddMember(ctx, client.Member{ID: 9, Addr: "a:1", Peer: "a:2"}), client.ErrDenied)
	c.eventually("the admin's handover works", func() bool { return errorOf(admin.Handover(ctx, 0)) == nil })
	for _, request := range []wire.Message{
		&wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "a.group", Delete: true}},
		&wire.CatalogRequest{ID: 1, Group: "b.group"},
		&wire.TopicRequest{Action: wire.DeleteTopic, Name: "a.1"},
		&wire.Envelope{From: 2, To: 1, Body: new(wire.PeerStatus)},
		&wire.PeerHello{Version: wire.PeerProtocolVersion, From: 2, To: 1},
	} {
		if result := c.ask("alice", request); result.Code != wire.Denied {
			t.Errorf("%T: got %+v", request, result)
		}
	}
	c.holds("a.1=first a.1=fenced")
}

func TestClientIDsBelongToTheirUsers(t *testing.T) {
	c := startCluster(t)
	issued := c.ask("alice", &wire.ClientRequest{Action: wire.OpenID}).Client
	bare, hers := wire.SplitOwner(issued)
	for _, id := range []string{"named", issued} {
		if result := c.ask("alice", saving(id, 1, "shared", "hers")); result.Code != wire.OK {
			t.Fatalf("%s: got %+v", id, result)
		}
	}
	for _, user := range []string{"bob", "admin"} {
		for _, id := range []string{issued, bare} {
			for _, request := range []wire.Message{
				saving(id, 2, "shared", "stolen"),
				&wire.ClientRequest{Action: wire.LastSequence, Client: id},
				&wire.ClientRequest{Action: wire.RetireID, Client: id},
			} {
				if result := c.ask(user, request); result.Code != wire.Denied {
					t.Errorf("%s, %+v: got %+v", user, request, result)
				}
			}
		}
	}
	_, his := wire.SplitOwner(c.ask("bob", &wire.ClientRequest{Action: wire.OpenID}).Client)
	if result := c.ask("bob", saving(wire.WithOwner(bare, his), 2, "shared", "stolen")); result.Code != wire.ClientRetired {
		t.Errorf("her number under his name: got %+v", result)
	}
	// Under either spelling of her named ID he gets a new one of his own.
	bob := c.as("bob", "")
	for _, id := range []string{"named", wire.WithOwner("named", hers)} {
		last, result := localtest.Get(bob.LastSequence(c.ctx, id))(t), c.ask("bob", saving(id, 2, "shared", "stolen"))
		if last != 0 || result.Code != wire.SequenceGap {
			t.Errorf("%s: he sees number %d, and gets %+v", id, last, result)
		}
		localtest.Must(t, bob.Retire(c.ctx, id))
	}
	// Owners must outlast the leader that knew them, and a restart.
	c.Kill()
	localtest.Must(t, c.Start())
	for _, id := range []string{"named", issued} {
		retry, next := c.ask("alice", saving(id, 1, "shared", "hers")), c.ask("alice", saving(id, 2, "shared", "next"))
		if retry.Code != wire.OK || next.Code != wire.OK {
			t.Errorf("%s: she gets %+v and %+v", id, retry, next)
		}
	}
	c.holds("shared=hers shared=hers shared=next shared=next")
}
