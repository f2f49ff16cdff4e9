package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAnErasureWaitsForARelayThatIsOnlySilent(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "t-secure-5")
	const secret = "the secret of customer 17"
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Relays: 1}), t}
	relay := c.Relays()[0]
	hasSecret := func() bool {
		segments := localtest.Get(filepath.Glob(filepath.Join(relay.Config.DataDir, "*.segment")))(t)
		return slices.ContainsFunc(segments, func(path string) bool {
			content, _ := os.ReadFile(path) // It may have just been dropped.
			return bytes.Contains(content, []byte(secret))
		})
	}
	c.command(secret+"\n", "append", "--stream", "s").done()
	eventually(t, "the entry is on the relay's disk", hasSecret)
	must(t, relay.Pause())

	log := c.client(client.Config{Addrs: []string{c.Node(1).Config.Addr}, AvoidRelays: true})
	number, _, err := log.Erase(patient(t), client.Erasure{Name: "s"})
	must(t, err)
	if log.AwaitErasure(patient(t), number, nil) == nil && hasSecret() {
		bug.Errorf("the erasure has ended, and the paused relay still has the bytes")
	}
	must(t, relay.Resume())
	until(t, relay, "has wiped its disk", func(s *wire.Status) bool { return s.Erasures.Wiped > 0 })
	if hasSecret() {
		t.Error("the relay has returned, and keeps the bytes")
	}
}
