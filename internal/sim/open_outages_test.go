package sim_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/notice"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// requireNearMiss is the outer bound of a known outage: the step that missed its deadline must be met soon after it.
func requireNearMiss(t *testing.T, written *plan.Plan, step int) {
	t.Helper()
	if got := runWithSlack(written, step); got.Failure != nil {
		t.Errorf("seed %d is worse than the known bug. With slack it ended with %v", written.Seed, got.Failure)
	}
}

// runWithSlack runs a plan as far as a step, whose slack is all the time that it allows, and at least 5 s.
func runWithSlack(written *plan.Plan, step int) *sim.Outcome {
	cut, last, leeway := *written, written.Steps[step], sim.UsualLeeway()
	cut.Steps, leeway.Slack = cut.Steps[:step+1], max(time.Duration(max(last.N, 1))*audit.ResumeWithin, last.Time)
	return sim.RunWith(&cut, nil, leeway)
}

// missesLastStep runs a plan under its first few seeds, and any that it names. Only a failure of this check at the last step is the known bug.
// Which seeds show it moves with every change to the core, so its callers use knownbug.Sometimes.
func missesLastStep(t *testing.T, bug *knownbug.Bug, seeds uint64, check failure.Check, script string) {
	t.Helper()
	written, err := plan.Parse(script)
	if err != nil {
		t.Fatal(err)
	}
	missed, tried := 0, firstSeedsAnd(seeds, written.Seed)
	for _, seed := range tried {
		switch got := sim.Run(written.WithSeed(seed), nil); {
		case got.Failure == nil:
		case got.Failure.Check == check && got.Step == len(written.Steps)-1:
			missed++
			requireNearMiss(t, written.WithSeed(seed), got.Step)
		default:
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
	}
	if missed > 0 {
		bug.Errorf("%d of %d seeds missed %q", missed, len(tried), script[strings.LastIndex(script, "\n")+1:])
	}
}

// passesUnder runs a plan under its first few seeds, and any that it names.
func passesUnder(t *testing.T, seeds uint64, script string) {
	t.Helper()
	written, err := plan.Parse(script)
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range firstSeedsAnd(seeds, written.Seed) {
		if got := sim.Run(written.WithSeed(seed), nil); got.Failure != nil {
			t.Errorf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
	}
}

// firstSeedsAnd adds a seed that is known to show a rare bug. A short run has only seed 0.
func firstSeedsAnd(count, known uint64) (seeds []uint64) {
	if testing.Short() {
		return []uint64{0}
	}
	for seed := range count {
		seeds = append(seeds, seed)
	}
	if known >= count {
		seeds = append(seeds, known)
	}
	return seeds
}

// A client with one append competes with the backlogs of others, and with their retries, for room in full queues.
// The limits are tiny, so that a few writers are an overload.
func lightWriterBesideDisksSlowedBy(delay string) string {
	return `
set readers 0
set writers 8
set burst 8
set value-bytes 570
set frame-bytes 844
set uncommitted-bytes 8192
expect 1 appends
slow the disk of all by ` + delay + `
wait 3s
expect 5 appends`
}

func TestALightWriterIsServedDuringAnOverloadOfQuickerDisks(t *testing.T) {
	t.Parallel()
	passesUnder(t, 6, lightWriterBesideDisksSlowedBy("50ms")) // For each of a commit's three syncs.
}

// The log then saves about three appends a second, for nine writers.
func TestALightWriterIsServedDuringAnOverload(t *testing.T) {
	t.Parallel()
	passesUnder(t, 6, lightWriterBesideDisksSlowedBy("150ms"))
}

// The leader goes on replicating over half as much as before, so its followers may take it for overloaded, and keep it.
func TestALinkThatCarriesMostOfTheLoadHoldsUpNoAppend(t *testing.T) {
	t.Parallel()
	passesUnder(t, 2, `
set as in production
set seed 145
set writers 0
set readers 0
set producers 10
set entries-a-second 2500
set entries-per-append 1
set entry-bytes 600
set sync-time 2ms
expect 1 appends
wait 2s
throttle leader to 1000000 bytes a second
expect 100 percent of appends to take at most 2500ms`)
}

func loadPlan(t *testing.T, name string) *plan.Plan {
	t.Helper()
	script, err := os.ReadFile(filepath.Join("testdata", name+".plan"))
	if err != nil {
		t.Fatal(err)
	}
	written, err := plan.Parse(string(script))
	if err != nil {
		t.Fatal(err)
	}
	return written
}

// replaysMiss runs a shrunken plan under its own seed. A change to the core may hide the miss without curing it.
func replaysMiss(t *testing.T, bug *knownbug.Bug, check failure.Check, name string) {
	t.Helper()
	replaysMissOf(t, bug, check, name, loadPlan(t, name))
}

func replaysMissOf(t *testing.T, bug *knownbug.Bug, check failure.Check, name string, written *plan.Plan) {
	t.Helper()
	switch got := sim.Run(written, nil); {
	case got.Failure == nil:
	case got.Failure.Check == check && got.Step == len(written.Steps)-1:
		bug.Errorf("%s missed %q", name, written.Steps[got.Step])
		requireNearMiss(t, written, got.Step)
	default:
		t.Errorf("%s ended at step %d with %v", name, got.Step, got.Failure)
	}
}

// A slow outsider wins a term. Then the relay must find the next leader, and a new client needs two commits through it.
func TestAppendsResumeThroughARelayBetweenDistantSites(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H7"), failure.Check(audit.Resumes), "relay-between-distant-sites")
}

// A follower that the majority needs is some 300 frames behind. Its usual window holds two.
func TestAFollowerCatchesUpInTimeThroughATinyWindow(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "catch-up-by-repairs")
	// With only that window one seed in seven missed, and which do changes with the core.
	mustPass(t, sweep.Options{First: 1, Last: 24, Plan: written.WithSeed, Workers: 2})
}

// The first of these seeds showed it first. Its follower lacked the bundles too, and waited for them before each repair.
// The second showed what is left, until a change to the core moved that elsewhere.
func TestAFollowerThatLacksTheBundlesCatchesUpInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7027011, 6} {
		mustPass(t, sweep.Options{First: seed, Last: seed, Plan: loadPlan(t, "catch-up-by-repairs").WithSeed, Workers: 1})
	}
}

