package cleaner

import (
	"math"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// A log with no more than smallLogSegments of live entries is collected after any topic's deletion, however little that frees.
const smallLogSegments = 4

type stage uint8

const (
	resting     stage = iota
	surveying         // It gathers the streams' fates for a sampling.
	weighing          // That job is running.
	opening           // The pass's first pack, which is empty, ends every earlier pass and fixes the cut.
	movingBases       // It gathers the fates again, and has every stream's base that lies before the cut made anew.
	copying
)

// collection frees the start of the log, when that pays or an erasure needs it.
type collection struct {
	stage    stage
	resumeAt time.Duration
	fatesAt  time.Duration // When it began to gather them.
	// sampleAt is the earliest for a sampling that no erasure needs. The last was of a log that ended at sampledTo.
	sampleAt  time.Duration
	sampledTo wire.Position
	restUntil time.Duration // After a sampling that led to nothing. Only a step comes sooner.
	isStep    bool          // See steps.

	fates         *fates
	seenRemoval   wire.Position // The last that a sampling's fates are sure to have.
	slot          int           // The next to gather.
	awaitedBase   string        // The stream in that slot, if its base must move first.
	sealBefore    wire.Segment
	pass          *pass
	job           *collector
	copyingAt     time.Duration
	isForErasures bool
	hasLapsed     bool

	fitsReserve bool // By its estimate.
	progress    progress
	progressAt  time.Duration
}

func (k *collection) advance(c *Cleaner) {
	if k.pass != nil {
		switch k.pass.advance(c) {
		case rebased:
			c.Board.Info(notice.LogCollected, "the live entries before segment %d have been copied, in %d bytes, and those segments can go",
				k.pass.head.Began.Segment(), c.State.Cleaning.Whole.Bytes)
			*k, c.lapses = collection{sampleAt: k.sampleAt, sampledTo: k.sampledTo}, 0
		case abandoned:
			*k = collection{sampleAt: k.sampleAt, resumeAt: c.now + c.config.period()}
		}
	}
	if k.pass != nil && k.isForErasures && k.pass.head.Erasures <= c.State.Cleaning.Erasures.Collected {
		*k, c.lapses = collection{sampleAt: k.sampleAt}, 0 // The operator's rule has been quicker.
	}
	if k.pass != nil && k.isStarved(c) {
		k.giveUp(c)
	}
	switch {
	case c.now < k.resumeAt:
	case k.stage == resting && c.shouldBlank():
		k.beginBlanking(c)
	case k.stage == opening && k.pass.head.Blanks:
		if !c.State.Cleaning.Erasures.MayBlank(k.pass.head.Erasures) { // Its round has begun, or another's.
			*k = collection{sampleAt: k.sampleAt, sampledTo: k.sampledTo}
		}
	case k.stage == resting && k.isDue(c):
		k.stage, k.fates, k.slot, k.fatesAt = surveying, newFates(), 0, c.now
		if k.seenRemoval = c.State.Cleaning.LastRemoval; !k.isStep {
			k.sampleAt, k.sampledTo = c.now+c.config.Pause, c.State.LogID.End
		}
	case k.stage == surveying && k.gatherFates(c, 0):
		k.sample(c)
	case k.stage == opening && k.pass.head.Number > 0:
		k.stage, k.fates, k.slot, k.fatesAt = movingBases, newFates(), 0, c.now
		if k.sealBefore = k.pass.head.Began.Segment(); c.config.HasArchive {
			k.sealBefore++ // See admits.
		}
		c.report()
	case k.stage == movingBases && c.State.LogID.End >= k.pass.head.Began && k.gatherFates(c, k.pass.head.Began):
		k.copy(c)
	}
}

// isDue reports whether anything has been removed that the last sampling did not see, or saw only in the open segment.
func (k *collection) isDue(c *Cleaner) bool {
	cleaning := &c.State.Cleaning
	removedIn := cleaning.LastRemoval.Segment()
	hasNews := cleaning.LastRemoval > k.sampledTo || removedIn == k.sampledTo.Segment() && removedIn < c.State.LogID.End.Segment()
	if k.sampleAt == 0 && hasNews {
		k.sampleAt = c.now + c.config.Pause
	}
	isOrdinaryDue := c.now >= k.restUntil && (cleaning.Erasures.AreDue() ||
		cleaning.LastRemoval > 0 && hasNews && c.now >= max(k.sampleAt, c.starts.restUntil))
	k.isStep = c.takesSteps() && !(c.steps.yields && isOrdinaryDue)
	return k.isStep || isOrdinaryDue
}

// gatherFates goes on through the streams that have lost entries, and reports whether it has them all. It waits at any whose base may
// have a pack before a position.
func (k *collection) gatherFates(c *Cleaner, cut wire.Position) bool {
	k.resumeAt, k.awaitedBase = c.now+slicePause, ""
	for range sliceRows {
		stream, base, found := c.State.BaseAt(k.slot)
		switch {
		case !found && c.hasStartsSince(k.fatesAt):
			k.fates.starts, c.starts.found = c.starts.found, nil
			k.fates.addErasures(c.State.Cleaning.Erasures.Pending)
			return true
		case !found:
			return false
		case liesBefore(base, cut):
			k.resumeAt, k.awaitedBase = 0, stream
			return false
		}
		k.fates.special[stream] = fate{removals{start: c.State.Start(stream)}, &base}
		k.slot++
	}
	return false
}

// liesBefore reports whether a base may have a pack before a position.
func liesBefore(base packs.Base, cut wire.Position) bool {
	return base.Oldest < cut && base.Tree.End.Index > 0
}

func (k *collection) sample(c *Cleaner) {
	log := &c.State.Summary
	from, count := log.Deleted, log.LogID.End.Segment()-log.Deleted
	job, stretches := &sampling{fates: k.fates, cleaning: log.Cleaning}, min(count, samples)
	if job.isOfStart = k.isStep; k.isStep {
		job.exactUpTo = c.mostToCopy()
		if c.order.Room < c.mostInReserve() {
			count = stretches
		} else {
			count = min(count, samples*wire.Segment(1+job.exactUpTo/int64(c.config.SegmentBytes)))
		}
	}
	for i := range stretches {
		until := log.Deleted + count*(i+1)/stretches
		job.stretches = append(job.stretches, stretch{
			sampled: from + wire.Segment(c.Random.Uint32N(uint32(until-from))), until: until,
			bytes: log.BytesIn(from, until, c.config.SegmentBytes), end: log.LogID.End,
		})
		from = until
	}
	if from == log.LogID.End.Segment() {
		job.stretches = append(job.stretches, stretch{sampled: from, until: from + 1, bytes: log.LogID.End.Within(), end: log.LogID.End})
	}
	job.readBytes = 4 * stepPacks * c.config.PackBytes / len(job.stretches)
	k.stage, k.fates = weighing, nil
	c.read(job.run, func(err error) {
		if k.stage != weighing {
			return
		}
		if k.stage = resting; err == errOvertaken {
			k.sampledTo = 0
		} else if err != nil {
			k.sampledTo, c.unfitUntil = 0, c.now+2*leasePeriods*c.config.period()
		} else if cut, erasures := k.chooseCut(c, job); cut > 0 {
			k.stage, k.pass = opening, c.newPass("", cut.Start())
			k.pass.head.Erasures, k.pass.writer.Template.Erasures = erasures, erasures
			k.isForErasures = erasures > c.State.Cleaning.Erasures.Collected
			k.progressAt = c.now
			c.report()
			k.pass.writer.Flush(nil)
			return
		}
		if err != nil {
			k.resumeAt = c.now + c.config.period()
		}
		if !job.isOfStart {
			k.restUntil = c.now + c.config.Pause/4
		}
	})
}

// chooseCut returns 0 if there is to be no collection. It also says how many erasures will have been collected after it.
func (k *collection) chooseCut(c *Cleaner, sampled *sampling) (cut wire.Segment, erasures uint64) {
	if sampled.isOfStart {
		k.sampledTo = 0
		return k.chooseStep(c, sampled), c.State.Cleaning.Erasures.Collected
	}
	c.steps.yields = false
	log, segmentBytes := &c.State.Summary, int64(c.config.SegmentBytes)
	cut, weight := sampled.bestCut(math.MaxInt64)
	erasures = log.Cleaning.Erasures.Collected
	switch all := sampled.total(); {
	case log.Cleaning.Erasures.AreDue():
		cut, weight, erasures = log.LogID.End.Segment()+1, all, log.Cleaning.Erasures.Count()
	case len(log.Consents) > 0:
		return 0, 0 // Under delete_old the log's size is bounded as it is.
	case log.Cleaning.LastDeletion > log.Deleted.Start() && all.live <= smallLogSegments*segmentBytes:
		cut, weight = max(cut, log.Cleaning.LastDeletion.Segment()+1), all
	case weight.dead < segmentBytes/2 || cut <= log.Deleted:
		return 0, 0
	}
	// The last room cannot be spent on sealing segments early.
	if most := c.mostToCopy(); weight.live > most || c.isDownToLastRoom() && cut > log.LogID.End.Segment() {
		needed := max(weight.live+weight.live/2, weight.live+lastRoomSegments*segmentBytes)
		// A shorter cut may make the room for this one.
		k.sampledTo, erasures = 0, log.Cleaning.Erasures.Collected
		if cut, weight = sampled.bestCut(most); weight.dead < segmentBytes/2 || cut <= log.Deleted || len(log.Consents) > 0 {
			c.complain(awaitsRoom, "removed entries keep their room, and erasures wait, until the disks have %d MiB free for a copy of the live ones", needed>>20+1)
			return 0, 0
		}
	}
	k.fitsReserve = weight.live <= c.mostInReserve() && cut <= log.LogID.End.Segment()
	return c.pastLosses(cut), erasures
}

func (c *Cleaner) pastLosses(cut wire.Segment) wire.Segment {
	for c.State.GivenUp.Overlaps(cut.Start()-1, cut.Start()) {
		cut++ // Only the frame after a loss says which indexes it took.
	}
	return cut
}

func (k *collection) copy(c *Cleaner) {
	job := &collector{view: c.State.View(""), fates: k.fates, writer: &k.pass.writer, cut: k.pass.head.Began, at: c.State.Deleted.Start()}
	job.baseCut, job.baseEnd = c.State.Cleaning.Whole.Began, c.State.Cleaning.Whole.Tree.LastAt()
	job.packAt = job.baseCut
	job.relisting = packs.NewRelisting(c.State.Cleaning.Whole, c.State.GivenUp, job.view.Moved)
	c.starts.from = c.starts.next
	k.stage, k.fates, k.pass.job, k.job, k.copyingAt = copying, nil, job, job, c.now
	c.troubleUntil = 0
}
