package sim_test

import (
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tideline/internal/check/audit"
	"tideline/internal/server/heap"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
	"tideline/internal/sim/trace"
)

// TestMain lets the tests' program be a sweep's worker too, since a process for each run is cheaper than a thread.
func TestMain(m *testing.M) {
	heap.PreferHugePages(sweep.WorkerHeapBytes)
	if !slices.Contains(os.Args, "worker") {
		m.Run()
	} else if err := sweep.Serve(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func mustPass(t *testing.T, options sweep.Options) *sweep.Report {
	t.Helper()
	report := sweep.Run(t.Context(), options)
	if !report.Passed() {
		var text strings.Builder
		report.Write(&text)
		t.Fatal(text.String())
	}
	return report
}

// moreSeeds is for scenarios that show their defect only in some seeds. Each comment says how often that was.
var moreSeeds = map[string]uint64{
	"reverted-before-a-newcomer":   65,  // 6 in 100, by who speaks first.
	"leader-that-crawls":           100, // 1 in 8, by which packets are lost.
	"holder-behind-a-slow-link":    200, // 3 in 200, if the holder does not keep its turn after a short quorum.
	"relays-behind-a-long-queue":   40,  // 3 in 40, if small writes are served in the order that they came.
	"known-committed":              50,  // 8 in 10, if the holder's snapshot lets the others stand.
	"evidence-outlives-its-bearer": 50,  // 9 in 10, likewise.
}

func TestScenarios(t *testing.T) {
	lastSeed := uint64(9)
	if testing.Short() {
		lastSeed = 0
	}
	for _, name := range scenario.Names() {
		t.Run(name, func(t *testing.T) {
			written, err := scenario.Load(name)
			if err != nil {
				t.Fatal(err)
			}
			options := sweep.Options{Last: lastSeed, Plan: written.WithSeed, Arguments: "--scenario " + name + " ", Workers: 1}
			options.Command = []string{os.Args[0], "worker"}
			if seeds, needsMore := moreSeeds[name]; needsMore && !testing.Short() {
				options.Last = seeds - 1
			}
			if written.Traffic.Load.Producers == 0 {
				t.Parallel()
			} else { // These take turns, since a seed needs up to 3 GB.
				options.Last, options.Plan = 0, abridge(t, written).WithSeed
			}
			mustPass(t, options)
			if written.Seed > options.Last { // A shrunken plan names the seed under which it failed.
				options.First, options.Last = written.Seed, written.Seed
				mustPass(t, options)
			}
		})
	}
}

// abridge cuts the ten minutes of catchup to three seconds, which still outrun the cache several times.
func abridge(t *testing.T, fullLoad *plan.Plan) *plan.Plan {
	if testing.Short() {
		t.Skip("a seed at full load takes 20 seconds, and minutes with the race detector")
	}
	brief := strings.NewReplacer("over 10m0s", "over 3s", "lack 90000000", "lack 450000", "lack 89000000", "lack 1")
	abridged, err := plan.Parse(brief.Replace(fullLoad.String()))
	if err != nil {
		t.Fatal(err)
	}
	return abridged
}

// TestSameHashInEveryProcess also shows that the first seeds pass. The children differ from it in how they are
// scheduled, in how often they collect garbage, and as any two processes do, in the order of their maps.
func TestSameHashInEveryProcess(t *testing.T) {
	t.Parallel()
	const childMark = "TIDELINE_SIM_CHILD"
	options := sweep.Options{First: 1, Last: 16, Plan: plan.Draw, Workers: 4}
	if testing.Short() {
		options.Last = 2
	}
	line := fmt.Sprintf("hash %v\n", mustPass(t, options).TraceHash)
	if os.Getenv(childMark) != "" {
		fmt.Print(line)
		return
	}
	for _, settings := range [][]string{{"GOMAXPROCS=1", "GOGC=400"}, {"GOMAXPROCS=7", "GOGC=50"}} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$",
			fmt.Sprintf("-test.short=%t", testing.Short()))
		child.Env = append(append(os.Environ(), settings...), childMark+"=1")
		if out, err := child.CombinedOutput(); err != nil || !strings.Contains(string(out), line) {
			t.Errorf("this process has %sbut with %v: %v\n%s", line, settings, err, out)
		}
	}
}

