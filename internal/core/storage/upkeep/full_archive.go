package upkeep

import (
	"errors"
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// relief is retention's way out of a full archive, which can take none of the new states and segments that a deletion and a purge
// otherwise wait for. The deletion goes as far as two copies of states that are there already allow, and the purge leaves a note.
// See journal/decisions/archive/a-full-archive.md.
type relief struct {
	// fullBefore is after the last segment that this replica found no room for.
	fullBefore wire.Segment
	// No restore needs the segments before clearBefore. That was found when those before searchedAt were archived.
	clearBefore, searchedAt wire.Segment
	searchAgainAt           time.Duration // Wrong bytes may have hidden a state, and there may be room for a copy by then.
	coveredBefore           wire.Segment  // Nor does any topic that outlives the rule, by the copies that are archived.
	purgedBefore            wire.Segment
	busy                    bool
	retryAt                 time.Duration
}

// advance is for a leader.
func (r *relief) advance(u *Upkeep) {
	if r.fullBefore <= u.nextToArchive() || !u.ownTerms().Expires() || r.busy || u.now < r.retryAt {
		return
	}
	succeeded := func(err error) bool {
		if r.busy = false; err != nil {
			r.retryAt = u.now + u.config.Retry
			u.Board.Warn(notice.ArchiveFailed, "could not make room in the full archive: %v", err)
		}
		return err == nil
	}
	// A collection's segments stay: the copies of their live entries may not be archived yet.
	purge := store.Purge{History: u.State.History, ID: u.State.ArchiveID, Before: min(u.State.Cleaning.Expired, r.clearBefore, r.coveredBefore)}
	search := pointSearch{history: u.State.History, id: u.State.ArchiveID, archived: u.State.Archived, settled: u.settled(), chunkBytes: u.config.ChunkBytes}
	switch {
	case purge.Before > r.purgedBefore:
		r.busy = true
		store.Start(u.Jobs, store.JobArchive, purge.RunWithNote, func(isDone bool, err error) {
			if succeeded(err) && isDone {
				u.Board.Trace(notice.ArchivePurged)
				r.purgedBefore, r.searchedAt = purge.Before, 0 // A second copy may fit now.
			}
		})
	case search.archived > r.searchedAt || u.now >= r.searchAgainAt:
		r.busy = true
		store.Start(u.Jobs, store.JobArchive, search.run, func(before wire.Segment, err error) {
			if succeeded(err) {
				r.clearBefore, r.searchedAt, r.searchAgainAt = max(r.clearBefore, before), search.archived, u.now+complaintPause*u.config.Retry
			}
		})
	}
}

// pointSearch is the job of finding how much a restore can do without, even if any one state rots.
type pointSearch struct {
	history    wire.History
	id         wire.ArchiveID
	archived   wire.Segment
	settled    wire.Position // The disk has the log from the archived part to here.
	chunkBytes int
}

// run returns the first segment that such a restore reads, or 0 if there is no such state.
func (s pointSearch) run(devices store.Devices) (wire.Segment, error) {
	const searchedSegments, namesForEach = 4096, 16
	from := s.archived - min(s.archived, searchedSegments)
	cluster := s.history.TermStartBefore(s.archived.Start()).Cluster
	names, err := devices.Archive.ListAfter(cluster.String()+"/", store.NumberedPrefix(cluster, from), searchedSegments*namesForEach)
	if err != nil {
		return 0, err
	}
	hasOne := false
	for _, name := range slices.Backward(names) {
		if segment, _ := store.NumberOf(name); segment >= s.archived || name != store.StateName(cluster, segment) {
			continue
		}
		data, err := devices.Archive.Get(name, 0, math.MaxInt)
		if err != nil {
			return 0, err
		}
		found, err := state.Decode(data)
		if err != nil || name != store.StateNameAt(s.history, found.LogID.End) || !s.history.Passes(found.LogID, s.archived.Start()) {
			continue
		}
		if isRecorded, err := s.findRecord(devices, wire.ArchivedState{End: found.LogID.End, Hash: wire.HashOf(data)}); err != nil {
			return 0, err
		} else if !isRecorded {
			continue
		}
		if !hasOne {
			hasOne = true
			if store.PutSecondCopy(devices.Archive, s.id, s.history, name, data) != nil {
				continue // Most likely there is no room. The state before it does as well.
			}
		}
		return found.Archived, store.CheckIdentity(devices.Archive, s.id)
	}
	return 0, store.CheckIdentity(devices.Archive, s.id)
}

// findRecord reports whether the log has a state's hash. Only then is its upload known to have been whole, and the object unedited.
func (s pointSearch) findRecord(devices store.Devices, wanted wire.ArchivedState) (found bool, _ error) {
	isPast := false
	look := func(command wire.Command) {
		switch record := command.(type) {
		case *wire.ArchivedSegment:
			found = found || record.StateEnd == wanted.End && record.StateHash == wanted.Hash
			isPast = record.Segment.Start() >= wanted.End
		case *wire.Scrub:
			found = found || record.State == wanted
		}
	}
	end := min(s.settled, (wanted.End.Segment() + store.MostUploadsAhead).Start())
	for rest := (store.Range{From: wanted.End, To: end}); rest.From < rest.To && !found && !isPast; {
		read := store.OnDisk(devices.Disk)
		if rest.From.Segment() < s.archived {
			read = store.UnverifiedArchive(devices.Archive, s.history)
		}
		frames, err := read.Frames(s.history, rest.InFirstSegment(), s.chunkBytes)
		if len(frames) == 0 {
			if errors.Is(err, store.ErrDamaged) {
				return false, nil
			}
			return false, err
		}
		for _, frame := range frames {
			_ = frame.Commands(look) // What does not parse records nothing.
			rest.From = frame.End()
		}
	}
	return found, nil
}
