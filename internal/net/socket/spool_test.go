package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

// connectedPair returns both ends of a connection, of which the first has a TryWrite where the system allows it.
// That is the accepted end. The other breaks if its bytes go unread for deadAfter, and so must only read.
func connectedPair(t *testing.T) (near, far net.Conn) {
	listener, err := TCP{Direct: true}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err = TCP{}.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	near, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	return near, far
}

// eagerConn always has room for a TryWrite but the first, and its Write waits to be released.
type eagerConn struct {
	net.Conn
	tries    int
	released chan struct{}
	got      []byte
}

func (c *eagerConn) TryWrite(data []byte) int {
	c.tries++
	if c.tries == 1 {
		data = data[:1]
	}
	c.got = append(c.got, data...)
	return len(data)
}

func (c *eagerConn) Write(data []byte) (int, error) {
	<-c.released
	c.got = append(c.got, data...)
	return len(data), nil
}

func TestAWriteNeverOvertakesWhatIsSpooled(t *testing.T) {
	connection := &eagerConn{released: make(chan struct{})}
	spool := NewSpool(connection)
	io.WriteString(spool, "abc")
	io.WriteString(spool, "def")
	if spool.Idle() {
		t.Error("the spool is idle while it keeps bytes")
	}
	close(connection.released)
	spool.Wait()
	io.WriteString(spool, "ghi")
	if got := string(connection.got); got != "abcdefghi" || !spool.Idle() {
		t.Errorf("the connection got %q, and the spool's Idle is %v", got, spool.Idle())
	}
}

// Nothing is read until far more has been written than the kernel holds.
func TestASpoolNeverBlocksAndLosesNothing(t *testing.T) {
	near, far := connectedPair(t)
	sent := make([]byte, 32<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	spool := NewSpool(near)
	for rest := sent; len(rest) > 0; {
		written, err := spool.Write(rest[:min(len(rest), 100_000)])
		if err != nil {
			t.Fatal(err)
		}
		rest = rest[written:]
	}
	go func() {
		spool.Wait()
		spool.Close()
	}()
	got, err := io.ReadAll(far)
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d arrived, or they differ: %v", len(got), len(sent), err)
	}
}

func TestASpoolReportsABrokenConnection(t *testing.T) {
	near, _ := connectedPair(t)
	spool := NewSpool(near)
	near.Close()
	io.WriteString(spool, "lost")
	if spool.Wait() == nil || spool.Idle() {
		t.Error("the failure was not reported")
	}
}