// Each of these showed its plan's open bug, until a fix or a change to the core moved that elsewhere.
func TestSeedsThatOnceShowedAnOutagePass(t *testing.T) {
	t.Parallel()
	for name, seeds := range map[string][]uint64{
		"gaps-on-every-replica":         {201526, 10},
		"overload-after-an-outage":      {1},
		"proxy-with-a-slow-clock":       {37},
		"relay-between-distant-sites":   {5010654},
		"small-frames-that-need-repair": {897},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				mustPass(t, sweep.Options{First: seed, Last: seed, Plan: loadPlan(t, name).WithSeed, Workers: 1})
			}
		})
	}
}

// The followers keep no bundles, some bundles are forged and the others held up, and only two frames may be in flight.
func TestALogWithATinyWindowKeepsUpThoughItsFramesNeedRepairs(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H47"), failure.Steady, "small-frames-that-need-repair")
}

// Every replica is filling a gap, a frame at a time, and none would reach the group's next read for half a minute.
func TestAGroupReadsOnWhileEveryReplicaFillsAGap(t *testing.T) {
	t.Parallel()
	mustPass(t, sweep.Options{First: 1, Last: 1, Plan: loadPlan(t, "gaps-on-every-replica").WithSeed, Workers: 1})
}

// The window once held the throughput under the least that counted as load, so the leader was blamed for the writers' queue.
// That showed in about one seed in twenty, and in two of the first twenty.
func TestASoundLeaderIsKeptWhenATinyWindowLimitsItsThroughput(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "load-below-the-floor")
	mustPass(t, sweep.Options{First: written.Seed, Last: written.Seed, Plan: written.WithSeed, Workers: 1})
	if !testing.Short() {
		mustPass(t, sweep.Options{Last: 19, Plan: written.WithSeed, Workers: 1})
		mustPass(t, sweep.Options{First: 80, Last: 99, Plan: written.WithSeed, Workers: 1})
	}
}

// The scenario also passes if the leader steps down before any follower has stood, which it does under about one seed in 600.
func TestFollowersStandAgainstALeaderThatCrawls(t *testing.T) {
	t.Parallel()
	written, err := scenario.Load("leader-that-crawls")
	if err != nil {
		t.Fatal(err)
	}
	const seeds, allowed = 20, 1
	unchallenged := 0
	for seed := range uint64(seeds) {
		if sim.Run(written.WithSeed(seed), nil).Notices[notice.LeaderChallenged] == 0 {
			unchallenged++
		}
	}
	if unchallenged > allowed {
		t.Errorf("no follower stood under %d of %d seeds", unchallenged, seeds)
	}
}

// heavyWriterIsDelayed is a plan in which a writer of 500 KB a second finds its way to the same leader longer.
func heavyWriterIsDelayed(steps string) string {
	return `
set as in production
set writers 0
set readers 0
set producers 1
set entries-a-second 500
set entries-per-append 10
set entry-bytes 1000
set blank-entries true
set sync-time 2ms
expect 1 appends
` + steps + `
expect 100 percent of appends to take at most 5s`
}

func TestAHeavyWriterKeepsUpWhenEveryLinkBecomesLong(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"delay 1,2,3,4,5 by 100ms", "delay clients by 200ms"} {
		written, err := plan.Parse(heavyWriterIsDelayed("wait 1s\n" + delay + "\nwait 8s"))
		if err != nil {
			t.Fatal(err)
		}
		if got := sim.Run(written.WithSeed(0), nil); got.Failure != nil {
			t.Errorf("with %q it ended at step %d with %v", delay, got.Step, got.Failure)
		}
	}
}

