package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
)

func TestAFollowFindsAnEdgeThatWasAwayWhenItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		replica := stub(func(request wire.Message) wire.Message {
			status := &wire.Status{ID: request.(*wire.StatusRequest).ID, Node: 1, Members: []wire.Member{{ID: 1, Addr: "stub:1"}}}
			if time.Since(began) > 3*time.Second {
				status.Population, status.Relays = 1, []wire.Member{{ID: wire.FirstEdge, Addr: "edge:1"}}
			}
			return status
		})
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		log := newClient(t, client.Config{Addrs: []string{"stub:1"}, Dial: func(_ context.Context, addr string) (net.Conn, error) {
			if addr == "edge:1" {
				cancel()
				return nil, net.ErrClosed
			}
			near, far := net.Pipe()
			go replica.serve(far)
			return near, nil
		}})
		if _, err := log.Open(ctx, client.Query{Follow: true, Node: int(wire.FirstEdge)}); !errors.Is(err, context.Canceled) {
			t.Errorf("the edge was never dialled: %v", err)
		}
	})
}
