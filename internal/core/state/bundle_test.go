package state

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tideline/internal/core/state/spending"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// decideBundle is decide for each of some writes, by way of a bundle.
func (l *leader) decideBundle(writes []wire.Write) (results []wire.Result) {
	var bundle wire.AppendBundle
	bundle.Reset("ann")
	for _, write := range writes {
		bundle.Add(write)
	}
	for len(results) < len(writes) {
		var plan Plan
		next := l.planner.Bundle(&bundle, len(results), true, &plan)
		l.commands, l.entries = append(l.commands, plan.Commands...), l.entries+plan.Entries
		for _, outcome := range plan.Outcomes {
			result := wire.Result{Index: outcome.Index, Offset: outcome.Offset}
			if rare := outcome.Rare; rare != nil && rare.Retry {
				result = l.state.AnswerRetry(&bundle.Write(len(results)).(*wire.AppendRequest).Append)
			} else if rare != nil {
				result = rare.Result
			}
			results = append(results, result)
		}
		if next < len(writes) {
			results = append(results, l.decide(bundle.Write(next)))
		}
	}
	return results
}

// mixedWriter makes mostly plain appends, among all that can make the leader treat one otherwise.
type mixedWriter struct {
	random     *rand.Rand
	sent       map[string]wire.Sequence
	nextOffset func(stream string) wire.Offset
}

func (w *mixedWriter) next(era int) wire.Write {
	random := w.random
	stream, client := fmt.Sprint("s", random.IntN(12)), fmt.Sprint("c", era+random.IntN(6))
	switch random.IntN(150) {
	case 0:
		return &wire.ClientRequest{Action: wire.RetireID, Client: client}
	case 1:
		return &wire.TopicRequest{Name: fmt.Sprint("t", era), Partitions: 2}
	case 2:
		return &wire.TopicRequest{Name: fmt.Sprint("t", era), Partitions: 1, Changes: []wire.SettingChange{{Setting: wire.Setting{Name: "max.message.bytes", Value: "200"}}}}
	}
	if random.IntN(6) == 0 {
		stream = fmt.Sprint("t", era)
	}
	records := make([]wire.Record, 1+random.IntN(3))
	for i := range records {
		records[i] = wire.Record{Value: make([]byte, random.IntN(200)), Time: random.Int64N(1000)}
	}
	if random.IntN(3) == 0 {
		records[0].Key = []byte("key")
	}
	request := &wire.AppendRequest{Append: wire.Append{Owner: "ann", Client: client, Sequence: w.sent[client] + 1, Keep: uint16(random.IntN(9))}}
	request.AddBatch(wire.AddressOf(stream, "", nil), wire.NewBatch(records...))
	switch random.IntN(20) {
	case 0:
		request.Client, request.Sequence = "", 0
	case 1:
		request.Sequence = max(request.Sequence-1, 1)
	case 2:
		request.Sequence++
	case 3:
		request.Conditions = []wire.Condition{{Stream: stream}}
	}
	for random.IntN(4) == 0 {
		request.AddBatch(wire.AddressOf(fmt.Sprint("s", random.IntN(14)), "", nil), wire.NewBatch(records...))
	}
	for _, part := range request.Batches {
		if random.IntN(6) == 0 {
			request.Conditions = append(request.Conditions, wire.Condition{Stream: part.Stream, NextOffset: w.nextOffset(part.Stream) + wire.Offset(random.IntN(5)/4)})
		}
	}
	return request
}

func TestABundleIsDecidedAndAppliedAsItsWritesWouldBeOneByOne(t *testing.T) {
	for seed := range uint64(20) {
		limits := roomyLimits()
		limits.IndexFanout, limits.LoosePointers = 8, 16
		single, bundled := newLeader(t, New(wire.Membership{}), limits), newLeader(t, New(wire.Membership{}), limits)
		bundled.planner.term = drawnTerm
		single.planner.term = drawnTerm
		bundled.state.LimitCaches(int(seed % 4))
		sent := make(map[string]wire.Sequence)
		first := mixedWriter{rand.New(rand.NewPCG(seed, 1)), sent, single.planner.nextOffset}
		second := mixedWriter{rand.New(rand.NewPCG(seed, 1)), sent, single.planner.nextOffset}
		rows := 0
		for round := range 60 {
			bundled.commands = bundled.planner.blocks.Due(1 << 20)
			var writes []wire.Write
			var want []wire.Result
			for range 40 {
				write := first.next(round / 8)
				writes = append(writes, second.next(round/8))
				want = append(want, single.decide(write))
				if request, isAppend := write.(*wire.AppendRequest); isAppend && want[len(want)-1].Code == wire.OK {
					sent[request.Client] = max(sent[request.Client], request.Sequence)
				}
			}
			if got := bundled.decideBundle(writes); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, round %d: the results are\n%+v, want\n%+v", seed, round, got, want)
			}
			frame := bundled.commit()
			if got, want := deliveriesOf(t, frame), deliveriesOf(t, single.commit()); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, round %d: the frame holds\n%v, want\n%v", seed, round, got, want)
			}
			rows += checkOrders(t, bundled.state, frame, "ann")
		}
		if rows < 400 {
			t.Errorf("seed %d: only %d appends were sealed as rows", seed, rows)
		}
	}
}

func deliveriesOf(t *testing.T, frame wire.Frame) (all []wire.Delivery) {
	if err := frame.Batches(func(delivery wire.Delivery) { all = append(all, delivery) }); err != nil {
		t.Fatal(err)
	}
	return all
}