// All of the delay is at the leader, which says that it is no queue.
func TestAHeavyWriterKeepsUpWhenEveryFollowerBecomesDistant(t *testing.T) {
	t.Parallel()
	passesUnder(t, 1, heavyWriterIsDelayed("hand over to 1\nwait 1s\ndelay 2,3,4,5 by 200ms\nwait 2s"))
}

// The leader's frames in flight take just over 250 ms to commit, which is how long clients wait before they look for another node.
func TestAnOrderlyShutdownMovesOnlyTheLeadersClients(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "H7")
	written, err := scenario.Load("leader-shuts-down")
	if err != nil {
		t.Fatal(err)
	}
	switch got := sim.Run(written.WithSeed(77), nil); {
	case got.Failure == nil:
	case got.Failure.Check == failure.Expected && strings.Contains(written.Steps[got.Step].String(), "moves"):
		bug.Errorf("seed 77 missed %q", written.Steps[got.Step])
		written.Steps[got.Step].N *= 3
		mustPass(t, sweep.Options{First: 77, Last: 77, Plan: written.WithSeed, Workers: 1})
	default:
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}

// The proxy's clock runs at a tenth of the speed, and so do its timeouts.
func TestAClientSoonLeavesAProxyWithASlowClock(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H7"), failure.Steady, "proxy-with-a-slow-clock")
}

// Under this seed the slow clock is the leader's. It gives up its term, and then wins the next one.
func TestALeaderWithASlowClockIsSoonReplaced(t *testing.T) {
	t.Parallel()
	const name = "proxy-with-a-slow-clock"
	replaysMissOf(t, knownbug.Sometimes(t, "H7"), failure.Steady, name, loadPlan(t, name).WithSeed(52))
}

// The limits are tiny, so the backlogs that a run of faults leaves are an overload.
func TestALightWriterIsServedWhileBacklogsDrain(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H7"), failure.Steady, "overload-after-an-outage")
}

// Under this seed the backlogs fill the new leader's queue, and the writer's retries are turned away until 5 s have passed.
func TestAppendsResumeWhileBacklogsDrain(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "H7")
	written := loadPlan(t, "overload-after-an-outage").WithSeed(125)
	switch got := sim.Run(written, nil); {
	case got.Failure == nil:
	case got.Failure.Check == failure.Check(audit.Resumes):
		bug.Errorf("seed 125 missed %q", written.Steps[got.Step])
		requireNearMiss(t, written, got.Step)
	default:
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}

// A flush takes 3.6 s here, and an election needs up to four in a row even if nothing disturbs it.
func TestALeaderIsElectedThoughEverySyncTakesOverASecond(t *testing.T) {
	t.Parallel()
	missesLastStep(t, knownbug.Sometimes(t, "H7"), 5, failure.Expected, `
set append-pause 10ms
expect 20 appends
expect all to be proven
slow the disk of all by 1200ms
cut leader from others
expect a new leader within 15s`)
}

// The read once waited while a look ahead mended every damaged index block from the archive.
func TestAReadIsNotHeldUpByDamageFarAheadOfIt(t *testing.T) {
	t.Parallel()
	passesItsOwnSeed(t, "replay-beside-damaged-index")
}

func passesItsOwnSeed(t *testing.T, name string) {
	t.Helper()
	written := loadPlan(t, name)
	mustPass(t, sweep.Options{First: written.Seed, Last: written.Seed, Plan: written.WithSeed, Workers: 1})
}

// Under this seed one append is lost on its way from a proxy twice in a row, and each loss costs a timeout.
func TestAnAppendIsSavedInTimeThoughItsBundlesAreLost(t *testing.T) {
	t.Parallel()
	const name = "everyone-mediocre"
	written, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	cut := *written.WithSeed(86)
	cut.Steps = cut.Steps[:1+slices.IndexFunc(cut.Steps, func(s plan.Step) bool { return strings.HasSuffix(s.String(), "expect 10 appends") })]
	replaysMissOf(t, knownbug.Sometimes(t, "K61"), failure.Expected, name, &cut)
}

// About one seed in forty misses. These did when the plan was cut down.
func TestKafkaBatchesAreAnsweredAfterAnOverload(t *testing.T) {
	t.Parallel()
	bug, written := knownbug.Sometimes(t, "seeds-170"), loadPlan(t, "kafka-batches-after-an-overload")
	for _, seed := range []uint64{22, 78, 88, 124} {
		switch got := sim.Run(written.WithSeed(seed), nil); {
		case got.Failure == nil:
		case got.Failure.Check == failure.Converges && strings.Contains(got.Failure.Evidence, "has no answer"):
			bug.Errorf("under seed %d a Kafka batch has no answer in time", seed)
		default:
			t.Errorf("seed %d: %v", seed, got.Failure)
		}
	}
}
