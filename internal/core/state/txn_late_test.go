package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestABatchThatWasHeldUpPastACommitDoesNotJoinTheNextTransaction(t *testing.T) {
	c := withStagedOffset(t)
	c.step(wire.OK, wire.ExtendTxn, "in")
	late := c.batch("in", 0, "its failure was ignored")
	c.step(wire.OK, wire.CommitTxn)
	c.expect(wire.OK, &wire.TxnRequest{Action: wire.ExtendTxn, TxnRef: c.TxnRef, Streams: []string{"in"}, Door: wire.TxnDoor{Node: 1}, MayIgnoreFailures: true})
	c.restart()
	c.expect(wire.Busy, late)
	c.stage(wire.OK, "in", 0, "wanted")
}

func TestOffsetsThatWereHeldUpPastACommitDoNotJoinTheNextTransaction(t *testing.T) {
	c := withStagedOffset(t)
	firstTry := commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 10})
	firstTry.Txn = &wire.GroupTxn{TxnRef: c.TxnRef, Member: 1}
	c.step(wire.OK, wire.CommitTxn)
	c.requireOffset("in", 10)
	c.stageOffset("in", 20)
	c.expect(wire.Busy, firstTry)
	c.step(wire.OK, wire.CommitTxn)
	c.requireOffset("in", 20)
}
