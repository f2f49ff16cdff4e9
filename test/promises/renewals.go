package main

// TLS handshake messages after a login. crypto/tls sends none on request, so it makes only the first handshake here.

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// The types of records and of handshake messages, from RFC 8446.
const (
	recordAlert, recordHandshake, recordData = 21, 22, 23
	clientHello, sessionTicket, keyUpdate    = 1, 4, 24
)

var be = binary.BigEndian

// trafficKeys protect one direction of a connection under TLS_AES_128_GCM_SHA256.
type trafficKeys struct {
	secret, iv []byte
	aead       cipher.AEAD
	records    uint64
}

func expand(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	info := slices.Concat([]byte{0, byte(size), byte(len(label))}, []byte(label), []byte{0})
	key, err := hkdf.Expand(sha256.New, secret, string(info), size)
	must(err)
	return key
}

func keysFrom(secret []byte) *trafficKeys {
	block, err := aes.NewCipher(expand(secret, "key", 16))
	must(err)
	aead, err := cipher.NewGCM(block)
	must(err)
	return &trafficKeys{secret: secret, iv: expand(secret, "iv", 12), aead: aead}
}

func (k *trafficKeys) next() *trafficKeys { return keysFrom(expand(k.secret, "traffic upd", 32)) }

func (k *trafficKeys) nextNonce() []byte {
	nonce := bytes.Clone(k.iv)
	be.PutUint64(nonce[4:], be.Uint64(nonce[4:])^k.records)
	k.records++
	return nonce
}

// rawTLS is a connection whose records are sealed and opened by hand.
type rawTLS struct {
	net.Conn
	in, out *trafficKeys
	unread  []byte
}

// bytewise keeps crypto/tls from reading beyond the handshake.
type bytewise struct{ net.Conn }

func (c bytewise) Read(b []byte) (int, error) { return c.Conn.Read(b[:min(len(b), 1)]) }

func dialRawTLS(addr string, config *tls.Config) *rawTLS {
	conn, err := net.DialTimeout("tcp", addr, 3*time.Second)
	must(err)
	conn.SetDeadline(time.Now().Add(5 * time.Second))
	var secrets strings.Builder
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	config.KeyLogWriter = &secrets
	secured := tls.Client(bytewise{conn}, config)
	must(secured.Handshake())
	if suite := secured.ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
		panic(unstaged("the check cannot speak " + tls.CipherSuiteName(suite)))
	}
	keys := func(side string) *trafficKeys {
		secret, err := hex.DecodeString(regexp.MustCompile(side + `_TRAFFIC_SECRET_0 \S+ (\S+)`).FindStringSubmatch(secrets.String())[1])
		must(err)
		return keysFrom(secret)
	}
	return &rawTLS{Conn: conn, in: keys("SERVER"), out: keys("CLIENT")}
}

func (c *rawTLS) send(kind byte, content []byte) error {
	header := be.AppendUint16([]byte{recordData, 3, 3}, uint16(len(content)+1+c.out.aead.Overhead()))
	sealed := c.out.aead.Seal(nil, c.out.nextNonce(), append(bytes.Clone(content), kind), header)
	_, err := c.Conn.Write(append(header, sealed...))
	return err
}

func (c *rawTLS) Write(b []byte) (int, error) { return len(b), c.send(recordData, b) }

