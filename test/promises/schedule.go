package main

// The faults of a cluster that ran elsewhere, as whoever caused them lists them.

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Fault is what befell some nodes together. In JSON its times are like "2027-01-08T09:00:00.25Z".
type Fault struct {
	Kind     string
	From, To time.Time
	Nodes    []int    // It struck those with these IDs,
	Hosts    []string // and those on these machines.
	// Apart says that they still reached each other and the clients, and only not the other nodes.
	Apart bool
	// Stopped, if it is given, is a moment at which their processes were surely gone.
	Stopped time.Time
}

func readFaults(path string) (faults []Fault) {
	if path != "" {
		decoder := json.NewDecoder(strings.NewReader(contents(path)))
		decoder.DisallowUnknownFields()
		must(decoder.Decode(&faults))
	}
	return faults
}

// suffer adds the spans that a round would have recorded. Skew bounds how far the faults' clock is from the recorder's.
func (h *History) suffer(faults []Fault, skew Time) {
	ids, stops := slices.Sorted(maps.Keys(h.Hosts)), map[int][]Time{}
	for _, fault := range faults {
		struck := slices.DeleteFunc(slices.Clone(ids), func(id int) bool {
			return !slices.Contains(fault.Nodes, id) && !slices.Contains(fault.Hosts, h.Hosts[id])
		})
		if len(struck) > 0 {
			h.Faults[fmt.Sprint(fault.Kind, " of ", len(struck))]++
		}
		from, to := fault.From.Sub(h.Began)-skew, fault.To.Sub(h.Began)+skew
		if fault.Apart {
			h.Splits = append(h.Splits, Split{struck, from, to})
			continue
		}
		for _, id := range struck {
			if h.Spans = append(h.Spans, &Span{"unsound", fault.Kind, id, from, to}); !fault.Stopped.IsZero() {
				stops[id] = append(stops[id], fault.Stopped.Sub(h.Began))
			}
		}
	}
	for _, id := range ids {
		born := Time(0)
		for _, stop := range slices.Sorted(slices.Values(stops[id])) {
			h.Spans, born = append(h.Spans, &Span{Kind: "life", Node: id, From: born, To: stop + skew}), stop-skew
		}
		h.Spans = append(h.Spans, &Span{Kind: "life", Node: id, From: born, To: forever})
	}
}
