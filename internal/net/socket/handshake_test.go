package socket

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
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
