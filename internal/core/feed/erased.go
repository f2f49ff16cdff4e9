package feed

import (
	"slices"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// erasures is the state's pending ones, in the form that each message is checked against.
type erasures struct {
	count, finished uint64
	byStream        map[string]wire.OffsetRanges
}

// followErasures must come between a change of the state and the next message.
func followErasures(f *Feed) {
	known, latest := &f.erasures, &f.state.Cleaning.Erasures
	if known.count == latest.Count() && known.finished == latest.Erased {
		return
	}
	someHaveEnded := known.finished != latest.Erased
	*known = erasures{latest.Count(), latest.Erased, packs.ByStream(latest.Pending)}
	if !someHaveEnded {
		return
	}
	// Nothing withholds their entries now, and a job that began before their collection may have read some.
	reading := slices.Concat(f.disk.serving, f.archive.serving)
	for _, ahead := range f.replays.running { // An express one is in no lane.
		reading = append(reading, ahead.read)
	}
	for _, r := range reading {
		if r.coldSince < f.state.Cleaning.Erasures.Collected {
			f.fail(r, &wire.Result{Code: wire.Unavailable, Detail: "an erasure has overtaken this read, so try again"})
		}
	}
}

// isBlanked shows erasures that the state does not, if that is older than the copy which was read.
func isBlanked(d wire.Delivery) bool { return d.Batch.IsBlanked() }

// withhold takes the erased entries out of a message, and reports them in it.
func (e *erasures) withhold(entries *wire.Entries) {
	rangesIn := func(d wire.Delivery) wire.OffsetRanges {
		if ranges := e.byStream[d.Stream]; ranges != nil {
			return ranges.Within(d.Batch.Offset(), d.Batch.Offset()+wire.Offset(d.Batch.Count()))
		}
		return nil
	}
	isTouched := func(d wire.Delivery) bool { return isBlanked(d) || len(rangesIn(d)) > 0 }
	if !slices.ContainsFunc(entries.Lent(), isTouched) {
		return
	}
	var kept []wire.Delivery
	for _, d := range entries.Lent() {
		take := func(s wire.Section) {
			first, end := d.Index+wire.Index(s.Skip), d.Index+wire.Index(s.Skip+s.Count)
			if s.Cause != wire.Live {
				offsets := wire.OffsetRange{From: d.Batch.Offset() + wire.Offset(s.Skip), Until: d.Batch.Offset() + wire.Offset(s.Skip+s.Count)}
				gap := wire.Removal{Stream: d.Stream, From: first, Until: end, Cause: s.Cause, Next: offsets.Until, Offsets: offsets}
				entries.Removed = append(entries.Removed, wire.Removals{gap}.Within(entries.From, entries.Next)...)
			} else if first < entries.Next && end > entries.From {
				kept = append(kept, wire.Delivery{Stream: d.Stream, Index: first, Batch: s.Batch})
			}
		}
		switch ranges, count := rangesIn(d), d.Batch.Count(); {
		case !isTouched(d):
			kept = append(kept, d)
		case ranges.Cover(d.Batch.Offset(), d.Batch.Offset()+wire.Offset(count)):
			take(wire.Section{Count: count, Cause: wire.CauseErased})
		default:
			_ = d.Batch.Cut(func(offset wire.Offset, _ *wire.RawRecord) wire.Cause { // It was parsed as it entered the log.
				if ranges.Has(offset) {
					return wire.CauseErased
				}
				return wire.Live
			}, take)
		}
	}
	entries.Lend(kept)
}
