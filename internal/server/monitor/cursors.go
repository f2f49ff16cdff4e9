package monitor

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"tideline/internal/core/wire"
)

// shownCursors bounds the series that users can make a scraper store.
const shownCursors = 1000

// CursorMetrics is the lag of the cursors in a listing that are furthest behind.
func CursorMetrics(listing *wire.Catalog) prometheus.Gatherer {
	slices.SortFunc(listing.Cursors, func(a, b wire.Cursor) int { return cmp.Compare(a.Position, b.Position) })
	moment := prometheus.NewRegistry()
	moment.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, cursor := range listing.Cursors[:min(len(listing.Cursors), shownCursors)] {
			sink(out).gauge("cursor_lag_entries", "Entries of the whole log that lie beyond a cursor.",
				uint64(listing.Entries-cursor.Position), prometheus.Labels{"cursor": cursor.Name})
		}
	}))
	return moment
}
