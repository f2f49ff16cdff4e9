package feed

import (
	"cmp"
	"sort"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A stretch is this many chunks of the log, which stretchJobs read at once.
const stretchChunks, stretchJobs = 16, 4

// stretch is a piece of old log in memory: verified, consecutive frames, less those without entries. It has an index of
// its own, so that serving a read from it takes nothing from the disk.
type stretch struct {
	from, to wire.Index
	frames   []wire.Frame
	trees    map[string]*index.Tree // The empty name is the whole log. Only their indexes mean anything, not their offsets.
}

func (s *stretch) covers(r *read) bool { return r.standsIn(s.from, s.to) }

// confine makes a pull use the stretch's index, and stop at its end.
func (s *stretch) confine(p *pull) {
	p.end = min(p.end, s.to)
	p.starts = nil
	for i, stream := range p.streams {
		p.trees[i] = index.Tree{}
		if tree := s.trees[stream]; tree != nil {
			p.trees[i] = *tree
		}
	}
}

// Fetch implements index.Source, for pointers from the stretch's own index.
func (s *stretch) Fetch(pointers []index.Pointer, _ index.Check) ([][]byte, error) {
	pieces := make([][]byte, len(pointers))
	for i, p := range pointers {
		at := sort.Search(len(s.frames), func(i int) bool { return s.frames[i].End() > p.At })
		pieces[i] = p.In(s.frames[at])
	}
	return pieces, nil
}

// loadStretch takes three steps, each in jobs: find the frames, read them, and index them.
func (f *Feed) loadStretch(from wire.Index, useArchive bool, then func(*stretch, error)) {
	everything := cursor{wholeLog: true, origin: wire.FromIndex, from: uint64(from), until: wire.Forever}
	search := f.newPull(everything, stretchChunks*f.config.ChunkBytes)
	search.include("", f.state.Stream(""))
	var all parcel
	source := &tracker{old: f.convoy.trail}
	f.startRead(useArchive, func(reader *store.Reader) (err error) {
		source.Source = reader
		all, err = search.look(source)
		return err
	}, func(err error) {
		if err != nil {
			then(nil, err)
			return
		}
		f.convoy.trail = source.fresh
		s := &stretch{from: all.from, to: all.next}
		f.readFrames(s, all.matches, useArchive, func(err error) {
			if err != nil {
				then(nil, err)
				return
			}
			f.indexStretch(s, then)
		})
	})
}

func (f *Feed) readFrames(s *stretch, matches []found, useArchive bool, then func(error)) {
	assert.That(len(matches) > 0, "a stretch begins before the end of the log")
	s.frames = make([]wire.Frame, len(matches))
	var unfinished int
	var failure error
	each := 1 + (len(matches)-1)/stretchJobs
	for at := 0; at < len(matches); at += each {
		var pointers []index.Pointer
		for _, match := range matches[at:min(at+each, len(matches))] {
			pointers = append(pointers, match.Pointer)
		}
		var pieces [][]byte
		unfinished++
		f.startRead(useArchive, func(reader *store.Reader) (err error) {
			pieces, err = reader.Fetch(pointers, index.IsFrame)
			return err
		}, func(err error) {
			for i, piece := range pieces {
				s.frames[at+i] = piece
			}
			failure = cmp.Or(failure, err)
			unfinished--
			if unfinished == 0 {
				then(failure)
			}
		})
	}
}

func (f *Feed) indexStretch(s *stretch, then func(*stretch, error)) {
	store.Start(f.jobs, store.JobRead, func(store.Devices) (map[string]*index.Tree, error) {
		return indexFrames(s.frames)
	}, func(trees map[string]*index.Tree, err error) {
		f.board.Trace(notice.ConvoyFormed)
		s.trees = trees
		then(s, err)
	})
}

// indexFrames leaves out times and digests: a stretch is entered only by index, and its frames have been checked.
func indexFrames(frames []wire.Frame) (map[string]*index.Tree, error) {
	trees := map[string]*index.Tree{"": {}}
	for _, frame := range frames {
		next := frame.FirstIndex()
		trees[""].Add(next, frame.Entries(), 0, frame.Address(), len(frame), 0)
		err := frame.Commands(func(command wire.Command) {
			saved, isAppend := command.(*wire.Append)
			if !isAppend {
				return
			}
			for _, part := range saved.Batches {
				tree := trees[part.Stream]
				if tree == nil {
					tree = new(index.Tree)
					trees[part.Stream] = tree
				}
				tree.Add(next, part.Batch.Count(), 0, frame.Address()+wire.Position(part.At), len(part.Batch), 0)
				next = tree.End.Index
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return trees, nil
}
