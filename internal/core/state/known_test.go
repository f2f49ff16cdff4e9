package state

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

func TestAUserAtItsQuotaAppendsToEachPartitionOfItsTopic(t *testing.T) {
	bug, l := knownbug.Expect(t, "access-7"), limited(t, Quotas{Default: Quota{Streams: 2}})
	l.expect(wire.OK, &wire.TopicRequest{Owner: "ann", Name: "t", Partitions: 2})
	l.decide(appendAs("ann", "takes-any-room", ""))
	l.commit()
	if result := l.decide(appendAs("ann", wire.PartitionStream("t", 1), "")); result.Code != wire.OK {
		bug.Errorf("the first append to its second partition got %v", result.Code)
	}
}

func TestAUserAtItsQuotaConfiguresItsStream(t *testing.T) {
	bug, l := knownbug.Expect(t, "access-7"), limited(t, Quotas{Default: Quota{Partitions: 1}})
	l.expect(wire.OK, appendAs("ann", "s", ""))
	l.decide(&wire.TopicRequest{Owner: "ann", Name: "takes-any-room", Partitions: 1})
	l.commit()
	request := wire.NewSettingsRequest("s", map[string]string{"retention.ms": "60000"})
	request.Owner = "ann"
	if result := l.decide(request); result.Code != wire.OK {
		bug.Errorf("its first setting got %v", result.Code)
	}
}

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
