package audit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// ResumeWithin is the deadline of promise 5.
const ResumeWithin = 5 * time.Second

// checkPauses looks for more than ResumeWithin in which a majority was connected, some append was always waiting,
// and none was acknowledged. Time in which no client was trying is nobody's fault.
func (c *Checker) checkPauses(history *History) {
	for _, connected := range history.Connected {
		for _, silence := range longSilences(history, connected) {
			if wait := longestWait(history, silence); wait.Until-wait.From > ResumeWithin {
				c.verdict.fail(Resumes, "a majority was connected from %v, and appends waited from %v to %v with none saved",
					connected.From, wait.From, wait.Until)
			}
		}
	}
}

// longSilences finds the long stretches without an acknowledgement. Any such stretch crosses the edge of a bucket,
// so each bucket's first and last acknowledgements are enough, and millions of them need not be sorted.
func longSilences(history *History, within Span) (silences []Span) {
	if within.Until-within.From <= ResumeWithin {
		return nil
	}
	buckets := make([]Span, (within.Until-within.From)/ResumeWithin+1)
	for i := range buckets {
		buckets[i] = Span{math.MaxInt64, math.MinInt64}
	}
	for _, writer := range history.Writers {
		for _, sent := range writer.All() {
			if sent.Acknowledged() && sent.Ended >= within.From && sent.Ended <= within.Until {
				bucket := &buckets[(sent.Ended-within.From)/ResumeWithin]
				*bucket = Span{min(bucket.From, sent.Ended), max(bucket.Until, sent.Ended)}
			}
		}
	}
	last := within.From
	for _, bucket := range append(buckets, Span{within.Until, within.Until}) {
		if bucket.From > bucket.Until {
			continue
		}
		if bucket.From-last > ResumeWithin {
			silences = append(silences, Span{last, bucket.From})
		}
		last = bucket.Until
	}
	return silences
}

// longestWait is the longest part of a span throughout which at least one call was open.
func longestWait(history *History, within Span) (longest Span) {
	var calls []Span
	add := func(call Span) {
		if call = (Span{max(call.From, within.From), min(call.Until, within.Until)}); call.From < call.Until {
			calls = append(calls, call)
		}
	}
	for _, writer := range history.Writers {
		for _, call := range writer.EarlierCalls {
			add(call)
		}
		for _, sent := range writer.All() {
			if sent.Open > 0 && !sent.Acknowledged() {
				add(Span{sent.Tried, within.Until})
			} else {
				add(Span{sent.Tried, sent.Ended})
			}
		}
	}
	slices.SortFunc(calls, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	var joined Span
	for i, call := range calls {
		if i == 0 || call.From > joined.Until {
			joined = call
		}
		if joined.Until = max(joined.Until, call.Until); joined.Until-joined.From > longest.Until-longest.From {
			longest = joined
		}
	}
	return longest
}
