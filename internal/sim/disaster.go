package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/kafka"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/lockstep"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

const successor = cluster + 1

// disaster is copies of the devices as they would be if every disk but the survivors' were lost at this instant, and the
// power too. The run goes on with the originals, since the ledger follows one history.
type disaster struct {
	*world
	survivors place.Set
	archive   store.Archive
	members   []wire.Member
	disks     []store.Disk // Of each member.
	surviving []store.Disk
	abandoned *rescue.Seed // One that the operator made earlier, or nil.
}

func (re *rehearsals) imagineDisaster(survivors place.Set) *disaster {
	d := &disaster{world: re.world, survivors: survivors, archive: re.copyArchive()}
	re.each(re.founders|survivors, func(n *node) {
		copied := disk.New(re.plan.Seed)
		d.disks, d.members = append(d.disks, copied), append(d.members, memberAt(n.Place))
		if survivors.Has(n.Place) {
			copied.RollBack(n.Disk.Image())
			d.surviving = append(d.surviving, copied)
		}
	})
	d.abandonASeed()
	return d
}

// disaster does what an operator would. It excuses nothing, so a plan must ask only for what is owed.
func (re *rehearsals) disaster(a action) error {
	switch {
	case a.Verb == plan.ExpectRescue:
		return re.whatIsOwed()
	case re.ledger.Forked():
		return errors.New("the log has forked, so nothing says what is owed")
	case a.Verb == plan.ExpectRestore:
		return re.imagineDisaster(0).restore()
	case a.who == 0:
		return errors.New("there is no such survivor")
	case a.Verb == plan.ExpectSetAside:
		return re.imagineDisaster(a.who).setAside()
	case a.Verb == plan.ExpectMended:
		return re.imagineDisaster(a.who).forceFromAll()
	}
	return errors.Join(re.imagineDisaster(a.who).forceFromBest(), re.imagineDisaster(a.who).forceFromAll())
}

// whatIsOwed is for drawn plans, which cannot know whether anything will have been archived, or a bet lost.
func (re *rehearsals) whatIsOwed() error {
	if re.ledger.Forked() {
		return nil // The outcome counts this run as excused.
	}
	var err error
	if re.site.Archive != nil {
		err = re.imagineDisaster(0).restore()
	}
	if errors.Is(err, rescue.ErrNothingArchived) && re.ledger.Archived() == 0 {
		err = nil
	}
	if leader := re.leader(); leader != 0 {
		err = errors.Join(err, re.imagineDisaster(leader).forceFromBest())
	}
	return err
}

func (d *disaster) restore() error {
	for _, id := range slices.Sorted(maps.Keys(d.site.Anchors)) { // The site keeps their contents apart.
		if err := d.archive.Put(store.AnchorName(store.Owner{Cluster: cluster, Node: id})); err != nil {
			return err
		}
	}
	salvage, err := rescue.FromArchive(d.archive, cluster)
	if err != nil {
		return err
	}
	salvage.CompareWithAnchors(func(owner store.Owner) (store.Anchor, error) { return d.site.Anchors[owner.Node], nil })
	return d.carryOnUndamaged(salvage, d.ledger.Archived().Start())
}

func (d *disaster) salvage(setAside func(wire.Frame), disks ...store.Disk) (*rescue.Salvage, error) {
	return rescue.FromSurvivors(rescue.Wreck{Cluster: cluster, Disks: disks, Archive: d.archive, SetAside: setAside})
}

// furthest is how far the best survivor has the committed log, unbroken from a position on.
func (d *disaster) furthest(from wire.Position) (end wire.Position) {
	for where := range d.survivors.All() {
		end = max(end, d.ledger.Copies.FirstUnsalvageable(where, from))
	}
	return max(from, end)
}

// together is how far the archive and the survivors have the committed log between them.
func (d *disaster) together() wire.Position {
	end := d.ledger.Archived().Start()
	for d.furthest(end) > end {
		end = d.furthest(end)
	}
	return end
}

func (d *disaster) forceFromBest() error {
	var salvages []*rescue.Salvage
	for _, one := range d.surviving {
		salvage, err := d.salvage(nil, one)
		if err != nil {
			return err
		}
		salvages = append(salvages, salvage)
	}
	best := slices.MaxFunc(salvages, func(a, b *rescue.Salvage) int { return a.State.LogID.Compare(b.State.LogID) })
	if d.strandsOnlyATornTail(best) {
		return d.setAside()
	}
	return d.carryOnUndamaged(best, d.furthest(d.ledger.Archived().Start()))
}

func (d *disaster) forceFromAll() error {
	salvage, err := d.salvage(nil, d.surviving...)
	if err != nil {
		return err
	}
	if d.strandsOnlyATornTail(salvage) {
		return d.setAside()
	}
	return d.carryOnUndamaged(salvage, d.together())
}