// checkOrders checks the rows of a frame that has just been applied, and the pointers that lead into it. It counts the rows.
func checkOrders(t *testing.T, s *State, frame wire.Frame, owners ...string) (rows int) {
	_ = frame.Stored(func(command wire.Command) {
		if order, isOrder := command.(*wire.Order); isOrder {
			if rows += order.Len(); !order.IsTrue() || !slices.Contains(owners, order.Owner) {
				t.Fatalf("a row does not match its batch, or the owner is %q", order.Owner)
			}
		}
	})
	for _, delivery := range deliveriesOf(t, frame) {
		tree, found := s.Stream(delivery.Stream), false
		for _, pointer := range tree.LoosePointers() {
			found = found || pointer.First() == delivery.Index && index.IsBatch(pointer, pointer.In(frame)) &&
				pointer.End.Time >= delivery.Batch.MaxTime()
		}
		if !found {
			t.Fatalf("no pointer leads to the batch at index %d", delivery.Index)
		}
	}
	return rows
}

// planOne adds a bundle of one append to what the leader will commit.
func (l *leader) planOne(request *wire.AppendRequest, hasRoom bool) Outcome {
	var bundle wire.AppendBundle
	var plan Plan
	bundle.Reset(request.Owner)
	bundle.Add(request)
	l.planner.Bundle(&bundle, 0, hasRoom, &plan)
	l.commands, l.entries = append(l.commands, plan.Commands...), l.entries+plan.Entries
	return plan.Outcomes[0]
}

func leaderWithStream(t *testing.T, stream string) *leader {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo(stream, "", 0, wire.Record{}))
	l.commit()
	return l
}

func TestARowIsRefusedWithoutRoom(t *testing.T) {
	l := leaderWithStream(t, "s")
	if rare := l.planOne(appendTo("s", "", 0, wire.Record{}), false).Rare; rare == nil || rare.Result.Code != wire.DiskFull || l.entries > 0 {
		t.Errorf("the decision is %+v, with %d entries", rare, l.entries)
	}
}

func TestOnlyOneUsersOrdersAreJoinedAndEachUserPaysForItsOwn(t *testing.T) {
	l := leaderWithStream(t, "s")
	for _, user := range []string{"ann", "ann", "bob", "ann"} {
		request := appendTo("s", "", 0, wire.Record{Value: make([]byte, 10_000)})
		request.Owner = user
		l.planOne(request, true)
	}
	var sealed []string
	_ = l.commit().Stored(func(command wire.Command) {
		sealed = append(sealed, fmt.Sprint(command.(*wire.Order).Owner, command.(*wire.Order).Len()))
	})
	ann, bob := l.state.Spending.Of(spending.Spender{User: "ann"}), l.state.Spending.Of(spending.Spender{User: "bob"})
	if fmt.Sprint(sealed) != "[ann2 bob1 ann1]" || ann < 30_000 || bob < 10_000 || bob > 11_000 {
		t.Errorf("the orders are %v, ann has paid %d and bob %d", sealed, ann, bob)
	}
}

func TestOrdersBehindAWideAppendAreAppliedAfterIt(t *testing.T) {
	l := leaderWithStream(t, "s")
	wide := appendTo("s", "", 0, wire.Record{})
	wide.Batches = append(wide.Batches, wire.StreamBatch{Stream: "other", Batch: wire.NewBatch(wire.Record{})})
	l.expect(wire.OK, wide)
	for _, user := range []string{"ann", "bob"} {
		request := appendTo("s", "", 0, wire.Record{Value: []byte(user)})
		request.Owner = user
		l.planOne(request, true)
	}
	header := wire.FrameHeader{Term: drawnTerm, After: l.state.LogID, FirstIndex: l.state.Entries(), Entries: l.entries}
	frame := wire.SealFrame(header, l.commands)
	l.state.BeginApplying(frame, 1, func(string) {})
	for l.state.IsHalfApplied() {
		l.state.ContinueApplying(1, func(string) {})
	}
	if rows := checkOrders(t, l.state, frame, "ann", "bob"); rows != 2 || l.state.Stream("s").End.Offset != 4 {
		t.Errorf("%d rows took the stream to %+v", rows, l.state.Stream("s").End)
	}
}

func TestAFrameIsSettledWhileAWideAppendHasPlacedAStreamThatARefusedRowNamed(t *testing.T) {
	l := leaderWithStream(t, "s")
	l.commands = append(l.commands, &wire.TurnRows{FileBytes: 1 << 20})
	l.commit()
	refused, wide := appendTo("s", "", 0, wire.Record{}), appendTo("s", "", 0, wire.Record{})
	refused.Conditions = []wire.Condition{{Stream: "s", NextOffset: 7}}
	l.planOne(refused, true)
	l.planOne(appendTo("other", "", 0, wire.Record{}), true)
	wide.Batches = append(wide.Batches, wire.StreamBatch{Stream: "other", Batch: wire.NewBatch(wire.Record{})})
	for placement := l.planner.BeginPlacement(wide); len(placement.unplaced) != 1; {
		placement.Continue(1)
	}
	if l.commit(); l.planner.nextOffset("s") != 2 || l.planner.offsets.Newcomers.Len() != 0 {
		t.Errorf("the stream is planned to %d, and %v are yet to arrive", l.planner.nextOffset("s"), l.planner.offsets.Newcomers)
	}
}
