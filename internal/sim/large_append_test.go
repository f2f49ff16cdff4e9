package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// The links are less than half as fast as in the scenario, so one append needs three seconds to cross them.
func largeAppendOnSlowerLinks(t *testing.T) *plan.Plan {
	t.Helper()
	written, err := scenario.Load("large-append-on-slow-links")
	if err != nil {
		t.Fatal(err)
	}
	slower, err := plan.Parse(strings.Replace(written.String(), "all to 1500000", "all to 700000", 1))
	if err != nil {
		t.Fatal(err)
	}
	return slower
}

func TestAnAppendThatTakesSecondsToSendDeposesNobody(t *testing.T) {
	slower := largeAppendOnSlowerLinks(t)
	mustPass(t, sweep.Options{Last: 4, Plan: slower.WithSeed, Workers: 1})
	for _, seed := range []uint64{15, 424} { // In these a proxy gave up the small append while the large one crossed.
		mustPass(t, sweep.Options{First: seed, Last: seed, Plan: slower.WithSeed, Workers: 1})
	}
}

// Every machine has the same link, which all that it sends must share. The throttle only makes the leader's four copies
// advance together, as over TCP. A follower needs to reach just two others, so it must not take that for a better link.
func TestALongAppendDeposesNoLeaderWhoseCopiesShareItsLink(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(`set as in production
set network-bytes-a-second 2800000
set writers 0
set readers 0
set producers 1
set entries-a-second 1
set entries-per-append 3
set entry-bytes 700000
expect 1 appends
throttle leader to 660000 bytes a second
expect no election in 12s`)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, sweep.Options{Last: 4, Plan: written.WithSeed, Workers: 1})
}

// The large append's client has sent it to every node, so each proxy's link to the leader is full of it. About 1 seed in 1,500 shows that.
func TestASmallAppendDoesNotWaitBehindTheRetriesOfALargeOne(t *testing.T) {
	bug := knownbug.Sometimes(t, "H7")
	written := largeAppendOnSlowerLinks(t).WithSeed(1201)
	switch got := sim.Run(written, nil); {
	case got.Failure == nil:
	case got.Failure.Check == failure.Expected && got.Step == 3:
		bug.Errorf("the small append took over 5 s")
		requireNearMiss(t, written, got.Step)
	default:
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}

// loadOnSlowLinks has the followers spare their leader, since no other could do better.
const loadOnSlowLinks = `
set writers 0
set readers 0
set producers 8
set entries-a-second 20
set entries-per-append 1
set entry-bytes 100000
expect 1 appends
throttle all to 400000 bytes a second
`

// Promise 5 may need the rest of its time for a second outsider. The median is about 0.6 s, and was 1.8 s when it was missed.
func TestALeaderIsNotSparedLongAfterTheOtherLinksRecover(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse("set as in production" + loadOnSlowLinks + `
wait 3s
rescue a majority without leader
expect appends to resume`)
	if err != nil {
		t.Fatal(err)
	}
	var took []time.Duration
	for seed := range uint64(9) {
		got := sim.Run(written.WithSeed(seed), nil)
		if got.Failure != nil {
			t.Fatalf("seed %d: %v", seed, got.Failure)
		}
		took = append(took, got.Resumptions...)
	}
	slices.Sort(took)
	if median := took[len(took)/2]; median > 1300*time.Millisecond {
		t.Errorf("appends resumed after %v", took)
	}
}

// The leader hears all but the acknowledgements. Its frames keep arriving, and no other link is faster, so that passes for service.
func TestALeaderOnSlowLinksIsChallengedOnceItCommitsNothing(t *testing.T) {
	t.Parallel()
	missesLastStep(t, knownbug.Sometimes(t, "H7"), 6, failure.Expected, "set as in production\nset seed 20"+loadOnSlowLinks+`
wait 3s
drop Ack from all
expect notice leader.challenged,leader.stuck`)
}

// The first outsider is spared until the next race, and then the two may lead in turn.
func TestAppendsResumeBetweenDistantSitesWhoseLinksWereAllSlow(t *testing.T) {
	t.Parallel()
	passesUnder(t, 6, `
set as in production
set seed 292
set distance 75ms`+loadOnSlowLinks+`
wait 2400ms
rescue a majority without leader
delay outsider-a,outsider-b by 80ms
drop Forwarded from outsider-a,outsider-b
expect appends to resume`)
}
