// Package workload reads and checks the TOML files that describe a benchmark. workloads/README.md defines the keys.
package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline/internal/input"
)

// DefaultEntryBytes is the size of entries unless a group says otherwise.
const DefaultEntryBytes = 1024

// EntryOverheadBytes is about what a client holds for an entry besides its value.
const EntryOverheadBytes = 64

// Seconds is a time as workload files write it.
type Seconds float64

// Duration converts the time.
func (s Seconds) Duration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Workload is one file, with its defaults filled in.
type Workload struct {
	About          string      `toml:"about"`
	Seconds        Seconds     `toml:"seconds"`
	Warmup         Seconds     `toml:"warmup_seconds"`
	PrefillEntries int64       `toml:"prefill_entries"`
	RetainMB       float64     `toml:"retain_mb"`
	Streams        Streams     `toml:"streams"`
	Producers      []Producers `toml:"producers"`
	Consumers      []Consumers `toml:"consumers"`
	Faults         []Fault     `toml:"faults"`
}

// Streams says how many streams there are, and how unevenly appends fall on them.
type Streams struct {
	Count int     `toml:"count"`
	Zipf  float64 `toml:"zipf"`
}

// Producers is a group of like clients. It has a Rate or an InFlight, and never both.
type Producers struct {
	Count            int         `toml:"count"`
	Rate             float64     `toml:"rate"`
	InFlight         int         `toml:"in_flight"`
	Zipf             float64     `toml:"zipf"`
	Sizes            [][]float64 `toml:"sizes"`
	EntriesPerAppend int         `toml:"entries_per_append"`
	Burst            *Burst      `toml:"burst"`
	Lifetime         Seconds     `toml:"lifetime_s"`
	Timeout          Seconds     `toml:"timeout_s"` // 0 leaves the client's default.
}

// Cycle is something that lasts For in every Every.
type Cycle struct {
	Every Seconds `toml:"every_s"`
	For   Seconds `toml:"for_s"`
}

// Burst multiplies a rate for part of each cycle.
type Burst struct {
	Cycle
	Times float64 `toml:"times"`
}

// Consumers is a group of like readers.
type Consumers struct {
	Count        int      `toml:"count"`
	Streams      any      `toml:"streams"` // See StreamCount.
	Pick         string   `toml:"pick"`
	From         string   `toml:"from"`
	Start        *Seconds `toml:"start_s"`
	MaxMBPerS    float64  `toml:"max_mb_s"`
	Stall        *Cycle   `toml:"stall"`
	Linearizable float64  `toml:"linearizable_per_s"`
}

// Load reads a workload file.
func Load(path string) (*Workload, error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse reads a workload's text.
func Parse(text []byte) (*Workload, error) {
	w := &Workload{Streams: Streams{Count: 1}}
	if err := input.DecodeTOML(text, w); err != nil {
		return nil, err
	}
	w.fillDefaults()
	return w, w.Check()
}

// Clients is how many producers and readers there are at once.
func (w *Workload) Clients() (count int) {
	for _, g := range w.Producers {
		count += g.Count
	}
	for _, g := range w.Consumers {
		count += g.Count
	}
	return count
}

// SetSeconds changes the measured time, and drops the faults and readers that would begin after it.
func (w *Workload) SetSeconds(seconds Seconds) {
	w.Seconds = seconds
	w.Faults = slices.DeleteFunc(w.Faults, func(f Fault) bool { return f.At >= seconds })
	w.Consumers = slices.DeleteFunc(w.Consumers, func(c Consumers) bool { return c.Start != nil && *c.Start >= seconds })
}

// SetRate scales the groups that have a rate, so that they offer this many entries a second between them.
func (w *Workload) SetRate(total float64) error {
	var present float64
	for _, g := range w.Producers {
		present += g.Rate
	}
	if present == 0 || total <= 0 {
		return errors.New("to change the rate, give one above 0, and a workload whose producers have one")
	}
	for i := range w.Producers {
		w.Producers[i].Rate *= total / present
	}
	return nil
}

// MeanEntryBytes is the average size of an entry in the producers' mix.
func (w *Workload) MeanEntryBytes() float64 {
	var bytes, entries float64
	for _, g := range w.Producers {
		bytes += g.Share() * max(g.MeanEntryBytes(), 1)
		entries += g.Share()
	}
	if entries == 0 {
		return DefaultEntryBytes
	}
	return bytes / entries
}

// MeanEntriesPerAppend is the average number of entries in an append of the producers' mix.
func (w *Workload) MeanEntriesPerAppend() float64 {
	var entries, appends float64
	for _, g := range w.Producers {
		entries += g.Share()
		appends += g.Share() / float64(g.EntriesPerAppend)
	}
	if appends == 0 {
		return 1
	}
	return entries / appends
}

// BufferBytes is how much a producer with this share of its group's rate keeps unanswered: a second's worth, or a quarter
// of a second's at its peak, up to the Go client's default. The rest wait their turn as mere times. As entries they would take gigabytes of fresh
// memory in a stall, which is slow enough to prolong it.
func (p *Producers) BufferBytes(share float64) int {
	if p.InFlight > 0 {
		return math.MaxInt
	}
	return int(min(max(max(p.Rate, p.PeakRate()/4)*share*(p.MeanEntryBytes()+EntryOverheadBytes), 64<<10), 16<<20))
}

// HasTimedOut reports whether an append that has waited so long for room in its client is to be given up.
func (p *Producers) HasTimedOut(waited time.Duration) bool {
	return p.Timeout > 0 && waited >= p.Timeout.Duration()
}

// MeanEntryBytes is the average size of the group's entries.
func (p *Producers) MeanEntryBytes() float64 {
	var total, weights float64
	for _, size := range p.Sizes {
		total, weights = total+size[0]*size[1], weights+size[1]
	}
	return total / weights
}

// Share is the group's weight in the producers' mix. A group with no rate is taken to get an answer in 20 ms.
func (p *Producers) Share() float64 {
	return p.Rate + float64(p.Count*p.InFlight*p.EntriesPerAppend)*50
}

// PeakRate is the group's Share during a burst.
func (p *Producers) PeakRate() float64 {
	if p.Burst == nil {
		return p.Share()
	}
	return p.Share() * max(p.Burst.Times, 1)
}

// StreamCount is how many streams each reader follows, or 0 for the whole log.
func (c *Consumers) StreamCount() int {
	count, _ := c.Streams.(int64)
	return int(count)
}

// Replays reports whether the readers begin at the start of the log.
func (c *Consumers) Replays() bool { return c.From == "start" }

// PicksBusy reports whether streams are drawn by their share of the traffic.
func (c *Consumers) PicksBusy() bool { return c.Pick == "busy" }

// Dawdles reports whether the readers stall or are capped.
func (c *Consumers) Dawdles() bool { return c.Stall != nil || c.MaxMBPerS > 0 }

// Live reports whether the readers try to keep up, and so count in the overall delivery figures.
func (c *Consumers) Live() bool { return !c.Replays() && !c.Dawdles() }
