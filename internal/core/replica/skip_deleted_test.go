package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAReadThatSkipsDeletedEntriesGetsAllThatIsLeftFromAnyStart(t *testing.T) {
	t.Parallel()
	const rounds = 80
	c := newTrio(t, nil)
	for i := range c.configs {
		c.configs[i].Timing.CleanPause, c.configs[i].Limits.IndexFanout, c.configs[i].Limits.PackBytes = time.Second, 4, wire.BlockBytes
		c.configs[i].Limits.UncommittedBytes = 2 * tinySegment // An erasure seals as many segments as that fills.
	}
	c.retain(12, true, 0, 1, 2)
	c.restart(0, 1, 2)
	grow := func(count int) {
		for range count {
			_, err := c.Write(lockstep.Append("", 0, "even", nil), lockstep.Append("", 0, "odd", nil))
			check(t, err)
		}
		check(t, c.Wait(20*time.Second))
	}
	read := func(request wire.ReadRequest) (indexes []wire.Index) {
		request.SkipRemoved, request.SkipDeleted, request.Credit = true, true, 1<<30
		batches, err := c.ReadWith(c.Members[0], request)
		check(t, err)
		for _, batch := range batches {
			indexes = append(indexes, batch.Index)
		}
		return indexes
	}
	checkReads := func() {
		for _, request := range []wire.ReadRequest{{}, {Filter: wire.Filter{Prefix: "ev"}}, {Streams: []string{"even"}}, {Streams: []string{"even", "odd"}}} {
			request.Origin = wire.FromOldest
			left := read(request)
			if len(left) == 0 || left[0] == 0 {
				t.Fatalf("the rule has left %v", left)
			}
			expect := func(origin wire.Origin, from uint64, index wire.Index) {
				request.Origin, request.From = origin, from
				first, _ := slices.BinarySearch(left, index)
				if got := read(request); !slices.Equal(got, left[first:]) {
					t.Fatalf("%+v gave %v of %v", request, got, left)
				}
			}
			for from := range left[len(left)-1] {
				if expect(wire.FromIndex, uint64(from), from); len(request.Streams) == 1 {
					expect(wire.FromOffset, uint64(from/2), from/2*2)
				}
			}
			if len(request.Streams) < 2 {
				expect(wire.FromTime, 0, 0)
			}
		}
	}
	grow(rounds)
	checkReads()
	c.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.EraseStream, Name: "even", Ranges: wire.OffsetRanges{{From: rounds - 3, Until: rounds - 2}}}
	})
	for range 4 { // The rule goes through the collected part.
		grow(3)
		checkReads()
	}
}
