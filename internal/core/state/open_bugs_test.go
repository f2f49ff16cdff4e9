package state

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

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

func TestAnAppendAmongATransactionsPiecesMovesNoPromisedOffset(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("changelog", 1)
	c := l.initTxn("writer")
	c.step(wire.OK, wire.ExtendTxn, "changelog")
	for sequence := range uint32(2) {
		batch := c.batch("changelog", sequence, "staged")
		batch.Rider.Txn.PromisesOffset = true
		l.expect(wire.OK, batch)
	}
	c.step(wire.Busy, wire.CommitTxn)
	l.commit()
	l.expect(wire.OK, l.planner.Txns().NextPiece())
	l.expect(wire.Busy, appendTo("changelog", "", 0, wire.Record{}))
	l.expect(wire.OK, appendTo("another", "", 0, wire.Record{}))
	l.restart()
	l.expect(wire.Busy, appendTo("changelog", "", 0, wire.Record{}))
	l.expect(wire.OK, l.planner.Txns().NextPiece())
	if rival := l.decide(appendTo("changelog", "", 0, wire.Record{})); rival.Code != wire.OK || rival.Offset != 2 {
		t.Errorf("after the last piece another writer got %+v", rival)
	}
}
