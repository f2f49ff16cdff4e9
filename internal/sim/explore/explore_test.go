package explore

import "testing"

func TestSmallBoundsAreCoveredAndSafe(t *testing.T) {
	for _, bounds := range []Bounds{{Elections: 1}, {Entries: 1, PowerLosses: 1}, {Entries: 1, Rollbacks: 1}} {
		report := Run(t.Context(), bounds, func(Report) {})
		if !report.Complete || report.States < 100 {
			t.Errorf("%+v", report)
		}
	}
}
