package upkeep

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// passPauses is the rest between two passes, in pauses, which keeps a small log from being read without end.
const passPauses = 50

// A large disk is read in longer steps, of up to mostScrubChunks, so that a pass takes no more than longestPassPauses, which is a day.
const longestPassPauses, mostScrubChunks = 24 * 36000, 16

// scrubStepBytes is how much to read between two pauses, of a disk that holds so much.
func scrubStepBytes(heldBytes int64, chunkBytes int) int {
	return chunkBytes * int(min(1+heldBytes/int64(chunkBytes)/longestPassPauses, mostScrubChunks))
}

// sweep is pass after pass over a range of the log. Each ends where the range did when it began. A pass that chased
// the end of a log which grows faster than the scrub reads would never come back to the start.
type sweep struct {
	at, end wire.Position
	passes  int
	busy    bool
	nextAt  time.Duration
}

func (u *Upkeep) scrub() {
	s, pause := &u.scrubbing, u.config.ScrubPause
	whole := store.Range{From: u.Store.Manifest().First.Start(), To: u.settled()}
	if s.busy || u.now < s.nextAt || whole.From >= whole.To {
		return
	}
	if s.passes == 0 || s.at < whole.From {
		// From a random segment, so that replicas which restart often still cover everything. And again when retention has
		// overtaken the pass, which would otherwise read nothing but what is about to be dropped.
		span := uint32(whole.To.Segment() - whole.From.Segment())
		s.at, s.end, s.passes = (whole.From.Segment() + wire.Segment(u.Random.Uint32N(span+1))).Start(), whole.To, 1
	}
	if s.at >= min(s.end, whole.To) {
		if s.passes > 1 { // The first was only part of one.
			s.nextAt = u.now + passPauses*pause
		}
		s.at, s.end, s.passes = whole.From, whole.To, s.passes+1
		return
	}
	s.busy = true
	chunkBytes := scrubStepBytes(u.State.BytesIn(whole.From.Segment(), whole.To.Segment(), u.config.SegmentBytes), u.config.ChunkBytes)
	checkChunk(u, store.Range{From: s.at, To: whole.To}, chunkBytes, func(next wire.Position, isBad bool) {
		if s.at, s.busy, s.nextAt = next, false, u.now+pause; isBad {
			s.at = (next.Segment() + 1).Start()
		}
	})
}

// checkChunk reads the start of a range from the disk, and has any damage repaired. It tells how far it got, and whether
// damage or a gap begins there.
func checkChunk(u *Upkeep, rest store.Range, chunkBytes int, done func(next wire.Position, isBad bool)) {
	history := u.State.History
	// A repair that a crash cut short may be only in the cache, where it would hide the damage beneath it for good.
	syncs := rest.From.Within() == 0
	var syncErr error
	missing := u.missing()
	store.Start(u.Jobs, store.JobScrub, func(devices store.Devices) (wire.Position, error) {
		if syncs {
			syncErr = store.SyncIfPresent(devices.Disk, store.SegmentName(rest.From.Segment()))
		}
		frames, err := store.OnDisk(devices.Disk).Frames(history, rest, chunkBytes)
		return endOf(frames, rest.From), err
	}, func(reached wire.Position, err error) {
		if u.Store.Check(syncErr); u.isGivenUp(reached) {
			reached, err = u.State.GivenUp.Skip(reached), nil
		} else if err != nil {
			u.reportDamageUnlessGap(reached, missing)
		}
		done(reached, err != nil)
	})
}
