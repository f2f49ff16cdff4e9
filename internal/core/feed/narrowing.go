package feed

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

// A prefix is rare if its streams have at most one entry in rareShare, or no more than one turn takes. Through their indexes a denser one
// would read as much as a scan does, and seek too.
const rareShare = 8

// narrowing lets a read by a rare prefix find its batches in its streams' indexes, where it would otherwise go through the whole log. It is
// still a read of the whole log: it finds its trimmed batches too, and is told of those as it would have been.
//
// It only saves time. The read goes on while its streams are being listed, and goes back to the whole log at any trouble.
// See journal/decisions/reads/a-rare-prefix.md.
type narrowing struct {
	// until is where the log ended before the listing, so streams has all that are the read's up to there. It is not listed again before that.
	until   wire.Index
	streams []string
	isOn    bool
	bytes   int // What is reserved for those.
}

func (r *read) isNarrowed() bool {
	return r.narrowing.isOn && wire.Index(r.from) < r.narrowing.until
}

// reviseNarrowing is for a read that has just begun or been moved on.
func (f *Feed) reviseNarrowing(r *read) {
	from, end := wire.Index(r.from), f.state.Entries()
	if r.filter.Prefix == "" || r.origin != wire.FromIndex || from < r.narrowing.until {
		return
	}
	if f.endNarrowing(r); from+f.convoy.stretchEntries()/stretchChunks >= min(r.until, end) {
		return
	}
	r.narrowing.until = end
	f.Rows.List(r.reader.User, r.filter.Prefix, "", wire.MaxStreamsPerRead, func(page *streams.Page) {
		f.resumed = append(f.resumed, func() {
			if page != nil && len(page.Streams) <= wire.MaxStreamsPerRead && !r.closed && r.narrowing.until == end {
				f.narrowTo(r, page.Streams)
			}
		})
	})
}

func (f *Feed) narrowTo(r *read, listed []streams.Listed) {
	var names []string
	var own int64
	for _, stream := range listed {
		if r.filter.TakesUnnamed(stream.Name) {
			names, own = append(names, stream.Name), own+int64(f.state.Rescues.Floor().Between(0, stream.End))
		}
	}
	isRare := own <= max(f.convoy.appended()/rareShare, int64(f.roundBatches()))
	if bytes := namesBytes(names, nameBytes); isRare && f.hasSpare(r.reader, bytes) {
		f.hold(r.reader, bytes)
		r.narrowing.streams, r.narrowing.bytes, r.narrowing.isOn = names, bytes, true
	}
}

// endNarrowing reports whether there was one.
func (f *Feed) endNarrowing(r *read) bool {
	f.free(r.reader, r.narrowing.bytes)
	wasOn := r.narrowing.isOn
	r.narrowing = narrowing{until: r.narrowing.until}
	return wasOn
}

// narrow changes a planned pull of the whole log into one of the read's streams. In packs it need not: see gatherCollected.
func (f *Feed) narrow(r *read, p *pull) {
	if !r.isNarrowed() || len(p.views) > 0 || len(p.streams) == 0 {
		return
	}
	f.board.Trace(notice.PrefixNarrowed)
	r.narrowing.streams = slices.DeleteFunc(r.narrowing.streams, func(stream string) bool { return f.state.Stream(stream).End.Index <= wire.Index(r.from) })
	p.wholeLog, p.streams, p.trees, p.starts, p.end = false, nil, nil, nil, r.narrowing.until
	for _, stream := range r.narrowing.streams {
		p.include(stream, f.state.Stream(stream))
	}
	p.work += len(p.streams)
}
