package txns

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// Withheld says where readers must stop while a transaction is being published in pieces: in each stream, at the first batch that
// the transaction has put there. One is published at a time, so a read that stops there has all of every other transaction.
// It knows nothing of where the unpublished batches are kept. See journal/bugs/transactions/K15-part-of-a-large-transaction.md.
type Withheld struct {
	streams []withheldStream // In the log's order. It only grows, until it is replaced, so a snapshot can share it.
	byName  map[string]int
}

type withheldStream struct {
	name   string
	index  wire.Index
	offset wire.Offset
}

// TakePiece follows the step of the piece's rider. first is the index of its first entry.
func (w *Withheld) TakePiece(piece *wire.Append, first wire.Index, isLast bool) {
	if isLast {
		*w = Withheld{}
		return
	}
	for _, part := range piece.Batches {
		if _, isKnown := w.byName[part.Stream]; !isKnown {
			w.add(withheldStream{part.Stream, first, part.Batch.Offset()})
		}
		first += wire.Index(part.Batch.Count())
	}
}

func (w *Withheld) add(stream withheldStream) {
	if w.byName == nil {
		w.byName = make(map[string]int)
	}
	w.byName[stream.name] = len(w.streams)
	w.streams = append(w.streams, stream)
}

// Any reports whether a transaction is half published.
func (w *Withheld) Any() bool { return len(w.streams) > 0 }

// From is the index at which a read of a stream stops, or Forever. The empty name is the whole log.
func (w *Withheld) From(stream string) wire.Index {
	if at, isWithheld := w.byName[stream]; isWithheld || stream == "" && w.Any() {
		return w.streams[at].index
	}
	return wire.Forever
}

// FromAnyOf is From for a read of all the streams that match.
func (w *Withheld) FromAnyOf(matches func(stream string) bool) wire.Index {
	if at := slices.IndexFunc(w.streams, func(stream withheldStream) bool { return matches(stream.name) }); at >= 0 {
		return w.streams[at].index
	}
	return wire.Forever
}

// FromTopic is From for a read of all of a topic's partitions.
func (w *Withheld) FromTopic(topic string) wire.Index {
	return w.FromAnyOf(func(stream string) bool { return topic == wire.WholeLogTopic || topicOf(stream) == topic })
}

// End is where a stream ends for its readers.
func (w *Withheld) End(stream string, end wire.Offset) wire.Offset {
	if at, isWithheld := w.byName[stream]; isWithheld {
		return min(end, w.streams[at].offset)
	}
	return end
}

// LowerEnds makes a view's ends those for its readers. None falls below its start, which a trim may have moved meanwhile.
func (w *Withheld) LowerEnds(view *wire.TopicView) {
	for partition := 0; w.Any() && partition < len(view.Ends); partition++ {
		end := w.End(wire.PartitionStream(view.Name, partition), view.Ends[partition])
		if view.Name == wire.WholeLogTopic {
			end = wire.Offset(w.From(""))
		}
		view.Ends[partition] = max(end, view.Start(partition))
	}
}

func (w *Withheld) Freeze() Withheld { return Withheld{streams: slices.Clip(w.streams)} }

func (w *Withheld) Fields(c *wire.Codec) {
	streams := w.streams
	if wire.List(c, &streams); c.Decoding() {
		for _, stream := range streams {
			w.add(stream)
		}
	}
}

func (s *withheldStream) Fields(c *wire.Codec) {
	c.Text(&s.name)
	wire.Uint(c, &s.index)
	wire.Uint(c, &s.offset)
}

// inPublishingOrder puts one that has had a piece first, and the others in the order of their decisions.
func inPublishingOrder(a, b *Row) int {
	rank := func(t *Row) uint64 {
		if len(t.Unpublished) < t.staged {
			return 0
		}
		return t.Version
	}
	return cmp.Compare(rank(a), rank(b))
}
