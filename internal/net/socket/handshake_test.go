package socket

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesWithSilentNodesHoldUpNoOthers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var dials sync.WaitGroup
	for i := range 6 * dialling.mostWorking {
		begun := make(chan struct{})
		dial := Credentials{TLS: &tls.Config{ServerName: "silent"}}.Over(func(context.Context, string) (net.Conn, error) {
			close(begun)
			near, far := net.Pipe()
			switch i % 3 { // The node ignores the dial, or the hello, or does not even read that.
			case 0:
				<-ctx.Done()
				return nil, ctx.Err()
			case 1:
				go io.Copy(io.Discard, far)
			}
			return near, nil
		})
		dials.Go(func() {
			if _, err := dial(ctx, ""); err == nil {
				t.Error("a handshake succeeded with no answer")
			}
		})
		<-begun
	}
	cancel()
	dials.Wait()
	dialling.mutex.Lock()
	defer dialling.mutex.Unlock()
	if dialling.working != 0 {
		t.Errorf("%d still count as working", dialling.working)
	}
}

func TestTheNewestHandshakeBeginsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := handshakeLine{mostWorking: 1}
		var begun []int
		for i := range 4 {
			go func() {
				line.enter(t.Context())
				begun = append(begun, i)
			}()
			synctest.Wait()
		}
		for range 3 {
			line.add(-1)
			synctest.Wait()
		}
		if !slices.Equal(begun, []int{0, 3, 2, 1}) {
			t.Errorf("they began in the order %v", begun)
		}
	})
}

// startTLS listens on loopback as the HTTP door does, and returns what a client needs.
func startTLS(t *testing.T, onHello func()) (net.Listener, Credentials) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { raw.Close() })
	secured := tls.NewListener(corkedListener{raw}, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		onHello()
		return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}, nil
	}})
	listener := ForHTTP(secured, func(net.Conn) context.Context { return t.Context() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Write([]byte{0})
			connection.Close()
		}
	}()
	return listener, Credentials{TLS: &tls.Config{InsecureSkipVerify: true}}
}

type corkedListener struct{ net.Listener }

func (l corkedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &Cork{Conn: connection}, err
}

// visit reports whether the connection resumed a session.
func visit(t *testing.T, dial Dialer, listener net.Listener) bool {
	connection, err := dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Error(err)
		return false
	}
	defer connection.Close()
	io.Copy(io.Discard, connection)
	return connection.(*tls.Conn).ConnectionState().DidResume
}

func TestAClientResumesItsSessionAtEachNodeOfAHost(t *testing.T) {
	first, credentials := startTLS(t, func() {})
	second, _ := startTLS(t, func() {})
	dial := credentials.Over(DialTCP)
	for i, listener := range []net.Listener{first, second, first, second} {
		if resumed := visit(t, dial, listener); resumed != (i >= 2) {
			t.Errorf("visit %d resumed: %v", i, resumed)
		}
	}
}

// That is how a program pins a certificate, or follows a list of revoked ones or a replaced authority.
func TestAClientsOwnCheckOfCertificatesJudgesEveryConnection(t *testing.T) {
	listener, credentials := startTLS(t, func() {})
	var verdict error
	credentials.TLS.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error { return verdict }
	dial := credentials.Over(DialTCP)
	visit(t, dial, listener)
	verdict = errors.New("revoked")
	if _, err := dial(t.Context(), listener.Addr().String()); !errors.Is(err, verdict) {
		t.Errorf("a dial to a node whose certificate is no longer trusted gave %v", err)
	}
}

func TestHTTPsHandshakesWaitInALine(t *testing.T) {
	const waiting = 3
	var begun atomic.Int32
	held := make(chan struct{})
	listener, credentials := startTLS(t, func() {
		begun.Add(1)
		<-held
	})
	var visits sync.WaitGroup
	for range acceptingHTTP.mostWorking + waiting {
		visits.Go(func() { visit(t, credentials.Over(DialTCP), listener) })
	}
	inLine := func() int {
		acceptingHTTP.mutex.Lock()
		defer acceptingHTTP.mutex.Unlock()
		return acceptingHTTP.waiting.Len()
	}
	for inLine()+int(begun.Load()) < acceptingHTTP.mostWorking+waiting {
		time.Sleep(time.Millisecond)
	}
	if int(begun.Load()) != acceptingHTTP.mostWorking {
		t.Errorf("%d handshakes are at work", begun.Load())
	}
	close(held)
	visits.Wait()
}
