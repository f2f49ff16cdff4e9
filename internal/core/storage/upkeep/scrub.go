package upkeep

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// passPauses is the rest between two passes, in pauses, which keeps a small log from being read without end.
	passPauses = 50
	// archivePauses slows the scrub of the archive, which every replica shares and which may charge for reads.
	archivePauses = 10
)

type scrubbing struct{ disk, archive sweep }

// sweep is pass after pass over a range of the log. Each ends where the range did when it began. A pass that chased
// the end of a log which grows faster than the scrub reads would never come back to the start.
type sweep struct {
	at, end wire.Position
	passes  int
	busy    bool
	nextAt  time.Duration
}

func (s *sweep) due(now time.Duration) bool { return !s.busy && now >= s.nextAt }

func (u *Upkeep) scrub() {
	local := store.Range{From: u.Store.Manifest().First.Start(), To: u.settled()}
	if u.scrubbing.disk.due(u.now) {
		missing := u.missing()
		u.sweepOn(&u.scrubbing.disk, local, u.config.ScrubPause,
			func(devices store.Devices, _ *store.ArchiveReader) store.Medium { return store.OnDisk(devices.Disk) },
			func(at wire.Position, _ error) { u.reportDamageUnlessGap(at, missing) })
	}
	if !u.config.HasArchive || u.config.Node.IsRelay() || u.State.ArchiveID == 0 || !u.scrubbing.archive.due(u.now) {
		return
	}
	archived := store.Range{From: u.State.Deleted.Start(), To: u.State.Archived.Start()}
	id := u.State.ArchiveID
	u.sweepOn(&u.scrubbing.archive, archived, archivePauses*u.config.ScrubPause,
		func(devices store.Devices, reader *store.ArchiveReader) store.Medium {
			return identified(devices.Archive, id, reader.Medium(devices.Archive))
		},
		func(at wire.Position, err error) { u.reportArchiveTrouble(at.Segment(), err) })
}

// identified reads only from the cluster's archive. What some other place lacks is not damage.
func identified(archive store.Archive, id wire.ArchiveID, read store.Medium) store.Medium {
	return func(at wire.Position, length int) ([]byte, error) {
		if err := store.CheckIdentity(archive, id); err != nil {
			return nil, err
		}
		return read(at, length)
	}
}

func (u *Upkeep) sweepOn(s *sweep, whole store.Range, pause time.Duration,
	medium func(store.Devices, *store.ArchiveReader) store.Medium, trouble func(wire.Position, error),
) {
	if whole.From >= whole.To {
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
	history, rest, chunkBytes := u.State.History, store.Range{From: s.at, To: whole.To}, u.config.ChunkBytes
	// A repair that a crash cut short may be only in the cache, where it would hide the damage beneath it for good.
	syncs := s == &u.scrubbing.disk && s.at.Within() == 0
	var syncErr error
	reader := u.archiveReader()
	store.Start(u.Jobs, store.JobScrub, func(devices store.Devices) (wire.Position, error) {
		if syncs {
			syncErr = store.SyncIfPresent(devices.Disk, store.SegmentName(rest.From.Segment()))
		}
		frames, err := medium(devices, &reader).Frames(history, rest, chunkBytes)
		return endOf(frames, rest.From), err
	}, func(reached wire.Position, err error) {
		u.keepHashObjects(reader.Fetched)
		s.at, s.busy, s.nextAt = reached, false, u.now+pause
		if u.Store.Check(syncErr); u.isGivenUp(reached) {
			s.at = u.State.GivenUp.Skip(reached)
		} else if err != nil {
			trouble(reached, err)
			s.at = (reached.Segment() + 1).Start()
		}
	})
}
