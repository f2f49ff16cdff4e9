package peer

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestEvictedFramesAreCountedOnceUntilTheirLinksLetGo(t *testing.T) {
	one, _ := startPair(t) // Nobody knows where node 3 is, so what it is sent is dropped.
	first := wire.SealFrame(wire.FrameHeader{Term: 1}, nil)
	second := wire.SealFrame(wire.FrameHeader{Term: 1, After: first.LogID()}, nil)
	unflushed := one.Enqueue(
		&wire.Envelope{From: 1, To: 2, Body: new(wire.Replicate)},
		&wire.Envelope{From: 1, To: 2, Body: &wire.Replicate{Frames: []wire.Frame{first}}},
		&wire.Envelope{From: 1, To: 3, Body: &wire.Replicate{Frames: []wire.Frame{first}}},
		&wire.Envelope{From: 1, To: 3, Body: &wire.Replicate{Compact: []wire.CompactFrame{{Literal: second, Whole: second}}}},
	)
	for frames, cacheStart := range []wire.Position{0, first.End(), second.End()} {
		if got := one.EvictedBytes(cacheStart); got != frames*first.SlotBytes() {
			t.Errorf("with %d frames evicted, %d bytes were counted", frames, got)
		}
	}
	unflushed.Flush()
	for deadline := time.Now().Add(time.Minute); one.EvictedBytes(second.End()) != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("frames that had been sent or dropped were still counted")
		}
	}
}
