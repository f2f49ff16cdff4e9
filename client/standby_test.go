package client_test

import (
	"context"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestStatusListsEveryNamedStandbyAfterADisaster(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1, Relays: 2})
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	open := func(addrs []string) *client.Client {
		log := localtest.Get(client.New(client.Config{Addrs: addrs}))(t)
		t.Cleanup(func() { log.Close() })
		return log
	}
	localtest.Get(open(cluster.Addrs()).Append(ctx, client.Record{Stream: "s"}))(t)
	var addrs []string
	for _, relay := range cluster.Relays() {
		addrs = append(addrs, relay.Config.Addr)
		for status, err := relay.Status(ctx); err != nil || status.Entries == 0; status, err = relay.Status(ctx) {
			localtest.Must(t, ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	cluster.Kill()
	for _, relay := range cluster.Relays() {
		localtest.Must(t, relay.Start())
	}
	// Each has a second to answer, which a busy machine can miss.
	for log, answered := open(addrs), map[int]bool{}; !answered[1001] || !answered[1002]; {
		if ctx.Err() != nil {
			t.Fatalf("only these answered: %v", answered)
		}
		clear(answered)
		status, _ := log.Status(ctx)
		for _, node := range status.Nodes {
			answered[node.ID] = node.Status != nil
		}
	}
}
