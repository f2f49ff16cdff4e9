package feed

import (
	"errors"
	"math"
	"slices"
	"time"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// errInDoubt is a pull's word that it stands at a gap which may or may not have had entries of the read's streams.
var errInDoubt = errors.New("the gap does not say whose entries it had")

// inquiry finds out whether a read by prefix or shard has lost an entry, where the whole log cannot say: the operator's rule has deleted
// it, or a collection has kept too few names. Each stream's own index can say. So the inquiry lists the read's streams a page at a time,
// and looks in their indexes as a read that named them would. Its pulls take the read's ordinary turns, in memory or in jobs.
//
// See journal/decisions/reads/an-inquiry-before-gone.md.
type inquiry struct {
	*Feed
	read *read
	// isAtDeleted says that the read stands in what the operator's rule has deleted, and can go on only by a leap.
	isAtDeleted bool

	page     []string
	nextName string // Where the next page begins, or empty after the last.
	toldAt   time.Duration

	first wire.Index // No page so far has an entry before this, whether it is there or not.
	acquittal
}

// acquittal is what an inquiry has found: none of the read's streams had lost an entry that stops it, before an index.
type acquittal struct {
	until wire.Index
	loss  *wire.Removal // If such an entry is why it ends there.
	// collected is the Began of the whole log's base at the time. A later one may have gaps that the inquiry did not see.
	collected wire.Position
}

// needsInquiry reports whether a pull's error leaves it open that the read has lost nothing.
func (r *read) needsInquiry(err error) bool {
	isFiltered := r.wholeLog && r.filter != (wire.Filter{}) && !r.stripe
	return isFiltered && r.inquiry == nil && (errors.Is(err, errGone) || errors.Is(err, errInDoubt))
}

func startInquiry(f *Feed, r *read, err error) {
	end := min(r.until, f.state.Entries(), f.withholding.stopOf(r, nil))
	q := &inquiry{Feed: f, read: r, isAtDeleted: errors.Is(err, errGone), first: end, toldAt: f.now}
	q.until, q.collected, r.inquiry = end, f.state.Cleaning.Whole.Began, q
	q.turnPage()
}

func (q *inquiry) turnPage() {
	r := q.read
	if r.hearsSeeking && !r.started && !r.reader.clogged && q.now-q.toldAt > q.config.Patience/8 {
		q.toldAt = q.now
		r.reader.send(&wire.Seeking{ID: r.id})
	}
	q.Rows.List(r.reader.User, r.filter.Prefix, q.nextName, stepStreams, func(page *streams.Page) {
		q.resumed = append(q.resumed, func() { q.takePage(page) })
	})
}

func (q *inquiry) takePage(page *streams.Page) {
	if page == nil || q.read.closed {
		q.fail(q.read, rowsUnavailable())
		return
	}
	if q.page, q.nextName = nil, ""; len(page.Streams) > stepStreams {
		q.nextName = page.Streams[stepStreams].Name
	}
	for _, listed := range page.Streams[:min(len(page.Streams), stepStreams)] {
		if q.read.filter.TakesUnnamed(listed.Name) {
			q.page = append(q.page, listed.Name)
		}
	}
	q.release(q.read)
}

// unknown lists the page's streams whose rows must first be fetched.
func (q *inquiry) unknown() []string { return slices.DeleteFunc(slices.Clone(q.page), q.state.Knows) }

// plan takes the place of Feed.plan.
func (q *inquiry) plan() *pull {
	r := q.read
	p := q.newPull(r.cursor, math.MaxInt32) // It fetches no batch, so only their number counts.
	p.wholeLog, p.until, p.onlyLooks, p.leastCost, p.work = false, q.until, true, p.budget/maxChunkBatches, len(q.page)
	for _, stream := range q.page {
		if tree := q.state.Stream(stream); r.origin != wire.FromIndex || tree.End.Index > wire.Index(r.from) {
			p.include(stream, tree)
			p.noteStart(q.state.Start(stream))
		}
	}
	if len(p.streams) > 0 {
		if r.reachesBack {
			p.reachBack(q.state, r.since)
		}
		p.addViews(q.state, false)
	}
	r.inPacks = true // No convoy may serve it.
	return p
}

// withoutBatches ends the look of an inquiry. The parcel then begins at the first entry that it found, whether that is there or not.
func (p *pull) withoutBatches(whole parcel) parcel {
	first := whole.next
	if len(whole.matches) > 0 {
		first = min(first, whole.matches[0].First())
	}
	for _, removal := range p.removed {
		first = min(first, removal.From)
	}
	return parcel{from: max(whole.from, first), next: whole.next}
}

// take is given what a page's look has found.
func (q *inquiry) take(found *wire.Entries) {
	r := q.read
	if q.first = min(q.first, found.From); found.Next < q.until {
		q.until, q.loss = found.Next, nil
	}
	for _, removal := range found.Removed {
		if removal.From < q.until && (r.stopsAt(removal) || r.isOvertakenBy(&removal, q.state)) {
			q.until, q.loss = removal.From, &removal
		}
	}
	isSettled := q.loss != nil && r.origin == wire.FromIndex && q.until == wire.Index(r.from)
	if q.nextName != "" && !isSettled {
		q.turnPage()
		return
	}
	// The leap holds however far the operator's rule has come meanwhile, since the read has no entry in between.
	leap := wire.Entries{From: q.first, Next: q.first, Until: r.until}
	if r.origin == wire.FromIndex {
		leap.From = wire.Index(r.from)
	}
	r.inquiry, r.acquittal, r.inPacks, r.plannedEnd = nil, q.acquittal, false, wire.Forever
	if r.origin != wire.FromIndex || leap.From < leap.Next {
		q.deliver(r, leap, nil)
	} else if q.isAtDeleted { // Its index leads to a copy, or to a removal of another kind, that the whole log no longer has.
		q.fail(r, r.refuseDeleted(errMayBeGone))
	} else {
		q.release(r)
	}
}

// judgeVague decides what a read is told of a loss that may be none of its own. Where only an inquiry can tell, it ends the pull.
func (p *pull) judgeVague(loss packs.Loss, removal wire.Removal) (told wire.Removals) {
	if p.origin == wire.FromTime && loss.Time == math.MaxInt64 { // It may even be too early.
		p.end = 0
		return nil
	}
	if p.skipsRemoved {
		removal.IsOld = true
		told = wire.Removals{removal}.Within(0, p.acquittal.until)
	}
	removal.From = max(removal.From, p.acquittal.until)
	switch found := p.acquittal.loss; {
	case removal.From >= removal.Until:
	case found == nil:
		p.end = min(p.end, removal.From)
	default:
		own := *found
		own.From, own.Until, own.Next, own.LostBy = removal.From, removal.Until, 0, max(found.LostBy, found.From+1)
		told = append(told, own)
	}
	return told
}
