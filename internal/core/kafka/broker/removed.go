package broker

import (
	"slices"

	"tideline/internal/core/wire"
)

// The replica withholds what is removed as it sends, but a cursor keeps what it was sent until a client asks. So each cursor and
// the catalog carry the stamp that the replica had before it was asked, and are not used beyond a removal that may concern them.
// See journal/cleaning-4-removed-bytes-in-the-read-ahead.md.

// closeErased ends the reads that began before an erasure. Their partitions' next fetches begin others.
func (f *fetcher) closeErased() {
	erasures := f.config.Removals().Erasures
	for _, r := range slices.Backward(f.cursors) { // To close one moves the last.
		if r.heeds.Erasures != erasures {
			f.close(r)
		}
	}
}

// closeTrimmedWholeLog does the same for trims, which may take any of the whole log's entries. Retention trims every second, so
// a read that has nothing yet is left to go on, or one from a slow archive would never deliver.
func (f *fetcher) closeTrimmedWholeLog() {
	r := f.byPartition[partition{topic: wire.WholeLogTopic}]
	if r != nil && r.waitingBytes > 0 && r.heeds.Last != f.config.Removals().Last {
		f.close(r)
	}
}

// startsMayHaveRisen reports whether the catalog is too old to say which of the entries at hand are trimmed. A topic loses only its
// oldest that way, so its reads need not begin again.
func (f *fetcher) startsMayHaveRisen() bool {
	return f.held > 0 && f.catalogHeeds.Last != f.config.Removals().Last
}
