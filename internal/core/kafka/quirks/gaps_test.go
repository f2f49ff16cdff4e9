package quirks

import (
	"testing"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// aiokafka gives up a batch whose gap stands, goes on with the next number, and retries a retriable code for ever.
func TestAGapStandsForTheBatchAfterOneThatWasGivenUp(t *testing.T) {
	const retry, final = protocol.NotEnoughReplicas, protocol.OutOfOrderSequenceNumber
	var g gaps
	for i, step := range []struct {
		sequence uint32
		want     protocol.Code
	}{{5, retry}, {6, retry}, {6, retry}, {5, final}, {7, retry}, {7, final}, {8, retry}, {8, final}, {3, retry}, {4, retry}, {4, retry}} {
		batch := sentBatch{Stream: "t", Mark: wire.Producer{ID: 1, Sequence: step.sequence}, ordinal: i}
		if got := g.revise(final, batch); got != step.want {
			t.Errorf("try %d, of number %d, got %v and not %v", i, step.sequence, got, step.want)
		}
	}
}
