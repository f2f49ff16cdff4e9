package sim

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
)

// A cluster that stops archiving or dropping segments breaks no promise until its disks are full, days later.

// checkRetained sees that a replica drops nothing that it was asked to keep.
func (w *world) checkRetained(n *node, before *wire.Status) {
	if first := n.Status.FirstLocal; before != nil && first > before.FirstLocal && !w.ledger.Forked() &&
		first > max(w.ledger.RetainedFrom(w.ledger.End()), w.ledger.Deleted()) {
		failure.Raise(failure.Retained, "replica %v keeps the segments from %d, and the log ends at %v",
			n.Place, first, w.ledger.End())
	}
}

// checkWithheld sees that a replica or relay sends no entry whose removal it knew to be committed before this round.
func (w *world) checkWithheld(n *node, known wire.Position, replies []replica.ToClient) {
	if !w.plan.Trims || w.ledger.Forked() {
		return
	}
	for _, out := range replies {
		entries, isRead := out.Message.(*wire.Entries)
		if !isRead {
			continue
		}
		for _, sent := range entries.Lent() {
			if w.ledger.Cleaning.IsErased(sent, known) {
				failure.Raise(failure.RightAnswer, "node %v sends the batch at index %d, which has an erased entry", n.Place, sent.Index)
			}
			if start := w.ledger.Start(sent.Stream, known); sent.Batch.Offset()+wire.Offset(sent.Removed) < start {
				failure.Raise(failure.RightAnswer, "node %v sends index %d of %q, which starts at offset %d", n.Place, sent.Index, sent.Stream, start)
			}
		}
	}
}

// expectUpkeep waits for the work on old segments that is due now. The archive need only gain one, since with tiny
// segments it may have hundreds to catch up on.
func (w *world) expectUpkeep(deadline, lookEvery time.Duration) {
	config, end := &w.plan.Replica, w.ledger.End()
	archived, retained := min(w.ledger.Archived()+1, end.Segment()), w.ledger.RetainedFrom(end)
	dropped := min(retained, max(w.ledger.Archived(), w.ledger.Deleted()))
	keepers, changed := w.ledger.Keepers()&w.ledger.Voters(), w.ledger.LastChange
	undone := func() string {
		hoarders := w.those(w.ledger.Voters()&^keepers, func(n *node) bool { return n.Status == nil || n.Status.FirstLocal < dropped })
		switch {
		case config.HasArchive && w.ledger.Archived() < archived:
			return fmt.Sprintf("segment %d is not archived", archived-1)
		case config.SealAfter > 0 && w.ledger.Archived() == end.Segment() && changed > end.Segment().Start():
			return fmt.Sprintf("the changes in segment %d are not archived, though segments are sealed by age", end.Segment())
		case config.DeleteOld && !config.HasArchive && keepers == 0 && w.ledger.Deleted() < w.ledger.Cleaning.RetainedFrom(end):
			return fmt.Sprintf("segment %d is not deleted", retained-1)
		case hoarders != 0:
			return fmt.Sprintf("{%v} have not dropped segment %d", hoarders, dropped-1)
		case slices.ContainsFunc(w.unmended, func(mended func() bool) bool { return !mended() }):
			return "the archive is still damaged, though the replicas have what it lacks"
		}
		return ""
	}
	for ; undone() != "" && !w.ledger.Forked(); w.runFor(lookEvery) {
		if w.now() > deadline {
			failure.Raise(failure.Retained, "%s by %v\n%s", undone(), deadline, w.describe())
		}
	}
	w.expectRemoval(dropped, lookEvery)
	w.expectErasures(lookEvery)
}

// expectRemoval looks at the disks themselves. It allows for files that jobs were still making when their segments were
// dropped, which go at the next drop.
func (w *world) expectRemoval(dropped wire.Segment, lookEvery time.Duration) {
	const strays = 36 // One for each filler, and a few.
	hoards := func(n *node) bool {
		return len(slices.DeleteFunc(n.Disk.Names(), func(name string) bool {
			segment, isSegment := ledger.SegmentOf(name)
			return !isSegment || segment >= dropped
		})) > strays
	}
	for deadline := w.now() + 4*patience; !w.ledger.Forked(); w.runFor(lookEvery) {
		if hoarders := w.those(w.ledger.Voters()&^w.ledger.Keepers(), hoards); hoarders == 0 {
			return
		} else if w.now() > deadline {
			failure.Raise(failure.Retained, "{%v} have dropped the segments before %d, and keep their files", hoarders, dropped)
		}
	}
}
