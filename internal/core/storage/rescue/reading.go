package rescue

import (
	"errors"
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// readLanes is how many segments a Reading has on their way at once.
const readLanes = 32

// Reading is how ReadArchive goes through the archive. The zero value reads all of it, one segment at a time.
type Reading struct {
	// From is the segment to start at, if an earlier reading has found those before it sound.
	From wire.Segment
	// Together is store.Devices.Together.
	Together func(count int, task func(int))
	// Progress, if set, is told how far all is sound or reported, and where the end is.
	Progress func(next, end wire.Segment, isSound bool)
}

// ends is the first and last frames of a segment in which all are whole. They are nil if any is not.
type ends struct {
	first, last wire.Frame
	fetched     store.HashCache
}

// ReadArchive reads every archived segment, and adds what is damaged there to the salvage's damage.
func (s *Salvage) ReadArchive(archive store.Archive, how Reading) error {
	log := s.State
	reader := store.ArchiveReader{History: log.History, Hashes: log.Hashes}
	segment := min(max(log.Deleted, how.From), max(log.Deleted, log.Archived))
	finder := gapFinder{next: segment.Start()}
	for segment < log.Archived {
		batch := make([]ends, min(readLanes, log.Archived-segment))
		if how.Together != nil {
			how.Together(len(batch), func(i int) { batch[i] = readEnds(archive, reader, segment+wire.Segment(i)) })
		}
		for _, sound := range batch {
			if reader.Cache = reader.Cache.With(sound.fetched); sound.first != nil {
				finder.add(sound.first)
				finder.next, finder.previous = sound.last.End(), sound.last
			} else if err := readClosely(archive, &reader, segment, &finder); err != nil {
				return err
			}
			segment++
		}
		if how.Progress != nil {
			how.Progress(segment, log.Archived, len(finder.unexpected(log)) == 0 && log.GivenUp.Skip(finder.next) >= segment.Start())
		}
	}
	s.readArchivedRows(archive)
	finder.skipTo(log.Archived.Start(), nil)
	for _, g := range finder.unexpected(log) {
		s.damaged("%s is damaged or absent in the archive", g.describe(log))
	}
	return nil
}

func readEnds(archive store.Archive, reader store.ArchiveReader, segment wire.Segment) (found ends) {
	reader.Fetched = nil
	for rest := store.WholeSegment(segment); rest.From < rest.To; rest.From = found.last.End() {
		frames, err := reader.Medium(archive).Frames(reader.History, rest, chunkBytes)
		if err != nil {
			return ends{}
		}
		if found.last = frames[len(frames)-1]; found.first == nil {
			found.first = slices.Clone(frames[0])
		}
	}
	return ends{found.first, slices.Clone(found.last), reader.Fetched}
}

// readClosely gives the finder every whole frame of a segment, whatever lies between them.
func readClosely(archive store.Archive, reader *store.ArchiveReader, segment wire.Segment, finder *gapFinder) (err error) {
	for rest, failures := store.WholeSegment(segment), 0; rest.From < rest.To; {
		frames, trouble := reader.Medium(archive).Frames(reader.History, rest, chunkBytes)
		for _, frame := range frames {
			finder.add(frame)
			rest.From, failures = frame.End(), 0
		}
		if trouble == nil {
			continue
		}
		if !errors.Is(trouble, store.ErrDamaged) {
			return trouble
		}
		if failures++; failures < tries {
			continue
		}
		failures = 0
		if rest.From, err = reader.NextFrame(archive, rest); err != nil {
			return err
		}
	}
	return nil
}
