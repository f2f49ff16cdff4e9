package packs

import (
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// Blanking is how far erasures have been carried out where their bytes lie. One round is under way at a time. It is a value.
type Blanking struct {
	// The latest round is for the erasures up to Begun, none of whose bytes lie from Cut on.
	Begun uint64
	Cut   wire.Segment
	Stage wire.BlankingStage
	// Archived is how far the archive reached as the search ended. What it has been given since has no amendment.
	Archived wire.Segment
	// Every disk is to be rid of the erasures up to Due, which lie before DueCut. All members and the archive are, up to Done.
	Due, Done uint64
	DueCut    wire.Segment
}

func (b *Blanking) begin(count uint64, cut wire.Segment) {
	b.Begun, b.Cut, b.Stage = count, cut, wire.BlankingBegun
}

// Fields lists the fields for a codec.
func (b *Blanking) Fields(c *wire.Codec) {
	wire.Uint(c, &b.Begun)
	wire.Uint(c, &b.Cut)
	wire.Uint(c, &b.Stage)
	wire.Uint(c, &b.Archived)
	wire.Uint(c, &b.Due)
	wire.Uint(c, &b.Done)
	wire.Uint(c, &b.DueCut)
}

// IsBlanking reports whether a round is under way.
func (e *Erasures) IsBlanking() bool {
	return e.Blanking.Begun > e.Collected && e.Blanking.Stage < wire.BlankingDone
}

// MayBlank reports whether a round for so many may begin. None does between a futile one and the collection that makes up for it,
// since the archive's objects may then have either of two hashes.
func (e *Erasures) MayBlank(count uint64) bool {
	return count > e.settled() && e.Blanking.Begun <= e.settled()
}

func (e *Erasures) settled() uint64 { return max(e.Collected, e.Blanking.Done) }

// AreDue reports whether some wait for a round or a collection to begin.
func (e *Erasures) AreDue() bool { return e.Count() > e.settled() && !e.IsBlanking() }

// Ended is how many have left every member's disk and the archive, in either way.
func (e *Erasures) Ended() uint64 { return max(e.Erased, e.Blanking.Done) }

// Advance applies a Blanking, and reports whether that was in its turn.
func (e *Erasures) Advance(command *wire.Blanking) bool {
	b := &e.Blanking
	if !e.IsBlanking() || command.Count != b.Begun || command.Stage != b.Stage+1 && command.Stage != wire.BlankingFutile {
		return false
	}
	switch b.Stage = command.Stage; b.Stage {
	case wire.BlankingRewrites:
		b.Due, b.DueCut = b.Begun, b.Cut
	case wire.BlankingDone:
		b.Done = b.Begun
	}
	return true
}

// Between is the pending erasures after one number, up to another.
func (e *Erasures) Between(after, upTo uint64) []wire.Erase {
	return e.Pending[max(min(after, upTo), e.Erased)-e.Erased : max(upTo, e.Erased)-e.Erased]
}

// MostWeight bounds the pending erasures, which every checkpoint holds.
const MostWeight = 1 << 16

// WeightOf is about an erasure's size, in ranges.
func WeightOf(erase *wire.Erase) int { return 8 + len(erase.Ranges) }

// Weight is that of all which are pending.
func (e *Erasures) Weight() (weight int) {
	for i := range e.Pending {
		weight += WeightOf(&e.Pending[i])
	}
	return weight
}

// Blanks is the records that frames must not have, by their streams. It is never changed, so jobs can share it.
type Blanks map[string]wire.OffsetRanges

// BlanksUpTo is the records of the first so many erasures.
func (e *Erasures) BlanksUpTo(count uint64) Blanks { return ByStream(e.Between(0, count)) }

// each visits the frame's batches that have any of those records, be they originals or the cleaner's copies.
func (b Blanks) each(frame wire.Frame, visit func(wire.Batch, wire.OffsetRanges)) (trouble error) {
	take := func(d wire.Delivery) {
		if ranges := b[d.Stream]; ranges != nil && len(ranges.Within(d.Batch.Offset(), d.Batch.Offset()+wire.Offset(d.Batch.Count()))) > 0 {
			visit(d.Batch, ranges)
		}
	}
	err := frame.Walk(take, func(command wire.Command) {
		if pack, isPack := command.(*wire.Pack); isPack {
			trouble = cmp.Or(trouble, Batches(pack, take))
		}
	})
	return cmp.Or(err, trouble)
}

// Apply returns a blanked copy of a frame, or the frame itself if that has none of the records.
func (b Blanks) Apply(frame wire.Frame) (wire.Frame, error) {
	if len(b) == 0 {
		return frame, nil
	}
	found := false
	if err := b.each(frame, func(wire.Batch, wire.OffsetRanges) { found = true }); !found || err != nil {
		return frame, err
	} else if !frame.IsLinked() {
		return frame, fmt.Errorf("%w: their frame is of an early release", wire.ErrUnblankable)
	}
	var trouble error
	blanked := slices.Clone(frame)
	err := b.each(blanked, func(batch wire.Batch, ranges wire.OffsetRanges) { trouble = cmp.Or(trouble, batch.Blank(ranges)) })
	blanked.NoteBlanked()
	return blanked, cmp.Or(err, trouble)
}

// ApplyAll is Apply for each of some frames. It leaves their list alone.
func (b Blanks) ApplyAll(frames []wire.Frame) (blanked []wire.Frame, err error) {
	blanked = slices.Clone(frames)
	for i := 0; err == nil && i < len(frames); i++ {
		blanked[i], err = b.Apply(frames[i])
	}
	return blanked, err
}
