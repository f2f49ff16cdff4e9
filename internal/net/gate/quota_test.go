package gate

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
)

func TestLoginsAndHangUpsThatRaceNeverPassTheQuota(t *testing.T) {
	const quota = 30
	for range 100 {
		arrive := startStreet(Options{Connections: 1000, PerUser: quota, Users: NewUserQuota(1000)})
		var crowd sync.WaitGroup
		var held atomic.Int64
		for number := range 10 * quota {
			client := arrive(netip.MustParseAddr("10.0.0.1"), false)
			t.Cleanup(func() { client.Close() })
			if number%2 == 0 {
				crowd.Go(func() { client.Close() })
				crowd.Go(func() { client.Close() })
			}
			crowd.Go(func() {
				if AdmitUser(client, "ann") == nil && number%2 == 1 {
					held.Add(1)
				}
			})
		}
		if crowd.Wait(); held.Load() == 0 || held.Load() > quota {
			t.Fatalf("the user holds %d connections", held.Load())
		}
	}
}

// stalledWriter returns from a write only once it is closed.
type stalledWriter struct {
	net.Conn
	closed chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	defer func() { <-w.closed }()
	return w.Conn.Write(data)
}

func (w stalledWriter) Close() error {
	close(w.closed)
	return w.Conn.Close()
}

// So a count of the requests that were served can pass the quota. See journal/bugs/writes/K38-a-connection-that-had-gone.md.
func TestAStarvedHTTPClientGivesUpItsPlaceAfterItsAnswer(t *testing.T) {
	type connectionKey struct{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if AdmitUser(r.Context().Value(connectionKey{}).(net.Conn), "ann") != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	closed := make(chan struct{}, 2)
	server.Listener = Guard(server.Listener, Options{Connections: 100, PerUser: 1})
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}
	server.Start()
	defer server.Close()
	for range 2 {
		client := http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			raw, err := net.Dial(network, address)
			return stalledWriter{raw, make(chan struct{})}, err
		}}}
		if response, err := client.Get(server.URL); err != nil || response.StatusCode != http.StatusOK {
			t.Fatal(response, err)
		}
		<-closed
	}
}
