package quirks

import (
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
	// FreeAt, unless it is 0, is the producer's presence at which the wait ends, even if no batch has failed.
	FreeAt time.Duration
}

// A producer's presence is for how long it has been in touch with this node, in any stream, since a send of its was first partly
// saved. That send's retry could have come all the while. It is kept as the wait for a number in no stream.
func presenceOf(sent sentBatch) Number { return Number{Mark: wire.Producer{ID: sent.Mark.ID}} }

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
	waited := r.contested[next.Stream]
	return r.abandoned[next.Stream] == next.Mark || waited.mark == next.Mark && next.ArrivedAt-waited.since >= retryComesWithin
}

// wasAbandoned reports whether the send that has a batch's number was answered with a failure that is not retried.
func (r *reuse) wasAbandoned(next *Batch) bool {
	if r.abandoned[next.Stream] == next.Mark {
		return true
	}
	if !r.isShared(next) {
		return false
	}
	wait, _ := r.shared.Recall(Number{next.Stream, next.Mark})
	return wait.FreeAt != 0
}

// wasFreed reports whether the wait for a batch's number has ended already, on whichever connection. A producer that connects for each
// send can show in no other way that it reuses numbers. The date rules out a copy of the batch that failed last, or of an earlier one.
func (r *reuse) wasFreed(next *Batch) bool {
	if !r.isShared(next) {
		return false
	}
	presence := r.notePresence(next.sentBatch)
	wait, found := r.shared.Recall(Number{next.Stream, next.Mark})
	hasEnded := wait.Length >= retryComesWithin || wait.FreeAt != 0 && presence >= wait.FreeAt
	return found && hasEnded && next.Records.MaxTime() > wait.Date
}

// notePresence returns the presence of a batch's producer, which is 0 for nearly all.
func (r *reuse) notePresence(sent sentBatch) time.Duration {
	presence, found := r.shared.Recall(presenceOf(sent))
	if found && sent.ArrivedAt > presence.FailedAt {
		presence = Wait{Length: presence.Length + min(sent.ArrivedAt-presence.FailedAt, breakCountsFor), FailedAt: sent.ArrivedAt}
		r.shared.Remember(presenceOf(sent), presence)
	}
	return presence.Length
}

// isShared reports whether a batch may be from kafkajs. The others are spared the cost.
func (r *reuse) isShared(s *Batch) bool {
	return r.shared != nil && s.Idempotent && s.Mark.Epoch == 0 && !s.RetryHints.KeepsTimes
}

// note takes in the verdict on one batch.
func (r *reuse) note(code protocol.Code, sent sentBatch) {
	if code == protocol.None || code == protocol.RequestTimedOut {
		// This batch may hold the number now, and its send has yet to end.
		delete(r.abandoned, sent.Stream)
		delete(r.contested, sent.Stream)
		return
	}
	earlier, found := r.contested[sent.Stream]
	if !isFinal(code) || earlier.mark == sent.Mark {
		return
	}
	if r.contested == nil {
		r.contested = make(map[string]contest)
	}
	if !found && len(r.contested) >= maxDoubts {
		delete(r.contested, r.newest) // As in streaks, so that the older waits can finish.
	}
	r.contested[sent.Stream], r.newest = contest{sent.Mark, sent.ArrivedAt}, sent.Stream
}

// share follows note. It adds what earlier connections have waited to this one's contest, and leaves the sum for the next.
func (r *reuse) share(code protocol.Code, sent *Batch) {
	if !r.isShared(sent) {
		return
	}
	number := Number{sent.Stream, sent.Mark}
	if code == protocol.None || code == protocol.RequestTimedOut {
		r.shared.Forget(number)
	}
	current, contested := r.contested[sent.Stream]
	if !contested || !isFinal(code) {
		return
	}
	justBegun := current.since == sent.ArrivedAt
	earlier, found := r.shared.Recall(number)
	if found && justBegun {
		current.since -= earlier.Length + min(sent.ArrivedAt-earlier.FailedAt, breakCountsFor)
		r.contested[sent.Stream] = current
	}
	r.shared.Remember(number, Wait{Length: sent.ArrivedAt - current.since, FailedAt: sent.ArrivedAt, Date: sent.Records.MaxTime(), FreeAt: earlier.FreeAt})
}

func (r *reuse) answered(now time.Duration, request *Produce, response kmsg.Response, followed func() bool) {
	if len(request.saved) == 0 || !isFinal(firstError(response.(*kmsg.ProduceResponse))) {
		return
	}
	if followed() {
		return // kafkajs sends a broker one produce at a time, so it has timed this one out, and will retry.
	}
	if r.abandoned == nil || len(r.abandoned) > maxDoubts {
		r.abandoned = make(map[string]wire.Producer)
	}
	saved := request.saved[:min(len(request.saved), maxDoubts)]
	for _, batch := range saved {
		r.abandoned[batch.Stream] = batch.Mark
	}
	if r.shared != nil {
		r.beginWaits(now, saved)
	}
}

// beginWaits is for the saved batches of a send that has failed. The answer may be lost, so other connections wait for their numbers.
// But they do so only once. Otherwise the partitions could take turns to fail every send, each waiting anew while others are saved.
func (r *reuse) beginWaits(now time.Duration, saved []savedBatch) {
	producer := presenceOf(saved[0].sentBatch)
	presence, _ := r.shared.Recall(producer)
	r.shared.Remember(producer, Wait{Length: presence.Length, FailedAt: now})
	for _, batch := range saved {
		wait := Wait{FailedAt: now, Date: batch.date, FreeAt: presence.Length + retryComesWithin}
		if batch.mayReuse {
			wait.Length = retryComesWithin
		}
		r.shared.Remember(Number{batch.Stream, batch.Mark}, wait)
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
