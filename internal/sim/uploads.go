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

// archivist checks what the archive holds. It also lets it rot, and then sees that no disk is called disposable too soon (disposal.go).
type archivist struct{ *world }

func (ar *archivist) checkObjects(n *node, before *wire.Status) {
	ar.checkUploadsAhead(n, before)
	ar.checkPurged()
	ar.checkWiped(n, before)
}

// checkUploadsAhead sees that no object would make a restore believe that more had been archived than was.
func (ar *archivist) checkUploadsAhead(n *node, before *wire.Status) {
	if before == nil || n.Status.Role != wire.Leader || n.Status.Commit == before.Commit || ar.site.Archive == nil ||
		n.Status.Commit.Segment() < n.Status.Archived+store.UploadsAhead || n.Status.Commit.Segment() == before.Commit.Segment() {
		return
	}
	if ar.plan.LongLog && n.Status.Commit.Segment()%ledger.LongLogStride != 0 {
		return
	}
	// A note can land beneath a mount point, and its segment in the archive.
	if ar.ledger.Forked() || ar.plans(plan.Unmount) {
		return
	}
	names, archived := ar.site.Archive.Names(), max(ar.ledger.Archived(), ar.ledger.Deleted())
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
func (ar *archivist) checkPurged() {
	archive := ar.site.Archive
	if archive == nil || ar.ledger.Forked() {
		return
	}
	for _, name := range archive.Removed {
		if number, isRows := rowfile.NumberOf(path.Base(name)); isRows {
			ar.ledger.RowsRemoved(number)
		} else if segment, isNumbered := store.NumberOf(name); !isNumbered || segment >= ar.ledger.DeletedInArchive() && !ar.isNotedAsExpired(segment) {
			failure.Raise(failure.DeletedByRule, "%s is removed, and the archived log is deleted only before segment %d", name, ar.ledger.DeletedInArchive())
		}
	}
	archive.Removed = nil
}

// isNotedAsExpired reports whether a full archive has a true note of a segment's deletion.
func (ar *archivist) isNotedAsExpired(segment wire.Segment) bool {
	for before := segment + 1; before <= ar.ledger.Expired(); before++ {
		if _, found := ar.site.Archive.Find(path.Base(store.DeletionName(wire.History{{Cluster: cluster}}, before))); found {
			return true
		}
	}
	return false
}

func (ar *archivist) plans(verb plan.Verb) bool {
	return slices.ContainsFunc(ar.plan.Steps, func(step plan.Step) bool { return step.Verb == verb })
}

// holdsItsShare reports whether a rebuilt disk is as good as any, so that a plan may now destroy others. It need not have what is
// archived, unless that may rot.
func (ar *archivist) holdsItsShare(n *node) bool {
	return n.Status.MissingBytes == 0 || ar.plan.Replica.HasArchive && !ar.plans(plan.Rot) &&
		ar.ledger.Copies.FirstMissing(n.Place, 0) >= min(n.Status.Commit, n.Status.Durable)
}
