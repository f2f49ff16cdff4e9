package sim

import (
	"math"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// An operator destroys a disk that the cluster calls disposable. That word is judged here by the bytes on the simulated
// devices, and never by the scrubber's own record.

// rot is a frame that the plan has damaged in the archive.
type rot struct {
	object  string
	segment wire.Segment
	offset  int64
	frame   []byte
	// holders is the voters that had the frame then, that nobody had asked to leave yet, and that have not dropped it since.
	holders place.Set
}

func (ar *archivist) isRotten(r *rot) bool {
	return !ar.ledger.Cleaning.IsCopy(r.frame, ar.site.Archive.Stored(r.object, r.offset, len(r.frame)))
}

func (ar *archivist) isOn(r *rot, n *node) bool {
	return ar.ledger.Cleaning.IsCopy(r.frame, n.Disk.Durable(store.SegmentName(r.segment), r.offset, len(r.frame)))
}

func (ar *archivist) rotArchive(a action) (done bool) {
	random := chance.New(ar.plan.Seed, "rot", a.N)
	if a.Verb == plan.RotStates {
		return ar.rotStates(random)
	}
	ar.each(a.who&ar.machines, func(n *node) { done = ar.rotObject(n, random, a.For) || done })
	return done
}

// rotObject damages a frame of a segment that a replica keeps. The fault's end puts the object back, as from a backup.
func (ar *archivist) rotObject(n *node, random *chance.Stream, length time.Duration) bool {
	archive := ar.site.Archive
	names := slices.DeleteFunc(archive.Names(), func(name string) bool {
		segment, isSegment := ledger.SegmentOf(name)
		return !isSegment || n.Status == nil || segment < n.Status.FirstLocal || segment >= ar.ledger.Archived() ||
			slices.Contains(ar.damagedObjects, name)
	})
	if len(names) == 0 {
		return false
	}
	r := &rot{object: chance.Pick(random, names[0], names[len(names)-1], chance.Pick(random, names...))}
	r.segment, _ = ledger.SegmentOf(r.object)
	object := archive.Stored(r.object, 0, math.MaxInt)
	for at := wire.StampBytes; at < len(object) && (r.frame == nil || !random.OneIn(3)); {
		r.offset, r.frame = int64(at), slices.Clone(object[at:][:wire.FrameLength(object[at:])])
		at += wire.WholeBlocks(wire.StampBytes + len(r.frame))
	}
	r.holders = ar.those(ar.ledger.Voters()&^ar.dismissed, func(voter *node) bool {
		return voter.Status != nil && voter.droppedBefore <= r.segment && ar.isOn(r, voter)
	})
	at := r.offset + int64(random.Below(len(r.frame)))
	archive.FlipBit(r.object, at, 0)
	ar.damagedObjects, ar.rots = append(ar.damagedObjects, r.object), append(ar.rots, r)
	ar.lasts(length, func() { ar.putBack(r) })
	return true
}

func (ar *archivist) putBack(r *rot) {
	copy(ar.site.Archive.Stored(r.object, r.offset, len(r.frame)), r.frame)
}

// rotStates damages every state and each second copy, for good.
func (ar *archivist) rotStates(random *chance.Stream) (done bool) {
	archive := ar.site.Archive
	for _, name := range archive.Names() {
		object := archive.Stored(name, 0, math.MaxInt)
		if strings.Contains(name, store.StateSuffix) && isSoundState(object) {
			archive.FlipBit(name, int64(random.Below(len(object))), 0)
			done = true
		}
	}
	return done
}

func isSoundState(object []byte) bool {
	_, err := state.Decode(object)
	return err == nil
}

// checkDisposal sees that no replica calls a disk disposable which has a frame that the archive has lost.
func (ar *archivist) checkDisposal(n *node) {
	n.droppedBefore = max(n.droppedBefore, n.Status.FirstLocal)
	for _, r := range ar.rots {
		if ar.ledger.Deleted() > r.segment {
			r.holders = 0
		} else if n.droppedBefore > r.segment {
			r.holders &^= place.SetOf(n.Place)
		}
		ar.each(r.holders&ar.ledger.Removed()&^ar.doubled, func(old *node) {
			if n.Status.IsDisposable(old.ID()) && ar.isRotten(r) && ar.isOn(r, old) && !ar.ledger.Forked() {
				failure.Raise(failure.Disposable, "replica %v says that the disk of %v may go, which has byte %d on of the damaged %s",
					n.Place, old.Place, r.offset, r.object)
			}
		})
	}
}

// expectDisposal waits until every removed replica's disk may go, and the archive has a sound state. Meanwhile it does what the
// runbook says about damage that the leader lists.
func (ar *archivist) expectDisposal() {
	const lookEvery, statePauses = 250 * time.Millisecond, 600
	if ar.isContested {
		return
	}
	perSegment := 16 * (ar.plan.Speeds.Archive + ar.plan.Latency + ar.plan.Distance)
	deadline := ar.now() + 8*patience + time.Duration(ar.ledger.Archived())*perSegment + 2*statePauses*ar.plan.Replica.Timing.ScrubPause
	for ; !ar.ledger.Forked(); ar.runFor(lookEvery) {
		kept := ar.ledger.Removed()
		ar.each(ar.leader(), func(leader *node) {
			kept = ar.those(kept, func(old *node) bool { return !leader.Status.IsDisposable(old.ID()) })
			for _, span := range leader.Status.Archive.Scrub.Damaged {
				ar.mendByRunbook(span.From.Segment(), kept)
			}
		})
		hasState := ar.outcome.Faults[plan.RotStates] == 0 || slices.ContainsFunc(ar.site.Archive.Names(), func(name string) bool {
			return strings.HasSuffix(name, store.StateSuffix) && isSoundState(ar.site.Archive.Stored(name, 0, math.MaxInt))
		})
		if kept == 0 && hasState {
			return
		} else if ar.now() > deadline {
			failure.Raise(failure.Disposable, "by %v the disks {%v} must still be kept, or no state is sound\n%s", deadline, kept, ar.describe())
		}
	}
}

// mendByRunbook is `tideline mend` on each disk that was kept. It turns to a backup only if no disk has the frame any more.
func (ar *archivist) mendByRunbook(segment wire.Segment, kept place.Set) {
	ar.each(kept, func(old *node) {
		if mender, err := rescue.OpenMender(store.Devices{Disk: old.synced(), Archive: ar.site.Archive.Direct()}); err == nil {
			_, _ = mender.Mend(segment) // The cluster is the judge of that.
		}
	})
	for _, r := range ar.rots {
		isOfUse := func(n *node) bool { return ar.isOn(r, n) && !n.scarred }
		if r.segment == segment && ar.those(r.holders&^ar.ledger.Impaired, isOfUse) == 0 {
			ar.putBack(r)
		}
	}
}
