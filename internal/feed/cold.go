package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/index"
	"tideline/internal/notice"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// A lane takes on no read while it has maxColdJobs. While it has few, a read may ask for aheadChunks at once.
const maxColdJobs, aheadChunks = 8, 4

// A turn in the archive takes a time that depends on how far apart the entries lie, up to a round trip for each. So a
// read begins with few batches, and doubles them for as long as its turns are short. Its reader would give up on a long one.
const leastStride, maxStride = 32, 12

// lane is the reads that need a job. The disk and the archive have one each, so that an archive which hangs holds up
// only the reads that need it.
type lane struct {
	waiting []*read
	jobs    int
}

// vigil tells readers that the archive is not answering, long before their jobs give up on it. Its patience follows
// how long the archive has been taking, so one that is only slow is still read.
type vigil struct {
	watched  []watchedRead // Oldest first.
	heardAt  time.Duration
	patience time.Duration
}

type watchedRead struct {
	*read
	since time.Duration
}

var errNeedsArchive = errors.New("the read needs the archive")

// withheld stands in for the archive in the disk's lane.
type withheld struct{ store.Archive }

func (withheld) Get(string, int64, int) ([]byte, error) { return nil, errNeedsArchive }

func (f *Feed) serveCold() {
	if f.advanceConvoy(); f.convoy.moving() {
		f.serveLane(&f.disk, jobsBesideConvoy)
	} else {
		f.serveLane(&f.disk, maxColdJobs)
	}
	f.serveLane(&f.archive, maxColdJobs)
	v := &f.vigil
	for ; len(v.watched) > 0; v.watched = v.watched[1:] {
		silence := f.now - max(v.heardAt, v.watched[0].since)
		if silence <= max(v.patience, f.config.Patience) {
			break
		}
		f.fail(v.watched[0].read, &wire.Result{Code: wire.Unavailable, Detail: fmt.Sprintf(
			"these entries are in the archive, which has not answered for %v", silence.Round(time.Millisecond))})
	}
}

func (f *Feed) serveLane(l *lane, mostJobs int) {
	for ; len(l.waiting) > 0 && (l.jobs < mostJobs || l.waiting[0].closed); l.waiting = l.waiting[1:] {
		if r := l.waiting[0]; l == &f.archive && !r.closed || f.keepsTurn(r) { // The vigil has its eye on the former.
			f.startCold(r, l)
		}
	}
}

// errand is one turn of a read in a lane. A first job looks in the index. If that finds more than one message's worth,
// each message gets a job of its own, so that the device works on them together. All are within the read's credit, so
// none is ever left waiting for its reader.
type errand struct {
	*read
	lane    *lane
	ride    stretch // If the lane is the convoy's.
	began   time.Duration
	results []*result // Of the messages that are yet to be sent, in order. Nil while the job runs.
}

type result struct {
	entries wire.Entries
	err     error
}

func (f *Feed) startCold(r *read, l *lane) {
	e, chunks := &errand{read: r, lane: l, began: f.now}, 1
	if l.jobs < aheadChunks {
		chunks = aheadChunks
	}
	pull, chunkBytes, source := f.plan(r, chunks), f.config.ChunkBytes, &tracker{old: r.trail}
	if l == &f.archive {
		pull.leastCost = pull.budget / (leastStride << r.stride)
	} else if l == &f.convoy.lane {
		e.ride, pull.end = f.convoy.stretch, f.convoy.stretch.to
	}
	var parcels []parcel
	f.startJob(e, func(reader index.Source) (entries wire.Entries, err error) {
		source.Source = reader
		whole, err := pull.look(source)
		if parcels = pull.split(whole, chunkBytes); err == nil && len(parcels) == 1 {
			return pull.fetch(source, whole)
		}
		return entries, err
	}, func(done *result) {
		if done.err == nil {
			r.trail = source.fresh
		}
		if done.err != nil || len(parcels) == 1 || r.closed {
			f.endErrand(e, done)
			return
		}
		e.results = make([]*result, len(parcels))
		for i, one := range parcels {
			f.startParcel(e, *pull, one, &e.results[i])
		}
	})
}

func (f *Feed) startParcel(e *errand, own pull, one parcel, slot **result) {
	own.workspace = workspace{}
	f.startJob(e, func(reader index.Source) (wire.Entries, error) { return own.fetch(reader, one) }, func(done *result) {
		for *slot = done; len(e.results) > 0 && e.results[0] != nil; {
			first := e.results[0]
			if e.results = e.results[1:]; len(e.results) > 0 && first.err == nil && !e.closed {
				f.send(e.read, first.entries)
				continue
			}
			e.results = nil
			f.endErrand(e, first)
		}
	})
}

func (f *Feed) startJob(e *errand, run func(index.Source) (wire.Entries, error), then func(*result)) {
	e.lane.jobs++
	done, ride, useArchive := new(result), e.ride, e.lane == &f.archive
	f.startRead(useArchive, func(reader *store.Reader) (err error) {
		done.entries, err = run(riding{reader, ride})
		return err
	}, func(err error) {
		e.lane.jobs--
		if v := &f.vigil; useArchive && err == nil {
			v.heardAt, v.patience = f.now, max(4*(f.now-e.began), v.patience/2)
		}
		done.err = err
		then(done)
	})
}

func (f *Feed) startRead(useArchive bool, run func(*store.Reader) error, then func(error)) {
	reader := f.archives.NewReader()
	store.Start(f.jobs, store.JobRead, func(devices store.Devices) (struct{}, error) {
		if reader.Devices = devices; devices.Archive != nil && !useArchive {
			reader.Devices.Archive = withheld{}
		}
		return struct{}{}, run(reader)
	}, func(_ struct{}, err error) {
		f.board.Trace(notice.ReadFromDisk)
		f.archives.Review(reader)
		then(err)
	})
}

func (f *Feed) endErrand(e *errand, last *result) {
	r, v := e.read, &f.vigil
	if e.lane == &f.archive {
		v.watched = slices.DeleteFunc(v.watched, func(w watchedRead) bool { return w.read == r })
		if took := f.now - e.began; took < f.config.Patience/3 {
			r.stride = min(r.stride+1, maxStride)
		} else if took > f.config.Patience/2 {
			r.stride = max(r.stride-1, 0)
		}
	}
	switch {
	case r.closed:
	case errors.Is(last.err, errNeedsArchive):
		f.archive.waiting, v.watched = append(f.archive.waiting, r), append(v.watched, watchedRead{r, f.now})
	default:
		f.deliver(r, last.entries, last.err)
	}
}
