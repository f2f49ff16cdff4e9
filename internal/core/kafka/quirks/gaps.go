package quirks

import (
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	// HardOnTheHeels is too short for a client to have sent a batch elsewhere, given up on it and come back.
	HardOnTheHeels = 300 * time.Millisecond
	maxDoubts      = 1 << 10
)

// gaps decides what to say of a batch whose number skips ahead. OutOfOrderSequenceNumber makes a client renumber its
// batches, or stop for good. But the missing batch has usually only been overtaken: it timed out on the way to another
// replica, and is about to be sent again. So a gap is at first answered with a code that asks for just that.
type gaps struct {
	saved   sentBatch      // The latest that was.
	doubted map[string]gap // By stream.
}

// gap is about the batches that have skipped since one did not.
type gap struct {
	lowest, latest wire.Producer
	stands         bool // The client has been told so, and may have given the lowest up.
}

// revise lets a gap stand if the client insists on it, or if nothing can have come between it and a saved batch.
func (g *gaps) revise(code protocol.Code, batch sentBatch) protocol.Code {
	if code != protocol.OutOfOrderSequenceNumber {
		if delete(g.doubted, batch.Stream); code == protocol.None {
			g.saved = batch
		}
		return code
	}
	known, doubted := g.doubted[batch.Stream]
	lowest := known.lowest
	if doubted && (lowest == batch.Mark || known.stands && known.latest == batch.Mark) {
		known.stands = true
		g.doubted[batch.Stream] = known
		return code
	}
	adjacent := g.saved.Stream == batch.Stream && g.saved.ordinal+1 == batch.ordinal
	if adjacent && batch.ArrivedAt-g.saved.ArrivedAt < HardOnTheHeels {
		return code
	}
	if g.doubted == nil || len(g.doubted) > maxDoubts {
		g.doubted = make(map[string]gap)
	}
	if sameRun := lowest.ID == batch.Mark.ID && lowest.Epoch == batch.Mark.Epoch; !sameRun || lowest.Sequence > batch.Mark.Sequence {
		known = gap{lowest: batch.Mark}
	}
	known.latest = batch.Mark
	g.doubted[batch.Stream] = known
	return protocol.NotEnoughReplicas
}
