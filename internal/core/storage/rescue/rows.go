package rescue

import (
	"errors"

	"tideline/internal/core/state"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// The files of streams' rows stay where they are, as the segments do. But the log adopts a file once a majority has built it, so a survivor
// can have the frame without the file. The rescue then builds it, and the seed carries it.

type rebuiltRows struct {
	wire.RowFileID
	data []byte
}

func (r *rebuiltRows) Fields(c *wire.Codec) {
	r.RowFileID.Fields(c)
	c.Bytes(&r.data)
}

// noteRecipes goes before each frame of a replay.
func noteRecipes(log *state.State, recipes map[uint64]streams.Recipe) {
	for _, number := range log.Cold.Due() {
		if recipes[number] == nil {
			recipes[number] = log.Streams.RecipeOf(number)
		}
	}
}

// rowSources is everywhere that a rescue can get a file from.
type rowSources struct {
	copies  []rowfile.Source
	recipes map[uint64]streams.Recipe
	built   map[uint64][]byte
}

// findRows makes sure that the new cluster can get every file that the state names.
func (s *Salvage) findRows(survivors []survivor, archived *shelf) error {
	sources := rowSources{recipes: s.recipes, built: make(map[uint64][]byte)}
	for _, from := range survivors {
		sources.copies = append(sources.copies, coldrows.OnDisk(from.disk))
	}
	if archived != nil {
		sources.copies = append(sources.copies, coldrows.InArchive(archived.archive))
	}
	for file := range s.State.Cold.Runs.Files() {
		if isArchived, err := archived.hasRows(file); err != nil {
			return err
		} else if isArchived || gatherRows(file, sources.copies) != nil {
			continue
		}
		if data := sources.build(file); data != nil {
			s.rebuilt = append(s.rebuilt, rebuiltRows{file.RowFileID, data})
		} else {
			s.lacksRows(file)
		}
	}
	return nil
}

func (s *Salvage) lacksRows(file *rowfile.File) {
	s.damaged("%s is damaged or absent. Until a copy is put in the archive or in any data directory, the new cluster will refuse "+
		"quiet and new streams from %q to %q", file.ArchiveName(), file.First, file.Last)
}

func (s *shelf) hasRows(file *rowfile.File) (found bool, err error) {
	for try := 0; s != nil && try < tries && !found && err == nil; try++ {
		reader := rowfile.Reader{Source: func(_ *rowfile.File, at, length int) (data []byte) {
			if data, err = s.archive.Get(file.ArchiveName(), int64(at), length); errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnreadable) {
				err = nil
			}
			return data
		}}
		found = reader.HasRoot(file)
	}
	return found, err
}

// gatherRows returns nil unless the copies have all of a file's blocks between them.
func gatherRows(file *rowfile.File, copies []rowfile.Source) []byte {
	whole := make([]byte, file.Bytes)
	for _, read := range copies {
		if rowfile.Mend(&file.RowFile, whole, read(file, 0, len(whole))) {
			return whole
		}
	}
	return nil
}

func (r *rowSources) build(file *rowfile.File) []byte {
	data, wasTried := r.built[file.Number]
	if wasTried || r.recipes[file.Number] == nil {
		return data
	}
	inputs := make(map[uint64][]byte)
	made, data := r.recipes[file.Number](&rowfile.Reader{Source: func(input *rowfile.File, at, length int) []byte {
		whole, wasRead := inputs[input.Number]
		if !wasRead {
			if whole = gatherRows(input, r.copies); whole == nil {
				whole = r.build(input)
			}
			inputs[input.Number] = whole
		}
		return whole[min(at, len(whole)):min(at+length, len(whole))]
	}})
	if made != file.RowFile {
		data = nil
	}
	r.built[file.Number] = data
	return data
}

func (s *Salvage) readArchivedRows(archive store.Archive) {
	copies := make([]rowfile.Source, tries)
	for i := range copies {
		copies[i] = coldrows.InArchive(archive)
	}
	for file := range s.State.Cold.Runs.Files() {
		if file.Segment < s.State.Archived && gatherRows(file, copies) == nil {
			s.lacksRows(file)
		}
	}
}

// saveRebuilt leaves alone a directory that will be refused.
func (s *Seed) saveRebuilt(disk store.Disk, survey *store.Survey) (err error) {
	for i := 0; i < len(s.rebuilt) && err == nil && (survey == nil || survey.Manifest.Cluster == s.Dead); i++ {
		err = coldrows.Save(disk, s.rebuilt[i].RowFileID, s.rebuilt[i].data)
	}
	return err
}
