package gate

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"io"
	"log/slog"
	"math/big"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
)

const handshakeRecord, dataRecord = 22, 23

// forger writes the records that crypto/tls would never send, as a client that has been admitted.
type forger struct {
	net.Conn
	secret   []byte
	sequence uint64
}

// startForger also returns how many bytes of data the server has read by the time that the connection ends.
func startForger(t *testing.T) (*forger, <-chan int64) { return startForgerAs(t, "", nil) }

func startForgerAs(t *testing.T, user string, quota *UserQuota) (*forger, <-chan int64) {
	return startForgerAt(t, user, quota, func(server net.Conn) int64 {
		count, _ := io.Copy(io.Discard, server)
		return count
	})
}

// startForgerAt has a door serve the connection. It returns how many bytes it has read.
func startForgerAt(t *testing.T, user string, quota *UserQuota, door func(net.Conn) int64) (*forger, <-chan int64) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	settings := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}}
	server, client := start(Options{Connections: 1, TLS: settings, Users: quota, Log: slog.New(slog.DiscardHandler)})()
	t.Cleanup(func() { client.Close() })
	read := make(chan int64, 1)
	go func() {
		server.(*tls.Conn).Handshake()
		AdmitUser(server, user)
		count := door(server)
		Close(server)
		read <- count
	}()

	var keys bytes.Buffer
	secured := tls.Client(client, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keys})
	expect(t, secured.Handshake() == nil, "the handshake succeeds")
	if secured.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("NOT RUN: this processor has no AES, so TLS chose another cipher")
	}
	go io.Copy(io.Discard, client)
	_, line, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret, _ := hex.DecodeString(strings.Fields(line)[1])
	return &forger{Conn: client, secret: secret}, read
}

// derive is RFC 8446's HKDF-Expand-Label.
func (f *forger) derive(label string, length int) []byte {
	label = "tls13 " + label
	derived, _ := hkdf.Expand(sha256.New, f.secret, string([]byte{0, byte(length), byte(len(label))})+label+"\x00", length)
	return derived
}

func (f *forger) send(kind byte, content []byte) error {
	block, _ := aes.NewCipher(f.derive("key", 16))
	sealer, _ := cipher.NewGCM(block)
	nonce := f.derive("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^f.sequence)
	f.sequence++
	header := binary.BigEndian.AppendUint16([]byte{dataRecord, 3, 3}, uint16(len(content)+1+sealer.Overhead()))
	_, err := f.Write(sealer.Seal(bytes.Clone(header), nonce, append(content, kind), header))
	return err
}

func TestAUserCannotMakeTLSHoldAHandshakeMessage(t *testing.T) {
	f, _ := startForger(t)
	const certificate, piece = 11, 16 << 10
	sent, err := 0, f.send(handshakeRecord, []byte{certificate, 4, 0, 0}) // It announces 256 KiB.
	for ; err == nil && sent < 15*piece; sent += piece {
		err = f.send(handshakeRecord, make([]byte, piece))
	}
	if sent > 2*piece {
		t.Errorf("the server took in %d bytes of it", sent)
	}
}

// net/http reads in the background while it answers, and goes on to the next request though that read has failed.
func TestASessionTicketEndsAConnectionThoughItsDoorReadsAgain(t *testing.T) {
	f, read := startForgerAt(t, "", nil, func(server net.Conn) int64 {
		server.Read(make([]byte, 1))
		count, _ := io.Copy(io.Discard, server)
		return count
	})
	const sessionTicket = 4
	f.send(handshakeRecord, []byte{sessionTicket, 0, 0, 14, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 7, 0, 0})
	f.send(dataRecord, []byte{0})
	f.Close()
	if count := <-read; count != 0 {
		t.Errorf("the door read %d bytes after the ticket", count)
	}
}

// In TLS 1.2 a request to renegotiate draws only a warning, after which crypto/tls writes nothing more either.
func TestEveryAlertButAFarewellEndsAConnection(t *testing.T) {
	const warning, fatal, closeNotify, unexpectedMessage, noRenegotiation = 1, 2, 0, 10, 100
	for alert, ends := range map[[2]byte]bool{
		{}: false, {warning, closeNotify}: false, {fatal, unexpectedMessage}: true, {warning, noRenegotiation}: true,
	} {
		if watch := (tlsWatch{alert: reflect.ValueOf(alert)}); watch.sendsFatalAlert() != ends {
			t.Errorf("the alert %v should end the connection: %t", alert, ends)
		}
	}
}

func TestAUserMayAskForNewKeysOnlyNowAndThen(t *testing.T) {
	f, read := startForger(t)
	for range 1000 {
		const keyUpdate, requested = 24, 1
		f.send(handshakeRecord, []byte{keyUpdate, 0, 0, 1, requested})
		f.secret, f.sequence = f.derive("traffic upd", sha256.Size), 0
		f.send(dataRecord, []byte{0})
	}
	f.Close()
	if updates := <-read; updates < freeKeyUpdates || updates > 2*freeKeyUpdates {
		t.Errorf("the server went on through %d changes of keys", updates)
	}
}

func TestChangesOfKeysAreCountedExactlyWhetherOrNotTheyAskForAnAnswer(t *testing.T) {
	const keyUpdate = 24
	for _, requested := range []byte{0, 1} {
		f, read := startForger(t)
		for range 1000 {
			f.send(handshakeRecord, []byte{keyUpdate, 0, 0, 1, requested})
			f.secret, f.sequence = f.derive("traffic upd", sha256.Size), 0
			f.send(dataRecord, []byte{0})
		}
		f.Close()
		if updates := <-read; updates != freeKeyUpdates {
			t.Errorf("with requested = %d, the server went on through %d changes of keys", requested, updates)
		}
	}
}

func TestTheFirstKeyIsNoChange(t *testing.T) {
	var secret []byte
	watch, secrets := keyWatch{secret: reflect.ValueOf(&secret).Elem()}, make([][32]byte, freeKeyUpdates+2)
	for updates := range secrets {
		secret = secrets[updates][:]
		if churns := watch.churns(time.Now()); churns != (updates > freeKeyUpdates) {
			t.Errorf("after %d changes, churns is %t", updates, churns)
		}
	}
}

func TestAUsersTLSBuffersAreBoundedAndGivenBack(t *testing.T) {
	quota := NewUserQuota(100)
	quota.bufferLimit = 100 << 10
	sends := func(user string, bytes int) bool {
		f, _ := startForgerAs(t, user, quota)
		return f.send(dataRecord, make([]byte, bytes)) == nil && f.send(dataRecord, []byte{0}) == nil
	}
	const large = 16 << 10
	first, ended := startForgerAs(t, "mallory", quota)
	first.send(dataRecord, make([]byte, large))
	for count := 0; sends("mallory", large); count++ {
		expect(t, count < 10, "a user cannot enlarge the buffers of all its connections")
	}
	expect(t, sends("mallory", 100), "its small requests still pass")
	expect(t, sends("alice", large), "another user's large ones do")
	first.Close()
	<-ended
	expect(t, sends("mallory", large), "a closed connection's buffer is given back")
}
