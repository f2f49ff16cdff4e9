package coldrows

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
)

// A job reads one block at a time, so many run at once with a few names each. While all are busy, the next ones take more.
const mostSearches, usualNames, mostNames = 32, 8, 64

// Fetched rows are forgotten half at a time, so they stay in the processor's cache. Those that a caller has waited for last for
// fetchedGrace after the last of them has come, unless that takes longer than mostFetchedLife.
const fetchedGrace, mostFetchedLife = 50 * time.Millisecond, 5 * time.Second

// Finder searches the files. Each caller gives a function that is called once, on the replica's thread, and is told whether the search
// succeeded. That may be while the state lags or is half applied.
type Finder struct {
	*shared
	shelf    *shelf
	borrower borrower

	byName  slotindex.Map[*search]
	lines   []*line // Users take turns.
	running int
	stalled []*search

	// waiting counts the callers that have begun since rows were last forgotten, and earlier those from before that.
	waiting, earlier   int
	forgettings        int
	forgotAt, forgetAt time.Duration
}

// line is one user's searches that are waiting for a job.
type line struct {
	user     string
	searches []*search
}

type search struct {
	user string
	// It is either for some names, which were not in memory when they were asked for,
	names []string
	// or it is this, which reports whether it lacked nothing.
	scan func(*rowfile.Reader) bool

	waiters []*waiter

	// These are set once it has lacked a block.
	borrowed          map[rowfile.Sum][]byte
	loans             []*loan
	retryAt, deadline time.Duration
}

type waiter struct {
	searches    int
	forgettings int // The finder's, as it began.
	failed      bool
	then        func(ok bool)
}

func newFinder(s *shelf) *Finder {
	return &Finder{shared: s.shared, shelf: s, borrower: newBorrower(s.shared)}
}

// Await has the state told about some streams that it does not know. It may forget them again before long, so the caller must then ask
// State.Knows again. Then may be nil, and is called at once if there is nothing to fetch.
func (f *Finder) Await(user string, names []string, then func(ok bool)) {
	w := &waiter{then: then, forgettings: f.forgettings}
	for _, name := range names {
		if f.State.Knows(name) { // The files may have an older row than memory has.
			continue
		}
		s := f.searchFor(user, name)
		if last := len(s.waiters) - 1; then != nil && (last < 0 || s.waiters[last] != w) {
			s.waiters = append(s.waiters, w)
			w.searches++
		}
	}
	if w.searches > 0 {
		f.waiting++
	} else if then != nil {
		then(true)
	}
}

// ForgetOld bounds the rows that the state has been told of. It must not be called during a state.Placement.
func (f *Finder) ForgetOld() {
	isDue := f.earlier == 0 && f.now >= f.forgetAt || f.now-f.forgotAt > mostFetchedLife
	if isDue && f.State.Streams.AgeFetched(f.config.FetchedRows) {
		f.waiting, f.earlier, f.forgotAt, f.forgetAt = 0, f.earlier+f.waiting, f.now, f.now+fetchedGrace
		f.forgettings++
	}
}

func (f *Finder) searchFor(user, name string) *search {
	hash := slotindex.Of(name)
	if running := f.byName.Get(hash, name); running != nil {
		return *running
	}
	s := f.openSearch(user)
	s.names = append(s.names, name)
	f.byName.Put(hash, name, s)
	f.State.Streams.Seek(name)
	return s
}

func (f *Finder) openSearch(user string) *search {
	l, room := f.lineOf(user), usualNames
	if f.running+len(l.searches) > mostSearches {
		room = mostNames
	}
	if count := len(l.searches); count > 0 {
		last := l.searches[count-1]
		if last.scan == nil && last.deadline == 0 && len(last.names) < room {
			return last
		}
	}
	fresh := &search{user: user, names: make([]string, 0, usualNames)}
	l.searches = append(l.searches, fresh)
	return fresh
}

func (f *Finder) lineOf(user string) *line {
	for _, l := range f.lines {
		if l.user == user {
			return l
		}
	}
	f.lines = append(f.lines, &line{user: user})
	return f.lines[len(f.lines)-1]
}

func (f *Finder) queue(s *search) {
	l := f.lineOf(s.user)
	l.searches = append(l.searches, s)
}

