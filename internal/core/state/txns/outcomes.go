package txns

import (
	"math"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/wire"
)

// KeptOutcomes is how many of an ID's former producers it remembers. Each epoch counts as one.
const KeptOutcomes = 64

// outcomes says which of them committed their last transactions, so that a retried commit is not called fenced.
type outcomes struct {
	IsKept    bool // Only since a wire.InitTxnKeepingOutcomes, so that an older log replays to the state that it gave before.
	count     uint8
	committed uint64 // Bit 0 is for the latest.
}

func (o *outcomes) add(committed bool) {
	if !o.IsKept {
		return
	}
	if o.count, o.committed = min(o.count+1, KeptOutcomes), o.committed<<1; committed {
		o.committed |= 1
	}
}

func (o *outcomes) Fields(c *wire.Codec) {
	c.Bool(&o.IsKept)
	wire.Uint(c, &o.count)
	wire.Uint(c, &o.committed)
}

// stepsSince is how often a producer has been replaced to give another. It is MaxInt for those of different rows.
func stepsSince(former, present wire.TxnProducer) int {
	if present.ID-former.ID > 1 {
		return math.MaxInt
	}
	return int(present.ID-former.ID)*math.MaxInt16 + int(present.Epoch) - int(former.Epoch)
}

// mayHaveIssued is false for a producer from before a rescue, whose commit has the answers of refuseRescuedCommit.
func (p *Plan) mayHaveIssued(id uint64) bool {
	highest := firstTxnProducer + p.planned.Planned
	return firstTxnProducer <= id && id <= highest && !isRescueBetween(id, highest)
}

// recallCommit answers the commit of a former producer, unless that is known not to have committed.
func (t *Row) recallCommit(asked *wire.TxnRef, wasIssued bool) *wire.Result {
	former, steps := asked.Producer, stepsSince(asked.Producer, t.Producer)
	switch {
	case !wasIssued || t.Exists() && (steps <= 0 || former.ID > t.Producer.ID):
		return nil
	case steps > int(t.Outcomes.count):
		return new(wire.Refusal(wire.Unchecked, "transactional ID %q no longer knows whether its producer %d committed in epoch %d", asked.Name, former.ID, former.Epoch))
	case t.Outcomes.committed>>(steps-1)&1 == 0:
		return nil
	}
	result := goOnAs(former, 0) // It has been fenced since, so it is told nothing that it could go on with.
	result.Repeat = true
	return &result
}

// Unpack reads a row whose form has changed. The shelf has no versions, but version 7 only added to the end.
func Unpack(content parts.Shelved, row *Row) bool {
	return content.Unpack(row) || content != "" && wire.UnmarshalVersion([]byte(content), 6, row) == nil
}
