package client

import (
	"slices"
	"sort"

	"tideline/internal/core/wire"
)

// Removal says that a stream's entries with indexes from From up to Until have been deleted, erased or compacted, or have expired. In a read of the
// whole log Stream is empty, except for the audit trail, and every entry in that range is meant.
type Removal struct {
	Stream      string
	From, Until uint64
	Superseded  bool // By compaction, which no read fails at.
}

// IsOfAuditTrail reports whether the range was never the reader's: it has events of the audit trail, which take indexes but go only
// to a read that names their stream. A read of the whole log is told of them as if they were superseded, so that it can account for every index.
func (r Removal) IsOfAuditTrail() bool { return r.Stream == wire.AuditStream && r.Superseded }

// removals deals with what a reader is told has been removed.
type removals struct {
	report       func(Removal)
	skipsGivenUp bool
	// since, unless it is 0, makes the read pass over what was gone by that position, and fail at what is removed later.
	since wire.Position
	// isUnmarked says that a removal has been passed since the last entry.
	isUnmarked bool
}

// newRemovals lets no later removal overtake a read from the oldest that gets no reports.
func newRemovals(query *Query) removals {
	if query.OnRemoved == nil && !query.From.given {
		return removals{since: wire.SinceNow}
	}
	return removals{report: query.OnRemoved}
}

// askIn has a request ask for what note needs.
func (r *removals) askIn(request *wire.ReadRequest) *wire.ReadRequest {
	request.SkipGivenUp, request.Since = r.skipsGivenUp, r.since
	request.SkipRemoved, request.SkipDeleted = r.report != nil || r.since != 0, r.report != nil
	return request
}

// note takes in one message's removals, and marks the entry that follows each.
func (r *removals) note(message *wire.Entries, entries []Entry) {
	if r.isUnmarked {
		r.isUnmarked = false
		r.mark(entries)
	}
	for _, one := range slices.Concat(message.Before, message.Removed) {
		if r.report != nil {
			r.report(Removal{one.Stream, uint64(one.From), uint64(one.Until), one.Cause.MayLeaveACopy()}) // Only an erasure is told of losses.
		}
		if one.Cause != wire.CauseSuperseded {
			r.mark(entries[sort.Search(len(entries), func(i int) bool { return entries[i].Index >= uint64(one.From) }):])
		}
	}
}

func (r *removals) mark(following []Entry) {
	if len(following) == 0 {
		r.isUnmarked = true
	} else {
		following[0].FollowsRemoval = true
	}
}
