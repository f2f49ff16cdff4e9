// Package packs is how the log holds entries that the cleaner has copied, and how they are found again.
//
// Nothing in the log is ever rewritten. The cleaner copies what is live to the log's end, as [wire.Pack]s, so the copies are
// replicated, checked, repaired and archived like anything else. A pack has a directory of [Item]s: batches, and the gaps between them.
// The packs of one finished pass are a [Base], which an index.Tree leads to. There are two kinds:
//
//	a stream's base      replaces that stream's index up to an offset. Compaction makes it.
//	the whole log's      replaces the segments before a cut, which are then deleted. A collection makes it.
//
// A collection leaves the streams' indexes as they are, so it costs the state nothing for each stream. A pointer into the deleted
// segments is forwarded as it is met: to a batch by its index, and to a block by its old position. A [View] hides all of this.
package packs

import (
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Item is a batch, a gap where entries were removed, or in the whole log's base, a block of some stream's index.
type Item struct {
	index.Pointer // A gap has only its End. A block's End is the place between two entries where it lay.
	Cause         wire.Cause
	// First is the index of its first entry. For a gap whose pointers have been freed it may be lower.
	First       wire.Index
	FirstOffset wire.Offset
	Was         wire.Position // Where it was first saved, or a gap's last batch was.
	Stream      string        // Only in the whole log's base.
	losses      *storedLosses // Likewise: of a gap that has been read from a pack.
	// Excess is the part of Length that retention does not count: what the pieces of a batch have gained by its being cut.
	Excess uint32
}

// ItemOf describes a batch or a frame that lies where it was first saved.
func ItemOf(p index.Pointer) Item {
	return Item{Pointer: p, First: p.First(), FirstOffset: p.End.Offset - wire.Offset(p.Count), Was: p.At}
}

// IsItem is the index.Check for what an item leads to.
func IsItem(p index.Pointer, data []byte) bool {
	if p.LeadsToBlock() {
		return index.IsBlock(p, data)
	}
	return index.IsBatch(p, data)
}

// IsGap reports whether the item stands for removed entries.
func (i *Item) IsGap() bool { return i.Cause != wire.Live }

// IsBlock reports whether it is a block of an index.
func (i *Item) IsBlock() bool { return !i.IsGap() && i.Count == 0 }

// Removed is the gap that takes the item's place.
func (i Item) Removed(cause wire.Cause) Item {
	i.Pointer, i.Cause, i.Excess = index.Pointer{End: i.End}, cause, 0
	return i
}

// AsLoss describes the entries of an item of one stream.
func (i *Item) AsLoss() Loss {
	return Loss{
		Stream: i.Stream, From: i.First, Until: i.End.Index, Offsets: wire.OffsetRange{From: i.FirstOffset, Until: i.End.Offset},
		Time: i.End.Time, IsSuperseded: i.Cause == wire.CauseSuperseded,
	}
}

// Part describes some of a batch's entries.
func (i Item) Part(skip, count int) Item {
	i.First, i.FirstOffset = i.First+wire.Index(skip), i.FirstOffset+wire.Offset(skip)
	i.End.Index, i.End.Offset, i.Count = i.First+wire.Index(count), i.FirstOffset+wire.Offset(count), uint32(count)
	return i
}

// directory is the start of a pack's data. What its items lead to follows it, in their order.
type directory struct {
	// end is the pack's place in the base's tree. The whole log has no offsets, so there that is the last item's Was.
	end    index.Place
	items  []Item
	losses storedLosses
}

func (d *directory) Fields(c *wire.Codec) {
	d.end.Fields(c)
	wire.Each(c, &d.losses.names, (*wire.Codec).Text)
	wire.Uint(c, &d.losses.shortBy)
	last := Item{}
	wire.Each(c, &d.items, func(c *wire.Codec, item *Item) {
		wire.Uint(c, &item.Cause)
		codeAfter(c, &item.First, last.End.Index)
		codeAfter(c, &item.End.Index, item.First)
		wire.Uint(c, &item.FirstOffset)
		codeAfter(c, &item.End.Offset, item.FirstOffset)
		codeAfter(c, &item.Was, last.Was)
		later := item.End.Time - last.End.Time
		wire.Int(c, &later)
		item.End.Time = last.End.Time + later
		if !item.IsGap() {
			c.Text(&item.Stream)
			wire.Uint(c, &item.Length)
			c.Fixed32(&item.Digest)
			item.Count = uint32(item.End.Index - item.First)
		}
		last = *item
	})
	if !c.More() { // Older directories end here.
		return
	}
	for i := range d.items {
		wire.Uint(c, &d.items[i].Excess)
	}
	c.Bytes(&d.losses.encoded)
}

// codeAfter codes a number as its distance from another.
func codeAfter[T ~uint64](c *wire.Codec, field *T, base T) {
	distance := *field - base
	wire.Uint(c, &distance)
	*field = base + distance
}

// Items lists a pack. Their positions are in its data.
func Items(pack *wire.Pack) ([]Item, error) {
	return parseDirectory(pack.Data[:pack.DirectoryBytes], 0)
}

// Batches calls visit for each batch of a pack.
func Batches(pack *wire.Pack, visit func(wire.Delivery)) error {
	items, err := Items(pack)
	for _, item := range items {
		if !item.IsGap() && !item.IsBlock() {
			visit(wire.Delivery{Stream: pack.Stream + item.Stream, Index: item.First, Batch: pack.Data[item.At:][:item.Length]})
		}
	}
	return err
}

// ReadDirectory lists the pack that a pointer of a base's tree leads to.
func ReadDirectory(source index.Source, p index.Pointer) ([]Item, error) {
	p.Count = 0 // So that a source which remembers blocks remembers this.
	data, err := source.Fetch([]index.Pointer{p}, index.IsBlock)
	if err != nil {
		return nil, err
	}
	return parseDirectory(data[0], p.At)
}

func parseDirectory(data []byte, at wire.Position) ([]Item, error) {
	var d directory
	if err := wire.Unmarshal(data, &d); err != nil && len(data) > 0 { // An empty pack has none.
		return nil, err
	}
	at += wire.Position(len(data))
	for i := range d.items {
		if item := &d.items[i]; !item.IsGap() {
			item.At, at = at, at+wire.Position(item.Length)
		} else {
			item.losses = &d.losses
		}
	}
	return d.items, nil
}
