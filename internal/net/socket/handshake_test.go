package socket

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
)

func TestHandshakesWithSilentNodesHoldUpNoOthers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var dials sync.WaitGroup
	for range 3 * cap(computing) {
		near, far := net.Pipe()
		dials.Go(func() {
			if _, err := handshake(ctx, near, &tls.Config{ServerName: "silent"}); err == nil {
				t.Error("a handshake succeeded with no answer")
			}
		})
		if _, err := far.Read(make([]byte, 1)); err != nil { // Its hello has begun, so it had a token.
			t.Fatal(err)
		}
		go io.Copy(io.Discard, far)
	}
	cancel()
	if dials.Wait(); len(computing) > 0 {
		t.Errorf("%d tokens were never given back", len(computing))
	}
}
