package broker

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A change of leader fails the batches that are in flight. If the client heard of that it would pause, refresh its
// metadata and perhaps move, and default franz-go can take 5 s to do so. A batch with a producer ID cannot be saved twice,
// so the conversation sends it again itself.
const (
	// resubmitFor outlasts an election. After it the client is told, since this node may be the one that is cut off.
	resubmitFor = 1500 * time.Millisecond
	maxTries    = 8
)

// lastKafkaJSProduce is the newest version of Produce that kafkajs speaks.
const lastKafkaJSProduce = 7

// submission is one batch on its way to the log.
type submission struct {
	sentBatch
	exchange    *exchange
	batch       wire.Batch
	idempotent  bool
	checksum    uint32
	contents    wire.Digest      // As the log reported them, if it turned the batch away.
	forgotten   bool             // The log turned it away because it has forgotten the producer.
	logAge      wire.Sequence    // In minutes, when it did.
	persistence wire.Persistence // As of its arrival.
	then        func(protocol.Code, *wire.Result)

	sighted wire.Offset // What the latest try showed of the producer's row. See sightings.
	tries   int
	inDoubt bool // An earlier try may have saved it, or may yet.
	// resubmittedBefore is the conversation's count of resubmissions when the latest try was sent.
	resubmittedBefore int
}

// save calls then once, with what the client is to be told.
func (c *Conversation) save(x *exchange, stream string, batch wire.Batch, then func(protocol.Code, *wire.Result)) {
	c.batches++
	s := &submission{exchange: x, batch: batch, then: then}
	s.sentBatch = sentBatch{stream: stream, ordinal: c.batches, at: x.arrivedAt}
	if len(batch) >= wire.BatchHeaderBytes {
		s.mark, s.idempotent = batch.Producer()
		s.checksum = batch.Digest()
		s.persistence = c.streaks.persistence(s)
		s.persistence.KeepsTimes = x.Body.GetVersion() > lastKafkaJSProduce || c.library == librdkafka
		s.persistence.ReusesNumbers = s.persistence.ReusesNumbers && c.reuse.allows(s.sentBatch) || c.reuse.wasFreed(s)
		s.persistence.OpensAlone = c.library == franzGo
		s.persistence.Rebatches = !c.library.keepsBatches()
		s.persistence.HeardOpening = c.openings.wasSaved(s.sentBatch)
		if s.idempotent && c.receipts.showNew(s, c.library, &x.expandedBytes) {
			s.persistence.HeardUntil = c.receipts.heardUntil(stream)
		}
		mayRedate := hasRaisedEpoch(batch) && !c.library.keepsDates()
		repeatsItself := s.persistence.PastDoubts && c.streaks.hasEqualBatches(stream)
		if mayRedate && !repeatsItself && c.receipts.mayLookFurther(stream) {
			s.persistence.MayReorder = true
		}
		if mayRedate && s.mark.Sequence == 0 {
			s.persistence.MayRedate = true // Only the log knows whether the receipt covers all that is saved.
		}
		if s.idempotent && !c.library.waitsForVersions() && !c.backlog.drained {
			s.persistence.ConnectedAt = wire.Undated
		}
		c.sightings.arrive(s.sentBatch)
	}
	c.submit(s)
}

func (c *Conversation) submit(s *submission) {
	s.tries++
	s.resubmittedBefore = c.resubmitted
	request := &wire.AppendRequest{ToTopic: true, Persistence: s.persistence}
	if s.idempotent && s.mark.Sequence != 0 && c.library.mayStartAgain() {
		s.sighted = c.sightings.before(s.sentBatch)
		request.Persistence.MayStartAgain, request.Persistence.Sighted = true, s.sighted
	}
	request.Batches = []wire.StreamBatch{{Stream: s.stream, Batch: s.batch}}
	c.write(s.exchange, request, func(result *wire.Result) { c.takeResult(s, result) })
}

func (c *Conversation) takeResult(s *submission, result *wire.Result) {
	if mayBeLate := result.Code == wire.Busy && result.NoRow; mayBeLate && s.persistence.ConnectedAt == wire.Undated {
		s.exchange.awaitsLull = true
	} else if mayBeLate {
		// No error code would make the client leave this connection. See wire.Persistence.ConnectedAt.
		c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, result.Detail))
	}
	c.observeWrite(s.at, result)
	switch {
	case c.shouldResubmit(s, result.Code):
		s.inDoubt = s.inDoubt || result.Code == wire.Unknown
		c.resubmit(s)
	case asksForSighting(result) && c.sightings.want(s) && s.tries < maxTries:
		c.resubmit(s)
	case result.Code == wire.Unchecked && result.Offset != 0:
		c.readBack(s, *result)
	default:
		c.conclude(s, result)
	}
}

func (c *Conversation) resubmit(s *submission) {
	c.resubmitted++
	s.batch = slices.Clone(s.batch) // A leader writes into a batch, and may still hold the last try's.
	c.submit(s)
}

// conclude tells the client of a batch's last try.
func (c *Conversation) conclude(s *submission, result *wire.Result) {
	code := protocol.ProduceCode(result, s.batch)
	switch {
	case s.inDoubt && !result.Code.Saved() && result.Code != wire.Unchecked:
		code = protocol.RequestTimedOut // A refusal speaks only for the last try.
	case s.inDoubt:
		result.Repeat = false // The client sent it once.
	}
	s.contents, s.forgotten, s.logAge = result.Digest, result.NoRow, result.Sequence
	c.streaks.note(code, s)
	if s.idempotent && s.mark.Epoch == 0 { // The log lets no later epoch reuse a number.
		c.reuse.note(code, s.sentBatch)
		c.reuse.share(code, s)
		if code == protocol.None && !s.persistence.KeepsTimes {
			s.exchange.saved = append(s.exchange.saved, savedBatch{s.sentBatch, s.batch.MaxTime(), s.persistence.ReusesNumbers})
		}
	}
	if s.persistence.OpensAlone && s.idempotent {
		c.openings.note(code, s.sentBatch)
	}
	if s.persistence.Rebatches && s.idempotent {
		c.receipts.note(code, s, result.Offset)
	}
	if s.idempotent && c.library.mayStartAgain() {
		c.sightings.note(s, result)
	}
	s.then(c.gaps.revise(code, s.sentBatch), result)
}

func (c *Conversation) shouldResubmit(s *submission, code wire.Code) bool {
	if !s.idempotent || s.tries == maxTries || c.now-s.at >= resubmitFor {
		return false
	}
	overtookAResubmission := code == wire.SequenceGap && c.resubmitted != s.resubmittedBefore
	return code == wire.Unknown || code == wire.NotLeader || overtookAResubmission
}
