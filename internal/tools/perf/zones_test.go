package perf_test

import "testing"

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
