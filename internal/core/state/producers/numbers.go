package producers

import (
	"slices"

	"tideline/internal/core/wire"
)

// Some clients never raise their epoch, so after a failure their numbers stay out of step with the log's. kafkajs counts back,
// even over batches that are saved, and aiokafka goes on past those that are not. The log follows them, or they would be refused for ever.

// batchesSince is how many of the window's batches have this number or later ones, or 0 if none has this one.
// isFirst says that it is the first number of its batch.
func (p *Row) batchesSince(sequence uint32) (batches int, isFirst bool) {
	behind, distance := (p.Next-sequence)&wire.SequenceMask, uint32(0)
	for i, count := range p.counts {
		if distance += count; behind > 0 && distance >= behind {
			return i + 1, distance == behind
		}
	}
	return 0, false
}

// cutWindowAt keeps only batches that lead up to this number, since their own are known by counting back from the next.
func (p *Row) cutWindowAt(sequence uint32) {
	batches, isFirst := p.batchesSince(sequence)
	if !isFirst {
		batches = wire.ProducerWindow
	}
	clear(p.counts[copy(p.counts[:], p.counts[batches:]):])
	clear(p.offsets[copy(p.offsets[:], p.offsets[batches:]):])
	clear(p.digests[copy(p.digests[:], p.digests[batches:]):])
}

// mayReuse reports whether to save a batch under a number in the window. The date rules out a late copy of a batch that the client
// gave up on. One that has raised its epoch may have rebuilt the saved batch with more records or fewer.
func (p *Row) mayReuse(mark wire.Producer, request *wire.AppendRequest) bool {
	shown := request.RetryHints
	if !shown.ReusesNumbers || mark.Epoch != 0 || p.epoch != 0 || shown.KeepsTimes && !p.isLatest(mark) {
		return false
	}
	batches, _ := p.batchesSince(mark.Sequence)
	return batches > 0 && !slices.Contains(p.digests[:batches], request.Digest) && request.Batches[0].Batch.MaxTime() > p.newest
}

// maySkipTo reports whether all that lies between the last batch saved and this one was refused and given up.
func (p *Row) maySkipTo(mark wire.Producer, shown wire.RetryHints) bool {
	return p.isAhead(mark) && mark.Sequence == p.Next+shown.Skipped
}

func (p *Row) isAhead(mark wire.Producer) bool {
	return mark.Epoch == 0 && p.epoch == 0 && (p.Next-mark.Sequence)&wire.SequenceMask > wire.SequenceMask/2
}

// mayTakeOutOfTurn is as much of mayReuse and maySkipTo as a frame shows.
func (p *Row) mayTakeOutOfTurn(batch *Batch) bool {
	batches, _ := p.batchesSince(batch.mark.Sequence)
	return p.isAhead(batch.mark) || batch.mark.Epoch == p.epoch && batches > 0 && batch.maxTime > p.newest
}

// displacedPerGeneration bounds displacedBatches to a few megabytes.
const displacedPerGeneration = 1 << 12

// displacedBatches are the saved batches whose numbers this leader has given to others, while their retries could still come.
// Such a retry has a later number, so only its contents give it away.
type displacedBatches struct{ newer, older map[displacedBatch]bool }

type displacedBatch struct {
	producerKey string
	digest      wire.Digest
}

func (d *displacedBatches) add(key string, digests []wire.Digest) {
	if d.newer == nil || len(d.newer) >= displacedPerGeneration {
		d.newer, d.older = make(map[displacedBatch]bool), d.newer
	}
	for _, digest := range digests {
		d.newer[displacedBatch{key, digest}] = true
	}
}

func (d *displacedBatches) has(batch displacedBatch) bool { return d.newer[batch] || d.older[batch] }

// take forgets the batch that it finds. Its send is failed for good, and a producer that repeats its contents must be able to go on.
func (d *displacedBatches) take(batch displacedBatch) bool {
	found := d.has(batch)
	delete(d.newer, batch)
	delete(d.older, batch)
	return found
}
