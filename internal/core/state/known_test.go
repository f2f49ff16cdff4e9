package state

import (
	"testing"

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
	c := halfPublished(t)
	if c.restart(); c.state.EndOffset("in") != 1 || c.state.Withheld.End("in", 1) != 0 || c.state.Withheld.From("") != 0 {
		t.Errorf("after one of its two records, the state withholds %+v", c.state.Withheld)
	}
	c.expect(wire.OK, c.planner.Txns().NextPiece())
	if c.commit(); c.state.Withheld.Any() {
		t.Errorf("after both, the state withholds %+v", c.state.Withheld)
	}
}

func TestLargeTransactionsArePublishedOneAtATime(t *testing.T) {
	first := halfPublished(t)
	first.createTopic("out", 1)
	second := first.initTxn("a name that sorts first")
	second.stage(wire.OK, "out", 0, "credit")
	second.stage(wire.OK, "out", 1, "debit")
	second.step(wire.Busy, wire.CommitTxn)
	first.restart()
	early := first.state.Txns.Get(second.Name)
	first.expect(wire.NoTxn, wire.NewPiece(second.Name, "", early.Version, early.Unpublished[:1]))
	for _, stream := range []string{"in", "out", "out"} {
		piece := first.planner.Txns().NextPiece()
		if first.expect(wire.OK, piece); piece.Batches[0].Stream != stream {
			t.Fatalf("a piece is for %s, and not for %s", piece.Batches[0].Stream, stream)
		}
		first.commit()
	}
}

func TestATransactionCommitsOnlyAtTheOffsetsThatItWasPromised(t *testing.T) {
	for _, row := range []struct {
		promises, hasRival bool
		want               wire.Code // Busy is the answer once it is decided.
	}{{true, true, wire.Invalid}, {true, false, wire.Busy}, {false, true, wire.Busy}} {
		l := newLeader(t, New(wire.Membership{}), roomyLimits())
		l.createTopic("out", 1)
		c := l.initTxn("writer")
		c.step(wire.OK, wire.ExtendTxn, "out")
		for sequence := range uint32(2) {
			batch := c.batch("out", sequence, "staged")
			batch.Rider.Txn.PromisesOffset = row.promises
			if l.expect(wire.OK, batch); row.hasRival && sequence == 0 { // The second forecast is still right.
				l.expect(wire.OK, appendTo("out", "", 0, wire.Record{}))
			}
		}
		c.restart()
		c.step(row.want, wire.CommitTxn)
	}
}
