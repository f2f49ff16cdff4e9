package state

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// rescued is the first leader of a cluster that carries on from a state.
func rescued(t testing.TB, from *State) *leader {
	l := newLeader(t, reloaded(t, from), roomyLimits())
	l.commands = []wire.Command{new(wire.Rescued)}
	l.restart()
	return l
}

func TestARescueEndsOpenTransactionsAndEveryEpochOfTheirProducers(t *testing.T) {
	old := withStagedOffset(t)
	old.commit()
	next := rescued(t, old.state)
	lost, lostID := old.initTxn("first"), old.initTxn("second")

	old.leader, lost.leader, lostID.leader = next, next, next
	old.step(wire.NotIssued, wire.CommitTxn)
	next.requireOffset("in", wire.NoOffset)
	next.expect(wire.StaleEpoch, &wire.TxnRequest{Action: wire.InitTxn, TxnRef: old.TxnRef, Timeout: time.Minute})
	next.initTxn("first").step(wire.OK, wire.ExtendTxn)
	next.initTxn("second")
	lost.step(wire.StaleEpoch, wire.ExtendTxn)
	lostID.step(wire.StaleEpoch, wire.ExtendTxn)
}

func TestALostTransactionIsNotToldTheOutcomeOfAnEarlierOne(t *testing.T) {
	c := withStagedOffset(t)
	c.step(wire.OK, wire.CommitTxn)
	c.commit()
	next := rescued(t, c.state)
	c.stageOffset("in", 20)
	c.leader = next
	c.step(wire.StaleEpoch, wire.CommitTxn)
}

// Flink takes an epoch for each transaction, repeats its checkpoint's commits, and passes over one that is fenced.
func TestAfterARescueOnlyACommitThatWasKeptIsCalledFenced(t *testing.T) {
	kept := withStagedOffset(t)
	kept.step(wire.OK, wire.CommitTxn)
	open := kept.initTxn("open")
	open.step(wire.OK, wire.ExtendTxn)
	kept.commit()
	next := rescued(t, rescued(t, kept.state).state)
	for _, c := range []*txnClient{open, kept.initTxn("first"), kept.initTxn("new")} {
		c.leader = next
		c.step(wire.NotIssued, wire.CommitTxn)
		next.initTxn(c.Name)
		c.restart()
		c.step(wire.NotIssued, wire.CommitTxn)
	}
	kept.leader = next
	kept.step(wire.StaleEpoch, wire.CommitTxn)
}

func TestARescuedLogSaysThatAFencedCommitMayHaveBeenKept(t *testing.T) {
	c := halfPublished(t)
	c.leader = rescued(t, c.state)
	c.expect(wire.OK, c.planner.Txns().NextPiece())
	if c.commit(); c.state.Withheld.Any() {
		t.Errorf("after its last piece, the state withholds %+v", c.state.Withheld)
	}
	for action, want := range map[wire.TxnAction]wire.Offset{wire.CommitTxn: wire.MayHaveCommitted, wire.AbortTxn: 0} {
		if got := c.decide(&wire.TxnRequest{Action: action, TxnRef: c.TxnRef}); got.Code != wire.StaleEpoch || got.Offset != want {
			t.Errorf("action %d got %+v", action, got)
		}
	}
}

func TestARescueEndsAGroupsMembersAndKeepsItsOffsets(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("in", 1)
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 4}))
	l.commit()
	withoutRoster := l.state.accounts.Total
	l.expect(wire.OK, &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte{1}}}})
	l.commit()
	next := rescued(t, l.state)
	next.requireOffset("in", 4)
	if view, _ := next.state.GroupAt(0); len(view.Roster) > 0 || next.state.Coordinators.BaseGeneration == 0 || next.state.accounts.Total != withoutRoster {
		t.Errorf("the group is %+v, under %+v, and is charged %v", view, next.state.Coordinators, next.state.accounts.Total)
	}
}

func TestNoGenerationOrErasureOfALostHistoryComesBack(t *testing.T) {
	issue := func(l *leader, name string) (generation, erasure uint64) {
		defer l.commit()
		return uint64(l.expect(wire.OK, &wire.CursorRequest{Action: wire.SetCursor, Cursor: wire.Cursor{Name: name}}).Sequence),
			uint64(l.expect(wire.OK, &wire.TopicRequest{Action: wire.EraseStream, Name: name}).Sequence)
	}
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	_, keptErasure := issue(l, "kept")
	next := rescued(t, l.state)
	lostGeneration, lostErasure := issue(l, "job")
	generation, erasure := issue(next, "job")
	if generation <= lostGeneration {
		t.Errorf("generation %d follows the lost %d", generation, lostGeneration)
	}
	numbers := next.state.ErasureNumbers
	if got := [...]uint64{numbers.Place(keptErasure), numbers.Place(lostErasure), numbers.Place(erasure)}; got != [...]uint64{1, 0, 2} {
		t.Errorf("the kept, the lost and the new erasure have the places %v", got)
	}
}
