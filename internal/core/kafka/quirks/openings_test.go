package quirks

import (
	"strconv"
	"testing"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestOpeningsAreBoundedAndThenErrOnTheSideOfDoubt(t *testing.T) {
	var o openings
	batch := func(stream int) sentBatch { return sentBatch{Stream: strconv.Itoa(stream), Mark: wire.Producer{ID: 1}} }
	for stream := range 2 * maxOpenings {
		o.note(protocol.None, batch(stream))
		if !o.wasSaved(batch(stream)) || len(o.byStream) > maxOpenings {
			t.Fatalf("stream %d is not known, or there are too many: %d", stream, len(o.byStream))
		}
	}
}
