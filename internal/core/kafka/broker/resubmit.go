package broker

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quirks"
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

// submission is one batch on its way to the log.
type submission struct {
	quirks.Batch
	exchange *exchange
	then     func(protocol.Code, *wire.Result)

	tries   int
	inDoubt bool // An earlier try may have saved it, or may yet.
	// resubmittedBefore is the conversation's count of resubmissions when the latest try was sent.
	resubmittedBefore int
}

// save calls then once, with what the client is to be told.
func (c *Conn) save(x *exchange, stream string, batch wire.Batch, then func(protocol.Code, *wire.Result)) {
	x.produce.Version = x.Body.GetVersion()
	s := &submission{Batch: x.produce.NewBatch(stream, batch, x.arrivedAt), exchange: x, then: then}
	c.client.Arrive(&s.Batch, c.backlog.drained)
	c.submit(s)
}

func (c *Conn) submit(s *submission) {
	s.tries++
	s.resubmittedBefore = c.resubmitted
	memory := &struct { // One allocation for both.
		request wire.AppendRequest
		batches [1]wire.StreamBatch
	}{batches: [1]wire.StreamBatch{{Stream: s.Stream, Batch: s.Records}}}
	request := &memory.request
	request.ToTopic, request.Batches, request.RetryHints = true, memory.batches[:], c.client.Try(&s.Batch)
	c.date(&request.RetryHints)
	c.ask(s.exchange, request, &request.ID, func(reply wire.Message) { c.takeResult(s, reply.(*wire.Result)) })
}

// date does for an established connection what its replica does for a new one. The batch can then travel as a wire.Row.
func (c *Conn) date(shown *wire.RetryHints) {
	if !c.hasSaved || c.welcome == nil {
		return
	}
	if shown.Established = true; shown.ConnectedAt == wire.Undated {
		shown.ConnectedAt = 0
	} else {
		shown.ConnectedAt = c.welcome.LogAge
	}
}

func (c *Conn) takeResult(s *submission, result *wire.Result) {
	c.hasSaved = c.hasSaved || result.Code == wire.OK && !result.Repeat
	if mayBeLate := result.Code == wire.Busy && result.NoRow; mayBeLate && s.RetryHints.ConnectedAt == wire.Undated {
		s.exchange.awaitsLull = true
	} else if mayBeLate {
		// No error code would make the client leave this connection. See wire.RetryHints.ConnectedAt.
		c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, result.Detail))
	}
	if s.Idempotent {
		c.hangUpIfRefusalCostsMore(result)
	}
	c.observeWrite(s.ArrivedAt, result)
	switch {
	case c.shouldResubmit(s, result.Code):
		s.inDoubt = s.inDoubt || result.Code == wire.Unknown
		c.resubmit(s)
	case c.client.HasMoreToShow(&s.Batch, result) && s.tries < maxTries:
		c.resubmit(s)
	case result.Code == wire.Unchecked && result.Offset != 0:
		c.readBack(s, *result)
	default:
		c.conclude(s, result)
	}
}

func (c *Conn) resubmit(s *submission) {
	c.resubmitted++
	s.Records = slices.Clone(s.Records) // A leader writes into a batch, and may still hold the last try's.
	c.submit(s)
}

// conclude tells the client of a batch's last try.
func (c *Conn) conclude(s *submission, result *wire.Result) {
	code := protocol.ProduceCode(result, s.Records)
	switch {
	case s.inDoubt && !result.Code.Saved() && result.Code != wire.Unchecked:
		code = protocol.RequestTimedOut // A refusal speaks only for the last try.
	case s.inDoubt:
		result.Repeat = false // The client sent it once.
	}
	s.then(c.client.Conclude(&s.Batch, code, result), result)
	// Thousands of producers of hundreds of partitions would otherwise use up their user's memory, and be disconnected for it.
	if c.client.CanForget() && c.isShortOfMemory() {
		c.client.Forget()
	}
}

func (c *Conn) shouldResubmit(s *submission, code wire.Code) bool {
	if !s.Idempotent || s.tries == maxTries || c.now-s.ArrivedAt >= resubmitFor {
		return false
	}
	overtookAResubmission := code == wire.SequenceGap && c.resubmitted != s.resubmittedBefore
	return code == wire.Unknown || code == wire.NotLeader || overtookAResubmission
}

// hangUpIfRefusalCostsMore takes the result of a batch that is safe to send again. If this node is stopping, the next connection is
// forwarded by the watchdog. See journal/bugs/kafka/H8b-a-rolling-restart.md.
func (c *Conn) hangUpIfRefusalCostsMore(result *wire.Result) {
	if result.Code == wire.Unavailable && c.client.PausesAfterRefusal() && !c.mayCloseInsteadOfFirstAnswer() {
		c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, result.Detail))
	}
}
