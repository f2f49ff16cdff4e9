package wire

import "encoding/binary"

// Producer is how a Kafka client's idempotent producer marks a batch. Unlike a client ID's, its sequence numbers
// belong to one stream, count records, wrap around, and start again whenever the client raises its epoch.
type Producer struct {
	ID       uint64 // The number in a client ID that the log handed out.
	Epoch    uint16
	Sequence uint32 // Of the batch's first record. It has 31 bits.
}

// Producer is the batch's mark, if it has one.
func (b Batch) Producer() (producer Producer, marked bool) {
	id := binary.BigEndian.Uint64(b[batchProducerAt:])
	return Producer{id, binary.BigEndian.Uint16(b[batchEpochAt:]), binary.BigEndian.Uint32(b[batchSequenceAt:])}, int64(id) >= 0
}

// Mark gives the batch a producer's mark, as that producer does.
func (b Batch) Mark(producer Producer) {
	binary.BigEndian.PutUint64(b[batchProducerAt:], producer.ID)
	binary.BigEndian.PutUint16(b[batchEpochAt:], producer.Epoch)
	binary.BigEndian.PutUint32(b[batchSequenceAt:], producer.Sequence)
	binary.BigEndian.PutUint32(b[batchChecksumAt:], Checksum(b[batchAttributesAt:]))
}

// ForgetProducer is the command that ends the log's memory of what one producer sent to one stream.
type ForgetProducer struct {
	ID     uint64
	Owner  string
	Stream string
}

func (f *ForgetProducer) Fields(c *Codec) {
	Uint(c, &f.ID)
	c.Text(&f.Owner)
	c.Text(&f.Stream)
}

// DoubtProducer is the command that records that a producer was answered Unchecked. A Kafka client fails that batch, and
// sends those behind it again under a new epoch, though they may be in the log too.
type DoubtProducer ForgetProducer

func (d *DoubtProducer) Fields(c *Codec) { (*ForgetProducer)(d).Fields(c) }

// BoundForgotten is the command that records that all which older versions forgot of producers was sent before its frame's date.
// It is written after an upgrade.
type BoundForgotten struct{}

func (*BoundForgotten) Fields(*Codec) {}

// ProducerWindow is how many batches a Kafka producer may have in flight to one partition.
const ProducerWindow = 5

// Undated is a door's RetryHints.ConnectedAt for a batch that may have been sent before its connection was accepted.
const Undated Sequence = 1 << 31

// SightedOnConnecting is a door's RetryHints.Sighted that has its own replica fill in the end of the producer's row,
// if that row is older than the connection. It goes no further than that replica.
const SightedOnConnecting = ^Offset(0)

// ReadBack names one of the latest batches that a user's Kafka producer has saved. The door compares it with a batch that may be
// a retry, and shows it to nobody, so the right to append is enough.
//
// If the producer has fewer batches the replica answers OK. If its last does not end at Until, the replica answers Busy.
type ReadBack struct {
	Producer uint64
	Stream   string
	Until    Offset
	Back     int // 0 is the last batch.
}

// RetryHints is what a door knows of a producer, for the batches whose bytes cannot show whether they are retries.
// Package kafka/quirks works it out, and says which clients have each habit.
type RetryHints struct {
	// PastDoubts says that it has been told of as many failures as it can have had batches in doubt. So this one is new.
	PastDoubts bool
	// DoubtedSince is the epoch of the first of those failures. They say nothing of what was saved under a later one.
	DoubtedSince uint16
	// DoubtedAt is the log's age in minutes at the last of them. These two are sent only with PastDoubts.
	DoubtedAt Sequence
	// KeepsNumbers says that it has gone on to another batch without raising its epoch. So it will never send number 0.
	KeepsNumbers bool
	// ReusesNumbers says that it gives the number of a send that failed to the next one, even if the batch
	// was saved and only another partition's failed. It is set only if the send that had this number is not expected back.
	ReusesNumbers bool
	// MayDisplaceRetry, with ReusesNumbers, says that the send that had this number is not known to have failed, so it may yet come back.
	MayDisplaceRetry bool
	// Skipped is how many numbers just before this batch's belong to batches that were refused for good, and that it has given up.
	Skipped uint32
	// KeepsTimes says that it does not date each try anew. So a batch with other times may be new.
	KeepsTimes bool
	// OpensAlone says that it sends nothing behind number 0 until that is answered. So if a later batch is
	// saved, it has had that answer, and another number 0 is no retry.
	OpensAlone bool
	// HeardOpening says that it has been told on this very connection that number 0 is saved, with the same conclusion.
	HeardOpening bool
	// Rebatches says that it may put the records of a batch into other batches when it raises its epoch.
	Rebatches bool
	// HeardUntil is the offset up to which this very connection has acknowledged its batches or read them back, if this batch
	// repeats none of them. Otherwise it is 0.
	HeardUntil Offset
	// MayRedate says that the batch may have been dated anew when it was renumbered.
	MayRedate bool
	// MayReorder says that the batch may repeat records of an earlier epoch, though newer ones have been saved since. It asks the
	// leader to have the door read back first.
	MayReorder bool
	// MayStartAgain, for a batch whose number is not 0, says that it can go back to 0 within an epoch. The door can then be asked
	// whether the connection had seen the producer's present row before this batch.
	MayStartAgain bool
	// Sighted, if it is not 0, says that the connection had seen the row that has a batch ending there.
	Sighted Offset
	// ConnectedAt is the log's age in minutes when its connection began, so the batch was sent no earlier. The door's replica sets it,
	// to 0 if the door has said Undated.
	ConnectedAt Sequence
	// Established says that its connection has had a new batch saved, so that it is past the retries with which one may begin.
	// The door has then set ConnectedAt from its Welcome, and the replica need not look at the batch before it is decided.
	Established bool
	// Doubted is the contents of the batch that was first turned away under this very number, or 0. Another with those contents
	// is its retry, whatever its date, so PastDoubts and KeepsNumbers do not vouch for it. It is sent only with one of them.
	Doubted Digest
}

func (p *RetryHints) code(c *Codec) {
	if c.decoding {
		*p = RetryHints{}
	}
	c.Flags(&p.PastDoubts, &p.KeepsNumbers, &p.ReusesNumbers, &p.KeepsTimes, &p.OpensAlone, &p.HeardOpening, &p.Rebatches)
	c.Flags(&p.MayRedate, &p.MayReorder, &p.MayStartAgain, &p.Established, &p.MayDisplaceRetry)
	Uint(c, &p.Skipped)
	Uint(c, &p.ConnectedAt)
	Uint(c, &p.HeardUntil)
	Uint(c, &p.Sighted)
	if p.PastDoubts {
		Uint(c, &p.DoubtedSince)
		Uint(c, &p.DoubtedAt)
	}
	if p.PastDoubts || p.KeepsNumbers {
		p.Doubted.Fields(c)
	}
}

// SequenceMask has the bits of a Kafka producer's sequence numbers, which wrap.
const SequenceMask = 1<<31 - 1
