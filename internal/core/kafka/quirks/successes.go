package quirks

import (
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/xp"
)

const (
	// maxSuccesses is how many are listed before they are filed all the same.
	maxSuccesses = 256
	successBytes = 48
)

// successes lists a connection's latest saved batches, which are not yet in its receipts and sightings.
//
// Those are read only after a failure or a new epoch. To file each batch at once would cost a producer of many streams several
// misses in the processor's cache, for entries that are mostly forgotten unread.
type successes struct {
	list    []outcome
	samples samples // One for each, if the client gets receipts.
}

// outcome is what receipts and sightings are told of a batch.
type outcome struct {
	stream  streamKey
	mark    wire.Producer
	offset  wire.Offset
	count   int
	ordinal int
}

func outcomeOf(b *Batch, offset wire.Offset) outcome {
	return outcome{keyOf(b.Stream), b.Mark, offset, b.Records.Count(), b.ordinal}
}

func (o *outcome) end() wire.Offset { return o.offset + wire.Offset(o.count) }

func (s *successes) bytes() int { return successBytes*cap(s.list) + 8*cap(s.samples) }

// keepLatest drops the others, with their memory.
func (s *successes) keepLatest(count int) {
	dropped := max(len(s.list)-count, 0)
	for i := 0; i < dropped && len(s.samples) > 0; i++ {
		s.samples = s.samples[len(s.samples.oldest()):]
	}
	*s = successes{append([]outcome(nil), s.list[dropped:]...), append(samples(nil), s.samples...)}
}

// remember takes in what became of an idempotent batch.
func (c *Client) remember(b *Batch, code protocol.Code, result *wire.Result) {
	sent := outcomeOf(b, result.Offset)
	var sampled sample
	if b.RetryHints.Rebatches && code == protocol.None {
		sampled = sampleOf(b.Records, new([maxSampleWords]uint64))
	}
	c.hasManyStreams = c.hasManyStreams || c.hasFiledMany()
	isUntroubled := len(c.receipts.troubled) == 0 && !c.sightings.asked
	if !xp.NoList && c.hasManyStreams && isUntroubled && code == protocol.None && result.Code == wire.OK && b.RetryHints.Rebatches != c.library.keepsBatches() {
		if len(c.unfiled.list) == maxSuccesses {
			c.fileSuccesses()
		}
		c.unfiled.list, c.unfiled.samples = append(c.unfiled.list, sent), append(c.unfiled.samples, sampled...)
		return
	}
	c.fileSuccesses()
	if b.RetryHints.Rebatches {
		c.receipts.note(code, &sent, sampled)
	}
	if c.library.mayStartAgain() {
		c.sightings.note(&sent, result)
	}
}

// fileSuccesses must come before any use of the receipts or the sightings that a success could change.
func (c *Client) fileSuccesses() {
	rest := c.unfiled.samples
	for i := range c.unfiled.list {
		if len(rest) > 0 {
			c.receipts.note(protocol.None, &c.unfiled.list[i], rest.oldest())
			rest = rest[len(rest.oldest()):]
		}
		if c.library.mayStartAgain() {
			c.sightings.noteSaved(&c.unfiled.list[i])
		}
	}
	c.unfiled.list, c.unfiled.samples = c.unfiled.list[:0], c.unfiled.samples[:0]
}
