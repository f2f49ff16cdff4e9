package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// mixedProducer makes mostly the produces that their producers' rows expect, among all that can make the leader treat one otherwise.
type mixedProducer struct {
	random *rand.Rand
	next   map[string]wire.Producer // By key.
}

func (w *mixedProducer) write(era int, date int64) wire.Write {
	random := w.random
	topic := fmt.Sprint("t", random.IntN(4))
	switch random.IntN(100) {
	case 0:
		return &wire.TopicRequest{Name: topic, Action: wire.DeleteTopic, Owner: "ann"}
	case 1, 2, 3, 4, 5:
		return &wire.TopicRequest{Name: topic, Partitions: uint32(1 + random.IntN(3)), Owner: "ann"}
	case 6, 7:
		return &wire.ClientRequest{Owner: "ann"}
	}
	stream, id := wire.PartitionStream(topic, random.IntN(2)), uint64(era+random.IntN(3))
	if random.IntN(4) == 0 {
		id = uint64(random.IntN(era + 1)) // It may have been forgotten.
	}
	mark := w.next[producers.Key(id, "ann", stream)]
	switch mark.ID = id; random.IntN(25) {
	case 0:
		mark.Sequence = max(mark.Sequence, 1) - 1
	case 1:
		mark.Sequence++
	case 2:
		mark.Sequence = 0
	case 3:
		mark.Epoch, mark.Sequence = mark.Epoch+1, 0
	case 4:
		mark.ID = 1<<64 - 1 // It is not idempotent.
	}
	if random.IntN(4) == 0 {
		date = random.Int64N(date + 1)
	}
	request := produceTo(stream, "ann", mark, wire.Record{Value: []byte{byte(random.IntN(2))}, Time: date})
	flip := func() bool { return random.IntN(3) == 0 }
	request.RetryHints = wire.RetryHints{
		Established: random.IntN(10) > 0, ConnectedAt: wire.Sequence(random.IntN(3)),
		KeepsTimes: !flip(), OpensAlone: flip(), HeardOpening: flip(), Rebatches: flip(), MayStartAgain: flip(), MayReorder: random.IntN(9) == 0,
	}
	request.Check()
	return request
}

func TestProducesAreDecidedAndAppliedAsRowsAsTheyWouldBeWhole(t *testing.T) {
	for seed := range uint64(30) {
		limits := roomyLimits()
		limits.ClientIdleMillis = 4 * logclock.LongestTick
		if seed%3 == 0 {
			limits.Quotas.Default.StateBytes = 3500
		}
		single, bundled := newLeader(t, New(wire.Membership{}), limits), newLeader(t, New(wire.Membership{}), limits)
		single.planner.term, bundled.planner.term = drawnTerm, drawnTerm
		bundled.state.LimitCaches(int(seed % 4))
		next := make(map[string]wire.Producer)
		first, second := mixedProducer{rand.New(rand.NewPCG(seed, 1)), next}, mixedProducer{rand.New(rand.NewPCG(seed, 1)), next}
		rows := 0
		for round := range 60 {
			for _, l := range []*leader{single, bundled} {
				l.date += logclock.LongestTick
				l.commands = l.planner.shelf.Expiries(1 << 20)
			}
			var writes []wire.Write
			var want []wire.Result
			for range 50 {
				write := first.write(round/8, single.date)
				writes, want = append(writes, second.write(round/8, single.date)), append(want, single.decide(write))
				if request, isAppend := write.(*wire.AppendRequest); isAppend && want[len(want)-1].Code == wire.OK {
					mark, _ := request.Batches[0].Batch.Producer()
					mark.Sequence++
					next[producers.Key(mark.ID, "ann", request.Batches[0].Stream)] = mark
				}
			}
			for i, got := range bundled.decideBundle(writes) {
				if got != want[i] {
					t.Fatalf("seed %d, round %d: write %d got %+v, want %+v", seed, round, i, got, want[i])
				}
			}
			frame := bundled.commit()
			if got, want := deliveriesOf(t, frame), deliveriesOf(t, single.commit()); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, round %d: the frame holds\n%v, want\n%v", seed, round, got, want)
			}
			rows += checkOrders(t, bundled.state, frame, "ann")
			if !bytes.Equal(encodedProducers(bundled.state), encodedProducers(single.state)) || bundled.state.accounts.Total != single.state.accounts.Total {
				t.Fatalf("seed %d, round %d: the producers' rows or their charges differ", seed, round)
			}
			if planner := bundled.planner; planner.producers.HasUnsettled() || planner.budget.Total != (quota.Usage{}) {
				t.Fatalf("seed %d, round %d: the planner keeps what has been applied", seed, round)
			}
		}
		if rows < 200 || bundled.state.Forgotten == 0 {
			t.Errorf("seed %d: %d produces were sealed as rows, and the highest forgotten ID is %d", seed, rows, bundled.state.Forgotten)
		}
	}
}

func encodedProducers(s *State) []byte {
	var c wire.Codec
	c.StartEncoding(nil)
	s.Producers.Freeze().EncodeCanonical(&c)
	return c.Encoded()
}