func (f *Finder) scan(user string, scan func(*rowfile.Reader) bool, then func(ok bool)) {
	f.waiting++
	f.queue(&search{user: user, scan: scan, waiters: []*waiter{{searches: 1, forgettings: f.forgettings, then: then}}})
}

// List finds a page of streams, or gives nil. Then may be called at once.
func (f *Finder) List(user, prefix, from string, count int, then func(*streams.Page)) {
	list := func() {
		page := f.State.Streams.List(prefix, from, count)
		if !page.NeedsFiles() {
			then(page)
			return
		}
		f.scan(user, page.Finish, func(ok bool) {
			if !ok {
				page = nil
			}
			then(page)
		})
	}
	sort, keep := f.State.Streams.Sorting()
	if sort == nil {
		list()
		return
	}
	f.scan(user, func(*rowfile.Reader) bool { sort(); return true }, func(bool) { keep(); list() })
}

// Advance starts the searches that have been asked for.
func (f *Finder) Advance() {
	if len(f.stalled) > 0 && !f.State.IsLent() {
		f.resumeStalled()
	}
	for f.running < mostSearches && len(f.lines) > 0 {
		l := f.lines[0]
		f.start(l.searches[0])
		if f.lines, l.searches = slices.Delete(f.lines, 0, 1), l.searches[1:]; len(l.searches) > 0 {
			f.lines = append(f.lines, l)
		}
	}
}

func (f *Finder) start(s *search) {
	f.running++
	reader, runs := &rowfile.Reader{Cache: f.cache, Borrowed: s.borrowed}, f.State.Cold.Runs
	values := make([][]byte, len(s.names))
	store.Start(f.Jobs, store.JobFind, func(devices store.Devices) (isDone bool, _ error) {
		if reader.Source, reader.Recycle = OnDisk(devices.Disk), devices.Recycle; s.scan != nil {
			return s.scan(reader), nil
		}
		isDone = true
		for i, name := range s.names {
			var isKnown bool
			values[i], isKnown = reader.Find(runs, name)
			isDone = isDone && isKnown
		}
		return isDone, nil
	}, func(isDone bool, _ error) {
		f.running--
		if f.cache = f.cache.With(reader, f.config.CacheBytes); !isDone {
			f.stall(s, reader.Lacks)
			return
		}
		for i, name := range s.names {
			f.State.Streams.Fetched(name, values[i])
		}
		f.finish(s, true)
	})
}

func (f *Finder) finish(s *search, ok bool) {
	for _, name := range s.names {
		f.byName.Remove(slotindex.Of(name), name)
		f.State.Streams.EndSearch(name)
	}
	for _, w := range s.waiters {
		w.failed = w.failed || !ok
		if w.searches--; w.searches > 0 {
			continue
		}
		if w.forgettings == f.forgettings {
			f.waiting--
		} else {
			f.earlier, f.forgetAt = f.earlier-1, f.now+fetchedGrace
		}
		w.then(!w.failed)
	}
}

func (f *Finder) stall(s *search, lacks []rowfile.Lack) {
	if s.deadline == 0 {
		s.deadline, s.borrowed = f.now+f.config.Patience, make(map[rowfile.Sum][]byte)
	}
	for _, lack := range lacks {
		f.shelf.suspect(lack.File)
		s.loans = append(s.loans, f.borrower.ask(lack))
	}
	s.retryAt = f.now + f.config.Retry
	f.stalled = append(f.stalled, s)
}

// resumeStalled also tries again without the blocks, since their files may meanwhile have come, or been merged into others.
func (f *Finder) resumeStalled() {
	stalled := f.stalled
	f.stalled = nil
	for _, s := range stalled {
		s.loans = slices.DeleteFunc(s.loans, func(l *loan) bool {
			if l.data != nil {
				f.Board.Trace(notice.RowsBorrowed)
				s.borrowed[l.Sum], s.deadline = l.data, f.now+f.config.Patience
			}
			return l.data != nil
		})
		switch {
		case f.now >= s.deadline:
			f.finish(s, false)
		case f.now >= s.retryAt || len(s.loans) == 0:
			s.loans = nil
			f.queue(s)
		default:
			f.stalled = append(f.stalled, s)
		}
	}
}
