package coldrows

import (
	"slices"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/rowfile"
)

// A search for trimmed streams takes mostStarts from the files, which bounds its memory, and each of its jobs reads startsChunks.
const mostStarts, startsChunks = 1 << 20, 4

// Starts finds the trimmed streams that are in memory, and then those in the files from a name on. If there are too many it also says where
// another call can go on. The starts are nil if it fails. The state must not be half applied.
func (f *Finder) Starts(from string, then func(starts streams.Starts, next string)) {
	starts, inMemory := make(streams.Starts), f.State.Streams.StartsInMemory()
	f.scan("", func(*rowfile.Reader) bool { inMemory(starts); return true }, func(bool) { f.moreStarts(starts, len(starts)+mostStarts, from, then) })
}

func (f *Finder) moreStarts(starts streams.Starts, most int, from string, then func(streams.Starts, string)) {
	var runs rowfile.Runs
	for _, run := range f.State.Cold.Runs {
		runs = append(runs, rowfile.Run{Files: slices.DeleteFunc(slices.Clone(run.Files), func(file rowfile.File) bool { return !file.HasTrims })})
	}
	next, stepBytes := "", startsChunks*f.config.ChunkBytes
	f.scan("", func(reader *rowfile.Reader) bool {
		bytes := 0
		return reader.Scan(runs, from, func(name, value []byte) bool {
			if bytes >= stepBytes {
				next = string(name)
				return false
			}
			bytes += len(name) + len(value)
			starts.Note(name, value)
			return true
		})
	}, func(ok bool) {
		switch {
		case !ok:
			then(nil, from)
		case next == "" || len(starts) >= most:
			then(starts, next)
		default:
			f.moreStarts(starts, most, next, then)
		}
	})
}
