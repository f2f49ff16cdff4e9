package audit_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// A script goes on from a log that holds a@0, b@1, a@2, b@3, a@4. It must break its promise, or with none, nothing.
type script struct {
	name   string
	breaks audit.Promise
	play   func(r *run, w *audit.Writer)
}

func playAll(t *testing.T, scripts []script) {
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			r := newRun()
			w := r.history.Writer("w")
			r.save(w, "a")
			r.save(w, "b", "a", "b")
			r.save(w, "a")
			s.play(r, w)
			expect(t, r.check(), s.breaks)
		})
	}
}

func expect(t *testing.T, verdict audit.Verdict, breaks audit.Promise) {
	t.Helper()
	found := slices.ContainsFunc(verdict.Violations, func(v *audit.Violation) bool { return v.Promise == breaks })
	if breaks == "" && !verdict.OK() || breaks != "" && !found {
		t.Fatalf("want broken promise %q, got: %v", breaks, verdict.Err())
	}
}

func TestHonestAppendsPass(t *testing.T) {
	playAll(t, []script{
		{"refused and absent", "", func(r *run, w *audit.Writer) { r.end(r.begin(w, "a"), audit.Refused) }},
		{"unknown and absent", "", func(r *run, w *audit.Writer) { r.end(r.begin(w, "a"), audit.Unknown) }},
		{"never answered and present", "", func(r *run, w *audit.Writer) { r.commit(r.begin(w, "a")) }},
		{"unknown and late", "", func(r *run, w *audit.Writer) {
			c := r.end(r.begin(w, "a"), audit.Unknown)
			r.save(w, "b")
			r.commit(c)
		}},
		{"unknown, then refused on retry, and present", "", func(r *run, w *audit.Writer) {
			c := r.end(r.commit(r.begin(w, "a")), audit.Unknown)
			w.Retry(c.id, r.tick())
			r.end(c, audit.Refused)
		}},
		{"saved, then saved without an index", "", func(r *run, w *audit.Writer) {
			c := r.save(w, "a")
			w.Number(c.id, 4)
			w.Retry(c.id, r.tick())
			r.end(c, audit.SavedWithoutIndex)
		}},
		{"many pages", "", func(r *run, w *audit.Writer) {
			for range 2100 {
				r.save(w, "a")
			}
		}},
	})
}

func TestDoctoredLogsFail(t *testing.T) {
	playAll(t, []script{
		{"lost tail", audit.Durable, func(r *run, _ *audit.Writer) { r.log = r.log[:4] }},
		{"torn append", audit.Atomic, func(r *run, _ *audit.Writer) { r.log = r.log[:3] }},
		{"altered value", audit.Unaltered, func(r *run, _ *audit.Writer) { r.log[0].Value[39] ^= 1 }},
		{"altered time", audit.Unaltered, func(r *run, _ *audit.Writer) { r.log[2].Time++ }},
		{"added header", audit.Unaltered, func(r *run, _ *audit.Writer) { r.log[2].Headers = make([]wire.Header, 1) }},
		{"other stream", audit.Unaltered, func(r *run, _ *audit.Writer) { r.log[3].Stream, r.log[3].Offset = "c", 0 }},
		{"altered stamp", audit.NotInvented, func(r *run, _ *audit.Writer) { r.log[0].Value[0] ^= 1 }},
		{"skipped index", audit.Dense, func(r *run, _ *audit.Writer) { r.log[3].Index++ }},
		{"skipped offset", audit.Dense, func(r *run, _ *audit.Writer) { r.log[3].Offset++ }},
		{"leap without a rescue", audit.Dense, func(r *run, w *audit.Writer) {
			r.commit(r.begin(w, "new"))
			r.log[len(r.log)-1].Offset += 2 * wire.LeapUnit
		}},
		{"invented", audit.NotInvented, func(r *run, _ *audit.Writer) {
			r.commit(&call{entries: []audit.Entry{{Stream: "a"}}})
		}},
		{"interleaved", audit.Atomic, func(r *run, w *audit.Writer) {
			c := r.begin(w, "a", "a")
			r.commit(&call{entries: c.entries[:1]})
			r.save(r.history.Writer("other"), "b")
			r.commit(&call{entries: c.entries[1:]})
		}},
		{"saved twice", audit.AtMostOnce, func(r *run, w *audit.Writer) { r.commit(r.save(w, "a")) }},
		{"unknown twice", audit.AtMostOnce, func(r *run, w *audit.Writer) { r.commit(r.commit(r.begin(w, "a"))) }},
	})
}

