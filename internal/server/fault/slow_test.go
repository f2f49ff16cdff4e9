package fault

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run in synctest's virtual time, over pipes.

func slowPipe(injector *Injector) (inside, outside net.Conn) {
	inside, outside = net.Pipe()
	inside, _ = injector.slowDown(inside, nil)
	return inside, outside
}

// transfer sends random bytes in writes of a size, checks that they arrive, and says how long that took.
func transfer(t *testing.T, from, to net.Conn, writes, size int) time.Duration {
	data := make([]byte, writes*size)
	rand.NewChaCha8([32]byte{}).Read(data)
	began := time.Now()
	go func() {
		defer from.Close()
		for at := 0; at < len(data); at += size {
			from.Write(data[at : at+size])
		}
	}()
	if got, _ := io.ReadAll(to); !bytes.Equal(got, data) {
		t.Errorf("%d bytes arrived of %d, or they differ", len(got), len(data))
	}
	return time.Since(began)
}

func TestADelayIsPaidOnceAndNotForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := new(Injector)
		injector.Inject(Set{Slowness: Slowness{Delay: 100 * time.Millisecond}})
		inside, outside := slowPipe(injector)
		if took := transfer(t, inside, outside, 50, 1000); took != 100*time.Millisecond {
			t.Errorf("50 writes took %v to arrive", took)
		}
	})
}

func TestConnectionsShareTheBandwidthInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := new(Injector)
		injector.Inject(Set{Slowness: Slowness{BytesPerSecond: 1e6}})
		began := time.Now()
		var transfers sync.WaitGroup
		for range 3 {
			inside, outside := slowPipe(injector)
			transfers.Go(func() { transfer(t, inside, outside, 10, 100_000) })
		}
		transfers.Wait()
		if took := time.Since(began).Round(100 * time.Millisecond); took != 3*time.Second {
			t.Errorf("3 MB went out at 1 MB/s in %v", took)
		}
		inside, outside := slowPipe(injector)
		if took := transfer(t, outside, inside, 20, 100_000).Round(100 * time.Millisecond); took != 2*time.Second {
			t.Errorf("2 MB came in at 1 MB/s in %v", took)
		}
	})
}

func TestALostPacketOnAQuietConnectionWaitsForTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := new(Injector)
		injector.Inject(Set{Slowness: Slowness{Loss: 1}})
		inside, outside := slowPipe(injector)
		out := transfer(t, inside, outside, 1, 100)
		inside, outside = slowPipe(injector)
		in := transfer(t, outside, inside, 1, 100)
		if min(in, out) < retransmitTimeout {
			t.Errorf("a lost packet took %v to leave, and another %v to arrive", out, in)
		}
	})
}

func TestBytesKeepTheirOrderWhenTheFaultEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := new(Injector)
		injector.Inject(Set{Slowness: Slowness{Delay: time.Second}})
		inside, outside := slowPipe(injector)
		inside.Write([]byte("first, "))
		injector.Inject(Set{})
		go func() {
			inside.Write([]byte("second"))
			inside.Close()
		}()
		if got, _ := io.ReadAll(outside); string(got) != "first, second" {
			t.Errorf("got %q", got)
		}
	})
}
