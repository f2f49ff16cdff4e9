package broker

import (
	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// receipts has, by stream, how far this connection has told librdkafka that its batches are saved.
//
// That client raises its epoch for all partitions when a batch fails in one. Were its next batch then doubted in each, those
// failures would raise it again. But it first waits for the answers on each connection, or hangs up. So it has heard these,
// and will not send their records again.
type receipts struct {
	byStream map[string]receipt
	bytes    int
}

type receipt struct {
	until wire.Offset // The end of the last batch that was acknowledged with no failed one before it.
	// failed is the first batch that has failed and not been acknowledged since. It may be saved all the same. Its ID is 0 if none has.
	failed wire.Producer
}

func (r *receipts) note(code protocol.Code, sent *submission, offset wire.Offset) {
	const bytesEach = 96
	last, found := r.byStream[sent.stream]
	if !found && len(r.byStream) == maxOpenings {
		return
	}
	if r.byStream == nil {
		r.byStream = make(map[string]receipt)
	}
	if !found {
		r.bytes += bytesEach + len(sent.stream)
	}
	followsAFailure := last.failed.ID == sent.mark.ID && last.failed.Epoch == sent.mark.Epoch && last.failed != sent.mark
	switch {
	case followsAFailure:
	case code == protocol.None:
		last = receipt{until: offset + wire.Offset(sent.batch.Count())}
	default:
		last.failed = sent.mark
	}
	r.byStream[sent.stream] = last
}

// heardUntil returns 0 if nothing was acknowledged.
func (r *receipts) heardUntil(stream string) wire.Offset { return r.byStream[stream].until }
