package sim

import (
	"path"
	"slices"
	"strings"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/plan"
)

func (w *world) checkObjects(n *node, before *wire.Status) {
	w.checkUploadsAhead(n, before)
	w.checkPurged()
	w.checkWiped(n, before)
}

// checkUploadsAhead sees that no object would make a restore believe that more had been archived than was.
func (w *world) checkUploadsAhead(n *node, before *wire.Status) {
	if before == nil || n.Status.Role != wire.Leader || n.Status.Commit == before.Commit || w.site.Archive == nil ||
		n.Status.Commit.Segment() < n.Status.Archived+store.UploadsAhead || n.Status.Commit.Segment() == before.Commit.Segment() {
		return
	}
	if w.plan.LongLog && n.Status.Commit.Segment()%ledger.LongLogStride != 0 {
		return
	}
	// A note can land beneath a mount point, and its segment in the archive.
	if w.ledger.Forked() || w.plans(plan.Unmount) {
		return
	}
	names, archived := w.site.Archive.Names(), max(w.ledger.Archived(), w.ledger.Deleted())
	for _, name := range names {
		if segment, isSegment := ledger.SegmentOf(name); isSegment && segment >= archived {
			prefix := store.AheadPrefix(wire.History{{Cluster: cluster}}, segment)
			notes := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !strings.HasPrefix(other, prefix) })
			if proved := store.ArchivedBefore(segment, notes); proved > archived {
				failure.Raise(failure.ArchivedIntact, "%s says that %d segments were archived, and only %d are", name, proved, archived)
			}
		}
	}
}

// checkPurged sees that the archive loses only what a restore would know to be deleted.
func (w *world) checkPurged() {
	archive := w.site.Archive
	if archive == nil || w.ledger.Forked() {
		return
	}
	for _, name := range archive.Removed {
		if number, isRows := rowfile.NumberOf(path.Base(name)); isRows {
			w.ledger.RowsRemoved(number)
		} else if segment, isNumbered := store.NumberOf(name); !isNumbered || segment >= w.ledger.DeletedInArchive() {
			failure.Raise(failure.DeletedByRule, "%s is removed, and the archived log is deleted only before segment %d", name, w.ledger.DeletedInArchive())
		}
	}
	archive.Removed = nil
}

func (w *world) plans(verb plan.Verb) bool {
	return slices.ContainsFunc(w.plan.Steps, func(step plan.Step) bool { return step.Verb == verb })
}

// holdsItsShare reports whether a rebuilt disk is as good as any, so that a plan may now destroy others. It need not have what is
// archived, unless that may rot.
func (w *world) holdsItsShare(n *node) bool {
	return n.Status.MissingBytes == 0 || w.plan.Replica.HasArchive && !w.plans(plan.Rot) &&
		w.ledger.FirstMissing(n.Place, 0) >= min(n.Status.Commit, n.Status.Durable)
}
