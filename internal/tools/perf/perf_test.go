package perf_test

import (
	"bytes"
	"testing"

	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf"
)

// All times here are virtual, so the figures are the same on every computer. They hold for any design of the write
// path: each follows from the profile by arithmetic.

func options(t testing.TB, w *workload.Workload, relays int, profileName string, settings ...string) perf.Options {
	t.Helper()
	profile, err := perf.LoadProfile(profileName, settings...)
	if err != nil {
		t.Fatal(err)
	}
	return perf.Options{Workload: w, Profile: profile, ProfileName: profileName, Relays: relays, Seed: 1}
}

func passes(t testing.TB, options perf.Options) *report.Report {
	t.Helper()
	result := perf.Run(t.Context(), options)
	var text bytes.Buffer
	if err := result.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	t.Log(text.String())
	if !result.AuditOK || result.Audit.Copies != 5 || result.Audit.Saved == 0 {
		t.Fatalf("the audit did not pass, or had nothing to check: %s", result.Failure())
	}
	for _, f := range result.Faults {
		if f.Failure != "" || len(f.Replicas) == 0 {
			t.Errorf("the fault %s did not happen: %s", f.Do, f.Failure)
		}
	}
	return result
}

func parse(t testing.TB, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func load(t testing.TB, path string) *workload.Workload {
	t.Helper()
	w, err := workload.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func within[T ~float64](t *testing.T, what string, got, least, most T) {
	t.Helper()
	if !(least <= got && got <= most) {
		t.Errorf("%s is %v, and should be from %v to %v", what, got, least, most)
	}
}

// oneMoreSync is what a rack's commits lose, in milliseconds, when not every voter keeps up.
const oneMoreSync = 2.5

const loneClient = "seconds = 2\nwarmup_seconds = 1\n[[producers]]\ncount = 1\n"

// An append needs a round trip between voters and one sync. Where some voters are far away, two syncs on the nearer ones are quicker.
func TestALoneClientWaitsForTheNetworkAndTheDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		profile     string
		settings    []string
		least, most score.Milliseconds
	}{
		{"rack", nil, 2.2, 3},
		{"rack", []string{"disk.sync_ms=20"}, 20.2, 21},
		{"rack", []string{"network.round_trip_ms=10"}, 22, 44},
		{"zones", nil, 2.7, 9},
		{"regions", nil, 71, 284},
		{"vms", nil, 3.4, 12},
	} {
		result := passes(t, options(t, parse(t, loneClient), 0, test.profile, test.settings...))
		within(t, "the median on "+test.profile, result.Appends.P50, test.least, test.most)
	}
}

// Whichever resource is scarce sets the rate, and the report shows which it was.
func TestTheScarceResourceSetsTheRate(t *testing.T) {
	t.Parallel()
	// The writers take over a second to settle on their routes, and until then no one resource is full.
	const flood = "seconds = 1\nwarmup_seconds = 2\n[[producers]]\ncount = 20\nin_flight = 25\n"
	for _, test := range []struct {
		setting string
		ceiling float64 // Every append must pass once through that resource, on three of the five voters at least.
		busy    func(report.Usage) float64
	}{
		{"disk.mb_s=10", 10e3 * 5 / 3, func(u report.Usage) float64 { return u.DiskBusy }},
		{"network.link_mb_s=10", 10e3 * 5 / 3, func(u report.Usage) float64 { return u.LinkBusy }},
		{"network.stack_mb_s=20", 20e3 * 5 / 3, func(u report.Usage) float64 { return u.StackBusy }},
		{"processor.order_us=100", 10e3, func(u report.Usage) float64 { return u.ThreadBusy }},
	} {
		t.Run(test.setting, func(t *testing.T) {
			result := passes(t, options(t, parse(t, flood), 0, "rack", test.setting))
			within(t, "the rate", result.EntriesPerSecond, test.ceiling/10, test.ceiling*1.05)
			var busiest float64
			for _, usage := range result.Simulated.Nodes {
				busiest = max(busiest, test.busy(usage))
			}
			within(t, "the use of that resource", busiest, 0.8, 1)
		})
	}
}

// With every voter slow there is no way round, so each fault must show in full.
func TestSlowMachinesAreSlow(t *testing.T) {
	t.Parallel()
	const steady = "seconds = 5\nwarmup_seconds = 1\n[[producers]]\ncount = 10\nrate = 500\n[[faults]]\nat_s = 2\ntarget = 'all'\n"
	for fault, least := range map[string]score.Milliseconds{
		"do = 'slow_network'\ndelay_ms = 30":    90, // To the followers, back to the leader, and to the client.
		"do = 'slow_network'\nloss_percent = 5": 15,
		"do = 'slow_network'\nmbit_s = 4":       100,
		"do = 'slow_cpu'\ncpu_percent = 50":     45,
		"do = 'slow_disk'\nfsync_ms = 50":       52,
	} {
		t.Run(fault, func(t *testing.T) {
			result := passes(t, options(t, parse(t, steady+fault), 0, "rack"))
			within(t, "the p99 before the fault", result.UsualP99, 2, 4)
			within(t, "the p99 during it", result.Faults[0].SlowAppendP99, least, score.Infinite)
		})
	}
}

// These are the files with which package bench tests itself on real processes.
func TestEveryKeyOfAWorkload(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"every-client", "every-fault", "slow-machines"} {
		t.Run(name, func(t *testing.T) {
			result := passes(t, options(t, load(t, "../bench/testdata/"+name+".toml"), 2, "rack"))
			if result.Audit.Deliveries == 0 || result.Audit.Linearizable == 0 {
				t.Errorf("the audit had no reads to check: %+v", result.Audit)
			}
			if result.Appends.Never+result.Deliveries.Never > 0 {
				t.Errorf("%d appends and %d deliveries never finished", result.Appends.Never, result.Deliveries.Never)
			}
		})
	}
}

func TestASeedGivesTheSameFigures(t *testing.T) {
	t.Parallel()
	figures := func(seed uint64) []byte {
		run := options(t, load(t, "../bench/testdata/slow-machines.toml"), 2, "vms")
		run.Seed = seed
		result := passes(t, run)
		result.Seed = 0
		var text bytes.Buffer
		if err := result.WriteJSON(&text); err != nil {
			t.Fatal(err)
		}
		return text.Bytes()
	}
	first := figures(1)
	if !bytes.Equal(first, figures(1)) {
		t.Error("one seed gave two reports")
	}
	if bytes.Equal(first, figures(2)) {
		t.Error("two seeds gave one report")
	}
}

func TestProfilesAreChecked(t *testing.T) {
	t.Parallel()
	for _, name := range perf.ProfileNames() {
		if profile, err := perf.LoadProfile(name); err != nil || profile.About == "" {
			t.Errorf("the profile %s does not load, or does not say what it is: %v", name, err)
		}
	}
	for _, setting := range []string{"disk.synk_ms=1", "disk.sync_ms=-1", "disk.sync_ms=nan", "machines.sites=0", "network.mtu=0"} {
		if _, err := perf.LoadProfile("rack", setting); err == nil {
			t.Errorf("%s was accepted", setting)
		}
	}
}

// BenchmarkHarrowgate is for profiling the simulator itself.
func BenchmarkHarrowgate(b *testing.B) {
	w := load(b, "../../../workloads/harrowgate.toml")
	w.Warmup = 0
	w.SetSeconds(2)
	for b.Loop() {
		passes(b, options(b, w, 8, "rack"))
	}
}
