package feed

import (
	"time"

	"slices"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

// applyFilter takes out of a message the streams that its read does not want.
//
// Unless it has a narrowing, a read of a prefix goes through the whole log, and so costs the replica what a read of that does, less the sending.
//
// It returns the batches of the audit trail that a read of everything has passed. That is told at once, since it expects no gap at the end.
func (r *read) applyFilter(entries *wire.Entries) (trail []wire.Delivery) {
	if !r.wholeLog {
		return nil
	}
	if r.filter != (wire.Filter{}) {
		entries.Lend(slices.DeleteFunc(entries.Lent(), func(delivery wire.Delivery) bool { return !r.filter.TakesUnnamed(delivery.Stream) }))
	} else if slices.ContainsFunc(entries.Lent(), wire.Delivery.IsAudit) {
		trail = slices.DeleteFunc(slices.Clone(entries.Lent()), func(delivery wire.Delivery) bool { return !delivery.IsAudit() })
		entries.Lend(slices.DeleteFunc(slices.Clone(entries.Lent()), wire.Delivery.IsAudit))
	}
	return trail
}

// ignores reports whether a stream that the read has subscribed to is of another shard.
func (r *read) ignores(stream string) bool { return stream != "" && !r.filter.Takes(stream) }

// owesProgress is asked when a read has come to an index with nothing to send. A filter can leave out hours of the log. Without
// word the reader could not tell that from a stall, and would have to search it all again if it lost this node.
func (r *read) owesProgress(now time.Duration, next wire.Index) bool {
	if r.filter == (wire.Filter{}) || !r.started || next <= r.told {
		r.silentSince = 0
		return false
	}
	if r.silentSince == 0 {
		r.silentSince = now
	}
	return now-r.silentSince >= fanout.LongestSilence
}
