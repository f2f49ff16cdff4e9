package broker

import (
	"time"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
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
	saved   sentBatch                // The latest that was.
	doubted map[string]wire.Producer // By stream, the lowest batch that has skipped since one did not.
}

// sentBatch is what is kept of a batch while the replica decides.
type sentBatch struct {
	stream  string
	mark    wire.Producer
	ordinal int // Among the batches of the connection.
	at      time.Duration
}

// revise lets a gap stand if the client insists on it, or if nothing can have come between it and a saved batch.
func (g *gaps) revise(code protocol.Code, batch sentBatch) protocol.Code {
	if code != protocol.OutOfOrderSequenceNumber {
		if delete(g.doubted, batch.stream); code == protocol.None {
			g.saved = batch
		}
		return code
	}
	lowest, doubted := g.doubted[batch.stream]
	adjacent := g.saved.stream == batch.stream && g.saved.ordinal+1 == batch.ordinal
	if doubted && lowest == batch.mark || adjacent && batch.at-g.saved.at < HardOnTheHeels {
		return code
	}
	if g.doubted == nil || len(g.doubted) > maxDoubts {
		g.doubted = make(map[string]wire.Producer)
	}
	if sameRun := lowest.ID == batch.mark.ID && lowest.Epoch == batch.mark.Epoch; !sameRun || lowest.Sequence > batch.mark.Sequence {
		g.doubted[batch.stream] = batch.mark
	}
	return protocol.NotEnoughReplicas
}
