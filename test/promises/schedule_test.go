package main

import (
	"slices"
	"testing"
	"time"
)

// stalled is ten seconds of one steady writer, whose successes end at the given times.
func stalled(successes ...Time) *History {
	h := &History{Began: time.Now(), NoFinal: true, Faults: map[string]int{}, Steady: map[string]string{"writer-0": ""},
		Hosts: map[int]string{1: "a", 2: "b", 3: "c", 4: "d", 5: "e"}, Spans: []*Span{{Kind: "load", To: 10 * time.Second}}}
	for _, end := range successes {
		h.newAppend("writer-0", 0, "s0").Calls = []*Call{{Outcome: Saved, End: end}}
	}
	return h
}

func breaks(h *History, promise string) bool {
	return slices.ContainsFunc(judgeOf(h).Breaches, func(b *Breach) bool { return b.Promise == promise })
}

func TestAPauseIsExcusedOnlyWhileNoThreeAreConnected(t *testing.T) {
	for name, story := range map[string]struct {
		faults    []Fault
		isExcused bool
	}{
		"no fault":            {},
		"two down":            {faults: []Fault{{Nodes: []int{1, 2}}}},
		"two down, and other": {faults: []Fault{{Hosts: []string{"a", "b", "z"}}}},
		"three down":          {[]Fault{{Nodes: []int{1}, Hosts: []string{"b", "c"}}}, true},
		"three apart":         {faults: []Fault{{Nodes: []int{1, 2, 3}, Apart: true}}},
		"two, two and one":    {[]Fault{{Nodes: []int{1, 2}, Apart: true}, {Nodes: []int{3}}}, true},
	} {
		h := stalled(time.Second, 6100*time.Millisecond)
		for i := range story.faults {
			story.faults[i].From, story.faults[i].To = h.Began.Add(2*time.Second), h.Began.Add(3*time.Second)
		}
		if h.suffer(story.faults, 0); breaks(h, "P5") == story.isExcused {
			t.Errorf("%s: a pause of 5.1 s should be excused: %t", name, story.isExcused)
		}
	}
	never, soon := stalled(time.Second), stalled(time.Second, 5900*time.Millisecond)
	never.suffer(nil, 0)
	if soon.suffer(nil, 0); !breaks(never, "P5") || breaks(soon, "P5") {
		t.Error("appends that never resume break the promise, and a pause of 4.9 s does not")
	}
}

func TestARequestIsHeldToARestartOnlyBeyondTheSkew(t *testing.T) {
	h := stalled()
	h.suffer([]Fault{{Hosts: []string{"b"}, Stopped: h.Began.Add(5 * time.Second)}}, time.Second)
	j := judge{History: h}
	got := []Time{j.started(2, 5500*time.Millisecond), j.started(2, 7*time.Second), j.started(1, 7*time.Second)}
	if want := []Time{0, 4 * time.Second, 0}; !slices.Equal(got, want) {
		t.Errorf("the runs began at %v, and not %v", got, want)
	}
}
