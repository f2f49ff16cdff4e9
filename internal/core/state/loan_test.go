package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"tideline/internal/core/wire"
)

// Each round's frame is applied on another goroutine while the next round is decided, so the race detector sees any memory that they share.
func TestWritesAreDecidedAlikeWhileTheStateIsLent(t *testing.T) {
	for seed := range uint64(8) {
		limits := roomyLimits()
		limits.IndexFanout = 8
		single, lender := newLeader(t, New(wire.Membership{}), limits), newLeader(t, New(wire.Membership{}), limits)
		single.planner.term, lender.planner.term = drawnTerm, drawnTerm
		sent := make(map[string]wire.Sequence)
		first := mixedWriter{rand.New(rand.NewPCG(seed, 1)), sent, single.planner.nextOffset}
		second := mixedWriter{rand.New(rand.NewPCG(seed, 1)), sent, single.planner.nextOffset}
		var loan Loan
		withoutState, packedAhead := 0, 0
		for round := range 300 {
			commands := append(lender.commands, lender.planner.blocks.Due(1<<20)...)
			header := wire.FrameHeader{Term: drawnTerm, After: lender.state.LogID, FirstIndex: lender.state.Entries(), Entries: lender.entries}
			frame := wire.SealFrame(header, commands)
			if got, want := deliveriesOf(t, frame), deliveriesOf(t, single.commit()); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, round %d: the frame holds\n%v, want\n%v", seed, round, got, want)
			}
			lender.commands, lender.entries = nil, 0
			loan.Begin(lender.planner, []wire.Frame{frame}, math.MaxInt)
			var helper sync.WaitGroup
			helper.Go(loan.Run)
			reclaim := sync.OnceFunc(func() {
				helper.Wait()
				if applied, grown := loan.End(); len(applied) != 1 || len(grown) < len(deliveriesOf(t, frame)) {
					t.Fatalf("%d frames were applied, and %d streams grew", len(applied), len(grown))
				}
				packedAhead += len(lender.planner.blocks.Packed)
				for _, command := range commands {
					lender.planner.Settle(command)
				}
			})
			for range 8 {
				write, twin := first.next(round/50), second.next(round/50)
				want, plan := single.decide(write), Plan{}
				if request, isAppend := write.(*wire.AppendRequest); isAppend && want.Code == wire.OK {
					sent[request.Client] = max(sent[request.Client], request.Sequence)
				}
				var got wire.Result
				if lender.state.IsLent() && lender.planner.Familiar(&wire.BundleOf(1, twin).AppendBundle, 0, 1, &plan) == 1 {
					got = wire.Result{Index: plan.Outcomes[0].Index, Offset: plan.Outcomes[0].Offset}
					lender.commands, lender.entries = append(lender.commands, plan.Commands...), lender.entries+plan.Entries
					withoutState++
				} else {
					reclaim()
					got = lender.decideBundle([]wire.Write{twin})[0]
				}
				if got != want {
					t.Fatalf("seed %d, round %d: got %+v, want %+v", seed, round, got, want)
				}
			}
			reclaim()
		}
		if withoutState < 100 || packedAhead < 50 {
			t.Errorf("seed %d: only %d appends were decided without the state, and %d blocks packed ahead", seed, withoutState, packedAhead)
		}
	}
}

func TestAFamiliarStreamTakesNothingOnceItIsClosed(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		t.Run(fmt.Sprint("applied: ", isApplied), func(t *testing.T) {
			l := newLeader(t, New(wire.Membership{}), roomyLimits())
			save := func() wire.Code {
				request := appendTo("parcel", "", 0, wire.Record{})
				request.Owner = "ann"
				return l.decideBundle([]wire.Write{request})[0].Code
			}
			for range 3 {
				save()
				l.commit()
			}
			if l.planner.familiar.streams.Len() != 1 {
				t.Fatal("the stream has not become familiar")
			}
			if l.expect(wire.OK, &wire.TopicRequest{Name: "parcel", Action: wire.CloseStream, Before: 3}); isApplied {
				l.commit()
			}
			if code := save(); code != wire.StreamEnded {
				t.Errorf("an append got %v", code)
			}
		})
	}
}
