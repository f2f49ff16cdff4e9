package sweep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/sim"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

const (
	// LargeSweep is how many seeds must between them reach every named state.
	LargeSweep = 2000
	// leastSavedPerSeed is the average below which a sweep has tested too little to mean anything.
	leastSavedPerSeed = 200
	mostFailuresKept  = 1000
	slowestKept       = 20
)

// Report sums up some runs.
type Report struct {
	Seeds     int    `json:"seeds"`
	Failures  int    `json:"failures"`
	Events    uint64 `json:"events"`
	TraceHash Hash   `json:"trace_hash"`

	Failed []Failed `json:"failed,omitempty"` // By seed.
	// Gaps are why a large sweep proves too little, although none of its seeds may have failed.
	Gaps []string `json:"gaps,omitempty"`

	VirtualSeconds int64               `json:"virtual_seconds"`
	Saved          int                 `json:"appends_saved"`
	SecondOpinions int                 `json:"second_opinions"`
	Unconfirmed    int                 `json:"unconfirmed_elections"`
	Excused        int                 `json:"excused_losses"`
	Resumptions    Distribution        `json:"resumptions"`
	Slowest        []Slow              `json:"slowest,omitempty"` // The near misses of promise 5, nearest first.
	Faults         map[plan.Verb]int   `json:"faults"`
	Notices        map[notice.Name]int `json:"notices"`

	elapsed     time.Duration
	resumptions []time.Duration
}

// Hash is written as hexadecimal text, since JSON's numbers are too short for it.
type Hash uint64

func (h Hash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// Failed is one run that failed.
type Failed struct {
	Seed uint64 `json:"seed"`
	*failure.Failure
	Replay string `json:"replay"`
}

// Distribution describes how long appends took to resume.
type Distribution struct {
	Count   int   `json:"count"`
	Median  int64 `json:"p50_ms"`
	P90     int64 `json:"p90_ms"`
	P99     int64 `json:"p99_ms"`
	Longest int64 `json:"max_ms"`
}

// Slow is a run's longest resumption.
type Slow struct {
	Seed   uint64 `json:"seed"`
	Millis int64  `json:"ms"`
}

func (r *Report) rank(slow Slow) {
	at, _ := slices.BinarySearchFunc(r.Slowest, slow, func(a, b Slow) int {
		return cmp.Or(cmp.Compare(b.Millis, a.Millis), cmp.Compare(a.Seed, b.Seed))
	})
	r.Slowest = slices.Insert(r.Slowest, at, slow)[:min(len(r.Slowest)+1, slowestKept)]
}

func newReport() *Report {
	return &Report{Faults: map[plan.Verb]int{}, Notices: map[notice.Name]int{}}
}

// add takes in a run. The arguments are those of the command that replays it.
func (r *Report) add(seed uint64, arguments string, outcome *sim.Outcome) {
	r.Seeds++
	r.Events += outcome.Events
	r.TraceHash += Hash(chance.Mix(outcome.Hash ^ chance.Mix(seed)))
	r.elapsed += outcome.Elapsed
	r.Saved += outcome.Saved
	r.Unconfirmed += outcome.Unconfirmed
	r.resumptions = append(r.resumptions, outcome.Resumptions...)
	if len(outcome.Resumptions) > 0 {
		r.rank(Slow{seed, slices.Max(outcome.Resumptions).Milliseconds()})
	}
	if outcome.Excused {
		r.Excused++
	}
	if outcome.SecondOpinion {
		r.SecondOpinions++
	}
	for verb, count := range outcome.Faults {
		r.Faults[verb] += count
	}
	for name, count := range outcome.Notices {
		r.Notices[name] += count
	}
	if outcome.Failure == nil {
		return
	}
	if r.Failures++; len(r.Failed) < mostFailuresKept {
		r.Failed = append(r.Failed, Failed{seed, outcome.Failure, "tideline sim " + arguments + " --trace"})
	}
}

// Passed reports whether every run passed, and whether that means enough.
func (r *Report) Passed() bool { return r.Failures == 0 && len(r.Gaps) == 0 }

// finish works out what depends on all of the runs. Only drawn plans can be expected to reach every state.
func (r *Report) finish(drawn bool) {
	slices.SortFunc(r.Failed, func(a, b Failed) int { return cmp.Compare(a.Seed, b.Seed) })
	r.VirtualSeconds = int64(r.elapsed / time.Second)
	if count := len(r.resumptions); count > 0 {
		slices.Sort(r.resumptions)
		at := func(percent int) int64 { return r.resumptions[(count-1)*percent/100].Milliseconds() }
		r.Resumptions = Distribution{Count: count, Median: at(50), P90: at(90), P99: at(99), Longest: at(100)}
	}
	if drawn && r.Seeds >= LargeSweep {
		for _, name := range notice.All() {
			if r.Notices[name] == 0 {
				r.Gaps = append(r.Gaps, fmt.Sprintf("the state %s was never reached", name))
			}
		}
		if r.Saved < leastSavedPerSeed*r.Seeds {
			r.Gaps = append(r.Gaps, fmt.Sprintf("only %d appends were saved in the average seed", r.Saved/r.Seeds))
		}
	}
}
