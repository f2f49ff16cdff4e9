package streams

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Starts has some of the trimmed streams. Starts only rise, so their rows may be noted in any order.
type Starts map[string]wire.Offset

// Note takes a row from the files.
func (s Starts) Note(name, value []byte) {
	if value[0]&(hasStart|IsExpired) == hasStart {
		s[string(name)] = max(s[string(name)], Encoded(value).Life().Start)
	}
}

// StartsInMemory returns the work of noting the rows that are in memory now, for any thread to do.
func (t *Table) StartsInMemory() func(Starts) {
	generations := [...]table.Frozen[Row]{t.Older.Freeze(), t.Young.Freeze()}
	return func(starts Starts) {
		for _, rows := range generations {
			for slot := range rows.Slots() {
				starts.Note(rows.Encoded(slot))
			}
			for cached := range rows.CachedRows() {
				if cached.Value.Start > 0 {
					starts[cached.Name] = cached.Value.Start
				}
			}
		}
	}
}
