// Package monitor is what a replica shows of itself: Prometheus metrics, and a short diary of its notices.
// docs/monitoring.md lists the metrics.
//
// Only Count runs on the replica's goroutine. Gauges come from a status that is asked for at each scrape, appends
// are counted by the sessions' hub, and notices arrive from the goroutine that logs them.
package monitor

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tideline/internal/core/base/notice"
)

const diaryLength = 40

// routine notices would push the rare ones out of the diary.
var routine = []notice.Name{
	notice.ElectionStarted, notice.LeaderFound, notice.CheckpointSaved, notice.SegmentArchived, notice.SegmentsDropped,
	notice.Audited, // Any user may see the diary.
}

// Event is a notice, and when it was posted.
type Event struct {
	At      int64       `json:"at"` // Milliseconds since 1970.
	Name    notice.Name `json:"name"`
	Warning bool        `json:"warning"`
	Text    string      `json:"text"`
}

// Monitor may be used from any goroutine.
type Monitor struct {
	registry          *prometheus.Registry
	notices, requests *prometheus.CounterVec
	logWrites         prometheus.Histogram
	ages              ages

	mutex sync.Mutex
	diary []Event
}

// New makes the monitor of one replica.
func New() *Monitor {
	m := &Monitor{
		ages:     ages{timelines: make(map[string]*timeline)},
		registry: prometheus.NewRegistry(),
		notices: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tideline_notices_total", Help: "Events in elections, recovery, repair and the archive, by kind.",
		}, []string{"notice"}),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tideline_http_requests_total", Help: "HTTP requests that have been answered, by route and status.",
		}, []string{"route", "code"}),
		logWrites: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "tideline_log_write_seconds", Help: "How long each write of the log took, with its sync.",
			Buckets: prometheus.ExponentialBuckets(125e-6, math.Sqrt2, 35),
		}),
	}
	// A counter that first appears at 1 shows no increase, and an alert on it would miss the only time that it matters.
	for _, name := range slices.Concat(notice.All(), notice.OfCleaner(), notice.OfUsers(), notice.OfReads(), notice.Alarms()) {
		m.notices.WithLabelValues(string(name))
	}
	m.registry.MustRegister(m.notices, m.requests, m.logWrites,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// Count counts a notice.
func (m *Monitor) Count(name notice.Name) { m.notices.WithLabelValues(string(name)).Inc() }

// Note keeps a notice, unless it is routine.
func (m *Monitor) Note(posted notice.Notice) {
	if slices.Contains(routine, posted.Name) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.diary = append(m.diary[max(0, len(m.diary)+1-diaryLength):],
		Event{time.Now().UnixMilli(), posted.Name, posted.Level == notice.Warning, posted.Text})
}

// Diary is the latest events, oldest first.
func (m *Monitor) Diary() []Event {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return append([]Event{}, m.diary...)
}

// TimeLogWrite counts one write of the log.
func (m *Monitor) TimeLogWrite(took time.Duration) { m.logWrites.Observe(took.Seconds()) }

// CountRequest counts an answer of the HTTP door.
func (m *Monitor) CountRequest(route string, status int) {
	m.requests.WithLabelValues(route, strconv.Itoa(status)).Inc()
}
