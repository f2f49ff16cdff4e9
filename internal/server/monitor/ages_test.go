package monitor

import (
	"testing"
	"time"
)

func TestAnAgeIsNeverTooHighAndNotMuchTooLow(t *testing.T) {
	const scrape, scrapes = 15 * time.Second, 5760
	m, now := New(), time.Now()
	for end := range uint64(scrapes) {
		now = now.Add(scrape)
		m.ages.of(Place{"orders", 0, end + 1}, now)
	}
	for position := range uint64(scrapes + 1) {
		truth := scrape * time.Duration(max(scrapes-1-int(position), 0))
		if got := m.ages.of(Place{"orders", position, scrapes}, now); got > truth || got < truth*2/3 {
			t.Fatalf("entry %d has waited %v, not %v", position, truth, got)
		}
	}
}
