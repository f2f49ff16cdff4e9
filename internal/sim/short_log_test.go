package sim_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/sim/chance"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// drawAsShipped is the plan of a seed, with retention. In every other seed, some disk is also full while the first faults begin.
func drawAsShipped(seed uint64) *plan.Plan {
	p, random := plan.Draw(seed), chance.New(seed, "as shipped", 0)
	config := &p.Replica
	if config.RetainBytes == 0 {
		config.RetainBytes, config.HasArchive = int64(2*config.Limits.SegmentBytes), true
	}
	if seed%2 == 0 {
		who := chance.Pick(random, plan.Follower, plan.Follower, plan.Leader, plan.All)
		if seed%4 == 0 {
			p.Relays, who = max(p.Relays, 1), "1001"
		}
		fill := plan.Step{Verb: plan.FillDisk, Who: who, For: chance.Scale(random, 500*time.Millisecond, 4*time.Second)}
		first := slices.IndexFunc(p.Steps, func(step plan.Step) bool { return step.Note == "Faults." })
		p.Steps = slices.Insert(p.Steps, first, fill, plan.Step{Verb: plan.Wait, Time: fill.For / 2})
	}
	return p
}

func TestSeedsWithTheHostsCareForRoom(t *testing.T) {
	t.Parallel()
	options := sweep.Options{First: 1, Last: 12, Plan: drawAsShipped, Workers: 4}
	if testing.Short() {
		options.Last = 2
	}
	mustPass(t, options)
}

// The majority needs a follower that lacks most of a cache, in small segments. It took 3 of them for each resend, and over 5 s for all.
func TestAFollowerWithAShortLogCatchesUpInTime(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(`
set as in production
set archive true
set retain-bytes 8388608
set segment-bytes 1048576
set distance 75ms
set round-trip 150ms
set sync-time 6ms
set producers 8
set entries-a-second 20
set entries-per-append 1
set entry-bytes 800000
set blank-entries true
set by-reference true
expect 1 appends
expect all to be proven
hand over to 1
expect 1 to be leader
cut 3 from others
wait 9s
freeze 1,2
rescue a majority without 1,2
expect appends to resume`)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, sweep.Options{First: 1, Last: 1, Plan: written.WithSeed, Workers: 1})
}
