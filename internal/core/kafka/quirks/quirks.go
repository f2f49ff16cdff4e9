// Package quirks holds the guesses about Kafka's clients: which library one is, what that library does after a failure, and
// so whether a batch is new or a retry where its bytes cannot tell. It is pure.
//
// The log hears only the conclusions, as a wire.RetryHints, and knows no library. The guesses cannot be made complete, and each
// one can fail a sound batch, so add no more: see journal/decisions/kafka/kafka-rules-in-full.md.
package quirks

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// streamKey stands for a stream's name in the maps that have every stream that a connection writes, so that they keep no strings.
// The hash is keyed at random, and two of a connection's streams share one with a chance of under 10^-12.
type streamKey = slotindex.Hash

func keyOf(stream string) streamKey { return slotindex.Of(stream) }

// Client is what one connection has shown of its client.
type Client struct {
	library   library
	batches   int // How many have arrived.
	gaps      gaps
	streaks   streaks
	reuse     reuse
	openings  openings
	receipts  receipts
	sightings sightings

	unfiled        successes
	hasManyStreams bool
}

// NewClient begins a connection. If contests is nil, it shares no waits with the user's other connections.
func NewClient(contests Contests) Client { return Client{reuse: reuse{shared: contests}} }

// Bytes is about how much memory it holds.
func (c *Client) Bytes() int {
	return c.openings.bytes() + c.receipts.bytes + c.sightings.bytes + c.unfiled.bytes()
}

// Produce is what is kept of one produce request until it is answered.
type Produce struct {
	Version int16

	expandedBytes int          // Of its batches that were compared with receipts.
	saved         []savedBatch // Its batches that are in the log, if the client may be kafkajs. See reuse.
}

// sentBatch identifies a batch, and may be kept after its records have gone.
type sentBatch struct {
	Stream    string
	Mark      wire.Producer
	ArrivedAt time.Duration
	ordinal   int // Among the batches of the connection.
}

// Batch is one batch, from its arrival until the client is told of it.
type Batch struct {
	sentBatch
	Records    wire.Batch
	Idempotent bool
	RetryHints wire.RetryHints // As of its arrival.

	request   *Produce
	checksum  uint32
	contents  wire.Digest   // As the log reported them, if it turned the batch away.
	forgotten bool          // The log turned it away because it has forgotten the producer.
	logAge    wire.Sequence // In minutes, when it did.
	sighted   wire.Offset   // What the latest try showed of the producer's row. See sightings.
}

// NewBatch is one of the request's. Its records need not have been checked.
func (p *Produce) NewBatch(stream string, records wire.Batch, arrivedAt time.Duration) Batch {
	return Batch{sentBatch: sentBatch{Stream: stream, ArrivedAt: arrivedAt}, Records: records, request: p}
}

// Arrive takes in a new batch, and works out its RetryHints. drained says that it cannot be older than the connection.
func (c *Client) Arrive(b *Batch, drained bool) {
	c.batches++
	b.ordinal = c.batches
	if len(b.Records) < wire.BatchHeaderBytes {
		return
	}
	b.Mark, b.Idempotent = b.Records.Producer()
	b.checksum = b.Records.Digest()
	if b.Mark.Epoch > 0 {
		c.fileSuccesses()
	}
	shown := &b.RetryHints
	*shown = c.streaks.retryHints(b)
	shown.KeepsTimes = c.library.keepsTimes(b.request.Version)
	shown.ReusesNumbers = c.reuse.wasFreed(b) || shown.ReusesNumbers && c.reuse.allows(b.sentBatch)
	shown.MayDisplaceRetry = shown.ReusesNumbers && !c.reuse.wasAbandoned(b)
	shown.Skipped = c.gaps.skipped(b.sentBatch)
	shown.OpensAlone = c.library.opensAlone()
	shown.Rebatches = !c.library.keepsBatches()
	shown.HeardOpening = c.openings.wasSaved(b.sentBatch)
	if b.Idempotent && c.receipts.showNew(b, c.library, &b.request.expandedBytes) {
		shown.HeardUntil = c.receipts.heardUntil(b.Stream)
	}
	mayRedate := b.Idempotent && b.Mark.Epoch > 0 && !c.library.keepsDates()
	repeatsItself := shown.PastDoubts && c.streaks.hasEqualBatches(b.Stream)
	if mayRedate && !repeatsItself && c.receipts.mayLookFurther(b.Stream) {
		shown.MayReorder = true
	}
	if mayRedate && b.Mark.Sequence == 0 {
		shown.MayRedate = true // Only the log knows whether the receipt covers all that is saved.
	}
	if b.Idempotent && !c.library.waitsForVersions() && !drained {
		shown.ConnectedAt = wire.Undated
	}
	c.sightings.arrive(b.sentBatch)
}

