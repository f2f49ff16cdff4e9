package client

import (
	"fmt"

	"tideline/internal/core/wire"
)

// Removal says that a stream's entries with indexes from From up to Until have been deleted, erased or compacted, or have expired. In a read of the
// whole log Stream is empty, and every entry in that range is meant.
type Removal struct {
	Stream      string
	From, Until uint64
	Superseded  bool // By compaction, which no read fails at.
}

// removals deals with what a reader is told has been removed.
type removals struct {
	report func(Removal)
	// begun is the named streams of which the reader has had an entry. Unless it gets reports, it must not miss a later one.
	begun map[string]bool
}

func newRemovals(query *Query) removals {
	if query.OnRemoved == nil && !query.From.given && len(query.Streams)+len(query.Topics) > 0 {
		return removals{begun: make(map[string]bool)}
	}
	return removals{report: query.OnRemoved}
}

// note takes in one message's removals and entries.
func (r *removals) note(removed wire.Removals, entries []Entry) error {
	for _, one := range removed {
		if r.begun[one.Stream] && one.Cause != wire.CauseSuperseded {
			return &Error{reason: ErrGone, Detail: fmt.Sprintf(
				"the entry at index %d, of stream %q, was removed before this read reached it", one.From, one.Stream)}
		}
		if r.report != nil {
			r.report(Removal{one.Stream, uint64(one.From), uint64(one.Until), one.Cause == wire.CauseSuperseded})
		}
	}
	for i := 0; r.begun != nil && i < len(entries); i++ {
		if i == 0 || entries[i].Stream != entries[i-1].Stream {
			r.begun[entries[i].Stream] = true
		}
	}
	return nil
}
