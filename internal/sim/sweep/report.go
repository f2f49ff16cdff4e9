package sweep

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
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
	// Ordinary says that these were the plans that seeds draw by default, which should reach every named state.
	Ordinary bool `json:"ordinary"`
	// Gaps are why a large sweep proves too little, although none of its seeds may have failed.
	Gaps []string `json:"gaps,omitempty"`

	VirtualMillis  int64                `json:"virtual_ms"`
	Saved          int                  `json:"appends_saved"`
	SecondOpinions int                  `json:"second_opinions"`
	Unconfirmed    int                  `json:"unconfirmed_elections"`
	Excused        int                  `json:"excused_losses"`
	ExcusedBy      map[ledger.Cause]int `json:"excused_by_cause,omitempty"`
	Resumptions    Distribution         `json:"resumptions"`
	Slowest        []Slow               `json:"slowest,omitempty"` // The near misses of promise 5, nearest first.
	Faults         map[plan.Verb]int    `json:"faults"`
	Notices        map[notice.Name]int  `json:"notices"`
}

// Hash is written as hexadecimal text, since JSON's numbers are too short for it.
type Hash uint64

func (h Hash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hash(value)
	return err
}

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
	P999    int64 `json:"p99.9_ms"`
	Longest int64 `json:"max_ms"`
	// ByMillis counts the times that took each whole number of milliseconds. The rest follows from it.
	ByMillis map[int64]int `json:"by_ms"`
}

func (d *Distribution) finish() {
	var times []int64
	for _, millis := range slices.Sorted(maps.Keys(d.ByMillis)) {
		times = append(times, slices.Repeat([]int64{millis}, d.ByMillis[millis])...)
	}
	if d.Count = len(times); d.Count > 0 {
		at := func(perMille int) int64 { return times[(d.Count-1)*perMille/1000] }
		d.Median, d.P90, d.P99, d.P999, d.Longest = at(500), at(900), at(990), at(999), at(1000)
	}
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

// reportOf describes one run. The arguments are those of the command that replays it.
func reportOf(seed uint64, arguments string, outcome *sim.Outcome) *Report {
	r := &Report{
		Seeds: 1, Events: outcome.Events, TraceHash: Hash(chance.Mix(outcome.Hash ^ chance.Mix(seed))),
		VirtualMillis: outcome.Elapsed.Milliseconds(), Saved: outcome.Saved, Unconfirmed: outcome.Unconfirmed,
		Faults: outcome.Faults, Notices: outcome.Notices, Resumptions: Distribution{ByMillis: map[int64]int{}},
	}
	for _, took := range outcome.Resumptions {
		r.Resumptions.ByMillis[took.Milliseconds()]++
	}
	if len(outcome.Resumptions) > 0 {
		r.rank(Slow{seed, slices.Max(outcome.Resumptions).Milliseconds()})
	}
	if outcome.Excused != "" {
		r.Excused, r.ExcusedBy = 1, map[ledger.Cause]int{outcome.Excused: 1}
	}
	if outcome.SecondOpinion {
		r.SecondOpinions = 1
	}
	if outcome.Failure != nil {
		r.Failures, r.Failed = 1, []Failed{{seed, outcome.Failure, "tideline sim " + arguments + " --trace"}}
	}
	return r
}

func (r *Report) add(part *Report) {
	r.Seeds += part.Seeds
	r.Failures += part.Failures
	r.Events += part.Events
	r.TraceHash += part.TraceHash
	r.VirtualMillis += part.VirtualMillis
	r.Saved += part.Saved
	r.SecondOpinions += part.SecondOpinions
	r.Unconfirmed += part.Unconfirmed
	r.Excused += part.Excused
	addCounts(&r.ExcusedBy, part.ExcusedBy)
	addCounts(&r.Faults, part.Faults)
	addCounts(&r.Notices, part.Notices)
	addCounts(&r.Resumptions.ByMillis, part.Resumptions.ByMillis)
	for _, slow := range part.Slowest {
		r.rank(slow)
	}
	r.Failed = append(r.Failed, part.Failed[:min(len(part.Failed), mostFailuresKept-len(r.Failed))]...)
}

func addCounts[K comparable](sum *map[K]int, part map[K]int) {
	if *sum == nil {
		*sum = map[K]int{}
	}
	for key, count := range part {
		(*sum)[key] += count
	}
}

// Sum gives the report that one sweep of all the parts' seeds would have given.
func Sum(parts ...*Report) *Report {
	sum := new(Report)
	for _, part := range parts {
		sum.add(part)
		sum.Ordinary = sum.Ordinary || part.Ordinary
	}
	sum.finish()
	return sum
}

// Passed reports whether every run passed, and whether that means enough.
func (r *Report) Passed() bool { return r.Failures == 0 && len(r.Gaps) == 0 }

// finish works out what depends on all of the runs.
func (r *Report) finish() {
	slices.SortFunc(r.Failed, func(a, b Failed) int { return cmp.Compare(a.Seed, b.Seed) })
	r.Resumptions.finish()
	if r.Ordinary && r.Seeds >= LargeSweep {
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
