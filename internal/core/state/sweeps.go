package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Sweeps says what may expire now.
func (c ColdPlan) Sweeps() (sweeps streams.Sweeps) {
	if expired := c.state.Cleaning.Expired; expired > 0 {
		sweeps[0] = streams.Sweep{Basis: [2]uint64{c.state.Cold.Generation, uint64(expired)}, IsDue: func(_, value []byte) bool {
			if value[0]&(streams.IsExpired|streams.IsShelf) != 0 {
				return false
			}
			row := streams.Encoded(value).Decode()
			return row.HasOutlived(expired.Start())
		}}
	}
	if c.state.accounts.Total[quota.ShelfBytes] > 0 {
		sweeps[1], sweeps[2], sweeps[3] = c.shelf.Sweeps()
	}
	return sweeps
}

// MayExpire reports whether any sweep can have work.
func (c ColdPlan) MayExpire() bool {
	return c.state.Cleaning.Expired > 0 || c.state.accounts.Total[quota.ShelfBytes] > 0
}

// Outlived looks at the next few rows in memory, and returns those that may be due to expire.
func (c ColdPlan) Outlived(sweeps *streams.Sweeps, rows int) (names []string) {
	s := c.state
	all := s.Streams.Young.Slots() + s.Streams.Older.Slots()
	for range min(rows, all) {
		c.sweptSlot = (c.sweptSlot + 1) % all
		generation, slot := &s.Streams.Young, c.sweptSlot
		if slot >= s.Streams.Young.Slots() {
			generation, slot = &s.Streams.Older, slot-s.Streams.Young.Slots()
		}
		name, value := generation.Encoded(slot)
		if cached := generation.Cached(table.KeyOf(string(name))); cached != nil && !streams.IsShelfName(cached.Name) {
			if cached.Value.HasOutlived(s.Cleaning.Expired.Start()) {
				names = append(names, cached.Name)
			}
		} else if sweeps.FindsDue(name, value) {
			names = append(names, string(name))
		}
	}
	return names
}

// ExpireShelved plans the end of those rows on the shelf that are due, up to about maxBytes. Each is loaded, and then goes as it would from
// memory. It returns the names that it has not dealt with.
func (c ColdPlan) ExpireShelved(names []string, maxBytes int) (commands []wire.Command, rest []string) {
	return c.shelf.Expire(names, c.Sweeps(), maxBytes)
}
