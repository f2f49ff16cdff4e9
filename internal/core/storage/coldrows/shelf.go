package coldrows

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// shelf is the files on this disk.
type shelf struct {
	*shared
	isListing, isListed bool
	// trustsNames is false of a disk that is damaged, or is a copy and so may have files that are cut short.
	trustsNames bool

	held map[string]*holding
	busy map[uint64]bool // The numbers of the files that are being written or removed.

	// These are as of the last review.
	reviewed        basis
	wanted, missing []*rowfile.File
	unwanted        []string

	isScrubbing bool
	scrubAt     time.Duration
	scrubbed    uint64 // The number of the last file.
	complainAt  time.Duration
}

type holding struct {
	isSound bool
	hash    wire.Hash // Zero until it has been wanted.
	// unwantedAt is how far the log had come when the file was first found to be of no use, or 0.
	unwantedAt wire.Position
}

// basis changes whenever the files that the state wants do.
type basis struct {
	numbered uint64
	runs     int
	archived wire.Segment
}

func newShelf(s *shared) *shelf {
	return &shelf{shared: s, trustsNames: s.Node.Standing() != wire.Lost, held: make(map[string]*holding), busy: make(map[uint64]bool)}
}

// list reports whether it is known which files there are, and otherwise finds out.
func (s *shelf) list() bool {
	if s.isListed || s.isListing {
		return s.isListed
	}
	s.isListing = true
	store.Start(s.Jobs, store.JobRows, func(devices store.Devices) ([]string, error) {
		names, err := devices.Disk.List()
		return names, cmp.Or(err, devices.Disk.SyncDirectory()) // The last process may have died before it did that.
	}, func(names []string, err error) {
		s.isListing, s.isListed, s.reviewed = false, s.Store.Check(err), basis{}
		for _, name := range names {
			if _, isRows := rowfile.NumberOf(name); isRows && s.isListed {
				s.held[name] = &holding{isSound: s.trustsNames}
			}
		}
	})
	return false
}

func (s *shelf) has(file *rowfile.File) bool {
	h := s.held[rowfile.Name(file.RowFileID)]
	return h != nil && h.isSound
}

func (s *shelf) add(id wire.RowFileID) {
	s.held[rowfile.Name(id)], s.reviewed = &holding{isSound: true}, basis{}
}

// suspect has the copier look at a file.
func (s *shelf) suspect(file *rowfile.File) {
	if s.has(file) {
		s.held[rowfile.Name(file.RowFileID)].isSound, s.reviewed = false, basis{}
	}
}

func (s *shelf) review() {
	cold := &s.State.Cold
	now := basis{cold.Numbered, len(cold.Runs), max(s.State.Archived, s.State.Deleted)}
	if now == s.reviewed || cold.Numbered == 0 {
		return
	}
	s.reviewed, s.wanted, s.missing, s.unwanted = now, slices.Collect(cold.Runs.Files()), nil, nil
	for i := range cold.Retired {
		// A restore ends with a segment, so it cannot need a file that came and went in one.
		if retired := &cold.Retired[i]; s.config.HasArchive && retired.Segment >= now.archived && retired.Segment < retired.In {
			s.wanted = append(s.wanted, &retired.File)
		}
	}
	rest, due := maps.Clone(s.held), cold.Due()
	for _, file := range s.wanted {
		name := rowfile.Name(file.RowFileID)
		if h := rest[name]; h == nil || !h.isSound {
			s.missing = append(s.missing, file)
		} else {
			h.hash = file.Hash
		}
		delete(rest, name)
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		// After a restart the state is older than the disk, whose files may already have been counted toward a majority.
		if number, _ := rowfile.NumberOf(name); number <= cold.Numbered && !slices.Contains(due, number) {
			rest[name].unwantedAt = cmp.Or(rest[name].unwantedAt, s.Node.Log().Commit().End)
			s.unwanted = append(s.unwanted, name)
		}
	}
}

// removeUnwanted keeps each file until the checkpoint has no use for it either, since a rescue may get no further than that.
func (s *shelf) removeUnwanted() {
	for _, name := range s.unwanted {
		if s.Store.Saved().Checkpoint.LogID.End < s.held[name].unwantedAt {
			continue
		}
		number, _ := rowfile.NumberOf(name)
		if s.busy[number] {
			return // One at a time.
		}
		s.busy[number], s.cache = true, s.cache.Without(s.held[name].hash)
		store.Start(s.Jobs, store.JobRows, func(devices store.Devices) (struct{}, error) {
			return struct{}{}, devices.Disk.Remove(name)
		}, func(_ struct{}, err error) {
			s.check(err)
			delete(s.busy, number)
			delete(s.held, name)
			s.reviewed = basis{}
		})
		return
	}
}

// check is Store.Check, but the store is not told of a lack of room. It would delete for this the files that the log is about to reuse.
func (s *shelf) check(err error) bool {
	if !errors.Is(err, store.ErrNoSpace) {
		return s.Store.Check(err)
	}
	if s.now >= s.complainAt {
		s.complainAt = s.now + time.Minute
		s.Board.Warn(notice.RowsLackRoom, "the disk is too full for a file of streams' rows. While a majority's are, streams that are "+
			"new or have long been quiet will come to be refused")
	}
	return false
}

// Save puts a file in a data directory. It has its name only once it is whole and durable.
func Save(disk store.Disk, id wire.RowFileID, data []byte) (err error) {
	name, size := rowfile.Name(id), wire.WholeBlocks(len(data))
	unfinished := name + ".part"
	for _, step := range []func() error{
		func() error { return disk.Allocate(unfinished, int64(size)) },
		func() error { return disk.Write(unfinished, 0, data, make([]byte, size-len(data))) },
		func() error { return disk.Sync(unfinished) },
		func() error { return disk.Remove(name) },
		func() error { return disk.Rename(unfinished, name) },
		disk.SyncDirectory,
	} {
		if err = step(); errors.Is(err, store.ErrNoSpace) {
			return cmp.Or(disk.Remove(unfinished), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// scrub reads one file after another, at a quarter of the log's pace. The leader also checks their copies in the archive.
func (s *shelf) scrub() {
	const pausesPerChunk = 4
	if s.isScrubbing || s.now < s.scrubAt || len(s.wanted) == 0 {
		return
	}
	// The difference wraps round, so after the highest number comes the lowest.
	file := slices.MinFunc(s.wanted, func(a, b *rowfile.File) int { return cmp.Compare(a.Number-s.scrubbed-1, b.Number-s.scrubbed-1) })
	inArchive := s.archiveScrub(file, file.Number <= s.scrubbed)
	s.isScrubbing, s.scrubbed = true, file.Number
	wasHeld := s.has(file)
	store.Start(s.Jobs, store.JobRows, func(devices store.Devices) (isSound bool, err error) {
		data := OnDisk(devices.Disk)(file, 0, int(file.Bytes))
		if isSound = rowfile.IsSound(&file.RowFile, data); isSound && inArchive != nil {
			err = inArchive(devices.Archive, data)
		}
		return isSound, err
	}, func(isSound bool, err error) {
		s.isScrubbing = false
		s.scrubAt = s.now + pausesPerChunk*s.config.ScrubPause*time.Duration(1+int(file.Bytes)/s.config.ChunkBytes)
		if wasHeld && !isSound {
			s.suspect(file)
		}
		if err != nil && s.now >= s.complainAt {
			s.complainAt = s.now + time.Minute
			s.Board.Warn(notice.ArchiveFailed, "could not check the archive's %s: %v", file.ArchiveName(), err)
		}
	})
}
