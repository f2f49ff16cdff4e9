package cleaner

import (
	"cmp"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// samples is how many places a sampling reads in the segments, and how many in the whole log's base.
const samples = 16

// weight is the live and the dead bytes of a part of the log.
type weight struct{ live, dead int64 }

func (w *weight) add(more weight) { w.live, w.dead = w.live+more.live, w.dead+more.dead }

// scaledTo has the same proportions. What shows neither kind is neither worth freeing nor a cost to copy.
func (w weight) scaledTo(bytes int64) weight {
	if w == (weight{}) {
		return w
	}
	const precision = 1 << 16
	live := bytes * (w.live * precision / (w.live + w.dead)) / precision
	return weight{live, bytes - live}
}

// sampling is the job that estimates how much of the log is dead. To count instead would be work for every append, or every trim.
type sampling struct {
	// isOfStart says that the stretches are only the start of the log. See steps.
	isOfStart bool
	// exactUpTo is how many live bytes to find by reading every frame. A copy that was misjudged would use up the last room.
	exactUpTo int64

	fates     *fates
	cleaning  packs.Cleaning
	stretches []stretch
	readBytes int // For each of them.

	base weight
}

// stretch is some segments, which are judged by the start of one.
type stretch struct {
	sampled, until wire.Segment
	bytes          int64
	end            wire.Position // Of the log.
	weight
}

func (s *sampling) run(reader *store.Reader) error {
	isLost, err := s.cleaning.Whole.IsLost(reader, reader.GivenUp, 0)
	if s.base = (weight{live: int64(s.cleaning.Whole.Bytes)}); !isLost && err == nil {
		err = s.weighBase(reader)
	}
	for i, live := 0, s.base.live; err == nil && i < len(s.stretches); i++ {
		err = s.weighStretch(reader, &s.stretches[i], live < s.exactUpTo)
		live += s.stretches[i].live
	}
	return err
}

// sample is what has been read of a stretch.
type sample struct {
	weight
	unpublished int64 // The bytes that transactions staged, less those that they published.
}

// isLopsided reports whether it has seen too much of one side of transactions. Their batches are in the log twice, first staged, which
// no collection copies, and then published. So a sample that is shorter than a transaction says nothing of the rest of its segment.
func (s *sample) isLopsided() bool {
	const tolerance = 16
	return max(s.unpublished, -s.unpublished) > (s.live+s.dead)/tolerance
}

func (s *sampling) weighStretch(reader *store.Reader, one *stretch, isExact bool) error {
	var seen sample
	at, budget := reader.GivenUp.Skip(one.sampled.Start()), s.readBytes
	for at < min(one.until.Start(), one.end) && (budget > 0 || isExact || seen.isLopsided() && at.Within() > 0) {
		frames, err := store.Scanner{Reader: reader, ChunkBytes: cmp.Or(max(budget, 0), s.readBytes)}.Frames(at)
		if err != nil {
			return err
		}
		for _, frame := range frames {
			before := seen.weight
			if s.weighFrame(frame, &seen); s.isOfStart {
				// No copy has the padding, which is most of a quiet log. Whatever else is not known to be dead may be copied.
				dead := min(seen.dead-before.dead+int64(frame.SlotBytes()-len(frame)), int64(frame.SlotBytes()))
				seen.weight = weight{live: before.live + int64(frame.SlotBytes()) - dead, dead: before.dead + dead}
			}
			at, budget = reader.GivenUp.Skip(frame.End()), budget-frame.SlotBytes()
		}
	}
	one.weight = seen.scaledTo(one.bytes)
	return nil
}

func (s *sampling) weighFrame(frame wire.Frame, seen *sample) {
	_ = frame.Walk(func(d wire.Delivery) { // A committed frame parses.
		seen.add(s.weighBatch(d.Stream, d.Batch.Offset(), d.Batch.Count(), int64(len(d.Batch))))
	}, func(command wire.Command) {
		switch command := command.(type) {
		case *wire.ChangeTxn:
			seen.dead += int64(len(command.Staged.Batch))
			seen.unpublished += int64(len(command.Staged.Batch))
		case *wire.Pack:
			seen.add(s.weighPack(command))
		}
	})
	_ = frame.Stored(func(command wire.Command) { // Walk shows an append's batches, but not its rider.
		if saved, isAppend := command.(*wire.Append); isAppend && saved.Rider != nil && saved.Rider.Txn != nil {
			for _, part := range saved.Batches {
				seen.unpublished -= int64(len(part.Batch))
			}
		}
	})
}

func (s *sampling) weighPack(pack *wire.Pack) weight {
	if pack.Pass == s.cleaning.Whole.Pass {
		return s.base.scaledTo(int64(len(pack.Data)))
	}
	fate := s.fates.of(pack.Stream)
	isInBase := fate.base != nil && cmp.Or(pack.Extends, pack.Pass) == fate.base.Root && fate.start < fate.compactedTo()
	if isInBase || pack.Pass == s.cleaning.Compaction.Pass {
		return weight{live: int64(len(pack.Data))}
	}
	return weight{dead: int64(len(pack.Data))}
}

func (s *sampling) weighBatch(stream string, first wire.Offset, count int, bytes int64) weight {
	switch fate := s.fates.of(stream); {
	case fate.causeOf(first, first+wire.Offset(count)) != wire.Live:
		return weight{dead: bytes}
	case fate.base != nil && max(first, fate.start) < fate.base.CleanOffset:
		spanned := int64(fate.base.CleanOffset - fate.start)
		live := bytes * min(int64(fate.base.Records), spanned) / spanned
		return weight{live, bytes - live}
	}
	return weight{live: bytes}
}

func (s *sampling) weighBase(source index.Source) error {
	whole, seen, reached := &s.cleaning.Whole, weight{}, wire.Index(0)
	for i := wire.Index(0); i < samples && reached < whole.Tree.End.Index; i++ {
		var pack index.Pointer
		from := max(reached, whole.Tree.End.Index/samples*i)
		err := whole.Tree.Walk(index.Walk{
			Source: source, Wanted: func(end index.Place) bool { return end.Index > from },
			Visit: func(p index.Pointer) bool {
				pack, reached = p, p.End.Index
				return false
			},
		})
		if err != nil {
			return err
		}
		items, err := packs.ReadDirectory(source, pack)
		if err != nil {
			return err
		}
		for _, item := range items {
			// What outlived one compaction is likely to outlive the next, so only trims and erasures count here.
			if fate := s.fates.of(item.Stream); fate.causeOf(item.FirstOffset, item.End.Offset) != wire.Live {
				seen.dead += int64(item.Length)
			} else {
				seen.live += int64(item.Length)
			}
		}
	}
	s.base = seen.scaledTo(int64(whole.Bytes))
	return nil
}

// bestCut is where a collection frees the most beyond what it copies, and its weight. The cut is 0 if none frees more than it copies. So
// each byte that is removed pays for at most one that is copied. It copies no more than mostLive.
func (s *sampling) bestCut(mostLive int64) (cut wire.Segment, best weight) {
	sum, gained := s.base, int64(0)
	for _, one := range s.stretches {
		if sum.add(one.weight); s.gain(sum) > gained && sum.live <= mostLive && one.until.Start() <= one.end {
			cut, best, gained = one.until, sum, s.gain(sum)
		}
	}
	return cut, best
}

// total is the whole log's weight.
func (s *sampling) total() weight {
	sum := s.base
	for _, one := range s.stretches {
		sum.add(one.weight)
	}
	return sum
}

// gain counts the cost of the copy, unless appends are waiting for whatever it frees.
func (s *sampling) gain(of weight) int64 {
	if s.isOfStart {
		return of.dead - s.base.dead - s.base.live // The old base and its copy both lie beyond a short cut.
	}
	return of.dead - of.live
}
