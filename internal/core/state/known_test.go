package state

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// halfPublished has decided to commit two records in pieces, as if they had over 8 MiB, and has published the first.
func halfPublished(t *testing.T) *txnClient {
	c := withStagedOffset(t)
	c.stage(wire.OK, "in", 0, "credit")
	c.stage(wire.OK, "in", 1, "debit")
	c.step(wire.Busy, wire.CommitTxn)
	c.commit()
	c.expect(wire.OK, c.planner.Txns().NextPiece())
	c.commit()
	return c
}

func TestReadersSeeALargeTransactionWholeOrNotAtAll(t *testing.T) {
	bug := knownbug.Expect(t, "K15")
	if halfPublished(t).state.EndOffset("in") == 1 {
		bug.Errorf("the partition ends after one of the transaction's two records")
	}
}

func TestATransactionalProduceIsToldItsTrueOffset(t *testing.T) {
	bug, l := knownbug.Expect(t, "K16"), newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("out", 1)
	c := l.initTxn("writer")
	c.step(wire.OK, wire.ExtendTxn, "out")
	told := l.expect(wire.OK, c.batch("out", 0, "staged")).Offset
	if l.expect(wire.OK, appendTo("out", "", 0, wire.Record{})).Offset == told {
		bug.Errorf("it was told offset %d, which another writer's record then took", told)
	}
}
