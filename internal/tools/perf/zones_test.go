package perf_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
)

const zonedLoad = "seconds = 2\nwarmup_seconds = 2\n[streams]\ncount = 10\n[[producers]]\ncount = 30\nrate = 1000\nsizes = [[20000, 1]]\n" +
	"[[consumers]]\ncount = 60\nstreams = 1\n"

func TestEachByteEntersAZoneOnce(t *testing.T) {
	t.Parallel()
	run := options(t, parse(t, zonedLoad), 6, "zones")
	run.Zones = true
	within(t, "the bytes across zones for each appended", passes(t, run).Simulated.AcrossSitesMBPerS/20, 2, 2.5)
}

// One connection carries 12 MB/s there, and the log is 20.
func TestADistantRelayKeepsUpWhereOneConnectionCannotCarryTheLog(t *testing.T) {
	t.Parallel()
	run := options(t, parse(t, zonedLoad), 0, "zones", "network.window_kib=1024")
	run.Zones, run.Standbys = true, 2
	result := passes(t, run).Simulated
	within(t, "the standby's lag in seconds", result.StandbyLag, 0.04, 0.5)
	within(t, "the copies of the log that it is sent", result.ToStandbyMBPerS/20, 0.9, 1.2)
}

func TestSmallAppendsEnterAZoneOnceToo(t *testing.T) {
	t.Parallel()
	const load = "seconds = 0.3\nwarmup_seconds = 1.2\nstreams = { count = 100 }\nproducers = [{ count = 60, rate = 20000 }]\n"
	run := options(t, parse(t, load), 0, "zones")
	run.Zones, run.Gateways = true, 6
	within(t, "the bytes across zones for each appended", passes(t, run).Simulated.AcrossSitesMBPerS/20.48, 2, 3)
}

// loseZoneOf cuts off the leader's zone. The clients are all in the first, with voter 1.
func loseZoneOf(t *testing.T, leader wire.NodeID) report.Fault {
	const load = `
seconds = 2
warmup_seconds = 3
streams = { count = 10 }
producers = [{ count = 10, rate = 300 }]
consumers = [{ count = 30, streams = 1 }]
faults = [{ at_s = 0.5, do = 'isolate', target = 'leaders_zone' }]
`
	run := options(t, parse(t, load), 6, "zones", "machines.load_machines=1")
	run.Zones, run.Gateways, run.Edges = true, 6, 12
	run.Leader = leader
	return passes(t, run).Faults[0]
}

// They lose their gateways, relays and edges with it.
func TestClientsWhoseOwnZoneIsLostWithTheLeaderPauseForLittleMoreThanAnElection(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "E10")
	fault := loseZoneOf(t, 1)
	if max(fault.ProducerPause, fault.ConsumerPause) > 800 {
		bug.Errorf("producers paused for %v, and consumers for %v", fault.ProducerPause, fault.ConsumerPause)
	}
	within(t, "the producers' pause", fault.ProducerPause, 400, 1600)
	within(t, "the consumers' pause", fault.ConsumerPause, 400, 3000)
}

func TestTheLossOfTheLeadersZonePausesTheOthersForLittleMoreThanAnElection(t *testing.T) {
	t.Parallel()
	for _, leader := range []wire.NodeID{2, 3} {
		fault := loseZoneOf(t, leader)
		within(t, "the producers' pause", fault.ProducerPause, 400, 800)
		within(t, "the consumers' pause", fault.ConsumerPause, 400, 800)
	}
}
