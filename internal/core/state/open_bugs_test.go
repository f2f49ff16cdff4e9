package state

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

func TestABatchThatWasHeldUpPastACommitDoesNotJoinTheNextTransaction(t *testing.T) {
	bug, c := knownbug.Expect(t, "K10b"), withStagedOffset(t)
	c.step(wire.OK, wire.ExtendTxn, "in")
	late := c.batch("in", 0, "its failure was ignored")
	c.step(wire.OK, wire.CommitTxn)
	c.commit()
	c.step(wire.OK, wire.ExtendTxn, "in")
	if c.decide(late).Code == wire.OK {
		bug.Errorf("a batch of one transaction was staged in the next")
	}
}

func TestOffsetsThatWereHeldUpPastACommitDoNotJoinTheNextTransaction(t *testing.T) {
	bug, c := knownbug.Expect(t, "K10b"), withStagedOffset(t)
	firstTry := commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 10})
	firstTry.Txn = &wire.GroupTxn{TxnRef: c.TxnRef, Member: 1}
	c.step(wire.OK, wire.CommitTxn)
	c.requireOffset("in", 10)
	c.stageOffset("in", 20)
	c.decide(firstTry)
	c.step(wire.OK, wire.CommitTxn)
	c.commit()
	if got := c.state.CommittedOffsets("g")[0].Offset; got != 20 {
		bug.Errorf("a transaction committed offset 20, and its group is at %d", got)
	}
}

// After an election kafkajs commits on a new connection, which knows no transaction's number. It does not ask twice.
func TestACommitOnANewConnectionNeedsNoRetry(t *testing.T) {
	bug, c := knownbug.Expect(t, "B24"), withStagedOffset(t)
	c.restart()
	commit := &wire.TxnRequest{Action: wire.CommitTxn, TxnRef: wire.TxnRef{Name: c.Name, Producer: c.Producer}}
	if first := c.decide(commit); first.Code != wire.OK {
		bug.Errorf("the first try got %v", first.Code)
		commit.Number = uint64(first.Sequence)
		c.expect(wire.OK, commit)
	}
	c.requireOffset("in", 10)
}

func TestARetryWithoutIdempotenceIsNotSavedTwice(t *testing.T) {
	bug, l := knownbug.Expect(t, "K25"), newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("t", 1)
	for range 2 { // The first answer is lost.
		try := appendTo("t", "", 0, wire.Record{Value: []byte("once")})
		try.ToTopic = true
		l.decide(try)
		l.commit()
	}
	if saved := l.state.Entries(); saved == 0 {
		t.Fatal("nothing was saved")
	} else if saved > 1 {
		bug.Errorf("one record was saved %d times", saved)
	}
}
