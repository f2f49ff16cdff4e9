package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// retryComesWithin is ten times kafkajs's back-off with the documented settings, and about its third by default. A longer wait
// is not free: a second fault within it can leave the client two batches behind the log, from where it never recovers.
const retryComesWithin = 2 * time.Second

// reuse decides when a new batch may be saved under the number of one that is saved already.
//
// kafkajs takes a number back whenever a try fails, and gives it to whichever send comes next. If the first send has failed for good, to
// refuse that would stop the producer for ever. But if it is only backing off, and another takes its number, its retry comes
// under a later one and is saved again. So the first send must be known to have failed, or have had time to come back.
type reuse struct {
	abandoned map[string]wire.Producer // By stream, the last batch saved, if its send was told of a failure that is not retried.
	contested map[string]contest
	newest    string // The stream whose contest began last.
}

// contest is a number under which batches have failed, while none was saved or found to be.
type contest struct {
	mark  wire.Producer
	since time.Duration
}

func (r *reuse) allows(next sentBatch) bool {
	waited := r.contested[next.stream]
	return r.abandoned[next.stream] == next.mark || waited.mark == next.mark && next.at-waited.since >= retryComesWithin
}

// note takes in the verdict on one batch.
func (r *reuse) note(code protocol.Code, sent sentBatch) {
	if code == protocol.None || code == protocol.RequestTimedOut {
		// This batch may hold the number now, and its send has yet to end.
		delete(r.abandoned, sent.stream)
		delete(r.contested, sent.stream)
		return
	}
	earlier, found := r.contested[sent.stream]
	if !isFinal(code) || earlier.mark == sent.mark {
		return
	}
	if r.contested == nil {
		r.contested = make(map[string]contest)
	}
	if !found && len(r.contested) >= maxDoubts {
		delete(r.contested, r.newest) // As in streaks, so that the older waits can finish.
	}
	r.contested[sent.stream], r.newest = contest{sent.mark, sent.at}, sent.stream
}

// answered takes in a response as it is sent. later is the requests that have come since its own.
func (r *reuse) answered(x *exchange, later []*exchange) {
	if len(x.saved) == 0 || !isFinal(firstError(x.response.(*kmsg.ProduceResponse))) {
		return
	}
	if slices.ContainsFunc(later, func(next *exchange) bool { return next.Body.Key() == x.Body.Key() }) {
		return // kafkajs sends a broker one produce at a time, so it has timed this one out, and will retry.
	}
	if r.abandoned == nil || len(r.abandoned) > maxDoubts {
		r.abandoned = make(map[string]wire.Producer)
	}
	for _, batch := range x.saved[:min(len(x.saved), maxDoubts)] {
		r.abandoned[batch.stream] = batch.mark
	}
}

// firstError is the one that kafkajs acts on.
func firstError(response *kmsg.ProduceResponse) protocol.Code {
	for _, topic := range response.Topics {
		for _, part := range topic.Partitions {
			if part.ErrorCode != protocol.None {
				return part.ErrorCode
			}
		}
	}
	return protocol.None
}

// isFinal reports whether this is an error that kafkajs does not retry.
func isFinal(code protocol.Code) bool {
	switch code {
	case protocol.UnknownServerError, protocol.UnknownProducerID, protocol.InvalidRecord,
		protocol.OutOfOrderSequenceNumber, protocol.InvalidProducerEpoch, protocol.MessageTooLarge, protocol.InvalidTopic,
		protocol.TopicAuthorizationFailed, protocol.PolicyViolation:
		return true
	}
	return false
}
