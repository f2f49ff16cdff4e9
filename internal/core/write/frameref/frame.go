package frameref

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Frame compresses a frame that has just been sealed from these commands. It returns nil if other nodes have copies of too little of
// it to be worth the work.
func Frame(frame wire.Frame, commands []wire.Command) *wire.CompactFrame {
	copied := 0
	for _, command := range commands {
		copied += copiedBytes(command)
	}
	if copied <= len(frame)/8 {
		return nil
	}
	b := newBuilder(frame, 3*len(commands), len(frame)-copied)
	err := frame.Stored(func(sealed wire.Command) {
		switch sealed := sealed.(type) {
		case *wire.Order:
			joined := 0 // Sealing has joined some.
			for rows := 0; rows < sealed.Len(); joined++ {
				rows += commands[joined].(*wire.Order).Len()
			}
			b.referToOrders(sealed, commands[:joined])
			commands = commands[joined:]
			return
		case *wire.Append:
			if original := commands[0].(*wire.Append); original.Copy != nil {
				for i, part := range sealed.Batches {
					// The leader wrote the offset and the term into the start of the batch, so the copies differ there.
					const placed = wire.BatchPlacedBytes
					b.refer(part.At+placed, len(part.Batch)-placed, original.Copy, original.Batches[i].At+placed)
				}
			}
		}
		commands = commands[1:]
	})
	assert.That(err == nil && len(commands) == 0, "a sealed frame holds its commands")
	return b.finish()
}

// copiedBytes is how much of a command other nodes hold already.
func copiedBytes(command wire.Command) (bytes int) {
	switch command := command.(type) {
	case *wire.Order:
		if command.Copy != nil {
			bytes = len(command.Rows()) + len(command.Names()) + command.PayloadBytes()
		}
	case *wire.Append:
		for i := 0; command.Copy != nil && i < len(command.Batches); i++ {
			bytes += len(command.Batches[i].Batch) - wire.BatchPlacedBytes
		}
	}
	return bytes
}

// inline returns the same frame without its references to some bundles.
func inline(compact *wire.CompactFrame, missing []wire.BundleID) *wire.CompactFrame {
	isMissing := make([]bool, len(compact.Bundles))
	for i, id := range compact.Bundles {
		isMissing[i] = slices.Contains(missing, id)
	}
	literalBytes := len(compact.Literal)
	for _, reference := range compact.References {
		if isMissing[reference.Bundle] {
			literalBytes += int(reference.Length)
		}
	}
	b := newBuilder(compact.Whole, len(compact.References), literalBytes)
	inFrame := 0
	for _, reference := range compact.References {
		inFrame += int(reference.Skip)
		if !isMissing[reference.Bundle] {
			b.refer(inFrame, int(reference.Length), &compact.Bundles[reference.Bundle], int(reference.At))
			if reference.IsRows {
				b.markRows()
			}
		}
		inFrame += int(reference.Length)
	}
	return b.finish()
}

// builder makes a compact frame from front to back.
type builder struct {
	compact *wire.CompactFrame
	done    int // How much of the frame is covered so far.
	latest  int // The index of the bundle that was last referred to. The next reference is usually to the same one.
}

func newBuilder(frame wire.Frame, references, literalBytes int) builder {
	return builder{compact: &wire.CompactFrame{
		Whole:      frame,
		References: make([]wire.Reference, 0, references),
		Literal:    make([]byte, 0, literalBytes),
	}}
}

// refer replaces a stretch of the frame with a reference to the same bytes in a bundle.
func (b *builder) refer(inFrame, length int, bundle *wire.BundleID, inBundle int) {
	c := b.compact
	if len(c.Bundles) == 0 || c.Bundles[b.latest] != *bundle {
		b.latest = slices.Index(c.Bundles, *bundle)
	}
	if len(c.Bundles) == 0 || b.latest < 0 {
		b.latest = len(c.Bundles)
		c.Bundles = append(c.Bundles, *bundle)
	}
	c.Literal = append(c.Literal, c.Whole[b.done:inFrame]...)
	c.References = append(c.References, wire.Reference{
		Skip: uint32(inFrame - b.done), Bundle: uint32(b.latest), At: uint32(inBundle), Length: uint32(length),
	})
	b.done = inFrame + length
}

// markRows says that the latest reference is to rows.
func (b *builder) markRows() {
	c := b.compact
	latest := &c.References[len(c.References)-1]
	latest.IsRows = true
	rows := wire.Rows(c.Whole[b.done-int(latest.Length) : b.done])
	for i := range rows.Len() {
		c.Offsets = append(c.Offsets, rows.At(i).Offset())
	}
}

// referToOrders covers the three arrays of an order that was sealed from these.
func (b *builder) referToOrders(sealed *wire.Order, originals []wire.Command) {
	const rows, arrays = 0, 3
	b.compact.Offsets = slices.Grow(b.compact.Offsets, sealed.Len())
	at := sealed.RowsAt
	for array := range arrays {
		for _, command := range originals {
			o := command.(*wire.Order)
			length := [arrays]int{len(o.Rows()), len(o.Names()), o.PayloadBytes()}[array]
			if o.Copy != nil {
				if b.refer(at, length, o.Copy, [arrays]int{o.RowsAt, o.NamesAt, o.At}[array]); array == rows {
					b.markRows()
				}
			}
			at += length
		}
	}
}

func (b *builder) finish() *wire.CompactFrame {
	b.compact.Literal = append(b.compact.Literal, b.compact.Whole[b.done:]...)
	return b.compact
}
