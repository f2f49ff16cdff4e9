package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"tideline/client"
)

// slowConn carries about 1 Mbit/s each way.
type slowConn struct{ net.Conn }

const slowStepBytes, slowStepTime = 2500, 20 * time.Millisecond

func (c slowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), slowStepBytes)])
	time.Sleep(slowStepTime * time.Duration(count) / slowStepBytes)
	return count, err
}

func (c slowConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var count int
		count, err = c.Conn.Write(data[written:min(len(data), written+slowStepBytes)])
		written += count
		time.Sleep(slowStepTime * time.Duration(count) / slowStepBytes)
	}
	return written, err
}

// The entry takes 3 s to cross the link, which is longer than the client waits for a silent replica.
func TestALargeEntryCrossesASlowLink(t *testing.T) {
	slowly := client.Config{Addrs: addrs, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn}, err
	}}
	value := make([]byte, 150*slowStepBytes)
	t.Run("append", func(t *testing.T) {
		t.Parallel()
		if _, err := patientClient(t, slowly).Append(t.Context(), client.Record{Stream: "slow-up", Value: value}); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("read", func(t *testing.T) {
		t.Parallel()
		must(patientClient(t, client.Config{Addrs: addrs}).Append(t.Context(), client.Record{Stream: "slow-down", Value: value}))
		query := client.Query{Streams: []string{"slow-down"}, Linearizable: true}
		reader, err := patientClient(t, slowly).Open(t.Context(), query)
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		if entry, err := reader.Next(t.Context()); err != nil || len(entry.Value) != len(value) {
			t.Fatalf("got %d bytes and %v", len(entry.Value), err)
		}
	})
}
