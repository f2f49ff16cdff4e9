package monitor

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// At most maxTimelines are kept, of maxSightings each, which is 20 MB. One that has been unused for timelineLife makes room.
	maxTimelines = 10_000
	maxSightings = 48
	timelineLife = 10 * time.Minute
)

// WholeLog is the stream of a cursor's place.
const WholeLog = ""

// Place is how far a consumer has come in one stream, and where that ends.
type Place struct {
	Stream   string `json:"stream"`
	Position uint64 `json:"position"`
	End      uint64 `json:"end"`
}

// sighting is when a stream was first seen to have reached an end.
type sighting struct {
	end uint64
	at  time.Time
}

type timeline struct {
	sightings []sighting
	usedAt    time.Time
}

// ages tells how long an entry has been waiting from where its stream ended at earlier scrapes. To read the entry itself would
// cost a trip to the archive for each consumer that is far behind, and would give its producer's clock.
type ages struct {
	mutex     sync.Mutex
	timelines map[string]*timeline
	sweptAt   time.Time
}

// of is at least how long the entry at a place has been in the log. It is 0 if there is none yet.
func (a *ages) of(place Place, now time.Time) time.Duration {
	if place.Position >= place.End {
		return 0
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.sweptAt) > timelineLife && len(a.timelines) == maxTimelines {
		a.sweptAt = now
		maps.DeleteFunc(a.timelines, func(_ string, line *timeline) bool { return now.Sub(line.usedAt) > timelineLife })
	}
	line := a.timelines[place.Stream]
	if line == nil {
		if len(a.timelines) == maxTimelines {
			return 0
		}
		line = new(timeline)
		a.timelines[place.Stream] = line
	}
	line.note(place.End, now)
	first := slices.IndexFunc(line.sightings, func(s sighting) bool { return s.end > place.Position })
	return now.Sub(line.sightings[first].at)
}

// note makes room by dropping the sighting that leaves the smallest gap for its age, so the error stays a fraction of the answer.
func (t *timeline) note(end uint64, now time.Time) {
	t.usedAt = now
	if count := len(t.sightings); count > 0 && end <= t.sightings[count-1].end {
		return
	}
	if len(t.sightings) == maxSightings {
		gap := func(i int) float64 {
			return float64(t.sightings[i+1].at.Sub(t.sightings[i-1].at)) / float64(now.Sub(t.sightings[i-1].at)+1)
		}
		least := 1
		for i := 2; i < maxSightings-1; i++ {
			if gap(i) < gap(least) {
				least = i
			}
		}
		t.sightings = slices.Delete(t.sightings, least, least+1)
	}
	t.sightings = append(t.sightings, sighting{end, now})
}
