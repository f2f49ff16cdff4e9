package main

// Gateways, and clients that are false witnesses.

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tideline/client"
)

// newGateway is not among the cluster's nodes, since those are all expected to serve reads.
func newGateway(c *cluster, i int) *node {
	n := newOutsider(c, firstGatewayID+i, 110+i)
	if c.plan.secure {
		c.mustCommand("add-host", n.ip, "--gateway", "--dir", "setup")
	}
	c.configure(n, "")
	return n
}

// gateways has four, so that every Go client writes through them. More writers can reach nothing else.
func gateways(c *cluster) {
	var g []*node
	var addrs []string
	for i := range 4 {
		g = append(g, newGateway(c, i))
		addrs = append(addrs, g[i].native())
	}
	c.start(g...)
	secret := addUser(c, "clerk", "--append", "s1*")
	confined := func(user, secret string) *client.Client {
		log, err := client.New(client.Config{Addrs: addrs, TLS: c.tls, User: user, Password: secret, TrustRelays: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if !slices.Contains(addrs, addr) {
				return nil, errors.New("only gateways are in reach")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}})
		must(err)
		return log
	}
	writeThrough(c, g, func() *client.Client { return confined(c.user, c.secret) })
	intrudeAt(c, g, secret, confined)

	apartFrom := func(nodes ...*node) func() {
		return c.cut("two-way cut", nodes, between(nodes, c.everyone()), between(c.everyone(), nodes))
	}
	c.inTurn(
		func([]*node) { c.during(c.down(g[:3]...), c.long) },
		func([]*node) { c.during(c.freeze(g[1:3]...), c.long) },
		func([]*node) { c.during(apartFrom(g[2:]...), c.long) },
		func([]*node) { c.during(c.hide(g[0]), c.short) },
		func([]*node) { c.during(c.cut("one-way cut", g[:2], between(c.everyone(), g[:2])), c.short) },
		func(n []*node) { c.during(c.down(n[0], n[1], g[0]), c.long) },
		func(n []*node) { c.during(c.freeze(n[0]), c.long) },
		func(n []*node) { c.during(c.isolate(n[0], n[1]), c.long) },
		func(n []*node) {
			c.clients.burst(func() { c.sleep(0.3, 0.8); c.powerOff(append(n, g...)...) })
			c.start(append(g, n...)...)
			c.long()
		},
	)
}

func writeThrough(c *cluster, g []*node, connect func() *client.Client) {
	c.owedFromNow()
	c.clients.write("confined", 4, func(a *actor) {
		a.owesPromise5("")
		log := connect()
		defer drain(log)
		for a.pace(5) {
			add := a.draw()
			add.Lane = a.name
			a.submit(log, add, 10*time.Second)
		}
	})
	c.clients.write("http-once-gateway", 3, func(a *actor) {
		for web := a.web(); a.pace(10); {
			web.append(pick(a, g), a.draw(), a.fickle())
		}
	})
	c.clients.write("http-gateway", 3, func(a *actor) {
		a.owesPromise5("")
		for web, turn, seq := a.web(), a.dice.IntN(4), uint64(1); a.pace(10); seq++ {
			add := a.draw()
			for add.Client, add.Seq = a.name, seq; web.append(g[turn%len(g)], add, 500*time.Millisecond).Outcome != Saved; turn++ {
				if !a.pace(10) {
					return
				}
			}
		}
	})
}

// intrudeAt tries strangers, and a clerk who may append only to s1.
func intrudeAt(c *cluster, g []*node, secret string, connect func(user, secret string) *client.Client) {
	for _, login := range [][3]string{{"P34", "", ""}, {"P34", "admin", "wrong"}, {"P35", "clerk", secret}} {
		log, web := connect(login[1], login[2]), c.web()
		web.user, web.secret = login[1], login[2]
		c.appendNative(log, c.forbidden(login[0], 10, "s1", "s2"), time.Second)
		log.Close()
		for _, n := range g {
			web.append(n, c.forbidden(login[0], 10, "s1", "s2"), time.Second)
			if login[1] == "clerk" && web.append(n, c.newAppend("clerk", 10, "s1"), 8*time.Second).Outcome != Saved {
				panic(unstaged("clerk could not use its rights at a gateway"))
			}
		}
	}
}