func TestKafkaClients(t *testing.T) {
	t.Parallel()
	options := sweep.Options{First: 1, Last: 12, Plan: plan.DrawWithKafka, Arguments: "--kafka ", Workers: 4}
	if testing.Short() {
		options.First = options.Last
	}
	if once, again := mustPass(t, options), mustPass(t, options); once.TraceHash != again.TraceHash {
		t.Errorf("the same seeds gave %v and then %v", once.TraceHash, again.TraceHash)
	}
}

func TestRunDependsOnlyOnThePlansText(t *testing.T) {
	t.Parallel()
	drawn := plan.Draw(17)
	parsed, err := plan.Parse(drawn.String())
	if err != nil {
		t.Fatal(err)
	}
	if plain, watched := sim.Run(drawn, nil), sim.Run(parsed, trace.Printer(io.Discard)); plain.Hash != watched.Hash {
		t.Fatalf("the drawn plan gives %x, and its text, with an observer, %x", plain.Hash, watched.Hash)
	}
	if sim.Run(drawn, nil).Hash == sim.Run(drawn.WithSeed(18), nil).Hash {
		t.Fatal("the hash does not depend on the seed")
	}
}

// TestFalseExpectationsFail shows that a plan can go red, in each way that a plan can ask for.
func TestFalseExpectationsFail(t *testing.T) {
	t.Parallel()
	const rollBack = "crash 4,5; expect 1 appends; back up 3; expect 5 appends; crash 1,2; roll back 3; start 3,4,5; "
	for script, want := range map[string]failure.Check{
		"expect no append in 1s":                                                     failure.Expected,
		"crash 1,2,3; expect 1 appends":                                              failure.Expected,
		"expect notice recovery.empty":                                               failure.Expected,
		"crash leader; expect no election in 2s":                                     failure.Expected,
		"expect a new leader within 2s":                                              failure.Expected,
		"heal; expect appends to resume; crash 1,2,3; expect steadiness over 1s":     failure.Steady,
		"wait 3s; heal; slow the disk of leader by 200ms; expect steadiness over 3s": failure.Steady,
		"expect 1 to be lost":                                                        failure.Expected,
		"expect an unconfirmed term":                                                 failure.Expected,
		"expect 1000 entries a second over 1s":                                       failure.Expected,
		"expect 100 entries uncommitted within 1s":                                   failure.Expected,
		"expect 100 entries unacknowledged within 1s":                                failure.Expected,
		"expect leader to have 1000000 bytes unsynced within 1s":                     failure.Expected,
		"expect 1 to lack 100 entries within 1s":                                     failure.Expected,
		"crash 1; expect 1 to hold 1 conflicting entries within 0s":                  failure.Expected,
		"expect leader to deliver 1 late Result within 1s":                           failure.Expected,
		"expect an excused loss":                                                     failure.Expected,
		rollBack + "expect 1 appends":                                                failure.Expected,
		"heal; crash 1,2,3; expect appends to resume":                                failure.Check(audit.Resumes),
		"cut 1 from others; expect 1 appends; expect convergence":                    failure.Converges,
		"hang the disk of 1; expect 1 appends; expect convergence":                   failure.Converges,
		"set may-halt true; wipe 1,2,3; heal; expect convergence":                    failure.Converges,
		"wipe 1,2,3; heal; expect 1 appends; expect no append in 1s":                 failure.Expected,
	} {
		parsed, err := plan.Parse("set strict-recovery false\nexpect 5 appends\n" + strings.ReplaceAll(script, "; ", "\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := sim.Run(parsed, nil); got.Failure == nil || got.Failure.Check != want || got.Step != len(parsed.Steps)-1 {
			t.Errorf("%q ended at step %d with %v, and should break %q at its last", script, got.Step, got.Failure, want)
		}
	}
}

// BenchmarkSeeds measures how many events one core simulates in the ordinary sweep. It goes by the process's processor
// time, the collector's and the kernel's included, so that other work on the machine matters less. Run it with -cpu 1.
func BenchmarkSeeds(b *testing.B) {
	defer sweep.TuneCollector(plan.Draw(1), 1)()
	var seed, events uint64
	before := sweep.ProcessorTime()
	for b.Loop() {
		seed++
		events += sim.Run(plan.Draw(seed), nil).Events
	}
	b.ReportMetric(float64(events)/(sweep.ProcessorTime()-before).Seconds(), "events/core-s")
	b.ReportMetric(float64(events)/float64(seed), "events/seed")
}
