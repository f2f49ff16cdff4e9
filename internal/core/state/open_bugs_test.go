package state

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

func TestACommitIsNotCalledFailedThoughItsIDHasAnotherProducer(t *testing.T) {
	bug, c := knownbug.Expect(t, "K72"), withStagedOffset(t)
	c.step(wire.OK, wire.CommitTxn)
	c.requireOffset("in", 10)
	retry := &wire.TxnRequest{Action: wire.CommitTxn, TxnRef: c.TxnRef}
	c.expect(wire.OK, retry)

	heir := c.initTxn(c.Name)
	heir.stageOffset("in", 20)
	heir.step(wire.OK, wire.CommitTxn)
	c.commit()
	if got := c.decide(retry); got.Code != wire.OK && got.Code != wire.Unknown {
		bug.Errorf("the retry of a commit that had succeeded got %v", got.Code)
	}
}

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

// The answer to a batch is lost. Its producer raises its epoch, and sends it again as number 0.
func TestARenumberedRetryIsNotSavedTwiceThoughItsUserWasAddedAgain(t *testing.T) {
	bug := knownbug.Expect(t, "t-secure-6")
	first, again := wire.User{Name: "alice"}, wire.User{Name: "alice", AddedAfter: wire.BlockBytes}
	isSavedTwice := func(retrier wire.User) bool {
		l := newLeader(t, New(wire.Membership{}), roomyLimits())
		l.createTopic("t", 1)
		id := uint64(ProducerID(l.openID(first.Owner())))
		try := func(user wire.User, epoch uint16) wire.Write {
			return produceTo("t", user.Owner(), wire.Producer{ID: id, Epoch: epoch}, wire.Record{Value: []byte("once")})
		}
		l.expect(wire.OK, try(first, 0))
		l.commit()
		l.decide(try(retrier, 1))
		l.commit()
		return l.state.Entries() > 1
	}
	if isSavedTwice(first) {
		t.Fatal("it is saved twice even for a user who stayed")
	}
	if isSavedTwice(again) {
		bug.Errorf("the retry was saved again")
	}
}