// strandsOnlyATornTail reports whether a sole survivor has all that it wrote, and stopped when one flush had landed ahead of another. The
// lost replicas may have committed both, so the later one must be set aside.
func (d *disaster) strandsOnlyATornTail(salvage *rescue.Salvage) bool {
	if len(d.surviving) != 1 || salvage.Stranded == 0 || len(salvage.Damage) != 1 {
		return false
	}
	isTorn := false
	d.each(d.survivors, func(n *node) { isTorn = n.written.End != 0 && salvage.State.LogID.End >= n.written.End })
	return isTorn
}

// setAside requires that the log is kept up to the damage, and that every committed frame beyond it is handed over.
func (d *disaster) setAside() error {
	aside := map[wire.Position]bool{}
	salvage, err := d.salvage(func(frame wire.Frame) { aside[frame.Start()] = true }, d.surviving...)
	if err != nil {
		return err
	}
	if salvage.Stranded == 0 || salvage.Damage == nil {
		return fmt.Errorf("%s has %d stranded entries, and the damage is %q", salvage.Source, salvage.Stranded, salvage.Damage)
	}
	for where := range d.survivors.All() {
		for _, slot := range d.ledger.Copies.HeldBy(where, d.ledger.End()) {
			if slot >= salvage.State.LogID.End && !aside[slot] {
				return fmt.Errorf("the frame at %v is whole on %v, and is neither kept nor set aside", slot, where)
			}
		}
	}
	heedless, err := d.salvage(nil, d.surviving...)
	if err != nil {
		return err
	}
	if err := d.carryOn(heedless, 0); !errors.Is(err, rescue.ErrStranded) {
		return fmt.Errorf("a seed for which nothing was set aside gave: %v", err)
	}
	return d.rehearsals.imagineDisaster(d.survivors).carryOn(salvage, d.together())
}

func (d *disaster) carryOnUndamaged(salvage *rescue.Salvage, owed wire.Position) error {
	if salvage.Damage != nil {
		return fmt.Errorf("%s has the log to %v, with damage: %q", salvage.Source, salvage.State.LogID, salvage.Damage)
	}
	return d.carryOn(salvage, owed)
}

func (d *disaster) carryOn(salvage *rescue.Salvage, owed wire.Position) error {
	if salvage.State.LogID.End < owed {
		return fmt.Errorf("%s has the log to %v, and %v is owed", salvage.Source, salvage.State.LogID, owed)
	}
	if err := salvage.Record(d.archive, successor, 1); err != nil {
		return err
	}
	expired := salvage.State.Cleaning.Expired
	if expired > d.ledger.DeletableBefore(d.ledger.End()) || salvage.State.Deleted > max(expired, d.ledger.Cleaning.MostCut) {
		return fmt.Errorf("%s has deleted the segments before %d", salvage.Source, salvage.State.Deleted)
	}
	oldest := d.ledger.IndexAt(expired.Start())
	kept, seed := salvage.State.Entries(), salvage.Seed(successor, d.members)
	seed.Archive, seed.RefuseUnchecked = d.archive, true
	var next lockstep.Cluster
	for i, member := range d.members {
		config := d.plan.Replica
		config.Cluster, config.Node = successor, member.ID
		config.ArchiveBytes, config.ArchiveAge = 0, 0 // So that what it owes stands still.
		config.Timing.CleanPause = 1000 * 24 * time.Hour
		if err := seed.Plant(d.disks[i], store.Owner{Cluster: successor, Node: member.ID}, d.members); err != nil {
			return err
		}
		if err := next.Start(config, store.Devices{Disk: d.disks[i], Archive: d.archive}); err != nil {
			return err
		}
	}
	if err := d.rehearsals.checkSuccessor(&next, oldest, kept, d.ledger.IndexAt(owed), salvage.State.LogID.End); err != nil {
		return err
	}
	return cmp.Or(d.checkRescuedUsers(&next, salvage.State.LogID), d.checkOldPlaces(&next), d.checkAbandonedSeed(&next), d.checkCopiedSeed(seed))
}

func (re *rehearsals) copyArchive() store.Archive {
	if re.site.Archive == nil {
		return nil
	}
	copied := disk.NewBareArchive(re.plan.Seed)
	for _, name := range re.site.Archive.Names() {
		_ = copied.Put(name, re.site.Archive.Stored(name, 0, math.MaxInt)) // Without hooks it cannot fail.
	}
	return copied
}

// checkSuccessor requires the new cluster to append right after the entries that were kept, and each replica to come
// to serve them all. Those that are owed must be the committed ones. The rest may never have been committed.
func (re *rehearsals) checkSuccessor(next *lockstep.Cluster, oldest, kept, owed wire.Index, end wire.Position) error {
	results, err := next.Write(lockstep.Append("", 0, "afterwards", nil))
	if err != nil || results[0].Code != wire.OK || results[0].Index < kept {
		return fmt.Errorf("%d entries are kept, and the next append gave %+v: %v", kept, results, err)
	}
	for _, member := range next.Members {
		if err := next.Until(func() bool { return member.Status().MissingBytes == 0 }); err != nil {
			return fmt.Errorf("waiting for %+v to be whole: %w", member.Status(), err)
		}
		batches, err := readThroughErasures(next, member, oldest)
		if err != nil {
			return err
		}
		if end := endOfPieces(batches, results[0].Index-results[0].Index%wire.LeapUnit+kept); results[0].Index != end {
			return fmt.Errorf("%d entries are kept, pieces follow up to %d, and the next append gave %+v", kept, end, *results[0])
		}
		lacking := cmp.Or(re.compareServed(batches, "", oldest, owed, end, next.Now()), re.compareCarried(next, member, oldest, owed, end))
		if lacking != nil {
			return fmt.Errorf("the new replica %d %w", member.Status().Node, lacking)
		}
	}
	return nil
}