func (c *rawTLS) Read(b []byte) (int, error) {
	for len(c.unread) == 0 {
		header := make([]byte, 5)
		if _, err := io.ReadFull(c.Conn, header); err != nil {
			return 0, err
		}
		sealed := make([]byte, be.Uint16(header[3:]))
		if _, err := io.ReadFull(c.Conn, sealed); err != nil {
			return 0, err
		}
		opened, err := c.in.aead.Open(nil, c.in.nextNonce(), sealed, header)
		if err != nil { // As after an answer to a request for keys that the node sealed and then did not send.
			return 0, err
		}
		opened = bytes.TrimRight(opened, "\x00")
		switch content, kind := opened[:len(opened)-1], opened[len(opened)-1]; {
		case kind == recordAlert:
			return 0, io.EOF
		case kind == recordData:
			c.unread = content
		case content[0] == keyUpdate:
			c.in = c.in.next()
		}
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// renew changes the client's keys. If asks is 1 the node must change its own too.
func (c *rawTLS) renew(asks byte) {
	c.send(recordHandshake, []byte{keyUpdate, 0, 0, 1, asks})
	c.out = c.out.next()
}

// session is a connection that has logged in.
type session struct {
	*rawTLS
	door     string
	node     int
	from, to Time // It was made between these.
	ask      func() error
}

// alive asks twice, since a node may answer a request that arrived together with the offence. Silence is no verdict.
func (s *session) alive() bool {
	for range 2 {
		s.SetDeadline(time.Now().Add(10 * time.Second))
		if err := s.ask(); errors.Is(err, os.ErrDeadlineExceeded) {
			panic(unstaged(fmt.Sprintf("the %s door of node %d neither answered nor hung up", s.door, s.node)))
		} else if err != nil {
			return false
		}
	}
	return true
}

func logIn(c *cluster, door string, n *node) *session {
	s := &session{door: door, node: n.id, from: c.now()}
	switch door {
	case "native":
		s.rawTLS = dialRawTLS(n.native(), c.tls)
		s.ask = nativeLogin(c, s.rawTLS)
	case "kafka":
		s.rawTLS = dialRawTLS(n.kafka(), c.tls)
		s.ask = kafkaLogin(c, s.rawTLS)
	case "http":
		s.rawTLS = dialRawTLS(n.ip+":7160", c.tls)
		s.ask = httpLogin(c, s.rawTLS, n)
	}
	if !s.alive() {
		panic(unstaged(fmt.Sprintf("could not log in at the %s door of node %v", door, n)))
	}
	s.to = c.now()
	return s
}

func nativeLogin(c *cluster, conn io.ReadWriter) (ask func() error) {
	const tagLogin = 24
	version, err := strconv.Atoi(strings.TrimPrefix(protocolOf(c.program), "protocol "))
	must(err)
	conn.Write(framed(slices.Concat([]byte{tagLogin, byte(len(c.user))}, []byte(c.user), []byte{byte(len(c.secret))}, []byte(c.secret))))
	conn.Write(framed([]byte{tagHello, byte(version), 0}))
	return func() error {
		conn.Write(framed([]byte{tagPing, 1, 0, 0, 0}))
		for header := make([]byte, 13); header[12] != tagPong; {
			if _, err := io.ReadFull(conn, header); err != nil {
				return err
			}
			if _, err := io.CopyN(io.Discard, conn, int64(le.Uint32(header))-1); err != nil {
				return err
			}
		}
		return nil
	}
}

func kafkaLogin(c *cluster, conn io.ReadWriter) (ask func() error) {
	// Each of these answers begins with its error code.
	exchange := func(request kmsg.Request) error {
		conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1))
		header := make([]byte, 10)
		if _, err := io.ReadFull(conn, header); err != nil {
			return err
		}
		if code := be.Uint16(header[8:]); code != 0 {
			panic(unstaged(fmt.Sprintf("%s got error %d", kmsg.NameForKey(request.Key()), code)))
		}
		_, err := io.CopyN(io.Discard, conn, int64(be.Uint32(header))-6)
		return err
	}
	must(exchange(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}))
	must(exchange(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00" + c.user + "\x00" + c.secret)}))
	return func() error { return exchange(new(kmsg.ApiVersionsRequest)) }
}

func httpLogin(c *cluster, conn io.ReadWriter, n *node) (ask func() error) {
	answers := bufio.NewReader(conn)
	request, err := http.NewRequest("GET", "https://"+n.ip+":7160/v1/status", nil)
	must(err)
	request.SetBasicAuth(c.user, c.secret)
	return func() error {
		request.Write(conn)
		response, err := http.ReadResponse(answers, request)
		if err != nil {
			return err
		}
		if response.StatusCode != 200 {
			panic(unstaged("the status was refused: " + response.Status))
		}
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
}

// Handshakes is how many late handshake messages of one kind a connection outlived, and how old it then was.
type Handshakes struct {
	Door, What       string
	Node             int
	Renewals         bool // They are changes of keys.
	Outlived         int
	LeastAge, MaxAge Time
}

func (j *judge) handshakes() {
	allowed := func(h Handshakes, age Time) int {
		if !h.Renewals {
			return 0
		}
		return 16 + int(age/time.Minute)
	}
	for _, h := range j.Handshakes {
		j.hold("P66", h.Outlived >= allowed(h, h.LeastAge) && h.Outlived <= allowed(h, h.MaxAge),
			"a connection to the %s door of node %d, %s old, outlived %d %s", h.Door, h.Node, seconds(h.MaxAge), h.Outlived, h.What)
	}
}

func renewUntilClosed(c *cluster, s *session, asks byte) {
	defer s.Close()
	h := Handshakes{Door: s.door, Node: s.node, Renewals: true, LeastAge: c.now() - s.to}
	h.What = []string{"changes of keys that ask for no answer", "requests for new keys"}[asks]
	s.SetDeadline(time.Now().Add(10 * time.Second)) // That of its last request may have passed.
	for s.renew(asks); h.Outlived < 40 && s.alive(); s.renew(asks) {
		h.Outlived++
	}
	h.MaxAge = c.now() - s.from
	c.note("%+v", record(c.History, &c.Handshakes, h))
}

// sendLate sends nothing after the message, which would be an offence of its own in the middle of one.
func sendLate(c *cluster, s *session, what string, message []byte) {
	defer s.Close()
	h := Handshakes{Door: s.door, Node: s.node, What: what}
	s.SetDeadline(time.Now().Add(3 * time.Second))
	must(s.send(recordHandshake, message))
	if _, err := io.Copy(io.Discard, s.Conn); errors.Is(err, os.ErrDeadlineExceeded) {
		h.Outlived = 1
	}
	h.MaxAge = c.now() - s.from
	c.note("%+v", record(c.History, &c.Handshakes, h))
}

func renewals(c *cluster) {
	c.fault("hostile client")
	n := c.ranked()
	var patient []*session
	for _, at := range []*node{n[0], n[1], c.relay()} {
		for _, door := range []string{"native", "kafka", "http"} {
			patient = append(patient, logIn(c, door, at))
			renewUntilClosed(c, logIn(c, door, at), 0)
			renewUntilClosed(c, logIn(c, door, at), 1)
			sendLate(c, logIn(c, door, at), "malformed hello", []byte{clientHello, 0, 0, 2, 3, 3})
			sendLate(c, logIn(c, door, at), "session ticket", []byte{sessionTicket, 0, 0, 14, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 7, 0, 0})
			sendLate(c, logIn(c, door, at), "unfinished message of 60 KiB", append([]byte{clientHello, 0, 240, 0}, plainText[:4096]...))
		}
	}
	for began := c.now(); c.now() < began+time.Minute; c.sleep(2, 2) {
		for _, s := range patient {
			if !s.alive() {
				panic(unstaged("a connection that asked for no keys was closed"))
			}
		}
	}
	for _, s := range patient {
		renewUntilClosed(c, s, 1)
	}
}

func protocolOf(program string) string {
	out, err := exec.Command(program, "version").Output()
	must(err)
	return regexp.MustCompile(`protocol \d+`).FindString(string(out))
}
