package packs

import (
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Fanout is how many packs a block of a base's tree leads to, at least. Up to so many pointers are in the state for each base.
const Fanout = 16

// Base is the packs of one pass, and of any that have extended it. It is a value.
type Base struct {
	Tree  index.Tree
	Pass  uint64
	Began wire.Position // See wire.Pack. It is 0 if there is no base.
	Bytes uint64
	// Root and Oldest are the Pass and the Began of the first.
	Root   uint64
	Oldest wire.Position

	// The rest is for compaction.
	Records, Tombstones uint64
	CompactedAt         wire.Index // The log's entries then.
	// The time of the tombstones before the offset RipeningBefore began when the log had RipeningSince entries.
	RipeningBefore wire.Offset
	RipeningSince  wire.Index
	// FormerEnd is where a base that was given up ended, until this one has come as far.
	FormerEnd wire.Offset
	// Compaction has judged the records up to these. A base that was carried further has the rest as they were.
	CleanIndex  wire.Index
	CleanOffset wire.Offset

	// The stream needs nothing of the log before Covers but this base. Until the operator's rule passes that, it takes none of the stream's
	// entries beyond Floor, where it had come to when they were first covered.
	Covers, Floor wire.Position
	Reaches       wire.Position // No entry that it lacks lies before this.
	// The base's last pack lies in endedIn. Until that is archived, a restore has a base that covers formerCover.
	endedIn     wire.Segment
	formerCover wire.Position
}

// FloorUnder is the position before which the stream has lost its entries, if the operator's rule has deleted the log up to one.
func (b *Base) FloorUnder(logs wire.Position) wire.Position {
	if b.Covers >= logs {
		return min(b.Floor, logs)
	}
	return logs
}

// ArchivedCover is Covers for a restore from the segments before one.
func (b *Base) ArchivedCover(archived wire.Segment) wire.Position {
	if b.endedIn < archived {
		return b.Covers
	}
	return min(b.formerCover, b.Covers)
}

// Succeed completes a stream's base, which a frame has ended.
func (b *Base) Succeed(old Base, frame wire.Frame, expired, archived wire.Segment) {
	if b.Covers > 0 {
		b.Floor, b.endedIn, b.formerCover = old.FloorUnder(expired.Start()), frame.Start().Segment(), old.ArchivedCover(archived)
	}
}

// Fields lists the base's fields for a codec.
func (b *Base) Fields(c *wire.Codec) {
	if wire.Uint(c, &b.Began); b.Began == 0 {
		if c.Decoding() {
			*b = Base{}
		}
		return
	}
	b.Tree.Fields(c)
	wire.Uint(c, &b.Pass)
	wire.Uint(c, &b.Bytes)
	wire.Uint(c, &b.Records)
	wire.Uint(c, &b.Tombstones)
	wire.Uint(c, &b.CompactedAt)
	wire.Uint(c, &b.RipeningBefore)
	wire.Uint(c, &b.RipeningSince)
	if c.Since(6) {
		wire.Uint(c, &b.FormerEnd)
	}
	if c.Since(7) {
		wire.Uint(c, &b.CleanIndex)
		wire.Uint(c, &b.CleanOffset)
		wire.Uint(c, &b.Covers)
		wire.Uint(c, &b.Floor)
		wire.Uint(c, &b.endedIn)
		wire.Uint(c, &b.formerCover)
		wire.Uint(c, &b.Root)
		wire.Uint(c, &b.Oldest)
		wire.Uint(c, &b.Reaches)
	} else if c.Decoding() {
		b.CleanIndex, b.CleanOffset, b.Covers, b.Floor, b.endedIn, b.formerCover = b.Tree.End.Index, b.Tree.End.Offset, 0, 0, 0, 0
		b.Root, b.Oldest, b.Reaches = b.Pass, b.Began, 0
	}
}

// Pass is a base that is being made.
type Pass struct {
	Base
	Worker wire.NodeID
	Packs  uint32
}

func (p *Pass) code(c *wire.Codec) {
	if p.Base.Fields(c); c.Decoding() {
		p.CleanIndex, p.CleanOffset = 0, 0 // Only a finished base has those.
	}
	wire.Uint(c, &p.Worker)
	wire.Uint(c, &p.Packs)
}

// Cleaning is all that the state knows of the cleaner's work, apart from the streams' bases. It is a value.
type Cleaning struct {
	Whole Base
	// A long collection must not hold compaction up, so one of each may be under way.
	Collection, Compaction Pass
	// Expired is the segment before which the operator's rule has given the log up. Collections delete more, and lose nothing.
	Expired wire.Segment
	// Where the latest command lies that removed any entries, and the latest that deleted a topic's.
	LastRemoval, LastDeletion wire.Position
	Erasures                  Erasures

	copies []copied // Oldest first.
}

// copied is the size of the packs of some passes, and the segment of the last.
type copied struct {
	last  wire.Segment
	bytes int64
}

// PassOf is the pass that a stream's packs belong to.
func (c *Cleaning) PassOf(stream string) *Pass {
	if stream == "" {
		return &c.Collection
	}
	return &c.Compaction
}

// IsStale reports whether a pack's pass can no longer end, given its stream's base and the segment before which the log is deleted.
func (c *Cleaning) IsStale(pack *wire.Pack, base Base, deleted wire.Segment) bool {
	switch {
	case pack.Number > 0 && pack.Pass != c.PassOf(pack.Stream).Pass:
		return true
	case pack.Number > 0 && pack.Stream == "": // No other has come between, and it goes on if the operator's rule deletes the old base.
		return false
	case pack.Previous != base.Began || pack.Began <= base.Began:
		return true
	case pack.Stream == "":
		// Previous does not show a collection that has come between, if the operator's rule has since deleted its base.
		return pack.Erasures < c.Erasures.Collected
	}
	// A collection moves the bases that it finds before its cut, and would miss one that came later.
	return pack.Began < max(deleted.Start(), c.Collection.Began) || pack.Erasures < c.Erasures.Blanking.Begun
}

// Has reports whether a pack of a pass that is under way has been applied.
func (c *Cleaning) Has(pack *wire.Pack) bool {
	pass := c.PassOf(pack.Stream)
	return pass.Pass == pack.Pass && pass.Packs > pack.Number
}

// TreeBefore is the tree that a pack adds to, given its stream's base.
func (c *Cleaning) TreeBefore(pack *wire.Pack, base Base) index.Tree {
	if pack.Number > 0 {
		return c.PassOf(pack.Stream).Tree
	} else if pack.Extends != 0 {
		return base.Tree.Clone()
	}
	return index.Tree{}
}

// Add applies a pack that lies in a frame.
func (c *Cleaning) Add(pack *wire.Pack, old Base, frame wire.Frame) {
	pass := c.PassOf(pack.Stream)
	if pack.Number == 0 {
		*pass = Pass{Base: Base{Tree: c.TreeBefore(pack, old), Pass: pack.Pass, Began: pack.Began, Root: pack.Pass, Oldest: pack.Began}, Worker: pack.Worker}
		if pack.Extends != 0 {
			pass.Bytes, pass.Root, pass.Oldest = old.Bytes, old.Root, old.Oldest
		}
	}
	pass.Packs++
	pass.Bytes += uint64(len(pack.Data))
	if len(pack.Block) > 0 {
		pass.Tree.Absorb(pack.Block, frame.Address()+wire.Position(pack.BlockAt))
	}
	if pack.DirectoryBytes > 0 {
		pass.Tree.AddPointer(pointerTo(pack, frame))
	}
	hasDeletedTopic := c.LastDeletion > c.Whole.Began
	if pack.Stream == "" && (pack.Erasures > c.Erasures.Collected || hasDeletedTopic) {
		c.Erasures.Cut = max(c.Erasures.Cut, pack.Began.Segment())
	}
	if pack.Stream == "" && pack.Number == 0 && pack.IsTallied {
		c.Erasures.noteCut(pack.Erasures, pack.Began.Segment())
	}
	if pack.Blanks && c.Erasures.MayBlank(pack.Erasures) {
		c.Erasures.Blanking.begin(pack.Erasures, pack.Began.Segment())
	}
	if pack.Stream == "" || pack.IsTallied {
		c.countCopy(copied{frame.Start().Segment(), int64(frame.SlotBytes())}, pack.Number == 0)
	}
}

// pointerTo leads to the directory of a pack that has one.
func pointerTo(pack *wire.Pack, frame wire.Frame) index.Pointer {
	data := pack.Data[:pack.DirectoryBytes]
	p := index.Pointer{At: frame.Address() + wire.Position(pack.DataAt), Length: uint32(len(data)), Digest: wire.Checksum(data), Count: 1}
	var head wire.Codec
	head.StartDecoding(data)
	p.End.Fields(&head)
	return p
}

func (c *Cleaning) countCopy(latest copied, isNewPass bool) {
	const mostCounts = 32
	c.copies = slices.Clone(c.copies)
	if last := len(c.copies) - 1; last >= 0 && !isNewPass {
		latest.bytes, c.copies = latest.bytes+c.copies[last].bytes, c.copies[:last]
	}
	if c.copies = append(c.copies, latest); len(c.copies) <= mostCounts {
		return
	}
	gapAfter, nearest := func(i int) wire.Segment { return c.copies[i+1].last - c.copies[i].last }, 0
	for i := range mostCounts {
		if gapAfter(i) < gapAfter(nearest) {
			nearest = i
		}
	}
	c.copies[nearest+1].bytes += c.copies[nearest].bytes
	c.copies = slices.Delete(c.copies, nearest, nearest+1)
}

// CopiedBytes is at least what the cleaner has added to the part of the log that has not expired. A rule that keeps so many bytes of the
// log must not count those, or a copy would push entries out.
func (c *Cleaning) CopiedBytes() (bytes int64) {
	for _, some := range c.copies {
		bytes += some.bytes
	}
	return bytes
}

// Finish follows the Add of a pass's last pack, in a log with so many entries. It returns the base that replaces the old one.
func (c *Cleaning) Finish(pack *wire.Pack, old Base, entries wire.Index) Base {
	pass, rebase := c.PassOf(pack.Stream), pack.Rebase
	base := pass.Base
	*pass = Pass{}
	base.Records, base.Tombstones = rebase.Records, rebase.Tombstones
	base.CompactedAt, base.RipeningBefore, base.RipeningSince = old.CompactedAt, old.RipeningBefore, old.RipeningSince
	if reached := max(old.Tree.End.Offset, old.FormerEnd); pack.Stream != "" && reached > base.Tree.End.Offset {
		base.FormerEnd = reached
	}
	if base.CleanIndex, base.CleanOffset = base.Tree.End.Index, base.Tree.End.Offset; rebase.HasCover {
		base.CleanIndex, base.CleanOffset, base.Covers = rebase.CleanIndex, rebase.CleanOffset, rebase.Covers
		base.Reaches = rebase.Reaches
	}
	if rebase.Terms.Compacts {
		base.CompactedAt = entries
	}
	if rebase.Ripened || old.Tombstones == 0 {
		base.RipeningBefore, base.RipeningSince = base.CleanOffset, entries
	}
	return base
}

// Expire applies a deletion by the operator's rule.
func (c *Cleaning) Expire(before wire.Segment) {
	if c.Expired = max(c.Expired, before); c.Expired >= c.Whole.Began.Segment() {
		c.Whole = Base{}
	}
	c.Erasures.noteExpiry(c.Expired)
	for len(c.copies) > 0 && c.copies[0].last < c.Expired {
		c.copies = c.copies[1:]
	}
}

// Fields lists the fields for a codec.
func (c *Cleaning) Fields(codec *wire.Codec) {
	c.Whole.Fields(codec)
	c.Collection.code(codec)
	c.Compaction.code(codec)
	wire.Uint(codec, &c.Expired)
	wire.Uint(codec, &c.LastRemoval)
	wire.Uint(codec, &c.LastDeletion)
	c.Erasures.code(codec)
	wire.Each(codec, &c.copies, func(codec *wire.Codec, some *copied) {
		wire.Uint(codec, &some.last)
		wire.Int(codec, &some.bytes)
	})
}

// Stamp sums up the removals so far.
func (c *Cleaning) Stamp() wire.RemovalStamp {
	return wire.RemovalStamp{Last: c.LastRemoval, Erasures: c.Erasures.Count()}
}
