package state

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tideline/internal/core/wire"
)

func manyStreamLimits() PlanLimits {
	limits := roomyLimits()
	limits.LoosePointers = 2000
	return limits
}

// round plans index blocks as a replica does, and then one append to these streams. It returns how many blocks there were.
func (l *leader) round(streams ...int) (blocks int) {
	l.commands = l.planner.blocks.Due(1 << 10)
	blocks = len(l.commands)
	request := new(wire.AppendRequest)
	for _, stream := range streams {
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: strconv.Itoa(stream), Batch: wire.NewBatch(wire.Record{})})
	}
	l.expect(wire.OK, request)
	l.commit()
	return blocks
}

// With more streams than loose pointers, there was once a block for most appends, and they came in bursts.
func TestManyQuietStreamsGetFewBlocksAtAnEvenPace(t *testing.T) {
	const streams, rounds, perRound = 4000, 4000, 10
	l, random := newLeader(t, New(wire.Membership{}), manyStreamLimits()), rand.New(rand.NewPCG(1, 1))
	total := 0
	for range rounds {
		var chosen []int
		for range perRound {
			chosen = append(chosen, random.IntN(streams))
		}
		blocks := l.round(chosen...)
		if blocks > perRound {
			t.Fatalf("a round of %d batches had %d blocks", perRound, blocks)
		}
		total += blocks
	}
	if total > rounds*perRound/3 {
		t.Errorf("%d batches had %d blocks", rounds*perRound, total)
	}
}

func TestLargeAppendsCannotOutrunTheIndex(t *testing.T) {
	const streamsPerRound, batchesPerStream = 20, 100 // Just short of a full block, and each stream then falls silent.
	l := newLeader(t, New(wire.Membership{}), manyStreamLimits())
	for round := range 50 {
		var chosen []int
		for i := range streamsPerRound * batchesPerStream {
			chosen = append(chosen, round*streamsPerRound+i%streamsPerRound)
		}
		l.round(chosen...)
		if l.state.Streams.SurplusPointers > 3*l.planner.limits.LoosePointers {
			t.Fatalf("after round %d there are %d surplus pointers", round, l.state.Streams.SurplusPointers)
		}
	}
}
