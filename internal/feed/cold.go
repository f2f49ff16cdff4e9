package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// maxColdJobs bounds the jobs of each lane.
const maxColdJobs = 8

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
	for _, l := range []*lane{&f.disk, &f.archive} {
		for ; len(l.waiting) > 0 && (l.jobs < maxColdJobs || l.waiting[0].closed); l.waiting = l.waiting[1:] {
			if !l.waiting[0].closed {
				f.startCold(l.waiting[0], l)
			}
		}
	}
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

func (f *Feed) startCold(r *read, l *lane) {
	l.jobs++
	pull, reader, began, useArchive := f.plan(r), f.archives.NewReader(), f.now, l == &f.archive
	source := &tracker{Source: reader, old: r.trail}
	store.Start(f.jobs, store.JobRead, func(devices store.Devices) (wire.Entries, error) {
		if reader.Devices = devices; devices.Archive != nil && !useArchive {
			reader.Devices.Archive = withheld{}
		}
		return pull.run(source)
	}, func(entries wire.Entries, err error) {
		l.jobs--
		f.board.Trace(notice.ReadFromDisk)
		f.archives.Review(reader)
		if err == nil {
			r.trail = source.fresh
		}
		v := &f.vigil
		if useArchive {
			v.watched = slices.DeleteFunc(v.watched, func(w watchedRead) bool { return w.read == r })
		}
		if useArchive && err == nil {
			v.heardAt, v.patience = f.now, max(4*(f.now-began), v.patience/2)
		}
		switch {
		case r.closed:
		case errors.Is(err, errNeedsArchive):
			f.archive.waiting, v.watched = append(f.archive.waiting, r), append(v.watched, watchedRead{r, f.now})
		default:
			f.deliver(r, entries, err)
		}
	})
}
