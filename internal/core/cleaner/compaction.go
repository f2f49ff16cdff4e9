package cleaner

import (
	"errors"
	"time"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// A pass copies the whole base. So that a few small records cannot cause that again and again, it waits for new bytes of a
// mostAmplification-th of the base, or else for unpaidPauses.
const mostAmplification, unpaidPauses = 16, 60

// due is how much of the log must have aged before a partition has enough new records that have, and enough new bytes too.
type due struct {
	byRecords, byBytes wire.Index
	byFirst            wire.Index // The same for the first new record, which is enough after max.compaction.lag.ms.
	// probeAt, unless it is 0, says that the bytes were too few, and how many new records make it worth counting again.
	probeAt wire.Offset
}

// round is a place in a sweep of the partitions that are compacted or carried.
type round struct {
	slot, partition int
	resumeAt        time.Duration
}

// compaction goes round those partitions, and begins their passes.
type compaction struct {
	// Gathering has a round of its own, which comes first: its passes are short only while the disk still has their entries.
	gathering, cleaning round
	moveSlot            int            // The next base to look at for a collection.
	dueAt               map[string]due // Of the partitions that have enough new records.
	check               baseCheck
	isChecking          bool
	crew
}

func (m *compaction) advance(c *Cleaner) {
	if m.crew.advance(c); c.collection.stage != movingBases {
		m.moveSlot = 0
	}
	had := len(m.passes)
	switch {
	case m.isChecking || !m.hasPlace() || c.State.LogID.End < c.State.Cleaning.Collection.Began:
	case m.check.isReady(c):
		if m.isIdle() {
			m.checkBases(c)
		}
	case c.now >= m.gathering.resumeAt && len(c.State.ArchiveTerms) > 0 && m.sweep(c, &m.gathering, m.gather):
	case c.collection.awaitedBase != "":
		m.moveBases(c)
	case c.now >= m.cleaning.resumeAt && (c.State.Topics.HasCompacted() || c.order.Horizon > 0):
		m.sweep(c, &m.cleaning, m.clean)
	}
	if len(m.passes) > had {
		c.wakeBy(c.now + time.Microsecond)
	}
}

// moveBases begins with the one that the collection waits for, and goes on with those that it will.
func (m *compaction) moveBases(c *Cleaner) {
	k := &c.collection
	if !m.has(k.awaitedBase) {
		m.begin(c, k.awaitedBase, topicconfig.Policy{})
	}
	m.moveSlot = max(m.moveSlot, k.slot)
	for rows := 0; rows < sliceRows && m.hasPlace() && !c.isDownToLastRoom(); rows, m.moveSlot = rows+1, m.moveSlot+1 {
		stream, base, found := c.State.BaseAt(m.moveSlot)
		if !found {
			return
		}
		if liesBefore(base, k.pass.head.Began) && !m.has(stream) {
			m.begin(c, stream, topicconfig.Policy{})
		}
	}
}

// sweep goes on with a round until there is no place for another pass, and reports whether it came to that.
func (m *compaction) sweep(c *Cleaner, r *round, visit func(*Cleaner, string, topicconfig.Policy)) (isBusy bool) {
	for rows := 0; rows < sliceRows; rows++ {
		name, partitions, policy, found := c.State.Topics.PolicyAt(r.slot)
		if !found {
			r.slot, r.resumeAt = 0, c.now+c.config.period()
			return false
		}
		for ; (policy.Compacted || c.mustCarry(policy)) && r.partition < partitions && rows < sliceRows; rows++ {
			if stream := wire.PartitionStream(name, r.partition); !m.has(stream) {
				visit(c, stream, policy)
			}
			if r.partition++; !m.hasPlace() {
				return true
			}
		}
		if rows < sliceRows {
			r.slot, r.partition = r.slot+1, 0
		}
	}
	r.resumeAt = c.now + slicePause
	c.wakeBy(r.resumeAt)
	return false
}

func (m *compaction) clean(c *Cleaner, stream string, policy topicconfig.Policy) {
	if hasBegun := c.mustCarry(policy) && m.carry(c, stream, policy); !hasBegun && policy.Compacted {
		m.consider(c, stream, policy)
	}
}

// aged is how many of the log's entries are old enough to be compacted.
func (c *Cleaner) aged(policy topicconfig.Policy) wire.Index {
	return c.savedBefore(max(policy.Compaction.LagMillis, min(policy.SettleMillis, c.config.Pause.Milliseconds())))
}

// isRipe reports whether a base's oldest tombstones have had their time. A milestone with more entries than the log had at a rebase was
// taken after it.
func (c *Cleaner) isRipe(base packs.Base, terms wire.Compaction) bool {
	return terms.Compacts && c.savedBefore(terms.TombstoneMillis) > base.RipeningSince
}

// consider counts records where Kafka counts bytes, since that is what bounds a restore by its keys, and tombstones weigh nothing.
func (m *compaction) consider(c *Cleaner, stream string, policy topicconfig.Policy) {
	base, aged, floor := c.State.Base(stream), c.aged(policy), c.State.Rescues.Floor()
	clean := max(base.CleanOffset, c.State.Start(stream))
	kept := min(base.Records, uint64(floor.Between(c.State.Start(stream), clean)))
	needed := max(1, kept*uint64(policy.DirtyPermille)/uint64(max(1000-policy.DirtyPermille, 1)))
	needed = max(needed, uint64(floor.Between(clean, max(clean, base.Tree.End.Offset)))/2) // A pass also copies what was only carried.
	dueAt, isKnown := m.dueAt[stream]
	fresh := uint64(floor.Between(clean, c.State.EndOffset(stream)))
	switch {
	case aged == 0 || aged < base.CompactedAt || !c.hasRoomToCompact(int64(base.Bytes)):
	case base.FormerEnd > clean, c.isRipe(base, policy.Compaction) && base.Tombstones > 0 && 2*base.Tombstones >= needed:
		m.begin(c, stream, policy)
	case isKnown && policy.MaxLagMillis != topicconfig.Unlimited &&
		min(aged, c.savedBefore(max(policy.MaxLagMillis, c.config.Pause.Milliseconds()))) >= dueAt.byFirst:
		m.begin(c, stream, policy)
	case fresh == 0, fresh < needed && policy.MaxLagMillis == topicconfig.Unlimited:
		delete(m.dueAt, stream)
	case !isKnown || dueAt.probeAt > 0 && floor.Between(clean, c.State.EndOffset(stream)) >= dueAt.probeAt:
		m.probe(c, stream, clean, wire.Offset(needed), int64(base.Bytes)/mostAmplification)
	case aged >= dueAt.byBytes, aged >= dueAt.byRecords && c.savedBefore(unpaidPauses*c.config.Pause.Milliseconds()) >= dueAt.byRecords:
		m.begin(c, stream, policy)
	}
}

// probe finds where in the log a stream had gained some records, and where also so many bytes.
func (m *compaction) probe(c *Cleaner, stream string, clean, records wire.Offset, bytes int64) {
	view, floor := c.State.View(stream), c.State.Rescues.Floor()
	reached := due{byRecords: wire.Forever, byBytes: wire.Forever, byFirst: wire.Forever, probeAt: floor.Between(clean, view.Tree.End.Offset)*5/4 + 1}
	m.probes++
	c.read(func(reader *store.Reader) error {
		walker := packs.Walker{Source: reader}
		err := walker.Walk(&view, func(end index.Place) bool { return end.Offset > clean }, func(item packs.Item) bool {
			reached.byFirst = min(reached.byFirst, item.End.Index)
			if bytes -= int64(item.Length); floor.Between(clean, item.End.Offset) < records {
				return true
			}
			if reached.byRecords = min(reached.byRecords, item.End.Index); bytes <= 0 {
				reached.byBytes, reached.probeAt = item.End.Index, 0
			}
			return bytes > 0
		})
		if lost, isLost := err.(*index.LostBlock); isLost && (isGivenUp(reader, lost.Block.At) || errors.Is(lost, packs.ErrNotCollected)) {
			// Only a pass can see beneath that block.
			reached, err = due{byRecords: min(reached.byRecords, lost.Block.End.Index), byBytes: lost.Block.End.Index, byFirst: lost.Block.End.Index}, nil
		}
		return err
	}, func(err error) {
		if m.dueAt == nil || len(m.dueAt) >= wire.MaxAllPartitions { // Deleted topics leave theirs behind.
			m.dueAt = make(map[string]due)
		}
		if m.probes--; err == nil {
			m.dueAt[stream] = reached
		}
	})
}

// begin starts a pass. With the zero policy that only moves the base to the log's end.
func (m *compaction) begin(c *Cleaner, stream string, policy topicconfig.Policy) *compactor {
	if policy.Compacted {
		delete(m.dueAt, stream)
	}
	base, view := c.State.Base(stream), c.State.View(stream)
	own := m.add(c, stream, policy.Compaction)
	job := &compactor{
		view: view, removals: removals{view.Start, packs.RangesOf(c.State.Cleaning.Erasures.Pending, stream)},
		writer: &own.writer, isLarge: own.isLarge, rebase: wire.Rebase{Terms: own.terms, Ripened: c.isRipe(base, own.terms), HasCover: true},
		// A record that no reader can have yet must supersede none.
		aged: min(c.aged(policy), c.State.Withheld.From(stream)), maxKeys: c.config.Keys, latest: make(map[keyHash]wire.Offset),
		old: base,
	}
	if job.rebase.CleanIndex, job.rebase.CleanOffset = base.CleanIndex, base.CleanOffset; !own.terms.Compacts {
		job.phase = bounding
	}
	if job.rebase.Ripened {
		job.ripe = base.RipeningBefore
	}
	own.job = job
	return job
}
