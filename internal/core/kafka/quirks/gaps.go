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
	saved   sentBatch             // The latest that was.
	doubted map[string]gap        // By stream.
	refused map[string]refusedRun // By stream.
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

// refusedRun is the numbers of consecutive batches that were refused for good, with none saved since.
type refusedRun struct{ first, next wire.Producer }

func (g *gaps) noteRefusal(code protocol.Code, batch *Batch) {
	switch code {
	case protocol.None:
		delete(g.refused, batch.Stream)
	case protocol.MessageTooLarge, protocol.InvalidRecord, protocol.PolicyViolation, protocol.TopicAuthorizationFailed:
		run := g.refused[batch.Stream]
		if run.next != batch.Mark {
			run = refusedRun{batch.Mark, batch.Mark}
		}
		run.next.Sequence += uint32(batch.Records.Count())
		if g.refused == nil || len(g.refused) > maxDoubts {
			g.refused = make(map[string]refusedRun)
		}
		g.refused[batch.Stream] = run
	}
}

// skipped is how many refused numbers a batch may pass over. aiokafka neither takes those back nor raises its epoch. The batch must
// have come before, since its first try may have been sent ahead of the refusal, by a client that will use those numbers again.
func (g *gaps) skipped(batch sentBatch) uint32 {
	run, found := g.refused[batch.Stream]
	if !found || run.next != batch.Mark || g.doubted[batch.Stream].lowest != batch.Mark {
		return 0
	}
	return run.next.Sequence - run.first.Sequence
}
