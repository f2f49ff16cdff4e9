package test

import (
	"testing"
	"time"

	"tideline/internal/server/fault"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// The benchmark's slow-machine faults must reach a replica's clients. A status request involves no peer, so only that
// can delay it. This asks that answers are slow, which no busy machine can spoil.
func TestASlowMachineIsSlowForItsClients(t *testing.T) {
	const slow = 500 * time.Millisecond
	node := localtest.Start(t, local.Options{Faults: true, SlowNetworks: true}).Nodes()[0]
	timeStatus := func() time.Duration {
		began := time.Now()
		if _, err := node.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
		return time.Since(began)
	}

	if err := node.SlowNetwork(fault.Slowness{Delay: slow}); err != nil {
		t.Fatal(err)
	}
	if took := timeStatus(); took < slow {
		t.Errorf("with a delay of %v, an answer came in %v", slow, took)
	}
	if err := node.SlowNetwork(fault.Slowness{}); err != nil {
		t.Fatal(err)
	}

	feed, err := node.Starve(slow, slow+10*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	defer feed()
	giveUpAt := time.Now().Add(10 * time.Second)
	for timeStatus() < slow/2 {
		if time.Now().After(giveUpAt) {
			t.Fatal("a starved replica answered every request at once")
		}
	}
}
