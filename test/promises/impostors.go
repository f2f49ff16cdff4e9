package main

// What the holder of a relay's key can do at the peer port.

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

func (n *node) peer() string { return n.ip + ":7120" }

func keyOf(n *node) *tls.Config { return keyIn(fmt.Sprint("setup/node-", n.id)) }

func keyIn(path string) *tls.Config {
	pair, err := tls.LoadX509KeyPair(path+".crt", path+".key")
	must(err)
	// The impostor does not care who it speaks to.
	return &tls.Config{Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true}
}

// serve answers TLS connections until it is stopped, and then breaks them.
func serve(listener net.Listener, key *tls.Config, answer func(*tls.Conn)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { raw.Close() })
			go func() {
				defer raw.Close()
				if conn := tls.Server(raw, key); conn.Handshake() == nil {
					answer(conn)
				}
			}()
		}
	}()
	return func() { listener.Close(); cancel() }
}

func pipe(near *tls.Conn, raw net.Conn, key *tls.Config) {
	far := tls.Client(raw, key)
	var copying sync.WaitGroup
	copying.Go(func() { io.Copy(far, near); raw.Close() })
	io.Copy(near, far)
	near.Close()
	copying.Wait()
}

// pose carries a true replica's peer traffic under other keys: one for the connections that it makes, and one for those
// that it takes. So its peers get a replica's genuine messages, and can go only by the certificate.
func pose(c *cluster, n *node, dials, listens *tls.Config) (stop func()) {
	var stops []func()
	keys := map[string]*tls.Config{}
	for _, peer := range without(c.replicas(), n) {
		key := keyOf(peer)
		keys[string(key.Certificates[0].Certificate[0])] = key
		sh("ip -n n%d addr add %s/32 dev lo", n.slot, peer.ip)
		stops = append(stops, serve(listenAt(n.slot, peer.peer()), key, func(conn *tls.Conn) {
			if raw, err := net.DialTimeout("tcp", peer.peer(), time.Second); err == nil {
				pipe(conn, raw, dials)
			}
		}), func() { sh("ip -n n%d addr del %s/32 dev lo", n.slot, peer.ip) })
	}
	return both(append(stops, answerAt(c, n, listens, func(conn *tls.Conn) {
		if key := keys[string(conn.ConnectionState().PeerCertificates[0].Raw)]; key != nil {
			if raw, err := dialFrom(context.Background(), n.slot, n.peer()); err == nil {
				pipe(conn, raw, key)
			}
		}
	}))...)
}

// answerAt takes over a node's address, and answers at its peer port.
func answerAt(c *cluster, n *node, key *tls.Config, answer func(*tls.Conn)) (stop func()) {
	sh("ip addr add %s/32 dev lo", n.ip)
	listener, err := net.Listen("tcp", n.peer())
	must(err)
	return both(serve(listener, key, answer), func() { sh("ip addr del %s/32 dev lo", n.ip) })
}

// superseded is the Result of docs/formats.md which says that the dialler's cluster was given up for dead. It names a leader,
// since a successor without one stops few replicas.
func superseded() []byte {
	const result, code, detail, leader = 7, 22, "an impostor says so", 1
	return framed(slices.Concat([]byte{result, 0, code, 0, 0, 0, 0, 0, 0, byte(len(detail))}, []byte(detail), []byte{leader, 0, 0, 0}))
}

func checksum(b []byte) []byte {
	return le.AppendUint32(nil, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
}

// framed is a message as it goes on the wire.
func framed(body []byte) []byte {
	length := le.AppendUint32(nil, uint32(len(body)))
	return slices.Concat(length, checksum(length), checksum(body), body)
}

func relayKey(c *cluster) {
	defer c.span("void", 0, "")()
	stolen := keyOf(c.relay())
	for _, n := range c.everyone() {
		page := c.forbidden("P39", 10, "s1")
		page.Stamp = 0
		_, value, _ := page.entry(0)
		call := c.call(page, "http", n.id, 0)
		if response, err := c.web().send(c.clients.writing, n, "POST", "/v1/append/s1", value, "Origin", "https://elsewhere.example"); err == nil {
			c.probe("P39", response.StatusCode == 403, "node %v gave another site's page status %d", n, response.StatusCode)
			response.Body.Close()
		}
		c.ended(call)
	}
	// Two replicas are down, so there is a majority only if the third counts.
	needed := func(n []*node, dials, listens *tls.Config, wait func()) {
		c.fault("impostor", n[2])
		c.kill(n[2])
		stop := pose(c, n[2], dials, listens)
		c.start(n[2])
		c.sleep(2, 2)
		c.during(c.down(n[3], n[4]), wait)
		c.during(c.down(n[2]), stop)
	}
	refused := func() { c.powerless("P39", func() { c.sleep(4, 4) }) }
	c.inTurn(
		func(n []*node) { // The control: under its own key it does count.
			needed(n, keyOf(n[2]), keyOf(n[2]), func() {
				if c.web().append(n[0], c.newAppend("probe", 10, "s1"), 8*time.Second).Outcome != Saved {
					panic(unstaged("a replica did not count under its own key"))
				}
			})
		},
		func(n []*node) { needed(n, stolen, keyOf(n[2]), refused) },
		func(n []*node) { needed(n, keyOf(n[2]), stolen, refused) },
	)
	falseSuccessor(c, stolen)
}

// falseSuccessor answers "superseded" under the relay's key, at a dead replica's address and then at the relay's own.
func falseSuccessor(c *cluster, stolen *tls.Config) {
	lie := func(conn *tls.Conn) {
		conn.Read(make([]byte, 4096))
		conn.Write(superseded())
		time.Sleep(200 * time.Millisecond)
	}
	unmoved := func(nodes ...*node) func() {
		return func() {
			c.sleep(4, 4)
			for _, n := range nodes {
				c.probe("P39", n.running(), "node %v stopped at the word of a relay's key: %s", n, lastWords(n.log()))
			}
		}
	}
	n, relay := c.ranked(), c.relay()
	c.fault("impostor", n[1], relay)
	c.kill(n[1])
	c.during(answerAt(c, n[1], stolen, lie), unmoved(without(n, n[1])...))
	c.start(n...)

	// The true relay makes its visits, and leaves its address free.
	c.kill(relay)
	c.configure(relay, c.plan.settings+"\nbind = '127.0.0.2'")
	c.start(relay)
	c.during(serve(listenAt(relay.slot, relay.peer()), stolen, lie), unmoved(n...))
	c.kill(relay)
	c.configure(relay, c.plan.settings)
	c.start(c.everyone()...)
}

func listenAt(slot int, addr string) (listener net.Listener) {
	var err error
	within(slot, func() { listener, err = net.Listen("tcp", addr) })
	must(err)
	return listener
}
