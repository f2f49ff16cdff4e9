package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// retryComesWithin is ten times kafkajs's back-off with the documented settings, and about its third by default. A longer wait
// is not free: a second fault within it can leave the client two batches behind the log, from where it never recovers.
const retryComesWithin = 2 * time.Second

// breakCountsFor is the most that the time between two connections adds to that wait. The producer may have been resting. But it may
// have been cut off, and then the retry could not come. So one break, however long, leaves the retry the rest of the wait.
const breakCountsFor = retryComesWithin / 2

// Contests carries one user's waits from a connection to the next, since a client may close each before its wait is over.
// To forget one only costs waiting again.
type Contests interface {
	Recall(number Number) (wait Wait, found bool)
	Remember(number Number, wait Wait)
	Forget(number Number)
}

// Number is a producer's sequence number in one stream.
type Number struct {
	Stream string
	Mark   wire.Producer
}

// Wait is for how long batches had failed under a number, as of the latest.
type Wait struct {
	Length   time.Duration
	FailedAt time.Duration
	Date     int64 // That batch's own, by the client's clock.
}

// reuse decides when a new batch may be saved under the number of one that is saved already.
//
// kafkajs takes a number back whenever a try fails, and gives it to whichever send comes next. If the first send has failed for good, to
// refuse that would stop the producer for ever. But if it is only backing off, and another takes its number, its retry comes
// under a later one and is saved again. So the first send must be known to have failed, or have had time to come back.
type reuse struct {
	abandoned map[string]wire.Producer // By stream, the last batch saved, if its send was told of a failure that is not retried.
	contested map[string]contest
	newest    string   // The stream whose contest began last.
	shared    Contests // It may be nil.
}

// savedBatch is one that is in the log, though its send may yet fail in another partition.
type savedBatch struct {
	sentBatch
	date     int64
	mayReuse bool // Its number had been found free.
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

// wasFreed reports whether the wait for a batch's number has ended already, on whichever connection. A producer that connects for each
// send can show in no other way that it reuses numbers. The date rules out a copy of the batch that failed last, or of an earlier one.
func (r *reuse) wasFreed(next *submission) bool {
	if !r.isShared(next) {
		return false
	}
	wait, found := r.shared.Recall(Number{next.stream, next.mark})
	return found && wait.Length >= retryComesWithin && next.batch.MaxTime() > wait.Date
}

// isShared reports whether a batch may be from kafkajs. The others are spared the cost.
func (r *reuse) isShared(s *submission) bool {
	return r.shared != nil && s.idempotent && s.mark.Epoch == 0 && !s.persistence.KeepsTimes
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

// share follows note. It adds what earlier connections have waited to this one's contest, and leaves the sum for the next.
func (r *reuse) share(code protocol.Code, sent *submission) {
	if !r.isShared(sent) {
		return
	}
	number := Number{sent.stream, sent.mark}
	if code == protocol.None || code == protocol.RequestTimedOut {
		r.shared.Forget(number)
	}
	current, contested := r.contested[sent.stream]
	if !contested || !isFinal(code) {
		return
	}
	justBegun := current.since == sent.at
	if earlier, found := r.shared.Recall(number); found && justBegun {
		current.since -= earlier.Length + min(sent.at-earlier.FailedAt, breakCountsFor)
		r.contested[sent.stream] = current
	}
	r.shared.Remember(number, Wait{Length: sent.at - current.since, FailedAt: sent.at, Date: sent.batch.MaxTime()})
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
		// This answer may be lost, so other connections wait for the number. But they do so only once. Otherwise the partitions of
		// a send could take turns to fail it, each waiting anew while another's batch is saved.
		if batch.mayReuse && r.shared != nil {
			r.shared.Remember(Number{batch.stream, batch.mark}, Wait{Length: retryComesWithin, FailedAt: batch.at, Date: batch.date})
		}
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
