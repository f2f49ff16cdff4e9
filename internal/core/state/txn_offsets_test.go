package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func (c *txnClient) stageOffset(topic string, offset int64) {
	c.t.Helper()
	c.step(wire.OK, wire.ExtendTxn)
	request := commitAs("", "g", wire.CommittedOffset{Topic: topic, Offset: offset})
	request.Txn = &wire.GroupTxn{TxnRef: c.TxnRef, Member: 1}
	c.expect(wire.OK, request)
}

// restart goes on from a checkpoint.
func (l *leader) restart() {
	l.commit()
	*l = *newLeader(l.t, reloaded(l.t, l.state), l.planner.limits)
}

func (l *leader) requireOffset(topic string, want int64) {
	l.t.Helper()
	l.commit()
	got := int64(wire.NoOffset)
	for _, offset := range l.state.CommittedOffsets("g") {
		if offset.Topic == topic {
			got = offset.Offset
		}
	}
	if got != want {
		l.t.Errorf("the group's offset in %s is %d, and not %d", topic, got, want)
	}
}

func withStagedOffset(t *testing.T) *txnClient {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("in", 1)
	c := l.initTxn("first")
	c.stageOffset("in", 10)
	return c
}

func TestAStagedOffsetOverridesNoLaterCommitOrDeletion(t *testing.T) {
	for _, later := range []int64{20, 3, wire.NoOffset} {
		c := withStagedOffset(t)
		c.createTopic("other", 1)
		c.stageOffset("other", 7)
		c.restart()
		c.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: later}))
		c.restart()
		c.step(wire.OK, wire.CommitTxn)
		c.requireOffset("in", later)
		c.requireOffset("other", 7)
	}
}

func TestOfTwoTransactionsOffsetsTheOneStagedLaterStands(t *testing.T) {
	for commitsFirst := range 2 {
		first := withStagedOffset(t)
		both := []*txnClient{first, first.initTxn("second")}
		both[1].stageOffset("in", 20)
		both[commitsFirst].step(wire.OK, wire.CommitTxn)
		both[1-commitsFirst].step(wire.OK, wire.CommitTxn)
		first.requireOffset("in", 20)
	}
}

func TestACommitDoesNotBringBackADeletedGroup(t *testing.T) {
	c := withStagedOffset(t)
	c.expect(wire.OK, &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Delete: true}})
	c.step(wire.OK, wire.CommitTxn)
	if c.commit(); c.state.Groups.Get("g") != nil {
		t.Error("the group is back")
	}
}

func TestAnOverriddenOffsetStillAbortsItsTransactionWhenTheInputMoves(t *testing.T) {
	c := withStagedOffset(t)
	c.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 3}))
	holders := wire.Holders{{Topic: "in", Partitions: []wire.Holder{{Member: 2}}}}
	c.expect(wire.OK, &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte{1}}, Txn: &wire.GroupTxn{Holders: holders}}})
	c.step(wire.StaleEpoch, wire.CommitTxn)
}
