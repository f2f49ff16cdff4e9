package broker

import (
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// The replica withholds what is removed as it sends, but a cursor keeps what it was sent until a client asks. So each cursor and
// the catalog carry the stamp that the replica had before it was asked, and are not used beyond a removal that may concern them.
// See journal/bugs/removal/cleaning-4-removed-bytes-in-the-read-ahead.md.

// reopen drops what a read has brought, and begins another there. That has credit for a whole fetch, or a consumer that pauses
// between fetches would crawl while retention trims.
func (f *fetcher) reopen(r *cursor) {
	fetchBytes := r.fetchBytes
	if f.close(r); r.failure == protocol.None && !r.overtaken {
		fresh := f.open(r.partition, r.next, min(r.window, fetchBytes))
		fresh.usedAt, fresh.fetchBytes = r.usedAt, fetchBytes
	}
}

// beginAgain is for a fetch that has waited across a removal with entries at hand. It now takes the first that are left. To wait
// for more, or to answer with none, would starve it while removals keep coming.
func (f *fetcher) beginAgain() {
	x, request := f.poll.exchange, *f.poll.request
	request.MinBytes, request.MaxWaitMillis = 1, min(request.MaxWaitMillis, int32(secondWait.Milliseconds()))
	clear(f.poll.parts)
	f.poll = nil
	x.awaited--
	f.begin(x, &request)
}

// secondWait is the most by which that overruns the wait that the client asked for.
const secondWait = 500 * time.Millisecond

// reopenErased is for the reads that began before an erasure.
func (f *fetcher) reopenErased() {
	erasures := f.config.Removals().Erasures
	for _, r := range slices.Backward(f.cursors) { // To close one moves the last.
		if r.heeds.Erasures != erasures {
			f.reopen(r)
		}
	}
}

// reopenTrimmedWholeLog does the same for trims, which may take any of the whole log's entries. Retention trims every second, so
// a read that has nothing yet is left to go on, or one from a slow archive would never deliver.
func (f *fetcher) reopenTrimmedWholeLog() {
	r := f.byPartition[partition{topic: wire.WholeLogTopic}]
	if r != nil && r.waitingBytes > 0 && r.heeds.Last != f.config.Removals().Last {
		f.reopen(r)
	}
}

// startsMayHaveRisen reports whether the catalog is too old to say which of the entries at hand are trimmed. A topic loses only its
// oldest that way, so its reads need not begin again.
func (f *fetcher) startsMayHaveRisen() bool {
	return f.held > 0 && f.catalogHeeds.Last != f.config.Removals().Last
}

// closeIfCut ends a read that began within a batch, and still holds it, once a trim has taken that batch's first entries.
func (f *fetcher) closeIfCut(r *cursor, start wire.Offset) {
	if r != nil && !r.isWholeLog() && len(r.waiting) > 0 && r.waiting[0].Batch.Offset() < start {
		f.close(r)
	}
}
