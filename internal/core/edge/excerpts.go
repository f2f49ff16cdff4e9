package edge

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

// excerpts is what one read of the source has lately brought.
type excerpts struct {
	start, end wire.Index // They cover this.
	kept       []*excerpt
	bytes      int
}

type excerpt struct {
	fanout.Excerpt
	cameAt time.Duration
	// byStream lists the batches' places by stream. It is made for the first read that needs it, which most never meet.
	byStream []int32
}

// excerptOf reports false for a reply that is anything but entries.
func excerptOf(reply wire.Message) (came fanout.Excerpt, ok bool) {
	entries, ok := reply.(*wire.Entries)
	if !ok || len(entries.Removed) > 0 {
		return came, false
	}
	came = fanout.Excerpt{From: entries.From, Next: entries.Next, Bytes: entries.Size()}
	err := entries.Deliveries(func(d wire.Delivery) { came.Batches = append(came.Batches, d) })
	return came, err == nil
}

func (x *excerpts) add(came fanout.Excerpt, now time.Duration) {
	if x.end = came.Next; came.Bytes > 0 {
		x.kept, x.bytes = append(x.kept, &excerpt{Excerpt: came, cameAt: now}), x.bytes+came.Bytes
	}
}

func (x *excerpts) dropWhile(drops func(oldest *excerpt) bool) {
	for len(x.kept) > 0 && drops(x.kept[0]) {
		x.start, x.bytes = x.kept[0].Next, x.bytes-x.kept[0].Bytes
		x.kept[0], x.kept = nil, x.kept[1:]
	}
}

func (x *excerpts) dropAll() { *x = excerpts{start: x.end, end: x.end} }

// cut makes a message of about so many bytes, of some distinct streams from an index on.
func (x *excerpts) cut(streams []string, from wire.Index, room int64) *wire.Entries {
	entries := &wire.Entries{Next: max(from, x.end)}
	var batches []wire.Delivery
search:
	for _, kept := range x.kept[sort.Search(len(x.kept), func(i int) bool { return x.kept[i].Next > from }):] {
		for _, at := range kept.placesOf(streams) {
			batch := kept.Batches[at]
			if batch.Index+wire.Index(batch.Batch.Count()) <= from {
				continue
			}
			if room <= 0 {
				entries.Next = batch.Index
				break search
			}
			batches, room = append(batches, batch), room-int64(len(batch.Stream)+len(batch.Batch))
		}
	}
	entries.Lend(batches)
	entries.Settle() // Or a slow connection would keep whole excerpts in memory.
	return entries
}

// placesOf lists some streams' batches in the log's order.
func (x *excerpt) placesOf(streams []string) (places []int32) {
	compare := func(at int32, stream string) int { return cmp.Compare(x.Batches[at].Stream, stream) }
	if x.byStream == nil {
		x.byStream = make([]int32, len(x.Batches))
		for at := range x.byStream {
			x.byStream[at] = int32(at)
		}
		slices.SortFunc(x.byStream, func(a, b int32) int { return compare(a, x.Batches[b].Stream) })
	}
	for _, stream := range streams {
		i, _ := slices.BinarySearchFunc(x.byStream, stream, compare)
		for ; i < len(x.byStream) && compare(x.byStream[i], stream) == 0; i++ {
			places = append(places, x.byStream[i])
		}
	}
	slices.Sort(places)
	return places
}
