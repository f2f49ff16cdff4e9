package feed

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"tideline/internal/index"
	"tideline/internal/notice"
	"tideline/internal/store"
	"tideline/internal/wire"
)

const (
	// A stretch is this many chunks of the log, which stretchJobs read at once.
	stretchChunks, stretchJobs = 16, 4
	// Rides seldom touch the disk, so many go at once. The other reads from the disk make way for the convoy meanwhile.
	maxRides, jobsBesideConvoy = 32, 2
)

// convoy is how a crowd of reads that have left the cache together gets back to it. Alone, each would pick its own
// entries off the disk, and between them they would ask for far more than it can give. So one stretch of the log is read
// whole, every read that stands in it rides to its end, and they all wait together for the next.
//
// It only saves work. A read that misses a stretch is served like any other.
type convoy struct {
	lane
	stretch stretch
	loading bool
	// restUntil follows a stretch that was not worth reading, or could not be read.
	restUntil time.Duration
}

// stretch is verified, consecutive frames, less those without entries. It is never changed, so jobs can share it.
type stretch struct {
	frames   []wire.Frame
	from, to wire.Index
}

func (s stretch) covers(r *read) bool {
	return r.origin == wire.FromIndex && s.from <= wire.Index(r.from) && wire.Index(r.from) < s.to
}

func (c *convoy) moving() bool { return c.loading || c.jobs > 0 }

func (f *Feed) advanceConvoy() {
	c, enough := &f.convoy, f.config.ConvoyReads
	if c.stretch.frames != nil {
		enough = f.fewestRiders()
		f.disk.waiting = slices.DeleteFunc(f.disk.waiting, func(r *read) bool {
			rides := !r.closed && c.stretch.covers(r)
			if rides {
				c.waiting = append(c.waiting, r)
			}
			return rides
		})
		f.serveLane(&c.lane, maxRides)
	}
	switch {
	case c.moving():
	case len(f.disk.waiting) >= enough && f.now >= c.restUntil:
		f.loadStretch()
	case f.disk.jobs == 0:
		c.stretch = stretch{}
	}
}

// fewestRiders is less than it takes to form a convoy, or those who were left when it broke up would be slow to finish.
func (f *Feed) fewestRiders() int { return max(1, f.config.ConvoyReads/4) }

// thickest is where the closest quarter of the waiting reads begins. Of equals it takes the one with least far to go.
func (f *Feed) thickest() (from wire.Index, found bool) {
	var cursors []wire.Index
	for _, r := range f.disk.waiting {
		if r.origin == wire.FromIndex && !r.closed {
			cursors = append(cursors, wire.Index(r.from))
		}
	}
	slices.Sort(cursors)
	for i, quarter, least := 0, len(cursors)/4, wire.Forever; i+quarter < len(cursors); i++ {
		if spread := cursors[i+quarter] - cursors[i]; spread <= least {
			from, found, least = cursors[i], true, spread
		}
	}
	return from, found
}

// loadStretch first looks in the index for how far a stretch would reach, and so for whether enough reads would ride.
func (f *Feed) loadStretch() {
	c := &f.convoy
	from, found := f.thickest()
	if c.stretch = (stretch{}); !found {
		return
	}
	everything := cursor{streams: []string{""}, origin: wire.FromIndex, from: uint64(from), until: wire.Forever}
	whole := f.plan(&read{cursor: everything, credit: math.MaxInt64}, stretchChunks)
	c.loading = true
	var all parcel
	f.startRead(false, func(reader *store.Reader) (err error) {
		all, err = whole.look(reader)
		return err
	}, func(err error) {
		riders, reach := 0, stretch{from: all.from, to: all.next}
		for _, r := range f.disk.waiting {
			if reach.covers(r) {
				riders++
			}
		}
		if err != nil || len(all.matches) == 0 || riders < f.fewestRiders() {
			c.loading, c.restUntil = false, f.now+f.config.Pause
			return
		}
		f.readStretch(reach, all.matches)
	})
}

func (f *Feed) readStretch(next stretch, matches []found) {
	c, unfinished, failure := &f.convoy, 0, error(nil)
	next.frames = make([]wire.Frame, len(matches))
	for each, at := 1+(len(matches)-1)/stretchJobs, 0; at < len(matches); at += each {
		var pointers []index.Pointer
		for _, match := range matches[at:min(at+each, len(matches))] {
			pointers = append(pointers, match.Pointer)
		}
		var pieces [][]byte
		unfinished++
		f.startRead(false, func(reader *store.Reader) (err error) {
			pieces, err = reader.Fetch(pointers, index.IsFrame)
			return err
		}, func(err error) {
			for i, piece := range pieces {
				next.frames[at+i] = piece
			}
			failure, unfinished = cmp.Or(failure, err), unfinished-1
			switch c.loading = unfinished > 0; {
			case c.loading:
			case failure != nil:
				c.restUntil = f.now + f.config.Patience
			default:
				f.board.Trace(notice.ConvoyFormed)
				c.stretch = next
			}
		})
	}
}

// riding is an index.Source that goes to the disk only for what a stretch lacks, such as a later block of the index.
type riding struct {
	index.Source
	stretch
}

func (r riding) Fetch(pointers []index.Pointer, check index.Check) ([][]byte, error) {
	pieces := make([][]byte, len(pointers))
	for i, p := range pointers {
		at := sort.Search(len(r.frames), func(i int) bool { return r.frames[i].End() > p.At })
		if at == len(r.frames) || r.frames[at].Start() > p.At {
			return r.Source.Fetch(pointers, check)
		}
		pieces[i] = p.In(r.frames[at])
	}
	return pieces, nil
}
