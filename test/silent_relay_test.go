package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAnErasureWaitsForARelayThatIsOnlySilent(t *testing.T) {
	t.Parallel()
	const secret = "the secret of customer 17"
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Relays: 2}), t}
	paused, retired := c.Relays()[0], c.Relays()[1]
	hasSecret := func(relay *local.Node) bool {
		segments := localtest.Get(filepath.Glob(filepath.Join(relay.Config.DataDir, "*.segment")))(t)
		return slices.ContainsFunc(segments, func(path string) bool {
			content, _ := os.ReadFile(path) // It may have just been dropped.
			return bytes.Contains(content, []byte(secret))
		})
	}
	c.command(secret+"\n", "append", "--stream", "s").done()
	eventually(t, "the entry is on the relays' disks", func() bool { return hasSecret(paused) && hasSecret(retired) })
	must(t, paused.Pause())
	retired.Kill()

	log := c.client(client.Config{Addrs: []string{c.Node(1).Config.Addr}, AvoidRelays: true})
	number, _, err := log.Erase(patient(t), client.Erasure{Name: "s"})
	must(t, err)
	waitsFor := func(relays ...wire.NodeID) {
		ctx, cancel := context.WithCancel(patient(t))
		defer cancel()
		want := fmt.Sprint("the silent relays ", relays)
		err := log.AwaitErasure(ctx, number, func(awaited string) {
			if strings.HasPrefix(awaited, want) {
				cancel()
			}
		})
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("it should wait for %s, and got %v", want, err)
		}
	}
	waitsFor(wire.FirstRelay, wire.FirstRelay+1)
	c.Node(1).Kill() // The log records them, and not only its memory.
	must(t, c.Node(1).Start())
	c.command("", "member", "remove", fmt.Sprint(wire.FirstRelay+1)).done()
	waitsFor(wire.FirstRelay)
	must(t, paused.Resume())
	if must(t, log.AwaitErasure(patient(t), number, nil)); hasSecret(paused) {
		t.Error("the erasure has ended, and the relay keeps the bytes")
	}
}
