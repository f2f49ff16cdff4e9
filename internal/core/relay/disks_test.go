package relay

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// t-secure-5.
func TestARelayVouchesForNoErasureUntilItWouldHaveForgottenItsLastRunsVisitors(t *testing.T) {
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 1)
	relay := f.byID[wire.FirstRelay]
	relay.SetDisk(wire.RelayDisks{Any: true, Wiped: 1})
	for f.now < relay.visitorLife() {
		if f.run(tick); relay.Disks().Wiped+f.nodes[0].Disks().Wiped > 0 {
			t.Fatalf("the erasure is called wiped %v after the relay's start", f.now)
		}
	}
	if f.run(time.Second); f.nodes[0].Disks().Wiped != 1 {
		t.Error("the erasure is never called wiped")
	}
}

func TestTheReplicasNeverLoseSightOfAnUnwipedRelayWhileTheTreeMends(t *testing.T) {
	f := newForest(t, 1)
	f.add(wire.FirstRelay, 200)
	f.run(20 * time.Second)
	var unwiped *plant
	for _, p := range f.nodes[len(f.voters):] {
		if p.SetDisk(wire.RelayDisks{Any: true, Wiped: 1}); unwiped == nil || p.uplink.Depth() > unwiped.uplink.Depth() {
			unwiped = p
		}
	}
	wiped := func() uint64 {
		var sum wire.RelayDisks
		for _, p := range f.nodes[:len(f.voters)] {
			sum = sum.With(p.Disks())
		}
		return sum.Wiped
	}
	unwiped.SetDisk(wire.RelayDisks{Any: true})
	f.run(2 * time.Second)
	for range 3 {
		f.cutPower(func(p *plant) bool { return p.id().IsRelay() && p.id() == unwiped.uplink.Source() })
		for end := f.now + 6*time.Second; f.now < end; {
			if f.run(tick); wiped() > 0 {
				t.Fatalf("at %v the erasure is called wiped", f.now)
			}
		}
	}
	unwiped.SetDisk(wire.RelayDisks{Any: true, Wiped: 1})
	if f.run(10 * time.Second); wiped() != 1 {
		t.Error("the erasure is never called wiped")
	}
}
