package feed

import (
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A trim can end within a batch. Before such a batch is sent, a job divides it there, and withholdRemoved then drops the first half like
// any batch that is trimmed whole. To expand and compress it takes too long for the replica's thread.
// See journal/bugs/removal/B10-the-trimmed-part-of-a-batch.md.

// halving is a batch to divide.
type halving struct {
	whole      wire.Delivery
	start      wire.Offset
	head, tail wire.Batch
}

// holdsToHalve reports whether a message has any such batch. If so it calls then once they are divided, or the read has failed.
func (g rowGate) holdsToHalve(r *read, entries *wire.Entries, then func()) bool {
	halvings := g.halvingsIn(entries)
	if len(halvings) == 0 {
		return false
	}
	entries.Lend(slices.Clone(entries.Lent())) // The list may be the next pull's memory.
	store.Start(g.jobs, store.JobRead, func(store.Devices) (_ struct{}, err error) {
		for i := 0; i < len(halvings) && err == nil; i++ {
			h := &halvings[i]
			h.head, h.tail, err = h.whole.Batch.Halve(h.start)
		}
		return struct{}{}, err
	}, func(_ struct{}, err error) {
		g.resumed = append(g.resumed, func() {
			if err != nil {
				g.fail(r, &wire.Result{Code: wire.Unavailable, Detail: err.Error()})
			} else {
				replaceByHalves(entries, halvings)
			}
			then()
		})
	})
	return true
}

func (g rowGate) halvingsIn(entries *wire.Entries) (halvings []halving) {
	if g.state.Cleaning.LastRemoval == 0 {
		return nil
	}
	var stream string
	var start wire.Offset
	for _, d := range entries.Lent() {
		if d.Batch.Count() == 1 {
			continue
		}
		if d.Stream != stream {
			stream, start = d.Stream, g.state.Start(d.Stream)
		}
		if first := d.Batch.Offset(); first < start && start < first+wire.Offset(d.Batch.Count()) {
			halvings = append(halvings, halving{whole: d, start: start})
		}
	}
	return halvings
}

// replaceByHalves passes over a batch that another job has divided meanwhile.
func replaceByHalves(entries *wire.Entries, halvings []halving) {
	byIndex := make(map[wire.Index]*halving, len(halvings))
	for i := range halvings {
		byIndex[halvings[i].whole.Index] = &halvings[i]
	}
	deliveries := make([]wire.Delivery, 0, entries.LentBatches()+len(halvings))
	for _, d := range entries.Lent() {
		h := byIndex[d.Index]
		if h == nil || d.Batch.Count() != h.whole.Batch.Count() {
			deliveries = append(deliveries, d)
			continue
		}
		deliveries = append(deliveries, wire.Delivery{Stream: d.Stream, Index: d.Index, Batch: h.head})
		if middle := d.Index + wire.Index(h.head.Count()); middle < entries.Next {
			deliveries = append(deliveries, wire.Delivery{Stream: d.Stream, Index: middle, Batch: h.tail})
		}
	}
	entries.Lend(deliveries)
}
