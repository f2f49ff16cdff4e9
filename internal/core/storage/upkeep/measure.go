package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// measuring reads the segments whose sizes were never recorded, newest first. Without it a deletion would take each to hold the
// least that it can, and would keep them all until the new log alone filled the retention size. A disk may have no room for that.
//
// Only a leader deletes, so only a leader measures. It saves nothing, since those segments are soon gone.
type measuring struct {
	end    wire.Segment // The state's SizedFrom.
	totals []int64      // totals[i] is what the i+1 segments before end hold, at least.
	within int64        // How much of the next one has been read.
	busy   bool

	// short is where the reading of each damaged segment stopped. They are tried again in turn, since they may have been repaired.
	short   []wire.Position
	retryAt time.Duration
}

// remeasurePause is the time between those tries, in retries.
const remeasurePause = 25

// measured is the totals, unless a snapshot has since brought a state that lists other segments.
func (u *Upkeep) measured() []int64 {
	if u.measuring.end != u.State.SizedFrom() {
		return nil
	}
	return u.measuring.totals
}

func (u *Upkeep) measure() {
	m := &u.measuring
	if m.busy || !u.Node.Accepting() || u.ownConsent().Beyond == 0 {
		return
	}
	if end := u.State.SizedFrom(); m.end != end {
		*m = measuring{end: end}
	}
	first := max(u.State.Deleted, u.Store.Manifest().First)
	m.short = slices.DeleteFunc(m.short, func(at wire.Position) bool { return at.Segment() < first })
	if after := m.end - wire.Segment(len(m.totals)); after > first {
		u.measureNext(after - 1)
	} else if len(m.short) > 0 && u.now >= m.retryAt {
		u.measureAgain()
	}
}

func (u *Upkeep) measureNext(segment wire.Segment) {
	m, whole := &u.measuring, store.WholeSegment(segment)
	from := whole.From + wire.Position(m.within)
	if u.Unfound().Overlaps(whole.From, whole.To) {
		m.finishSegment() // That gap may never be filled, and must not keep the older segments from being measured.
		m.short = append(m.short, from)
		return
	}
	if u.missing().Overlaps(whole) || u.settled() < whole.To {
		return
	}
	u.measureChunk(from, func(bytes int64, reached wire.Position, err error) {
		m.within += bytes
		// A damaged segment holds at least what came before the damage, which the scrub will report.
		if reached == whole.To || err != nil {
			m.finishSegment()
		}
		if reached < whole.To && err != nil {
			m.short = append(m.short, reached)
		}
	})
}

// measureAgain reads on in the first of the segments that count short, and turns to the next if it is still damaged.
func (u *Upkeep) measureAgain() {
	m := &u.measuring
	from := m.short[0]
	whole := store.WholeSegment(from.Segment())
	putOff := func(at wire.Position) {
		m.short = append(m.short[1:], at)
		m.retryAt = u.now + remeasurePause*u.config.Retry
	}
	if u.missing().Overlaps(whole) {
		putOff(from)
		return
	}
	u.measureChunk(from, func(bytes int64, reached wire.Position, err error) {
		for i := int(m.end - 1 - from.Segment()); i < len(m.totals); i++ {
			m.totals[i] += bytes
		}
		switch {
		case reached == whole.To:
			m.short = m.short[1:]
		case err != nil:
			putOff(reached)
		default:
			m.short[0] = reached
		}
	})
}

// measureChunk counts the bytes of the next frames of a segment that pass their checks.
func (u *Upkeep) measureChunk(from wire.Position, finish func(bytes int64, reached wire.Position, err error)) {
	rest := store.Range{From: from, To: (from.Segment() + 1).Start()}
	history, chunkBytes := u.State.History, u.config.ChunkBytes
	u.measuring.busy = true
	var reached wire.Position
	store.Start(u.Jobs, store.JobScrub, func(devices store.Devices) (bytes int64, err error) {
		frames, err := store.OnDisk(devices.Disk).Frames(history, rest, chunkBytes)
		for _, frame := range frames {
			bytes += int64(frame.SlotBytes())
		}
		reached = endOf(frames, rest.From)
		return bytes, err
	}, func(bytes int64, err error) {
		u.measuring.busy = false
		finish(bytes, reached, err)
	})
}

func (m *measuring) finishSegment() {
	total := m.within
	if len(m.totals) > 0 {
		total += m.totals[len(m.totals)-1]
	}
	m.totals, m.within = append(m.totals, total), 0
}
