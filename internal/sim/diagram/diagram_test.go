package diagram

import (
	"testing"
	"time"

	"tideline/internal/sim/trace"
)

func TestALongRunKeepsItsStoryAndItsLatestDetails(t *testing.T) {
	r := new(recording)
	r.observe(trace.Event{Kind: trace.Step, Text: "crash 1"})
	const last = mostDetails + 10
	for at := range time.Duration(last + 1) {
		r.observe(trace.Event{At: at, Kind: trace.Delivered})
	}
	kept := r.Events
	if len(kept) > mostDetails || kept[0].Text != "crash 1" || kept[1].At != r.DetailFrom+1 || kept[len(kept)-1].At != last {
		t.Errorf("%d events from %v, beginning with %+v", len(kept), r.DetailFrom, kept[:2])
	}
}
