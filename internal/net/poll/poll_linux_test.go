package poll

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/net/nettest"
)

var group = NewGroup(2)

func pair() (one, other net.Conn, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer listener.Close()
	if one, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	if other, err = listener.Accept(); err != nil {
		return nil, nil, nil, err
	}
	one, other = group.Adopt(one).(*Conn), group.Adopt(other).(*Conn)
	return one, other, func() { one.Close(); other.Close() }, nil
}

func TestConnIsAnOrdinaryConnection(t *testing.T) { nettest.TestConn(t, pair) }

// The far end reads nothing until it has written everything, so the echo's writes must be kept while its reads go on.
func TestLentWorkNeitherBlocksNorLosesBytes(t *testing.T) {
	near, far, stop, err := pair()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	var (
		mutex  sync.Mutex
		unsent []byte
		ended  bool
		duty   = NewDuty()
		buffer = make([]byte, 1000)
	)
	go LendReads(near, func() bool {
		defer duty.Ring()
		mutex.Lock()
		defer mutex.Unlock()
		for {
			count, err := near.Read(buffer)
			if unsent = append(unsent, buffer[:count]...); err != nil {
				ended = !errors.Is(err, ErrWouldBlock)
				return !ended
			}
		}
	})
	go func() {
		defer near.Close()
		duty.Run(near, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			_, err := near.Write(unsent)
			unsent = nil
			return err == nil && !ended
		})
	}()

	sent := make([]byte, 32<<20)
	rand.Read(sent)
	if _, err := far.Write(sent); err != nil {
		t.Fatal(err)
	}
	far.(*Conn).CloseWrite()
	if echoed, err := io.ReadAll(far); err != nil || !bytes.Equal(echoed, sent) {
		t.Fatalf("got %d of %d bytes back, and %v", len(echoed), len(sent), err)
	}
}
