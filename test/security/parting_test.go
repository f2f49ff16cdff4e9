package security

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
)

// kafkaLine is a bare connection to the Kafka door, which neither retries nor logs in again by itself.
type kafkaLine struct{ net.Conn }

func (c *cluster) dialKafka() kafkaLine {
	connection := localtest.Get(tls.Dial("tcp", c.Node(1).Config.Kafka, c.Admin().TLS))(c.t)
	c.t.Cleanup(func() { connection.Close() })
	deadline, _ := c.ctx.Deadline()
	connection.SetDeadline(deadline)
	return kafkaLine{connection}
}

// receive is for versions whose header is only the correlation.
func (l kafkaLine) receive(response kmsg.Response) error {
	var header struct{ Length, Correlation uint32 }
	if err := binary.Read(l, binary.BigEndian, &header); err != nil {
		return err
	}
	body := make([]byte, header.Length-4)
	if _, err := io.ReadFull(l, body); err != nil {
		return err
	}
	return response.ReadFrom(body)
}

// logIn returns how long the login will last.
func (l kafkaLine) logIn(token string) (time.Duration, error) {
	l.Write(encode(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "OAUTHBEARER"}))
	if err := l.receive(&kmsg.SASLHandshakeResponse{Version: 1}); err != nil {
		return 0, err
	}
	l.Write(encode(&kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("n,,\x01auth=Bearer " + token + "\x01\x01")}))
	response := &kmsg.SASLAuthenticateResponse{Version: 1}
	err := l.receive(response)
	return time.Duration(response.SessionLifetimeMillis) * time.Millisecond, errors.Join(err, kerr.ErrorForCode(response.ErrorCode))
}

func (l kafkaLine) send(topic string) error {
	return errorOf(l.Write(encode(produceOf(topic, wire.NewBatch(wire.Record{Value: []byte("v")})))))
}

func (l kafkaLine) outcome() error {
	response := &kmsg.ProduceResponse{Version: 8}
	if err := l.receive(response); err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
}

func (l kafkaLine) produce(topic string) error { return errors.Join(l.send(topic), l.outcome()) }

func expiring(at *jwt.NumericDate) func(*jwt.Claims) { return func(c *jwt.Claims) { c.Expiry = at } }

// keepSending keeps a connection's pipeline full until that ends, and counts the appends that it was told were saved.
func keepSending(send func() error, receive func() (isSaved, isOpen bool)) (saved int) {
	const pipeline = 8
	for range pipeline {
		send()
	}
	for {
		isSaved, isOpen := receive()
		if isSaved {
			saved++
		}
		if !isOpen {
			return saved
		}
		send()
	}
}

// appenders each append to a stream until their login ends.
var appenders = map[string]func(c *cluster, token, stream string) (run func() (saved int)){
	"kafka": func(c *cluster, token, stream string) func() int {
		line := c.dialKafka()
		localtest.Get(line.logIn(token))(c.t)
		return func() int {
			return keepSending(func() error { return line.send(stream) }, func() (bool, bool) {
				err := line.outcome()
				return err == nil, err == nil || errors.As(err, new(*kerr.Error))
			})
		}
	},
	"native": func(c *cluster, token, stream string) func() int {
		line := c.dial(c.Node(1).Config.Addr, socket.Credentials{TLS: c.Admin().TLS, Token: always(token)}, hello())
		return func() int {
			return keepSending(func() error { return socket.Write(line, saving("", 0, stream, "v")) }, func() (bool, bool) {
				result := line.result()
				return result.Code == wire.OK, result.ID != 0
			})
		}
	},
	"http": func(c *cluster, token, stream string) func() int {
		browser := c.browser(c.Admin().TLS)
		return func() (saved int) {
			for ; c.ctx.Err() == nil; saved++ {
				url := "https://" + c.Node(1).Config.HTTP + "/v1/append/" + stream
				request := localtest.Get(http.NewRequestWithContext(c.ctx, "POST", url, strings.NewReader("v")))(c.t)
				request.Header.Set("Authorization", "Bearer "+token)
				response, err := browser.Do(request)
				if err != nil {
					break
				}
				io.Copy(io.Discard, response.Body)
				if response.Body.Close(); response.StatusCode != http.StatusOK {
					break
				}
			}
			return saved
		}
	},
}

