package monitor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tideline/internal/core/wire"
)

// shownLags bounds the series of each kind that users can make a scraper store.
const shownLags = 1000

// Lag is how far a named consumer is behind.
type Lag struct {
	Name    string
	Entries uint64
	Places  []Place
}

// CursorMetrics is the lag of the cursors in a listing that are furthest behind.
func (m *Monitor) CursorMetrics(listing *wire.Catalog) prometheus.Gatherer {
	var lags []Lag
	for _, cursor := range listing.Cursors {
		place := Place{WholeLog, uint64(cursor.Position), uint64(listing.Entries)}
		lags = append(lags, Lag{cursor.Name, listing.Rescues.Between(cursor.Position, listing.Entries), []Place{place}})
	}
	return m.lagMetrics("cursor", "Entries of the whole log that lie beyond a cursor.", lags)
}

// GroupMetrics is the lag of the Kafka groups that are furthest behind.
func (m *Monitor) GroupMetrics(lags []Lag) prometheus.Gatherer {
	return m.lagMetrics("group", "Entries that lie beyond a Kafka group's committed offsets.", lags)
}

func (m *Monitor) lagMetrics(kind, help string, lags []Lag) prometheus.Gatherer {
	slices.SortFunc(lags, func(a, b Lag) int { return cmp.Compare(b.Entries, a.Entries) })
	moment := prometheus.NewRegistry()
	moment.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		// A label that is not UTF-8, or is there twice, would fail the whole scrape.
		shown, now := map[string]bool{}, time.Now()
		for _, lag := range lags[:min(len(lags), shownLags)] {
			if name := strings.ToValidUTF8(lag.Name, "\uFFFD"); !shown[name] {
				shown[name] = true
				sink(out).gauge(kind+"_lag_entries", help, lag.Entries, prometheus.Labels{kind: name})
				var oldest time.Duration
				for _, place := range lag.Places {
					oldest = max(oldest, m.ages.of(place, now))
				}
				sink(out).gauge(kind+"_lag_seconds", "At least how long the oldest of the entries that it has yet to handle has waited.",
					uint64(oldest.Seconds()), prometheus.Labels{kind: name})
			}
		}
	}))
	return moment
}
