package traffic

import (
	"math"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// StagedKey is a key to erase that an open transaction may hold, and the judge of what that does.
type StagedKey struct {
	Topic   string
	Key     []byte
	Aborted func(transactionalID string)
	Ended   func() // The search has been through every transaction.
}

// StartStagedEraser has a user do the part of an erasure that concerns open transactions, for each key that pick gives.
func (t *Traffic) StartStagedEraser(pick func() *StagedKey) {
	c := t.newClient("staged-eraser", 2)
	c.restart("")
	repeat(c, 40, func(then func()) {
		if target := pick(); target != nil {
			c.searchStaged(target, wire.StagedSearch{Key: target.Key, Newest: math.MaxUint64}, then)
		} else {
			then()
		}
	})
}

func (c *client) searchStaged(target *StagedKey, search wire.StagedSearch, then func()) {
	request := &wire.TopicRequest{Action: wire.EraseStream, Name: target.Topic, Staged: new(search)}
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		switch result := outcome.Result; {
		case result == nil || result.Code != wire.OK:
			then()
		case result.Index == 0:
			target.Ended()
			then()
		default:
			if result.Stream != "" {
				target.Aborted(result.Stream)
			}
			search.Txn, search.Batches = uint64(result.Index), uint64(result.Offset)
			c.searchStaged(target, search, then)
		}
	}})
}