func TestNoAppendIsSavedUnansweredWhenALoginEnds(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	admin := c.as("admin", "")
	for user, change := range map[string][]string{"expired": nil, "narrowed": {"--read", ""}, "rekeyed": {"--new-password"}} {
		c.user("add", user, "--append", user+".", "--read", "*")
		for door := range appenders {
			localtest.Get(c.as("admin", "").Append(c.ctx, record(user+"."+door, "first")))(t)
			c.expect("its topic", c.produce(c.franzAs("admin"), user+"."+door, "second"), nil)
		}
		// HTTP logs in with each request, so only the expiry stops it.
		token := issuer.token(user, expiring(after(6*time.Second)))
		var appending sync.WaitGroup
		for door, connect := range appenders {
			stream := user + "." + door
			run := connect(c, token, stream)
			appending.Go(func() {
				acknowledged, saved := run(), -2
				for _, err := range admin.Read(c.ctx, client.Query{Streams: []string{stream}, Linearizable: true}) {
					c.expect("the read", err, nil)
					saved++
				}
				if saved != acknowledged {
					t.Errorf("%s has %d appends, of which %d were acknowledged", stream, saved, acknowledged)
				}
			})
		}
		if change != nil {
			c.user(append([]string{"change", user}, change...)...)
		}
		appending.Wait()
	}
}

func TestAKafkaClientRenewsItsLogin(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	c.expect("the topic", c.produce(c.franzAs("alice"), "a.1", "first"), nil)
	renewing, lapsing, expiry := c.dialKafka(), c.dialKafka(), after(5*time.Second)
	for _, line := range []kafkaLine{renewing, lapsing} {
		if life, err := line.logIn(issuer.token("alice", expiring(expiry))); err != nil || life <= 0 || life > 5*time.Second {
			t.Fatalf("the login lasts %v: %v", life, err)
		}
	}
	time.Sleep(time.Until(expiry.Time()))
	if lapsing.produce("a.1") == nil {
		t.Error("a login outlasted its token")
	}
	c.expect("a renewal after the expiry", errorOf(renewing.logIn(issuer.token("alice"))), nil)
	c.expect("the next produce", renewing.produce("a.1"), nil)
	c.holds("a.1=first a.1=v")

	for what, token := range map[string]string{"another user": issuer.token("admin"), "an old token": issuer.token("alice", expiring(expiry))} {
		line := c.dialKafka()
		localtest.Get(line.logIn(issuer.token("alice")))(t)
		if c.expect(what, errorOf(line.logIn(token)), kerr.SaslAuthenticationFailed); line.produce("a.1") == nil {
			t.Errorf("the connection outlasted a renewal with %s", what)
		}
	}
}

func TestAnotherRightEndsNoConnection(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	c.expect("the topic", c.produce(c.franzAs("admin"), "new.1", "first"), nil)
	token, kafka := issuer.token("alice"), c.dialKafka()
	localtest.Get(kafka.logIn(token))(t)
	native := c.dial(c.Node(1).Config.Addr, socket.Credentials{TLS: c.Admin().TLS, Token: always(token)}, hello(), saving("", 0, "a.1", "v"))
	if result := native.result(); result.Code != wire.OK {
		t.Fatalf("an append got %+v", result)
	}
	c.user("change", "alice", "--append", "a.,shared*,new.")
	c.eventually("the open connections have the right", func() bool {
		socket.Write(native, saving("", 0, "new.1", "v"))
		result, err := native.result(), kafka.produce("new.1")
		if result.ID == 0 || err != nil && !errors.As(err, new(*kerr.Error)) {
			t.Fatalf("a connection ended: %+v, %v", result, err)
		}
		return result.Code == wire.OK && err == nil
	})
}