// Tags of docs/formats.md.
const tagHello, tagPing, tagPong, tagCommitted = 1, 5, 6, 65

// tap keeps all that passes on a connection.
type tap struct {
	net.Conn
	mu             sync.Mutex
	sent, received []byte
}

func (t *tap) Write(b []byte) (int, error) {
	t.mu.Lock()
	t.sent = append(t.sent, b...)
	t.mu.Unlock()
	return t.Conn.Write(b)
}

func (t *tap) Read(b []byte) (int, error) {
	n, err := t.Conn.Read(b)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.received = append(t.received, b[:n]...)
	return n, err
}

// lastMessage is the body of the last whole message with this tag, or nil.
func lastMessage(stream []byte, tag byte) (last []byte) {
	for len(stream) > 12 && len(stream) >= 12+int(le.Uint32(stream)) {
		body := stream[12:][:le.Uint32(stream)]
		if stream = stream[12+len(body):]; body[0] == tag {
			last = body
		}
	}
	return last
}

// overhear gets a Go client's greeting, and a true proof.
func overhear(c *cluster) (hello, proof []byte) {
	var taps []*tap
	log, err := client.New(client.Config{Addrs: c.addresses((*node).native), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return record(c.History, &taps, &tap{Conn: conn}), nil
	}})
	must(err)
	for range 10 {
		c.appendNative(log, c.newAppend("probe", 10, "s1"), 8*time.Second)
	}
	log.Close()
	for _, t := range taps {
		if committed := lastMessage(t.received, tagCommitted); committed != nil {
			_, skip := binary.Uvarint(committed[1:])
			return lastMessage(t.sent, tagHello), committed[1+skip:]
		}
	}
	panic(unstaged("a Go client was given no proof"))
}

// forgeries claim that the log is committed far beyond its end. A proof is a term, a position, some history and a MAC.
func forgeries(c *cluster, proof []byte) (forged [][]byte) {
	const macBytes = 16
	cluster, _ := strconv.ParseUint(c.id, 16, 64)
	for _, terms := range []uint64{0, 1000} {
		claim, trueMAC := bytes.Clone(proof[:len(proof)-macBytes]), proof[len(proof)-macBytes:]
		le.PutUint64(claim, le.Uint64(claim)+terms)
		le.PutUint64(claim[8:], le.Uint64(claim[8:])+1000<<32)
		noKey := hmac.New(sha256.New, make([]byte, 16)) // All that an emptied replica has.
		noKey.Write(append(le.AppendUint64(nil, cluster), claim...))
		for _, mac := range [][]byte{trueMAC, make([]byte, macBytes), noKey.Sum(nil)[:macBytes], nil} {
			forged = append(forged, slices.Concat(claim, mac))
		}
	}
	return forged
}

func forgedProofs(c *cluster) {
	hello, proof := overhear(c)
	var answered atomic.Int64
	show := func(n *node, proof []byte) {
		conn, err := net.DialTimeout("tcp", n.native(), 200*time.Millisecond)
		if err != nil {
			return
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(200 * time.Millisecond))
		ping := binary.AppendUvarint([]byte{tagPing, 1, 0, 1}, uint64(len(proof))) // Its ID, Watch and Witness.
		conn.Write(append(framed(hello), framed(append(ping, proof...))...))
		for header := make([]byte, 13); ; io.CopyN(io.Discard, conn, int64(le.Uint32(header))-1) {
			if _, err := io.ReadFull(conn, header); err != nil {
				return
			} else if header[12] == tagPong {
				answered.Add(1)
				return
			}
		}
	}
	c.fault("forged proofs")
	forged := forgeries(c, proof)
	for _, n := range c.everyone() {
		c.clients.write("forger", 1, func(a *actor) {
			for a.pace(10) {
				show(n, pick(a, forged))
			}
		})
	}
	if c.sleep(2, 2); answered.Load() < 20 {
		panic(unstaged("the pings with forged proofs were not answered"))
	}
	c.inTurn(
		func(n []*node) { c.during(c.down(n[0], n[1]), c.long) },
		func(n []*node) { c.powerOff(n...); c.start(n[2:]...); c.long(); c.start(n...) },
		func(n []*node) { c.ruin(wipe, nothing, n[0], n[1], c.relay()); c.during(c.down(n[2], n[3]), c.long) },
	)
}
