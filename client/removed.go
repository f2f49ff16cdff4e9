package client

import "tideline/internal/core/wire"

// Removal says that a stream's entries with indexes from From up to Until have been deleted, erased or compacted, or have expired. In a read of the
// whole log Stream is empty, and every entry in that range is meant.
type Removal struct {
	Stream      string
	From, Until uint64
	Superseded  bool // By compaction, which no read fails at.
}

// removals deals with what a reader is told has been removed.
type removals struct {
	report       func(Removal)
	skipsGivenUp bool
	// A read from the oldest that gets no reports passes over what was gone when it began. Of what is removed later it must miss nothing
	// if it needsAll, and otherwise nothing of the named streams that it has begun.
	needsAll bool
	begun    map[string]bool
}

func newRemovals(query *Query, needsAll bool) removals {
	switch {
	case query.OnRemoved != nil || query.From.given:
	case needsAll:
		return removals{needsAll: true}
	case len(query.Streams)+len(query.Topics) > 0:
		return removals{begun: make(map[string]bool)}
	}
	return removals{report: query.OnRemoved}
}

// askIn has a request ask for what note needs.
func (r *removals) askIn(request *wire.ReadRequest) *wire.ReadRequest {
	request.SkipGivenUp = r.skipsGivenUp
	if request.SkipRemoved, request.SkipDeleted = r.report != nil, r.report != nil; r.needsAll || r.begun != nil {
		request.Since = wire.SinceNow
	}
	return request
}

// note takes in one message's removals and entries.
func (r *removals) note(removed wire.Removals, entries []Entry) error {
	for _, one := range removed {
		if one.Overtook && (r.needsAll || r.begun[one.Stream]) {
			return &Error{reason: ErrGone, Detail: one.Overtaking()}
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
