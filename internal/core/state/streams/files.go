package streams

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// Cold describes the files of streams' rows. Its slices are never changed in place.
//
// Which files are due, and their bytes, follow from the state. So each replica builds them for itself, and none crosses the network
// unless a replica has missed its chance.
type Cold struct {
	Generation uint64 // How often the rows in memory have turned.
	Numbered   uint64 // The highest number that a file has been given, which it gets when it falls due.
	Runs       rowfile.Runs
	Retired    []RetiredFile // Oldest first.

	Flushing  uint64 // The number of the file that is due for the older generation, or 0.
	fileBytes uint64
	// Trimmed and ended count rows, wherever they are, so that a log with none pays nothing for them.
	Trimmed, Ended uint64
	FilesHaveTrims bool
	Shelved        Shelved
	Lost           []LostEntries
}

// RetiredFile has been merged into others. A restore that ends before that still needs it from the archive.
type RetiredFile struct {
	rowfile.File
	In wire.Segment
}

// retiredSegments is how far the archive must be beyond a file's retirement before that is forgotten. A restore ends earlier than the
// archive only for damage since the latest state, and there are several states in so many segments.
const retiredSegments = 1024

func (c *Cold) nextNumber() uint64 {
	c.Numbered++
	return c.Numbered
}

// Due lists the numbers of the files that are to be built, the most urgent first.
func (c *Cold) Due() (numbers []uint64) {
	if c.Flushing != 0 {
		numbers = append(numbers, c.Flushing)
	}
	for _, run := range c.Runs {
		if run.Absorbs > 0 {
			numbers = append(numbers, run.Due)
		}
	}
	return numbers
}

// IsFlush reports whether a file that is due is made from memory.
func (c *Cold) IsFlush(number uint64) bool { return number == c.Flushing }

// IsFlushing is true from when the young generation becomes the older until a file has it.
func (c *Cold) IsFlushing() bool { return c.Flushing != 0 }

func (c *Cold) mergeOf(number uint64) int {
	return slices.IndexFunc(c.Runs, func(run rowfile.Run) bool { return run.Absorbs > 0 && run.Due == number })
}

func (c *Cold) Merge(command *wire.MergeRuns) {
	var begun bool
	if c.Runs, begun = c.Runs.WithMerge(command, c.Numbered+1); begun {
		c.nextNumber()
	}
}

// Adopt takes a file that was due. The segments before deleted are gone, and those before archived are in the archive.
func (c *Cold) Adopt(command *wire.AdoptRows, frame wire.Frame, deleted, archived wire.Segment) {
	file := rowfile.File{RowFile: command.File, Cluster: frame.Cluster(), Segment: frame.Start().Segment()}
	c.FilesHaveTrims = c.FilesHaveTrims || file.HasTrims
	if c.Flushing != 0 && file.Number == c.Flushing {
		c.Runs, c.Flushing = slices.Concat(rowfile.Runs{{Files: []rowfile.File{file}}}, c.Runs), 0
		return
	}
	at := c.mergeOf(file.Number)
	assert.That(at >= 0, "only a file that is due is adopted")
	var passed []rowfile.File
	c.Runs, passed = c.Runs.WithMerged(at, file, c.nextNumber())
	for len(c.Retired) > 0 && (c.Retired[0].In < deleted || c.Retired[0].In+retiredSegments < archived) {
		c.Retired = c.Retired[1:]
	}
	for i := 0; i < len(passed) && command.Archives; i++ {
		c.Retired = append(slices.Clip(c.Retired), RetiredFile{passed[i], file.Segment})
	}
}

// NextMerge is the merge that should begin, if its count of runs is not 0.
func (t *Table) NextMerge() wire.MergeRuns {
	return t.summary.Cold.Runs.NextMerge(uint64(t.Accounts.Total[quota.StreamCount]) + t.summary.Cold.Ended + t.summary.Cold.Shelved.Count())
}

// Recipe builds a file. It gives no bytes if the reader lacks a block. Any thread may call it, while the state moves on.
type Recipe func(*rowfile.Reader) (wire.RowFile, []byte)

// RecipeOf returns nil unless the file is due.
func (t *Table) RecipeOf(number uint64) Recipe {
	if at := t.summary.Cold.mergeOf(number); at >= 0 {
		inputs, from, bytes := t.summary.Cold.Runs.Inputs(at), t.summary.Cold.Runs[at].Beyond(), int(t.summary.Cold.Runs[at].FileBytes)
		isOldest := at+len(inputs) == len(t.summary.Cold.Runs)-1
		return func(reader *rowfile.Reader) (wire.RowFile, []byte) {
			w := streamWriter{Writer: rowfile.NewWriter(bytes, bytes), dropsTombstones: isOldest}
			if !reader.Scan(inputs, from, func(name, value []byte) bool { return w.add(name, value) < bytes }) {
				return wire.RowFile{}, nil
			}
			return w.finish(number)
		}
	}
	if number == 0 || number != t.summary.Cold.Flushing {
		return nil
	}
	older, bytes := t.Older.Freeze(), int(t.summary.Cold.fileBytes)
	return func(*rowfile.Reader) (wire.RowFile, []byte) {
		w := streamWriter{Writer: rowfile.NewWriter(bytes, older.Size())}
		for name, value := range older.InOrder() {
			w.add(name, value)
		}
		return w.finish(number)
	}
}

type streamWriter struct {
	*rowfile.Writer
	flags byte // Of all its rows together.

	dropsTombstones bool
	dropped         []byte // The last name, if that was dropped. It is kept after all, since a file's last name says how far its merge has come.
}

func (w *streamWriter) add(name, value []byte) (bytes int) {
	if w.dropped = w.dropped[:0]; w.dropsTombstones && isTombstone(name, value) {
		w.dropped = append(w.dropped, name...)
		return w.Bytes()
	}
	w.Add(name, value)
	w.flags |= value[0]
	return w.Bytes()
}

func (w *streamWriter) finish(number uint64) (wire.RowFile, []byte) {
	if len(w.dropped) > 0 {
		w.Add(w.dropped, Tombstone)
	}
	file, data := w.Finish()
	file.Number, file.HasTrims = number, w.flags&hasStart != 0
	return file, data
}

// Fields lists the fields for a codec.
func (c *Cold) Fields(codec *wire.Codec) {
	for _, number := range [...]*uint64{&c.Generation, &c.Numbered, &c.Flushing, &c.fileBytes, &c.Trimmed, &c.Ended} {
		wire.Uint(codec, number)
	}
	codec.Bool(&c.FilesHaveTrims)
	c.Shelved.Fields(codec)
	c.Runs.Fields(codec)
	wire.List(codec, &c.Lost)
	wire.Each(codec, &c.Retired, func(codec *wire.Codec, retired *RetiredFile) {
		retired.File.Fields(codec)
		wire.Uint(codec, &retired.In)
	})
}
