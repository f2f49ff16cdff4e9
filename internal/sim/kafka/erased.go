package kafka

import (
	"slices"

	"tideline/internal/sim/failure"
	"tideline/internal/sim/traffic"
)

// PickStaged gives the key of a record of the latest transaction that has staged one, or nil. No other record has that key, so its
// erasure may abort no other ID's transaction. If that ends before the commit is asked for, the transaction must never show.
func (all *Transactions) PickStaged() *traffic.StagedKey {
	for _, t := range slices.Backward(all.all) {
		if t.stagedKey == "" {
			continue
		}
		return &traffic.StagedKey{
			Topic: txnTopic, Key: []byte(t.stagedKey),
			Aborted: func(id string) {
				if id != t.id {
					failure.Raise(failure.TransactionsHold, "the erasure of a key of %+v aborted the transaction of %q", *t, id)
				}
			},
			Ended: func() { t.isErased = t.isErased || !t.mayCommit },
		}
	}
	return nil
}
