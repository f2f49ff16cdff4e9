package producers

import (
	"strings"

	"tideline/internal/core/wire"
)

// beginnings says by when each row was there, if its producer may have had an earlier one. A connection that is younger than a
// row carries no batch from before it. Like expired rows these are in no snapshot, and no frame's applying reads them.
type beginnings struct {
	newer, older map[string]wire.Position
	// The latest position in each generation, and a bound for every row that is in neither.
	newerBy, olderBy, othersBy wire.Position
}

func (b *beginnings) add(key string, by wire.Position) {
	if b.newer == nil || len(b.newer) == ExpiredRowsPerGeneration {
		b.newer, b.older = make(map[string]wire.Position), b.newer
		b.olderBy, b.othersBy = b.newerBy, max(b.othersBy, b.olderBy)
	}
	b.newer[strings.Clone(key)], b.newerBy = by, by // The key may be part of a long list.
}

func (b *beginnings) of(key string) wire.Position {
	if by, found := b.newer[key]; found {
		return by
	}
	if by, found := b.older[key]; found {
		return by
	}
	return b.othersBy
}

// EndOfRowBegunBy returns where a producer's last batch ends, if its row was already there when the state's mark ended at a
// position. Otherwise, or if that is not known, it returns 0.
func (t *Table) EndOfRowBegunBy(id uint64, owner, stream string, position wire.Position) wire.Offset {
	key := Key(id, owner, stream)
	if row := t.Rows.Get(key); row != nil && t.beginnings.of(key) <= position {
		return row.end()
	}
	return 0
}
