package wire

import "fmt"

const tagTrim, tagTrimWithBirth = 105, 201

// Trim is the command that removes a stream's entries before an offset. They keep their indexes and offsets, and no reader is
// given them again.
type Trim struct {
	Stream string
	Before Offset
	Owner  string // The user who asked, or whose topic's retention it is, if there is security.
	// Tally, unless it is zero, replaces the stream's. It spares the next leader from counting for retention.bytes again.
	Tally Tally
	// Closes makes the stream refuse all later appends. Deletes ends it until the next, and Before is then its end.
	Closes, Deletes bool
	// Birth, unless it is 0, makes a deletion that of the topic which the stream implies, and is for the next one of that name.
	Birth Birth
}

// Tally is the size of a stream's batches with offsets in [From, Until).
type Tally struct {
	From, Until Offset
	Bytes       int64
	// Version changes when the cleaner has cut any of the stream's batches, which must then be counted again.
	Version uint64
}

// Removal tells a reader that a stream's entries with indexes in [From, Until) have been removed. In a read of the whole log
// it names no stream, and covers every index in that range.
type Removal struct {
	Stream      string
	From, Until Index
	Cause       Cause
	// Next, unless it is 0, is the stream's offset after them.
	Next Offset
	// Overtook says that some of them were still there at the read's Since, or may have been.
	Overtook bool
	// Unsure says that they only may have been. See Result.Unsure.
	Unsure bool

	// The rest is for the feed's own use, and is never encoded.

	// Offsets spans them, unless they are of no one stream.
	Offsets OffsetRange
	// LostBy, unless it is 0, says that the entry at From may be another stream's. One of the read's own is gone before this index.
	LostBy Index
	// IsOld says that all of the read's own among them were gone at its Since.
	IsOld bool
}

// BeforeOvertaking is the part of a message before the first removal that Overtook its read, and that removal, if there is one.
func (e *Entries) BeforeOvertaking() (_ *Entries, first *Removal) {
	for i, one := range e.Removed {
		if one.Overtook && (first == nil || one.From < first.From) {
			first = &e.Removed[i]
		}
	}
	if first == nil {
		return e, nil
	}
	part := *e
	part.Next, part.Removed = first.From, e.Removed.Within(e.From, first.From)
	return &part, first
}

// Overtaking explains a removal that Overtook a read.
func (r *Removal) Overtaking() string {
	whose := ""
	if r.Stream != "" {
		whose = fmt.Sprintf(" of stream %q", r.Stream)
	}
	if r.Unsure {
		return fmt.Sprintf("entries%s from index %d are removed, and this node cannot tell whether the read has missed any", whose, r.From)
	}
	return fmt.Sprintf("entries%s from index %d were removed before this read reached them", whose, r.From)
}

// Removals are in no particular order, except in a read of the whole log.
type Removals []Removal

// Within is the parts that lie in [from, until).
func (rs Removals) Within(from, until Index) (parts Removals) {
	for _, r := range rs {
		if r.Until > until {
			r.Next = 0
		}
		if r.From, r.Until = max(r.From, from), min(r.Until, until); r.From < r.Until {
			parts = append(parts, r)
		}
	}
	return parts
}

// Size is about how much memory they take.
func (rs Removals) Size() (bytes int) {
	const fixedBytes = 48
	for _, r := range rs {
		bytes += fixedBytes + len(r.Stream)
	}
	return bytes
}

// SkipsRemoved reports whether the read passes over removed entries. One from the oldest has asked only for what is left.
func (r *ReadRequest) SkipsRemoved() bool { return r.SkipRemoved || r.Origin == FromOldest }

// FirstKept is the index of the batch's first entry that has not been removed.
func (d *Delivery) FirstKept() Index { return d.Index + Index(d.Removed) }

func (t *Trim) commandTag() uint8 {
	if t.Birth != 0 {
		return tagTrimWithBirth
	}
	return tagTrim
}

func (t *Trim) Fields(c *Codec) {
	c.Text(&t.Stream)
	Uint(c, &t.Before)
	c.Text(&t.Owner)
	t.Tally.Fields(c)
	if c.Flags(&t.Closes, &t.Deletes); t.Birth != 0 {
		Uint(c, &t.Birth)
		c.Require(t.Birth != 0)
	}
}

func (t *Tally) Fields(c *Codec) {
	Uint(c, &t.From)
	Uint(c, &t.Until)
	Int(c, &t.Bytes)
	Uint(c, &t.Version)
}

func (r *Removal) Fields(c *Codec) {
	c.Text(&r.Stream)
	Uint(c, &r.From)
	Uint(c, &r.Until)
	Uint(c, &r.Cause)
	Uint(c, &r.Next)
	c.Flags(&r.Overtook, &r.Unsure)
}
