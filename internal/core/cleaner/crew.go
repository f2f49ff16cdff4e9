package cleaner

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// The log takes one stream's pass at a time, but a small one is a single commit after several round trips to the archive. So up to mostPasses
// read at once, and wait with their first packs. Only mostLargePasses of them may need a table of many keys, or long steps.
const mostPasses, mostLargePasses = 32, 2

// crew is the streams' passes, and the probes that may lead to more.
type crew struct {
	passes []*streamPass
	sender *streamPass // The one whose packs the log is taking, or nil.
	probes int
}

type streamPass struct {
	*pass
	terms   wire.Compaction
	isLarge bool
}

func (w *crew) isIdle() bool { return len(w.passes)+w.probes == 0 }

func (w *crew) has(stream string) bool {
	return slices.ContainsFunc(w.passes, func(p *streamPass) bool { return p.head.Stream == stream })
}

func (w *crew) hasPlace() bool {
	large := 0
	for _, p := range w.passes {
		if p.isLarge {
			large++
		}
	}
	return len(w.passes)+w.probes < mostPasses && large < mostLargePasses
}

func (w *crew) add(c *Cleaner, stream string, terms wire.Compaction) *streamPass {
	base := c.State.Base(stream)
	entries := c.State.Rescues.Floor().Between(max(base.CleanOffset, c.State.Start(stream)), c.State.EndOffset(stream))
	isLarge := base.Bytes > uint64(c.config.stepBytes()) || uint64(entries) > uint64(c.config.Keys/mostPasses)
	w.passes = append(w.passes, &streamPass{c.newPass(stream, c.State.LogID.End), terms, isLarge})
	w.passes[len(w.passes)-1].isHeld = true
	return w.passes[len(w.passes)-1]
}

func (w *crew) advance(c *Cleaner) {
	w.passes = slices.DeleteFunc(w.passes, func(p *streamPass) bool {
		hasEnded := p.hasEnded(c)
		if hasEnded && p == w.sender {
			w.sender = nil
		}
		return hasEnded
	})
	if at := slices.IndexFunc(w.passes, func(p *streamPass) bool { return len(p.queue) > 0 }); w.sender == nil && at >= 0 {
		w.sender = w.passes[at]
		w.sender.isHeld = false
		w.sender.send(c)
		c.wakeBy(c.now + 1)
	}
}

func (p *streamPass) hasEnded(c *Cleaner) bool {
	if outcome := p.advance(c); outcome != underWay {
		if outcome == rebased {
			c.Board.Trace(notice.StreamCompacted)
		}
		return true
	}
	if p.job == nil && isCarried(c.State.Base(p.head.Stream), c.State.Cleaning.Expired.Start()) {
		return true // An empty base can no longer take a lost one's place.
	}
	topic, _, _ := wire.StreamPartition(p.head.Stream)
	isInTheWay := c.isDownToLastRoom() && c.collection.awaitedBase != "" // It may wait for room that only the collection can free.
	return p.terms.Compacts && (p.terms != c.State.Topics.Policy(topic).Compaction || isInTheWay)
}