func TestDoctoredAnswersFail(t *testing.T) {
	misplaced := func(index wire.Index, offset wire.Offset) func(*run, *audit.Writer) {
		return func(r *run, w *audit.Writer) {
			c := r.commit(r.begin(w, "a"))
			c.answer.Index, c.answer.Offset = index, offset
			r.end(c, audit.Saved)
		}
	}
	playAll(t, []script{
		{"right place", "", misplaced(5, 3)},
		{"wrong index", audit.Placed, misplaced(4, 3)},
		{"wrong offset", audit.Placed, misplaced(5, 2)},
		{"refused", audit.NeverRefused, func(r *run, w *audit.Writer) { r.commit(r.end(r.begin(w, "a"), audit.Refused)) }},
		{"no index", audit.Durable, func(r *run, w *audit.Writer) { r.end(r.begin(w, "a"), audit.SavedWithoutIndex) }},
		{"two places", audit.AtMostOnce, func(r *run, w *audit.Writer) {
			c := r.save(w, "a")
			w.Retry(c.id, r.tick())
			c.answer.Index++
			r.end(c, audit.Saved)
		}},
		{"false condition", audit.Conditional, func(r *run, w *audit.Writer) {
			w.Require(r.save(w, "a").id, wire.Condition{Stream: "b", NextOffset: 1})
		}},
		{"sequence gap", audit.ClientOrder, func(r *run, w *audit.Writer) { w.Number(r.save(w, "a").id, 5) }},
		{"overtaken", audit.ClientOrder, func(r *run, w *audit.Writer) {
			first := r.begin(w, "a")
			r.save(w, "a")
			r.end(r.commit(first), audit.Saved)
		}},
		{"acknowledged early", audit.RealTime, func(r *run, w *audit.Writer) {
			first := r.end(r.begin(w, "a"), audit.SavedWithoutIndex)
			r.save(r.history.Writer("other"), "b")
			r.commit(first)
		}},
	})
}

func TestReads(t *testing.T) {
	read := func(streams []string, from, next wire.Index, indexes ...int) func(*run, *audit.Writer) {
		return func(r *run, _ *audit.Writer) { r.deliver(r.history.Read("r", streams, from), indexes...).Reach(next) }
	}
	a := []string{"a"}
	playAll(t, []script{
		{"all", "", read(nil, 0, 5, 0, 1, 2, 3, 4)},
		{"two streams, inside an append", "", read([]string{"b", "a", "b"}, 2, 4, 2, 3)},
		{"from anywhere", "", read(a, audit.Anywhere, 5, 2, 4)},
		{"nothing to see", "", read(a, 3, 4)},
		{"gap", audit.OneOrder, read(a, 0, 5, 0, 4)},
		{"repeat", audit.OneOrder, read(a, 0, 5, 0, 2, 2, 4)},
		{"first missed", audit.OneOrder, read(a, 1, 5, 4)},
		{"last missed", audit.OneOrder, read(a, 0, 5, 0, 2)},
		{"before its start", audit.OneOrder, read(a, 1, 5, 0, 2, 4)},
		{"wrong stream", audit.OneOrder, read(a, 0, 2, 0, 1)},
		{"beyond the end", audit.OneOrder, read(a, 4, 6, 4)},
		{"wrong starting offset", audit.OneOrder, func(r *run, _ *audit.Writer) {
			read := r.history.Read("r", a, audit.Anywhere)
			read.StartAt(1)
			r.deliver(read, 4)
		}},
		{"an entry that was later replaced", audit.OneOrder, func(r *run, w *audit.Writer) {
			r.commit(r.begin(w, "a"))
			r.deliver(r.history.Read("r", a, 5), 5)
			r.log = r.log[:5]
			r.save(w, "a")
		}},
	})
}

