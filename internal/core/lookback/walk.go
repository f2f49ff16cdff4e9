// Package lookback answers questions about what lies behind a place in the log, for the Go client and for HTTP alike: the entries in
// reverse, where the last few begin, a key's latest record, and where an append left its streams.
//
// Each is a Search, which is made of ordinary reads. So every kind of node serves it, under the same rights, and it sees of a removal
// what any reader does. See journal/decisions/reads/looking-back.md.
package lookback

import (
	"slices"

	"tideline/internal/core/wire"
)

// Search is a series of reads, one at a time. Its driver gives up if one is refused, unless that is as Gone.
type Search interface {
	// Next is nil once the search is over.
	Next() *wire.ReadRequest
	// Take is lent each message of that read. If it reports false, the read is cancelled.
	Take(*wire.Entries) (wantsMore bool)
	// End follows the read, and reports whether the search can go on.
	End(isGone bool) bool
	// Err is why the search ended early, if the entries themselves are to blame.
	Err() error
}

// Page is all that a read has between two indexes. Its first and last batches may reach beyond those.
type Page struct {
	From, Until wire.Index
	Batches     []wire.Delivery
	Removed     wire.Removals
	Bytes       int
}

// Within is the indexes of a batch that belong to the page.
func (p *Page) Within(batch wire.Delivery) (from, until wire.Index) {
	until = min(p.Until, batch.Index+wire.Index(batch.Batch.Count()))
	return min(max(p.From, batch.FirstKept()), until), until
}

const (
	// MostPageBytes is where a page is given up for a shorter one. Pages aim at half of that, but the first are far smaller, since
	// most walks want only a few entries.
	MostPageBytes, firstPageBytes = 1 << 20, 16 << 10
	removalBytes                  = 64
	firstSpan, mostGrowth         = 16, 8
)

// Walk goes through a read's entries from its end to its start, a page at a time, and passes over those that were removed.
//
// A read goes only forward, so each page is a guess at how far back a page's worth lies. One that finds little makes the next longer.
// One that finds too much is cut short, and the walk halves its way to where that happened.
type Walk struct {
	// LogEnd is known after the first read.
	LogEnd wire.Index

	model        wire.ReadRequest
	floor, until wire.Index // What is left.
	visit        func(*Page) (goOn bool)
	hasBegun     bool
	err          error

	span      wire.Index
	pageBytes int
	// Unless crowded is 0, a page was full when it came to that index, after so many.
	crowded, crowdedSpan wire.Index

	page   *Page
	isFull bool
}

// NewWalk takes the streams and the consistency of a request, and the indexes to keep between. It never waits for the log to grow.
func NewWalk(model *wire.ReadRequest, from, until wire.Index, visit func(*Page) (goOn bool)) *Walk {
	return &Walk{model: skipping(model), floor: from, until: until, visit: visit, span: firstSpan, pageBytes: firstPageBytes}
}

func skipping(model *wire.ReadRequest) wire.ReadRequest {
	return wire.ReadRequest{
		Streams: model.Streams, Addressing: model.Addressing, Filter: model.Filter, Linearizable: model.Linearizable, Fresh: model.Fresh,
		SkipRemoved: true, SkipDeleted: true,
	}
}

// Next implements Search.
func (w *Walk) Next() *wire.ReadRequest {
	request := w.model
	if w.page, w.isFull = nil, false; !w.hasBegun {
		request.Origin, request.From = wire.FromEnd, wire.OfItsStreams
		return &request
	}
	if w.until <= w.floor || w.err != nil {
		return nil
	}
	from := w.until - min(w.span, w.until-w.floor)
	if w.crowded > 0 && w.until-w.crowded > w.crowdedSpan {
		from = max(from, w.crowded+(w.until-w.crowded)/2)
	}
	w.page = &Page{From: max(from, w.crowded), Until: w.until}
	request.Origin, request.From, request.Until = wire.FromIndex, uint64(w.page.From), w.until
	return &request
}

// Take implements Search.
func (w *Walk) Take(message *wire.Entries) bool {
	if !w.hasBegun {
		w.hasBegun, w.LogEnd, w.until = true, message.Until, min(w.until, message.From)
		return false
	}
	page := w.page
	if page.Bytes >= MostPageBytes && message.Size()+len(message.Removed) > 0 && message.From > page.From {
		w.isFull, w.crowded, w.crowdedSpan = true, message.From, message.From-page.From
		if len(page.Batches) > 0 {
			w.crowdedSpan = message.From - min(max(page.Batches[0].Index, page.From), message.From-1)
		}
		return false
	}
	w.err = page.add(message)
	return w.err == nil
}

func (p *Page) add(message *wire.Entries) error {
	p.Removed, p.Bytes = append(p.Removed, message.Removed...), p.Bytes+message.Size()+removalBytes*len(message.Removed)
	return message.Deliveries(func(batch wire.Delivery) {
		if last := len(p.Batches) - 1; last >= 0 && batch.Index < message.From && p.Batches[last].Index == batch.Index {
			p.Batches = p.Batches[:last] // A read that went on at another node began within it.
		}
		batch.Batch = slices.Clone(batch.Batch)
		p.Batches = append(p.Batches, batch)
	})
}

// End implements Search. A page that meets lost entries is shortened, so all that follows those is given before the walk fails.
func (w *Walk) End(isGone bool) bool {
	page := w.page
	switch {
	case page == nil:
		return !isGone
	case isGone:
		w.crowded, w.crowdedSpan = page.From+1, 1
		return page.Until-page.From > 1
	case w.isFull || w.err != nil:
		return true
	}
	w.resize(page)
	if len(page.Batches) > 0 { // Or a large batch would be read again for each of its parts.
		page.From = max(min(page.From, page.Batches[0].FirstKept()), w.floor)
	}
	if w.until = page.From; w.crowded > 0 && w.until <= w.crowded {
		w.crowded, w.span = 0, min(w.span, max(w.crowdedSpan/2, 1))
	}
	if !w.visit(page) {
		w.floor = w.until
	}
	return true
}

func (w *Walk) resize(page *Page) {
	const whole = 64 // Indexes have 52 bits, so there is room for a fraction.
	growth := min(whole*w.pageBytes/max(page.Bytes, 1), whole*mostGrowth)
	w.span = max((page.Until-page.From)*wire.Index(growth)/whole, 1)
	if page.Bytes > 0 {
		w.pageBytes = min(4*w.pageBytes, MostPageBytes/2)
	}
}

// Err implements Search.
func (w *Walk) Err() error { return w.err }

// Last finds where a read's last entries begin.
type Last struct {
	*Walk
	left          uint64
	start, before wire.Index
}

// NewLast looks for so many before an index, or for all that are left.
func NewLast(model *wire.ReadRequest, until wire.Index, count uint64) *Last {
	l := &Last{left: count, start: until, before: until}
	l.Walk = NewWalk(model, 0, until, func(page *Page) bool {
		for _, batch := range slices.Backward(page.Batches) {
			if from, until := page.Within(batch); l.left > 0 && from < until {
				taken := min(l.left, uint64(until-from))
				l.start, l.left = until-wire.Index(taken), l.left-taken
			}
		}
		return l.left > 0
	})
	if count == 0 {
		l.floor = wire.Forever
	}
	return l
}

// Start is the index of the first of them. If there are none, it is Before.
func (l *Last) Start() wire.Index { return min(l.start, l.LogEnd) }

// Before is the index that they all lie before. A read that went further would give more than was asked for.
func (l *Last) Before() wire.Index { return min(l.before, l.LogEnd) }
