package ledger

import (
	"bytes"
	"reflect"
	"slices"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// noteProgress follows the erasures. Until a round's hashes are recorded and fenced, no byte of the log may change.
func (c *Cleaning) noteProgress(command wire.Command) {
	switch command := command.(type) {
	case *wire.Erased:
		c.Erased = max(c.Erased, int(command.Count))
	case *wire.Blanking:
		if command.Stage == wire.BlankingRewrites {
			c.mayBlank = max(c.mayBlank, int(command.Count))
		} else if command.Stage == wire.BlankingDone {
			c.Erased = max(c.Erased, int(command.Count))
		}
	}
}

// IsCopy reports whether some bytes will do for a frame. They must be the same, but for records that the log has erased and said to blank.
func (c *Cleaning) IsCopy(original wire.Frame, data []byte) bool {
	if bytes.Equal(original, data) {
		return true
	}
	found, err := wire.ParseFrame(data)
	if c.mayBlank == 0 || err != nil || len(found) != len(original) || !bytes.Equal(found.SealedHeader(), original.SealedHeader()) {
		return false
	}
	restored, isTrue := slices.Clone(found), true
	originals := batchesIn(original)
	for i, blanked := range batchesIn(restored) {
		if i < len(originals) && !bytes.Equal(blanked.Batch, originals[i].Batch) {
			isTrue = isTrue && blanked.Batch.Intact() && c.hasOnlyLostErased(blanked)
			copy(blanked.Batch, originals[i].Batch)
		}
	}
	return isTrue && bytes.Equal(restored[wire.FrameHeaderBytes:], original[wire.FrameHeaderBytes:])
}

func batchesIn(frame wire.Frame) (batches []wire.Delivery) {
	add := func(d wire.Delivery) { batches = append(batches, d) }
	_ = frame.Walk(add, func(command wire.Command) { // What does not parse is left different.
		if pack, isPack := command.(*wire.Pack); isPack {
			_ = packs.Batches(pack, add)
		}
	})
	return batches
}

func (c *Cleaning) hasOnlyLostErased(blanked wire.Delivery) bool {
	p, isTrue := c.ledger.removals.partitions[blanked.Stream], true
	if p == nil {
		return false
	}
	err := blanked.Batch.Cut(func(wire.Offset, *wire.RawRecord) wire.Cause { return wire.Live }, func(section wire.Section) {
		entries := p.entries[int(blanked.Batch.Offset())+section.Skip:][:section.Count]
		if section.Cause != wire.Live {
			isTrue = isTrue && !slices.ContainsFunc(entries, func(e savedEntry) bool { return e.erasedBy == 0 || e.erasure > c.mayBlank })
			return
		}
		err := section.Batch.Records(func(record wire.Record) {
			isTrue, entries = isTrue && reflect.DeepEqual(entries[0].Record, record), entries[1:]
		})
		isTrue = isTrue && err == nil
	})
	return isTrue && err == nil
}

func (l *Ledger) isCopy(frame *sealed, data []byte) bool {
	return frame.is(data) || l.Cleaning.mayBlank > 0 && len(data) == frame.length && l.Cleaning.IsCopy(frame.whole(), data)
}

// lookAmongBlanked is lookOn for a file that may have been replaced. Until that is durable, both files must have the frame.
func (cs *Copies) lookAmongBlanked(d *disk.Disk, frame *sealed) (synced, kept bool) {
	outcomes := d.Outcomes(cs.nameOf(frame.Start().Segment()), frame.Address().Within(), frame.length)
	synced = cs.isCopy(frame, outcomes[0]) && cs.isCopy(frame, outcomes[1])
	return synced, synced && cs.isCopy(frame, outcomes[2])
}