// readThroughErasures reads a member's log. The end of an erasure refuses a read in flight, which then goes on from where it was.
// Each such refusal needs an erasure of its own, and any other is a failure.
func readThroughErasures(next *lockstep.Cluster, member *lockstep.Member, from wire.Index) ([]wire.Delivery, error) {
	return readOn(next, member, wire.ReadRequest{From: uint64(from), Linearizable: true, SkipRemoved: true, Credit: 1 << 30})
}

// readOn is readThroughErasures for any request.
func readOn(next *lockstep.Cluster, member *lockstep.Member, request wire.ReadRequest) (all []wire.Delivery, _ error) {
	for {
		erased := member.Status().Erasures.Erased
		batches, err := next.ReadWith(member, request)
		for _, served := range batches {
			all, request.Origin, request.From = append(all, served), wire.FromIndex, uint64(served.Index)+uint64(served.Batch.Count())
		}
		if err == nil || !strings.Contains(err.Error(), "an erasure has overtaken this read") || member.Status().Erasures.Erased == erased {
			return all, err
		}
	}
}

// endOfPieces passes over what a new cluster appends by itself from an index on: the rest of a transaction that had been decided.
func endOfPieces(batches []wire.Delivery, from wire.Index) wire.Index {
	for _, served := range batches {
		if served.Index == from && kafka.Transacts(served.Stream) {
			from += wire.Index(served.Batch.Count())
		}
	}
	return from
}

// compareCarried reads each partition that has outlived the start of the log.
func (re *rehearsals) compareCarried(next *lockstep.Cluster, member *lockstep.Member, oldest, owed wire.Index, end wire.Position) error {
	for number := range ledger.TrimmedPartitions {
		stream := wire.PartitionStream(ledger.TrimmedTopic, number)
		if own := re.ledger.Cleaning.OldestAt(stream, end, oldest); re.plan.Trims && own < oldest {
			request := wire.ReadRequest{Streams: []string{stream}, Origin: wire.FromOldest, Linearizable: true, SkipRemoved: true, Credit: 1 << 30}
			batches, err := readOn(next, member, request)
			if err = cmp.Or(err, re.compareServed(batches, stream, own, owed, end, next.Now())); err != nil {
				return fmt.Errorf("in %q %w", stream, err)
			}
		}
	}
	return nil
}

// compareServed checks a rescued log's batches, or one stream's, against the committed ones. Only those of the trimmed topic may have been cut.
func (re *rehearsals) compareServed(batches []wire.Delivery, stream string, oldest, owed wire.Index, end wire.Position, since time.Duration) (wrong error) {
	whole, records := map[wire.Index]wire.Batch{}, map[wire.Index]wire.Record{}
	var next wire.Index
	for _, served := range batches {
		if served.Index < next {
			return fmt.Errorf("serves index %d twice, or out of order", served.Index)
		}
		whole[served.Index], next = served.Batch, served.Index+wire.Index(served.Batch.Count())
		if index := served.Index; ledger.IsTrimmable(served.Stream) {
			wrong = cmp.Or(wrong, served.Batch.Records(func(record wire.Record) {
				if index >= served.FirstKept() {
					records[index] = record
				}
				index++
			}))
		}
	}
	re.ledger.Batches(func(want wire.Delivery) {
		index, offset := want.Index, want.Batch.Offset()
		switch {
		case index < oldest || wrong != nil || stream != "" && want.Stream != stream:
		case want.IsAudit() && stream == "":
			if whole[index] != nil {
				wrong = fmt.Errorf("shows the audit trail at index %d", index)
			}
		case ledger.IsTrimmable(want.Stream):
			_ = want.Batch.Records(func(record wire.Record) { // It was parsed as it committed.
				mayLack, mustLack := re.ledger.Cleaning.RescuedFate(want.Stream, offset, owed)
				_, isServed := records[index]
				mayLack = mayLack || !isServed && re.ledger.HasExpiredAt(want.Stream, offset, end, since, batches)
				if served := records[index]; isServed && mustLack {
					wrong = fmt.Errorf("has brought back index %d", index)
				} else if index < owed && (isServed || !mayLack) && (!isServed || !reflect.DeepEqual(served, record)) {
					wrong = fmt.Errorf("lacks the entry at index %d", index)
				}
				index, offset = index+1, offset+1
			})
		case index < owed && !bytes.Equal(whole[index], want.Batch):
			wrong = fmt.Errorf("lacks the batch at index %d", index)
		}
	})
	return wrong
}