// Try returns what to tell the log with a batch's next try.
func (c *Client) Try(b *Batch) wire.RetryHints {
	shown := b.RetryHints
	if b.Idempotent && b.Mark.Sequence != 0 && c.library.mayStartAgain() {
		b.sighted = c.sightings.before(b.sentBatch)
		shown.MayStartAgain, shown.Sighted = true, b.sighted
	}
	return shown
}

// HasMoreToShow takes in the result of a try, and reports whether the log has asked for something that the next can give.
func (c *Client) HasMoreToShow(b *Batch, result *wire.Result) bool {
	if !asksForSighting(result) {
		return false
	}
	c.fileSuccesses()
	return c.sightings.want(b)
}

// Conclude takes in the result of a batch's last try with its code, and returns the code that the client is to get.
func (c *Client) Conclude(b *Batch, code protocol.Code, result *wire.Result) protocol.Code {
	b.contents, b.forgotten, b.logAge = result.Digest, result.NoRow, result.Sequence
	c.streaks.note(code, b)
	if b.Idempotent && b.Mark.Epoch == 0 { // The log lets no later epoch reuse a number.
		c.reuse.note(code, b.sentBatch)
		c.reuse.share(code, b)
		if code == protocol.None && !b.RetryHints.KeepsTimes {
			b.request.saved = append(b.request.saved, savedBatch{b.sentBatch, b.Records.MaxTime(), b.RetryHints.ReusesNumbers})
		}
	}
	if b.RetryHints.OpensAlone && b.Idempotent {
		c.openings.note(code, b.sentBatch)
	}
	if b.Idempotent {
		c.remember(b, code, result)
	}
	if b.Idempotent && b.Mark.Epoch == 0 && c.library == otherLibrary { // The others raise their epochs after a failure.
		c.gaps.noteRefusal(code, b)
	}
	return c.gaps.revise(code, b.sentBatch)
}

// Answered takes in a response as it is sent. followed reports whether another produce has come since its request.
func (c *Client) Answered(now time.Duration, request *Produce, response kmsg.Response, followed func() bool) {
	c.reuse.answered(now, request, response, followed)
}

// NoteMatch follows Conclude, for a batch that failed because it repeats a saved record which ends here.
// copied is the end of a saved batch of which it is an exact copy, or 0.
func (c *Client) NoteMatch(stream string, end, copied wire.Offset) {
	c.receipts.noteMatch(stream, end, copied)
}

// HasMatched reports whether those ends have reached these.
func (c *Client) HasMatched(stream string, end, copied wire.Offset) bool {
	last := c.receipts.byStream[keyOf(stream)]
	return end <= last.furthestMatch && copied <= last.furthestCopy
}

// KeepsMatching reports whether to stop comparing a stream's batches with saved ones.
func (c *Client) KeepsMatching(stream string) bool { return c.receipts.keepsMatching(stream) }

// modestStreams is how many a connection may always remember.
const modestStreams = 32

// CanForget reports whether Forget would free much.
func (c *Client) CanForget() bool { return len(c.unfiled.list) >= 2*modestStreams || c.hasFiledMany() }

func (c *Client) hasFiledMany() bool {
	return len(c.receipts.byStream)-len(c.receipts.troubled) > modestStreams || len(c.sightings.byStream) > modestStreams && !c.sightings.asked
}

// Forget drops what the connection remembers of its older successes, which leaves it as a newer one would be. After a failure its client may
// then have more batches read back, or fail as unknown. What it remembers of failures stays, since that is what prevents a doubled record.
func (c *Client) Forget() {
	c.unfiled.keepLatest(modestStreams)
	c.receipts.forget()
	if !c.sightings.asked {
		c.sightings = sightings{}
	}
}
