package txns

import (
	"testing"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/wire"
)

func TestAFencedProducersAbortAfterItsCommitIsToldThatItIsFenced(t *testing.T) {
	var row Row
	row.apply(&wire.ChangeTxn{Action: wire.InitTxn}, txnStep{number: 1, clock: new(logclock.Clock)})
	abort := &wire.TxnRequest{Action: wire.AbortTxn, TxnRef: wire.TxnRef{Name: "t", Producer: row.Producer, OwnEpoch: true}}
	row.apply(&wire.ChangeTxn{Action: wire.CommitTxn, NewEpoch: true}, txnStep{number: 2, clock: new(logclock.Clock)})
	if answer := row.judgeEnd(abort, true); answer == nil || answer.Code != wire.NoTxn {
		t.Errorf("before it was fenced, an abort of what had committed got %+v", answer)
	}
	row.apply(&wire.ChangeTxn{Action: wire.InitTxn}, txnStep{number: 3, clock: new(logclock.Clock)})
	if answer := row.judgeEnd(abort, true); answer == nil || answer.Code != wire.StaleEpoch {
		t.Errorf("once it was fenced, it got %+v", answer)
	}
}
