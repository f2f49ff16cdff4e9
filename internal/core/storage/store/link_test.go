package store_test

import (
	"testing"

	"tideline/internal/core/wire"
)

// The disk has dropped a write, and kept another frame of the same term and length.
func TestAFrameThatLinksToAnotherThanTheOneBeforeItIsDamage(t *testing.T) {
	r := newRig(t, 1)
	r.enterTerm()
	seal := func(after wire.Tip, time int64) wire.Frame {
		return wire.SealFrame(wire.FrameHeader{Cluster: owner.Cluster, Term: r.term, After: after.LogID, AfterDigest: after.Digest, Time: time}, nil)
	}
	r.store.Append(seal(wire.Tip{}, 1))
	r.store.Append(seal(seal(wire.Tip{}, 2).Tip(), 3))
	r.drain()
	if recovered := r.open(); recovered.Standing() != wire.Lost || len(recovered.Frames) != 1 {
		t.Errorf("the disk is %v, with %d frames", recovered.Standing(), len(recovered.Frames))
	}
}
