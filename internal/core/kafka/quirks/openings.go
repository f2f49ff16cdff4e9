package quirks

import (
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// maxOpenings bounds the streams that one connection keeps track of.
const maxOpenings = 1 << 12

// openings has the streams for which this connection has been told that number 0 is saved, and no later one.
//
// After a purge franz-go starts again at number 0, and may send the same bytes. But it reads every answer unless it
// hangs up. So if such a stream gets another number 0, that is no retry.
type openings struct {
	byStream map[streamKey]wire.Producer
	// overflowed makes every stream count. That can only turn the success of a retry into "unknown".
	overflowed bool
}

func (o *openings) note(code protocol.Code, sent sentBatch) {
	switch {
	case code != protocol.None:
	case sent.Mark.Sequence != 0:
		delete(o.byStream, keyOf(sent.Stream)) // From now on the log's own row shows it.
	case len(o.byStream) == maxOpenings:
		o.overflowed = true
	case o.byStream == nil:
		o.byStream = map[streamKey]wire.Producer{keyOf(sent.Stream): sent.Mark}
	default:
		o.byStream[keyOf(sent.Stream)] = sent.Mark
	}
}

func (o *openings) wasSaved(next sentBatch) bool {
	if next.Mark.Sequence != 0 {
		return false
	}
	saved, found := o.byStream[keyOf(next.Stream)]
	return o.overflowed || found && saved == next.Mark
}

func (o *openings) bytes() int {
	const bytesEach = 64
	return bytesEach * len(o.byStream)
}
