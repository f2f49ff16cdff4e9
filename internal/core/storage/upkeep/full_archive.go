package upkeep

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// relief is retention's way out of a full archive, which can take none of the new states and segments that a deletion and a purge
// otherwise wait for. The deletion goes as far as a restore point that is there already, and the purge leaves a note.
// See journal/a-full-archive.md.
type relief struct {
	// fullBefore is after the last segment that this replica found no room for.
	fullBefore wire.Segment
	// No restore needs the segments before clearBefore. That was found when those before searchedAt were archived.
	clearBefore, searchedAt wire.Segment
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
	purge := store.Purge{History: u.State.History, ID: u.State.ArchiveID, Before: u.State.Cleaning.Expired}
	search := pointSearch{history: u.State.History, id: u.State.ArchiveID, archived: u.State.Archived}
	switch {
	case purge.Before > r.purgedBefore:
		r.busy = true
		store.Start(u.Jobs, store.JobArchive, purge.RunWithNote, func(isDone bool, err error) {
			if succeeded(err) && isDone {
				u.Board.Trace(notice.ArchivePurged)
				r.purgedBefore = purge.Before
			}
		})
	case search.archived > r.searchedAt:
		r.busy = true
		store.Start(u.Jobs, store.JobArchive, search.run, func(before wire.Segment, err error) {
			if succeeded(err) {
				r.clearBefore, r.searchedAt = before, search.archived
			}
		})
	}
}

// pointSearch is the job of finding the newest state that a restore could start from.
type pointSearch struct {
	history  wire.History
	id       wire.ArchiveID
	archived wire.Segment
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
	for _, name := range slices.Backward(names) {
		if segment, _ := store.NumberOf(name); segment >= s.archived || name != store.StateName(cluster, segment) {
			continue
		}
		data, err := devices.Archive.Get(name, 0, math.MaxInt)
		if err != nil {
			return 0, err
		}
		found, err := state.Decode(data)
		if err == nil && name == store.StateNameAt(s.history, found.LogID.End) && s.history.Passes(found.LogID, s.archived.Start()) {
			return found.Archived, store.CheckIdentity(devices.Archive, s.id)
		}
	}
	return 0, store.CheckIdentity(devices.Archive, s.id)
}
