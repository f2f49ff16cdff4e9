package cleaner

import (
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/packs"
)

// shouldBlank reports whether the erasures that are due may be carried out in place. The leader's search can still find that they cannot.
// A collection forgets them all, so one is chosen before the state's lists are full.
func (c *Cleaner) shouldBlank() bool {
	log, erasures := &c.State.Summary, &c.State.Cleaning.Erasures
	if c.config.BlankedSegments == 0 || !erasures.MayBlank(erasures.Count()) || c.State.Format() < 9 || c.now < c.collection.restUntil {
		return false
	}
	segmentBytes := int64(c.config.SegmentBytes)
	return log.BytesIn(log.Deleted, log.LogID.End.Segment(), c.config.SegmentBytes) >= int64(c.config.BlankedSegments)*segmentBytes &&
		c.order.Room > int64(2*c.config.TaintedSegments)*segmentBytes &&
		erasures.Weight() < packs.MostWeight/2 && len(log.Hashes.Amendments) < hashtree.MostAmendments/2 &&
		c.State.ObstacleToBlanking(erasures.Count()) == nil
}

// beginBlanking sends a first pack as a collection would, since that ends every pass which might copy the erased entries, and fixes a cut.
func (k *collection) beginBlanking(c *Cleaner) {
	k.stage, k.pass = opening, c.newPass("", (c.State.LogID.End.Segment()+1).Start())
	k.pass.head.Blanks, k.pass.writer.Template.Blanks = true, true
	k.isForErasures, k.isStep, k.progressAt = true, false, c.now
	k.pass.writer.Flush(nil)
}
