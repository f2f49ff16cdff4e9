package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// Names is the names in a table's slots, as they once were. Any thread may read it.
type Names struct{ pages pages }

// Sort extends an order of the first slots, by their names, to so many slots.
func (n Names) Sort(sorted []uint32, slots int) []uint32 {
	return n.pages.sortSlots(sorted, slots)
}

func (p *pages) nameAt(slot uint32) []byte {
	name, _ := splitRow(p.row(int(slot)))
	return name
}

// sortSlots extends an order to so many slots.
func (p *pages) sortSlots(sorted []uint32, slots int) []uint32 {
	added := make([]sortKey, slots-len(sorted))
	for i := range added {
		added[i].slot = uint32(len(sorted) + i)
	}
	p.sortFrom(added, 0)
	all := make([]uint32, 0, slots)
	for _, next := range added {
		before := sort.Search(len(sorted), func(i int) bool { return bytes.Compare(p.nameAt(sorted[i]), p.nameAt(next.slot)) > 0 })
		all, sorted = append(append(all, sorted[:before]...), next.slot), sorted[before:]
	}
	return append(all, sorted...)
}

type sortKey struct {
	digits uint64 // Seven bytes of the name, and then how many it has left, up to eight.
	slot   uint32
}

// sortFrom sorts rows whose names agree in so many bytes. It compares numbers, since each look at a name misses the processor's cache.
func (p *pages) sortFrom(keys []sortKey, agreed int) {
	const width = 7
	for i := range keys {
		var digits [width + 1]byte
		digits[width] = byte(copy(digits[:], p.nameAt(keys[i].slot)[agreed:]))
		keys[i].digits = binary.BigEndian.Uint64(digits[:])
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.digits, b.digits) })
	for len(keys) > 0 {
		alike := 1
		for alike < len(keys) && keys[alike].digits == keys[0].digits {
			alike++
		}
		if alike > 1 && byte(keys[0].digits) > width {
			p.sortFrom(keys[:alike], agreed+width)
		}
		keys = keys[alike:]
	}
}
