package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// appendNumbers appends 1000 entries that are the same in any cluster, but for the one at the odd index.
func (c cluster) appendNumbers(odd int) {
	var records []client.Record
	for index := range 1000 {
		record := client.Record{Stream: "s", Value: fmt.Append(nil, index), Time: time.UnixMilli(1)}
		if index == odd {
			record.Key = []byte{}
		}
		records = append(records, record)
	}
	_, err := c.client(client.Config{}).Append(patient(c.t), records...)
	must(c.t, err)
}

// No fault makes running replicas differ, so this is an operator's doing: a second cluster is founded with the first
// one's ID, and one of its replicas is put at the addresses where clients look for the first's.
func TestVerifyNamesTheFirstEntryThatDiffers(t *testing.T) {
	c := startCluster(t)
	c.appendNumbers(-1)
	verify := func(code int, want string, flags ...string) {
		t.Helper()
		got := run(t, "", append([]string{"verify", "--addr", c.Node(2).Config.Addr, "--timeout", "1m"}, flags...)...)
		if got.fails(code); !strings.Contains(got.out, want) {
			t.Fatalf("want %q, got:\n%s%s", want, got.out, got.errors)
		}
	}
	verify(0, "Replicas 1, 2, 3, 4, 5 agree on entries 0 to 999.")
	verify(3, "", "--entry", "1000")

	real := c.Node(1)
	must(t, real.Stop())
	verify(4, "Replicas 2, 3, 4, 5 agree on entries 0 to 999.\nReplica 1 could not be compared")

	impostor := cluster{localtest.Start(t, local.Options{Replicas: 1, Configure: func(settings *config.Config) {
		settings.Cluster, settings.Addr, settings.HTTP = real.Config.Cluster, real.Config.Addr, real.Config.HTTP
		settings.Members = []config.Member{settings.Member}
	}}), t}
	impostor.appendNumbers(617)
	verify(1, "agree on entries 0 to 616.\nThe first difference is in entry 617:\n"+
		"  one version is held by 1\n  one version is held by 2, 3, 4, 5\n")
	verify(1, "The first difference is in entry 617", "--entry", "617")
	verify(0, "Replicas 1, 2, 3, 4, 5 agree on entry 618.", "--entry", "618")
}

func TestVerifyAsksNoGatewayForALog(t *testing.T) {
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Configure: func(settings *config.Config) {
		if settings.ID.IsRelay() {
			settings.ID, settings.Kafka = wire.FirstGateway, ""
		}
	}}), t}
	c.appendNumbers(-1)
	gateway, err := c.AddRelay()
	must(t, err)
	must(t, gateway.Start())
	until(t, c.Node(1), "lists the gateway", func(s *wire.Status) bool { return len(s.Relays) > 0 })
	run(t, "", "verify", "--addr", c.Node(1).Config.Addr, "--timeout", "1m").done()
}
