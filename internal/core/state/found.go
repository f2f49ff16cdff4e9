package state

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// TakeFound takes the rows that a listener has found for the appends that are about to be decided, so that those need not step aside.
// It plans to load up to maxBytes of them, and returns how many that came to. FoundLoads must then begin the same frame.
//
// Within a generation no row leaves memory, and a row changes only there. So if a name is not in memory now, any files that the
// state has named in this generation are right about it. Nothing else of what the listener says is believed.
func (c ColdPlan) TakeFound(generation uint64, found []wire.FoundRow, maxBytes int) (bytes int) {
	rows := &c.state.Streams
	if generation != c.state.Cold.Generation {
		return 0
	}
	if c.isCrowded() {
		maxBytes = 0
	}
	var keys [table.PrefetchGroup]table.Key
	for i, row := range found {
		if i%table.PrefetchGroup == 0 {
			for j, next := range found[i:min(i+table.PrefetchGroup, len(found))] {
				keys[j] = table.KeyOf(next.Name)
				rows.PrefetchAbsent(keys[j])
				rows.Found.Newer.Prefetch(keys[j].Hash)
			}
		}
		k := keys[i%table.PrefetchGroup]
		if rows.InMemory(k) || rows.IsPinned(k.Name) {
			continue
		}
		rows.Found.Add(k, row.Value)
		if row.Value != nil && bytes+row.Size() <= maxBytes && c.offsets.Newcomers.Get(k.Hash, k.Name) == nil {
			c.offsets.Newcomers.Put(k.Hash, k.Name, 0)
			c.foundLoads, bytes = append(c.foundLoads, row.LoadedRow), bytes+row.Size()
		}
	}
	return bytes
}

// FoundLoads is the command for the rows that TakeFound has planned to load since the last call, or nil.
func (c ColdPlan) FoundLoads() *wire.LoadRows {
	if len(c.foundLoads) == 0 {
		return nil
	}
	command := &wire.LoadRows{Rows: append([]wire.LoadedRow(nil), c.foundLoads...)}
	clear(c.foundLoads)
	c.foundLoads = c.foundLoads[:0]
	return command
}
