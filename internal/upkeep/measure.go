package upkeep

import (
	"tideline/internal/store"
	"tideline/internal/wire"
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
}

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
	after := m.end - wire.Segment(len(m.totals))
	if after <= max(u.State.Deleted, u.Store.Manifest().First) {
		return
	}
	rest := store.WholeSegment(after - 1)
	if u.Unfound().Overlaps(rest.From, rest.To) {
		m.finishSegment() // That gap may never be filled, and must not keep the older segments from being measured.
		return
	}
	if u.missing().Overlaps(rest) || u.settled() < rest.To {
		return
	}
	rest.From += wire.Position(m.within)
	history, chunkBytes := u.State.History, u.config.ChunkBytes
	m.busy = true
	var reached wire.Position
	store.Start(u.Jobs, store.JobScrub, func(devices store.Devices) (bytes int64, err error) {
		frames, err := store.OnDisk(devices.Disk).Frames(history, rest, chunkBytes)
		for _, frame := range frames {
			bytes += int64(frame.SlotBytes())
		}
		reached = endOf(frames, rest.From)
		return bytes, err
	}, func(bytes int64, err error) {
		m.busy = false
		m.within += bytes
		// A damaged segment holds at least what came before the damage, which the scrub will report.
		if reached == rest.To || err != nil {
			m.finishSegment()
		}
	})
}

func (m *measuring) finishSegment() {
	total := m.within
	if len(m.totals) > 0 {
		total += m.totals[len(m.totals)-1]
	}
	m.totals, m.within = append(m.totals, total), 0
}
