package frameref

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// source says where one batch of a frame came from.
type source struct {
	bundle *wire.BundleID // Nil if other nodes have no copy of the batch.
	at     int            // Where the batch lies in that bundle.
}

// Frame compresses a frame that has just been sealed from these commands. It returns nil if other nodes have no copy of any batch.
func Frame(frame wire.Frame, commands []wire.Command) *wire.CompactFrame {
	isCopied := func(command wire.Command) bool {
		saved, isAppend := command.(*wire.Append)
		return isAppend && saved.Copy != nil
	}
	if !slices.ContainsFunc(commands, isCopied) {
		return nil
	}
	sources := make([]source, 0, len(commands))
	for _, command := range commands {
		if saved, isAppend := command.(*wire.Append); isAppend {
			for _, part := range saved.Batches {
				sources = append(sources, source{saved.Copy, part.At})
			}
		}
	}
	const literalBytesPerBatch = 64
	b := newBuilder(frame, len(sources), wire.FrameHeaderBytes+len(sources)*literalBytesPerBatch)
	err := frame.Commands(func(command wire.Command) {
		saved, isAppend := command.(*wire.Append)
		if !isAppend {
			return
		}
		for _, part := range saved.Batches {
			source := sources[0]
			sources = sources[1:]
			if source.bundle != nil {
				// The leader wrote the offset and the term into the start of the batch, so the copies differ there.
				const placed = wire.BatchPlacedBytes
				b.refer(part.At+placed, len(part.Batch)-placed, source.bundle, source.at+placed)
			}
		}
	})
	assert.That(err == nil && len(sources) == 0, "every batch of a sealed frame has one source")
	return b.finish()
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

func (b *builder) finish() *wire.CompactFrame {
	b.compact.Literal = append(b.compact.Literal, b.compact.Whole[b.done:]...)
	return b.compact
}