func TestSightings(t *testing.T) {
	playAll(t, []script{
		{"fresh", "", func(r *run, _ *audit.Writer) { r.sight(true, 0) }},
		{"stale, as it may be", "", func(r *run, _ *audit.Writer) { r.sight(false, 1) }},
		{"stale", audit.Linearizable, func(r *run, _ *audit.Writer) { r.sight(true, 1) }},
		{"inside an append", audit.Atomic, func(r *run, _ *audit.Writer) { r.sight(false, 2) }},
		{"beyond the end", audit.OneOrder, func(r *run, _ *audit.Writer) { r.sight(false, -1) }},
		{"of the future", audit.RealTime, func(r *run, w *audit.Writer) {
			r.sight(false, -1)
			r.save(w, "a")
		}},
		{"going back", audit.Linearizable, func(r *run, w *audit.Writer) {
			r.commit(r.begin(w, "a"))
			r.sight(false, 0)
			r.sight(true, 1)
		}},
		{"wrong offsets", audit.OneOrder, func(r *run, _ *audit.Writer) {
			r.sight(true, 0)
			r.history.Sightings[0].Streams, r.history.Sightings[0].Offsets = []string{"a", "b"}, []wire.Offset{3, 1}
		}},
	})
}

func TestPauses(t *testing.T) {
	// Calls of these lengths follow one another, each ending unknown, and then one is saved.
	wait := func(connectedFrom, idle time.Duration, calls ...time.Duration) func(*run, *audit.Writer) {
		return func(r *run, w *audit.Writer) {
			c := r.begin(w, "a")
			for _, length := range calls {
				r.now += length
				r.end(c, audit.Unknown)
				r.now += idle
				w.Retry(c.id, r.now)
			}
			r.end(r.commit(c), audit.Saved)
			r.history.Connected = []audit.Span{{From: connectedFrom, Until: time.Minute}}
		}
	}
	const s = time.Second
	playAll(t, []script{
		{"short", "", wait(0, 0, 4900*time.Millisecond)},
		{"no majority for most of it", "", wait(6*s, 0, 10*s)},
		{"nobody trying for most of it", "", wait(0, 9*s, 3*s, 3*s)},
		{"long", audit.Resumes, wait(0, 0, 5*s)},
		{"long in pieces", audit.Resumes, wait(0, 0, 2*s, 2*s, 2*s)},
		{"for ever", audit.Resumes, func(r *run, w *audit.Writer) {
			r.begin(w, "a")
			r.history.Connected = []audit.Span{{Until: 6 * s}}
		}},
	})
}

func TestCopiesMustAgree(t *testing.T) {
	r := newRun()
	r.save(r.history.Writer("w"), "a", "b")
	copyOf := func(indexes ...int) *audit.Read { return r.deliver(audit.NewRead("replica", nil, 0), indexes...) }
	expect(t, r.check(copyOf(0, 1), copyOf(0, 1)), "")
	expect(t, r.check(copyOf(0, 1), copyOf(0)), audit.CopiesAgree)
	r.log[1].Time++
	differs := copyOf(0, 1)
	r.log[1].Time--
	expect(t, r.check(differs), audit.CopiesAgree)
}

// The second machine's clock is an hour behind, and the run shares the log with a stranger who was there first.
func TestMergedHistoriesInASharedLog(t *testing.T) {
	r, other := newRun(), audit.NewHistory(42, 3)
	stranger := &call{entries: []audit.Entry{{Stream: "theirs"}}}
	r.commit(stranger)
	r.now = time.Hour
	r.save(r.history.Writer("w"), "a")
	r.commit(stranger)
	r.now = 0
	r.save(other.Writer("w"), "a")
	r.deliver(other.Read("r", nil, 1), 1, 2, 3)
	check := func(histories ...*audit.History) audit.Verdict {
		checker := audit.NewChecker(audit.Scope{From: 1, Foreign: func(s string) bool { return s == "theirs" }}, histories...)
		for i := range r.log[1:] {
			checker.Next(&r.log[1+i])
		}
		return checker.Finish()
	}
	expect(t, check(r.history, other), "")
	expect(t, check(r.history), audit.NotInvented)
}
