package table

import (
	"encoding/binary"
	"slices"
)

const (
	// pageRows is few, because to change a row's length moves those after it.
	pageRows = 16
	// shelfPages makes a snapshot of two million rows cost a copy of 4,000 pointers.
	shelfPages = 32
	shelfRows  = shelfPages * pageRows
	// A row over largeRowBytes, such as a large consumer group, has memory of its own. Otherwise each change to a small row
	// before it would move megabytes.
	largeRowBytes = 32 << 10
)

// Epoch counts a table's snapshots. What was made in an earlier epoch may be shared with one, and is copied before it is changed.
type Epoch uint64

// pages holds an encoded row in each slot: its name, as wire.Codec.Text writes it, and then its value. A free slot is empty.
// The collector sees one pointer for each page, and does not look inside.
type pages struct {
	shelves []*shelf
	epoch   Epoch
	bytes   int // Of all rows.
	filled  int // One more than the highest slot that has been put.
}

type shelf struct {
	epoch Epoch
	pages [shelfPages]page
}

type page struct {
	data  []byte
	ends  [pageRows]uint32 // Of each row in data.
	owned bool             // No snapshot shares data. This means nothing in a shelf of an earlier epoch.
	// large has the rows that are not in data, if there are any. Snapshots share it, so it is never changed in place.
	large *[pageRows][]byte
}

func (p *page) largeRow(row int) []byte {
	if p.large == nil {
		return nil
	}
	return p.large[row]
}

func (p *page) setLargeRow(row int, data []byte) {
	large := new([pageRows][]byte)
	if p.large != nil {
		*large = *p.large
	}
	large[row] = data
	p.large = large
}

func (p *page) bounds(row int) (start, end int) {
	if row > 0 {
		start = int(p.ends[row-1])
	}
	return start, int(p.ends[row])
}

func (p *pages) pageOf(slot int) *page {
	shelf := p.shelves[slot/shelfRows]
	if shelf == nil { // The compiler's own check would read the shelf's first byte, and wait for it.
		panic("a slot that was given out has a shelf")
	}
	return &shelf.pages[slot%shelfRows/pageRows]
}

func (p *pages) row(slot int) []byte {
	page := p.pageOf(slot)
	if large := page.largeRow(slot % pageRows); large != nil {
		return large
	}
	start, end := page.bounds(slot % pageRows)
	return page.data[start:end]
}

// splitRow returns nothing for a free slot.
func splitRow(row []byte) (name, value []byte) {
	length, lengthBytes := binary.Uvarint(row)
	return row[lengthBytes:][:length], row[lengthBytes:][length:]
}

// editPage returns a slot's page, in a shelf that no snapshot shares. The slot may be the first of a new shelf.
func (p *pages) editPage(slot int) *page {
	number := slot / shelfRows
	if number == len(p.shelves) {
		p.shelves = append(p.shelves, &shelf{epoch: p.epoch})
	}
	if p.shelves[number].epoch != p.epoch {
		copied := *p.shelves[number]
		copied.epoch = p.epoch
		for i := range copied.pages {
			copied.pages[i].owned = false
		}
		p.shelves[number] = &copied
	}
	return p.pageOf(slot)
}

// put replaces a slot's row.
func (p *pages) put(slot int, row []byte) {
	page := p.editPage(slot)
	if old := page.largeRow(slot % pageRows); old != nil {
		p.bytes -= len(old)
		page.setLargeRow(slot%pageRows, nil)
	}
	if len(row) > largeRowBytes {
		p.bytes += len(row)
		page.setLargeRow(slot%pageRows, slices.Clone(row))
		row = nil
	}
	start, end := page.bounds(slot % pageRows)
	growth := len(row) - (end - start)
	length := len(page.data) + growth
	expected := length
	if p.filled = max(p.filled, slot+1); slot/pageRows == p.filled/pageRows && length <= p.filled%pageRows*QuietRowBytes {
		expected = length * pageRows / (p.filled % pageRows) // The last page would otherwise be copied for nearly every new row.
	}
	fits := length <= cap(page.data) && cap(page.data) <= 2*roomFor(expected)
	if page.owned && fits {
		page.data = slices.Replace(page.data, start, end, row...)
	} else {
		fresh := make([]byte, 0, roomFor(expected))
		fresh = append(fresh, page.data[:start]...)
		fresh = append(fresh, row...)
		page.data = append(fresh, page.data[end:]...)
		page.owned = true
	}
	page.moveEnds(slot%pageRows, uint32(growth))
	p.bytes += growth
}

// stepUp has a zero for each row of a page, and then a one for each.
var stepUp = [2 * pageRows]uint32{pageRows: 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}

// moveEnds is written out, since the end of a loop that begins at any row cannot be predicted.
func (p *page) moveEnds(from int, by uint32) {
	e, m := &p.ends, (*[pageRows]uint32)(stepUp[pageRows-from:])
	*e = [16]uint32{
		e[0] + by*m[0], e[1] + by*m[1], e[2] + by*m[2], e[3] + by*m[3],
		e[4] + by*m[4], e[5] + by*m[5], e[6] + by*m[6], e[7] + by*m[7],
		e[8] + by*m[8], e[9] + by*m[9], e[10] + by*m[10], e[11] + by*m[11],
		e[12] + by*m[12], e[13] + by*m[13], e[14] + by*m[14], e[15] + by*m[15],
	}
}

// roomFor leaves a page some room to grow.
func roomFor(length int) int { return length + length/8 + 64 }

// adopt makes a page of rows that are in someone else's memory, which will never be changed.
func (p *pages) adopt(firstSlot int, data []byte, ends [pageRows]uint32) {
	if len(data) > pageRows*largeRowBytes {
		start := uint32(0)
		for i, end := range ends {
			p.put(firstSlot+i, data[start:end])
			start = end
		}
		return
	}
	*p.editPage(firstSlot) = page{data: data, ends: ends}
	p.bytes += len(data)
}

// freeze returns a copy that later changes do not show in.
func (p *pages) freeze() pages {
	frozen := pages{shelves: slices.Clone(p.shelves), bytes: p.bytes}
	p.epoch++
	return frozen
}
