package producers

import (
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Row is what the log remembers of what one idempotent producer has sent to one stream.
type Row struct {
	epoch   uint16
	Next    uint32 // The sequence number that must come next.
	UsedAt  int64
	Account quota.AccountID
	// The latest batches, newest first. A count of 0 means that there were fewer, so a zero producer has sent nothing.
	counts  [wire.ProducerWindow]uint32
	offsets [wire.ProducerWindow]wire.Offset
	digests [wire.ProducerWindow]wire.Digest // 0 if it is not known.

	opening wire.Digest // The fingerprint of the batch with number 0, if that is known.
	newest  int64       // The latest time in any batch with a digest.
	doubted bool        // It was answered Unchecked in this epoch. See wire.DoubtProducer.
}

// fingerprint adds a batch's time to its digest. A retry need not have the same one, since some clients date each try.
func fingerprint(maxTime int64, digest wire.Digest) wire.Digest {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return max(digest^wire.Digest(maxTime)*oddMultiplier, 1)
}

func Key(id uint64, owner, stream string) string {
	var buffer [64]byte
	return string(append(wire.AppendProducerPrefix(buffer[:0], id, owner), stream...))
}

func (p *Row) known() bool { return p.counts[0] > 0 }

// expects reports whether a batch with this mark is the one to save next.
func (p *Row) expects(mark wire.Producer) bool {
	if !p.known() || mark.Epoch > p.epoch {
		return mark.Sequence == 0
	}
	return mark.Epoch == p.epoch && mark.Sequence == p.Next
}

// isEarlyInEpoch reports whether the next batch is among the first five of its epoch, and has any before it.
func (p *Row) isEarlyInEpoch(next wire.Producer) bool {
	return p.known() && (next.Epoch > p.epoch || p.counts[wire.ProducerWindow-1] == 0)
}

// isLatest reports whether the mark is that of the last batch saved.
func (p *Row) isLatest(mark wire.Producer) bool {
	return p.known() && mark.Epoch == p.epoch && (p.Next-mark.Sequence)&wire.SequenceMask == p.counts[0]
}

// hasUndatedBatch reports whether the window holds a batch from a version that kept no times, so that newest is no bound.
func (p *Row) hasUndatedBatch() bool {
	for i, count := range p.counts {
		if count > 0 && p.digests[i] == 0 {
			return true
		}
	}
	return false
}

// mayHoldCopyOf is asked of the first batch of a new epoch. A client renumbers a batch that was refused, but a late copy from a
// dead connection may have been saved since.
func (p *Row) mayHoldCopyOf(request *wire.AppendRequest) bool {
	if shown := request.RetryHints; p.known() && shown.Rebatches {
		// The digests rule nothing out, since the records may be in another batch now. Only the door has compared the records.
		return !p.wasHeard(shown)
	}
	return slices.Contains(p.digests[:], request.Digest) || p.hasUndatedBatch()
}

// mayHaveRenumbered reports whether a batch begins a new epoch, and may be one that was saved in the last.
func (p *Row) mayHaveRenumbered(mark wire.Producer, request *wire.AppendRequest) bool {
	return (p.doubted || p.mayHoldCopyOf(request)) && mark.Epoch > p.epoch && mark.Sequence == 0
}

// wasHeard reports whether the door's receipt reaches the end of the last batch saved.
func (p *Row) wasHeard(shown wire.RetryHints) bool {
	return shown.HeardUntil == p.end()
}

// end is where the last batch saved ends.
func (p *Row) end() wire.Offset { return p.offsets[0] + wire.Offset(p.counts[0]) }

func (p *Row) add(batch *Batch) {
	mark, digest := batch.mark, batch.digest
	if mark.Epoch != p.epoch {
		*p = Row{epoch: mark.Epoch, Account: p.Account, newest: p.newest}
	}
	if mark.Sequence != p.Next {
		p.cutWindowAt(mark.Sequence)
	}
	copy(p.counts[1:], p.counts[:])
	copy(p.offsets[1:], p.offsets[:])
	copy(p.digests[1:], p.digests[:])
	p.digests[0] = digest
	if digest != 0 {
		p.newest = max(p.newest, batch.maxTime)
	}
	if digest != 0 && mark.Sequence == 0 {
		p.opening = fingerprint(batch.maxTime, digest)
	}
	p.counts[0], p.offsets[0] = uint32(batch.count), batch.offset
	p.Next = (mark.Sequence + p.counts[0]) & wire.SequenceMask
}

// judge answers a batch that the producer does not expect. A lower number alone proves nothing, since a client may start
// again at 0 with the same ID and epoch: some do when they are told that a topic is gone. So only a batch that is in
// the window with the same digest is a success.
//
// start is the partition's first offset. What lies before it has been deleted.
func (p *Row) judge(mark wire.Producer, request *wire.AppendRequest, start wire.Offset) wire.Result {
	part, digest := request.Batches[0], request.Digest
	behind, count := (p.Next-mark.Sequence)&wire.SequenceMask, uint32(part.Batch.Count())
	switch {
	case mark.Epoch < p.epoch:
		return wire.Refusal(wire.StaleEpoch, "producer %d has moved on from epoch %d to %d", mark.ID, mark.Epoch, p.epoch)
	case mark.Epoch > p.epoch || !p.known():
		return wire.Refusal(
			wire.SequenceGap,
			"producer %d must begin epoch %d at number 0, not %d",
			mark.ID,
			mark.Epoch,
			mark.Sequence,
		)
	case behind < count || behind > wire.SequenceMask/2:
		return wire.Refusal(wire.SequenceGap, "producer %d sent number %d, but its next is %d", mark.ID, mark.Sequence, p.Next)
	}
	startsAgain := mark.Sequence == 0 && p.opening != 0 && p.opening != fingerprint(part.Batch.MaxTime(), digest)
	var distance uint32
	for i := range wire.ProducerWindow {
		distance += p.counts[i]
		if distance != behind || p.counts[i] != count || p.digests[i] == 0 || p.offsets[i] < start {
			continue
		}
		if p.digests[i] != digest {
			return wire.Refusal(wire.SequenceConflict, "number %d of producer %d was saved at offset %d with other contents",
				mark.Sequence, mark.ID, p.offsets[i])
		}
		if startsAgain && request.RetryHints.KeepsTimes {
			// Most likely new records with the same contents. But to have them renumbered would double a redated retry.
			return wire.Refusal(wire.Unchecked, "number 0 of producer %d was saved at offset %d with the same contents and other times: "+
				"this batch may be that one or not, and nothing was added", mark.ID, p.offsets[i])
		}
		if shown := request.RetryHints; mark.Sequence == 0 && (shown.HeardOpening || shown.OpensAlone && i > 0) {
			// Unless it comes late from a dead connection, it is new. Only the client can know, so it must not renumber.
			return wire.Refusal(wire.Unchecked, "producer %d was told already that number 0 is saved at offset %d: "+
				"this copy may be a new batch, and nothing was added", mark.ID, p.offsets[i])
		}
		return wire.Result{Code: wire.Duplicate, Repeat: true, Stream: part.Stream, Offset: p.offsets[i]}
	}
	if startsAgain {
		// This makes the client raise its epoch and send the batch again.
		return wire.Refusal(wire.ClientRetired, "producer %d has started epoch %d again, and needs a new one", mark.ID, mark.Epoch)
	}
	return wire.Refusal(wire.Unchecked, "number %d of producer %d was used, and its contents can no longer be checked: "+
		"this batch may be in the log or not, and nothing was added", mark.Sequence, mark.ID)
}

func ParseKey(key string) *wire.ForgetProducer {
	number, rest, _ := strings.Cut(key, " ")
	owner, stream, _ := strings.Cut(rest, " ")
	id, _ := strconv.ParseUint(number, 10, 64)
	return &wire.ForgetProducer{ID: id, Owner: owner, Stream: stream}
}

const producerRowBytes = 96

func Charge(key string) quota.Usage {
	size := producerRowBytes + int64(len(key))
	return quota.Usage{quota.ProducerCount: 1, quota.StateBytes: size, quota.ExpirableBytes: size}
}

// Batch is what a producer's row is told of a batch.
type Batch struct {
	mark    wire.Producer
	count   int
	maxTime int64
	offset  wire.Offset
	digest  wire.Digest
}

func BatchOf(batch wire.Batch, digest wire.Digest) Batch {
	mark, _ := batch.Producer()
	return Batch{mark, batch.Count(), batch.SentTime(), batch.Offset(), digest}
}

func BatchOfRow(row *wire.Row, k table.Key, offset wire.Offset) Batch {
	return Batch{row.Producer(k.Name), row.Count(), row.MaxTime(), offset, row.Digest()}
}
