package packs

import (
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// Erasures is how far the log's erasures have come. They pass each stage in the order of their numbers. It is a value.
type Erasures struct {
	// Pending are those after the Erased. Readers are kept from their entries by this list.
	Pending           []wire.Erase
	Collected, Erased uint64 // See wire.ErasureStatus.
	// Cut is that of the latest collection for any, or for a deleted topic. No file of an earlier segment may be used again.
	Cut wire.Segment
	// No byte of the first so many erasures lies from firstCut on. So the operator's rule collects them as it passes that, however often
	// their collection has had to begin again.
	cutOff   uint64
	firstCut wire.Segment

	// Those that are blanked stay Pending until they are collected too, since old frames linger in memory and on disks that are away.
	Blanking Blanking
}

// noteCut takes the first pack of a collection that is to carry out so many erasures.
func (e *Erasures) noteCut(count uint64, cut wire.Segment) {
	if count < e.cutOff || e.cutOff <= e.Collected { // One that carries out fewer copies their bytes.
		e.cutOff, e.firstCut = count, cut
	}
}

func (e *Erasures) noteExpiry(before wire.Segment) {
	if before >= e.firstCut {
		e.Collected = max(e.Collected, e.cutOff)
	}
}

// Count is how many there have been.
func (e *Erasures) Count() uint64 { return e.Erased + uint64(len(e.Pending)) }

// Add applies an Erase.
func (e *Erasures) Add(erase wire.Erase) {
	erase.Stream = strings.Clone(erase.Stream) // It may point into the frame.
	e.Pending = append(slices.Clip(e.Pending), erase)
}

// Finish applies an Erased.
func (e *Erasures) Finish(count uint64) {
	if count > e.Erased {
		e.Pending, e.Erased = e.Pending[count-e.Erased:], count
	}
}

// RangesOf is what some erasures take from a stream.
func RangesOf(erasures []wire.Erase, stream string) wire.OffsetRanges {
	var all wire.OffsetRanges
	for i := range erasures {
		if erasures[i].Stream == stream {
			all = append(all, erasures[i].Ranges...)
		}
	}
	return all.Union()
}

// ByStream is RangesOf for every stream that has any.
func ByStream(erasures []wire.Erase) map[string]wire.OffsetRanges {
	byStream := make(map[string]wire.OffsetRanges)
	var streams []string
	for _, one := range erasures {
		if len(one.Ranges) == 0 {
			continue
		}
		if byStream[one.Stream] == nil {
			streams = append(streams, one.Stream)
		}
		byStream[one.Stream] = append(byStream[one.Stream], one.Ranges...)
	}
	for _, stream := range streams {
		byStream[stream] = byStream[stream].Union()
	}
	return byStream
}

func (e *Erasures) code(c *wire.Codec) {
	wire.List(c, &e.Pending)
	wire.Uint(c, &e.Collected)
	wire.Uint(c, &e.Erased)
	wire.Uint(c, &e.Cut)
	if c.Since(7) {
		wire.Uint(c, &e.cutOff)
		wire.Uint(c, &e.firstCut)
	}
	c.Require(e.Erased <= e.Collected && max(e.Collected, e.cutOff) <= e.Count())
}
