package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tideline/internal/core/wire"
)

func (w *Workload) fillDefaults() {
	for i := range w.Producers {
		p := &w.Producers[i]
		p.EntriesPerAppend = cmp.Or(p.EntriesPerAppend, 1)
		if p.Sizes == nil {
			p.Sizes = [][]float64{{DefaultEntryBytes, 1}}
		}
		if p.Rate == 0 {
			p.InFlight = cmp.Or(p.InFlight, 1)
		}
	}
	for i := range w.Consumers {
		c := &w.Consumers[i]
		c.Pick, c.From = cmp.Or(c.Pick, "even"), cmp.Or(c.From, "end")
	}
	for i := range w.Faults {
		f := &w.Faults[i]
		f.Target = cmp.Or(f.Target, Leader)
		if f.For == nil && (f.LosesDisk() || f.Do == Handover) {
			f.For = new(Seconds)
		}
	}
}

// complaints collects everything that is wrong, so that a file can be put right in one go.
type complaints struct {
	table string
	list  []error
}

func (c *complaints) require(holds bool, format string, arguments ...any) {
	if !holds {
		c.list = append(c.list, errors.New(c.table+fmt.Sprintf(format, arguments...)))
	}
}

func (c *complaints) notNegative(key string, value float64) {
	c.require(value >= 0 && !math.IsInf(value, 0), "%s must be 0 or more, not %v", key, value)
}

func (c *complaints) cycle(key string, cycle Cycle) {
	c.require(0 < cycle.For && cycle.For <= cycle.Every, "%s needs 0 < for_s <= every_s", key)
}

func oneOf[T comparable](c *complaints, key string, value T, choices ...T) {
	c.require(slices.Contains(choices, value), "%s must be one of %v, not \"%v\"", key, choices, value)
}

// Check says all that is wrong with the workload.
func (w *Workload) Check() error {
	var c complaints
	c.require(w.Seconds > 0 && w.Seconds < 1e7, "seconds is required, and must be above 0")
	c.notNegative("warmup_seconds", float64(w.Warmup))
	c.notNegative("prefill_entries", float64(w.PrefillEntries))
	c.notNegative("retain_mb", w.RetainMB)
	c.require(w.PrefillEntries == 0 || len(w.Producers) > 0, "prefill_entries needs producers")
	c.require(w.Streams.Count > 0, "streams.count must be at least 1")
	c.notNegative("streams.zipf", w.Streams.Zipf)
	for i := range w.Producers {
		c.table = fmt.Sprintf("producers %d: ", i+1)
		w.Producers[i].check(&c)
	}
	for i := range w.Consumers {
		c.table = fmt.Sprintf("consumers %d: ", i+1)
		w.Consumers[i].check(&c, w)
	}
	for i := range w.Faults {
		c.table = fmt.Sprintf("faults %d: ", i+1)
		w.Faults[i].check(&c, w)
	}
	return errors.Join(c.list...)
}

func (p *Producers) check(c *complaints) {
	c.require(p.Count > 0, "count is required, and must be at least 1")
	c.notNegative("rate", p.Rate)
	c.notNegative("in_flight", float64(p.InFlight))
	c.require(p.Rate == 0 || p.InFlight == 0, "give rate or in_flight, not both")
	c.notNegative("zipf", p.Zipf)
	c.notNegative("lifetime_s", float64(p.Lifetime))
	c.notNegative("timeout_s", float64(p.Timeout))
	c.require(p.EntriesPerAppend > 0, "entries_per_append must be at least 1")
	if p.Burst != nil {
		c.require(p.Rate > 0, "burst needs a rate to multiply")
		c.cycle("burst", p.Burst.Cycle)
		c.require(p.Burst.Times > 0, "burst needs times, above 0")
	}
	wellFormed := len(p.Sizes) > 0 && !slices.ContainsFunc(p.Sizes, func(size []float64) bool {
		return len(size) != 2 || size[0] != math.Floor(size[0]) || size[0] < 0 || size[0] > wire.MaxEntryBytes || size[1] < 0
	}) && !math.IsNaN(p.MeanEntryBytes())
	c.require(wellFormed, "sizes must be [[bytes, weight], ...], with 0 to %d bytes and some weight", wire.MaxEntryBytes)
	c.require(!wellFormed || p.MeanEntryBytes()*float64(p.EntriesPerAppend) <= wire.MaxAppendBytes,
		"an append would be over the limit of %d bytes", wire.MaxAppendBytes)
}

func (g *Consumers) check(c *complaints, w *Workload) {
	c.require(g.Count > 0, "count is required, and must be at least 1")
	most := min(w.Streams.Count, wire.MaxStreamsPerRead)
	c.require(g.Streams == nil || g.Streams == "all" || 0 < g.StreamCount() && g.StreamCount() <= most,
		"streams must be \"all\" or a number from 1 to %d, not %v", most, g.Streams)
	oneOf(c, "pick", g.Pick, "even", "busy")
	oneOf(c, "from", g.From, "end", "start")
	c.require(g.Start == nil || 0 <= *g.Start && *g.Start < w.Seconds, "start_s must be within the run")
	c.notNegative("max_mb_s", g.MaxMBPerS)
	c.notNegative("linearizable_per_s", g.Linearizable)
	if g.Stall != nil {
		c.cycle("stall", *g.Stall)
	}
}

func (f *Fault) check(c *complaints, w *Workload) {
	c.require(0 <= f.At && f.At < w.Seconds, "at_s must be within the run")
	oneOf(c, "do", f.Do, Kill, Pause, Isolate, Disconnect, Handover, Wipe, OldDisk, SlowDisk, SlowNetwork, SlowCPU, FewerCores, NoArchive)
	oneOf(c, "target", f.Target, Leader, Follower, TwoFollowers, LeaderAndFollower, All, Relay, TwoRelays, FollowerAndRelay,
		TenthOfRelays, LeadersZone, OtherZone)
	c.require(f.Do != Handover || f.Target.relays() == 0, "a relay cannot be handed leadership")
	c.require(f.For == nil || *f.For >= 0, "for_s must be 0 or more")
	c.require((f.Do == SlowDisk) == (f.FsyncMS > 0), "slow_disk and an fsync_ms above 0 go together")
	c.notNegative("fsync_ms", f.FsyncMS)
	c.notNegative("delay_ms", f.DelayMS)
	c.notNegative("mbit_s", f.MbitPerS)
	c.require(0 <= f.LossPercent && f.LossPercent < 100, "loss_percent must be from 0 to under 100")
	c.require(0 <= f.CPUPercent && f.CPUPercent < 100, "cpu_percent must be above 0 and under 100")
	impairsNetwork := f.DelayMS > 0 || f.LossPercent > 0 || f.MbitPerS > 0
	c.require((f.Do == SlowNetwork) == impairsNetwork, "slow_network goes with any of delay_ms, loss_percent and mbit_s")
	c.require((f.Do == SlowCPU || f.Do == FewerCores) == (f.CPUPercent > 0), "a cpu_percent above 0 goes with slow_cpu or fewer_cores")
}
