// Package feed decides what each reader is sent, and when.
//
// A read is only a cursor and some credit, so a stalled reader holds no entries in memory. A commit just marks the
// reads that it concerns. When a read's turn comes, one piece of code pulls its next entries through the stream index:
// from the cache if they are there, and otherwise in a job, from the disk or the archive. A reader at the live tail and
// one replaying last year differ in nothing else, though a crowd that needs the disk shares its reads, as a convoy.
// Entries from the cache are not copied here but lent, as [wire.Entries.Lend] describes, so a frame's memory must never
// be used again.
package feed

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/index"
	"tideline/internal/notice"
	"tideline/internal/raft"
	"tideline/internal/state"
	"tideline/internal/store"
	"tideline/internal/wire"
)

const (
	// One Advance sends only so many messages, and about one chunk, so that readers cannot hold up the log.
	turnMessages = 16
	// Reads that are keeping up take turns. This many fit in the longest pause, and that bounds the rate of messages until
	// there are more, while a few readers hardly wait at all.
	turnsPerPause, leastTurns = 256, 16
)

// Config is the feed's sizes and times.
type Config struct {
	ChunkBytes int
	// ConvoyReads is how many reads must be waiting for the disk before they are served together.
	ConvoyReads int
	// Pause is the longest rest between messages to a read that is keeping up. It trades a little delay for far fewer
	// messages when the log and the readers are busy, and costs nothing when they are not.
	Pause time.Duration
	// Patience is how long a linearizable read waits for a leader, and the least that any waits for the archive.
	Patience time.Duration
}

// Archives is where the feed gets readers of the disk and the archive, and reports what they met.
type Archives interface {
	NewReader() *store.Reader
	Review(*store.Reader)
}

// Feed serves all of one replica's readers.
type Feed struct {
	config   Config
	node     *raft.Node
	state    *state.State
	archives Archives
	jobs     *store.Jobs
	board    *notice.Board
	now      time.Duration

	readers  int
	barriers []barrier
	// audiences has the reads that wait on each stream. Those under the empty name wait on any entry.
	audiences map[string]*audience
	stirred   []*audience
	newest    *read // The head of a list of all reads that have begun.

	ready   []*read // Have credit, and may have something to send.
	resting []*read // In the order that their pauses end.

	workspace workspace

	disk, archive lane
	convoy        convoy
	vigil         vigil
}

type audience struct {
	reads   []*read
	stirred bool
}

// New makes a feed.
func New(config Config, node *raft.Node, state *state.State, archives Archives, jobs *store.Jobs, board *notice.Board) *Feed {
	return &Feed{
		config: config, node: node, state: state, archives: archives, jobs: jobs, board: board,
		audiences: make(map[string]*audience),
	}
}

// SetTime tells the feed the time.
func (f *Feed) SetTime(now time.Duration) { f.now = now }

// Grew notes that a stream has new committed entries.
func (f *Feed) Grew(stream string) {
	if a := f.audiences[stream]; a != nil && !a.stirred {
		a.stirred = true
		f.stirred = append(f.stirred, a)
	}
}

// Leapt notes that any stream may have grown, because the state was replaced.
func (f *Feed) Leapt() {
	for r := f.newest; r != nil; r = r.older {
		f.stir(r)
	}
}

// Advance sends what is due. The state must have applied everything that is committed.
func (f *Feed) Advance() {
	f.passBarriers()
	for _, a := range f.stirred {
		a.stirred = false
		for _, r := range a.reads {
			f.stir(r)
		}
	}
	f.stirred = f.stirred[:0]
	for ; len(f.resting) > 0 && f.resting[0].restUntil <= f.now; f.resting = f.resting[1:] {
		f.release(f.resting[0])
	}
	for budget, sent := f.config.ChunkBytes, 0; budget > 0 && sent < turnMessages && len(f.ready) > 0; sent++ {
		r := f.ready[0]
		f.ready = f.ready[1:]
		budget -= f.serveFromCache(r)
	}
	f.workspace.contents.trim(f.node.Log().CacheStart())
	f.serveCold()
}

// WakeAt is when Advance next has work to do, if that is before the limit.
func (f *Feed) WakeAt(limit time.Duration) time.Duration {
	switch {
	case len(f.ready) > 0:
		return f.now
	case len(f.resting) > 0:
		return min(limit, f.resting[0].restUntil+f.config.Pause/32) // A little late, so that one waking serves many.
	}
	return limit
}

// stir notes that a read may have something to send.
func (f *Feed) stir(r *read) {
	if r.behind = true; !r.queued {
		f.release(r)
	}
}

// release takes a read that is in no queue, or has just left one, and queues it if it can send.
func (f *Feed) release(r *read) {
	if r.queued = r.behind && r.credit > 0 && !r.closed && !r.reader.clogged; r.queued {
		f.ready = append(f.ready, r)
	}
}

// keepsTurn reports whether a read that has just left a queue is still to be served.
func (f *Feed) keepsTurn(r *read) bool {
	if r.reader.clogged {
		r.behind, r.queued = true, false
	}
	return !r.closed && !r.reader.clogged
}

func (f *Feed) serveFromCache(r *read) (bytes int) {
	if !f.keepsTurn(r) {
		return 0
	}
	pull := f.plan(r, 1)
	pull.workspace = f.workspace
	entries, err := pull.run(cache{f.node.Log()})
	f.workspace = pull.workspace
	if errors.Is(err, errNotCached) {
		f.disk.waiting = append(f.disk.waiting, r)
		return 0
	}
	r.trail = nil
	f.deliver(r, entries, err)
	return entries.Size()
}

func (f *Feed) plan(r *read, chunks int) *pull {
	r.behind = false
	p := &pull{
		cursor: r.cursor, end: f.state.Entries(), floor: f.state.Deleted.Start(),
		budget: int(min(r.credit, int64(chunks*f.config.ChunkBytes))), trees: make([]index.Tree, len(r.streams)),
	}
	for i, stream := range r.streams {
		p.trees[i] = f.state.Stream(stream)
	}
	r.plannedEnd = p.end
	return p
}

func (f *Feed) deliver(r *read, entries wire.Entries, err error) {
	if err != nil {
		code := wire.Unavailable
		if errors.Is(err, errGone) {
			code = wire.Gone
		}
		f.fail(r, &wire.Result{Code: code, Detail: err.Error()})
		return
	}
	caughtUp := entries.Next >= r.plannedEnd
	f.send(r, entries)
	switch {
	case entries.Done():
		f.close(r)
	case caughtUp && entries.Size() > 0:
		f.rest(r)
	default:
		r.behind = r.behind || !caughtUp
		f.release(r)
	}
}

// send moves a read on, and tells its reader if there is anything to tell.
func (f *Feed) send(r *read, entries wire.Entries) {
	if entries.ID = r.id; entries.Size() > 0 || !r.started || entries.Done() {
		if r.started {
			entries.From = r.told
		}
		r.started, r.told, r.credit = true, entries.Next, r.credit-int64(entries.Size())
		r.reader.send(&entries)
	}
	r.origin, r.from = wire.FromIndex, uint64(entries.Next)
}

func (f *Feed) rest(r *read) {
	turn := f.config.Pause / turnsPerPause
	if r.restUntil = f.now + leastTurns*turn; len(f.resting) > 0 {
		r.restUntil = min(max(r.restUntil, f.resting[len(f.resting)-1].restUntil+turn), f.now+f.config.Pause)
	}
	f.resting = append(f.resting, r)
}

func (f *Feed) listen(r *read) {
	if r.older, f.newest = f.newest, r; r.older != nil {
		r.older.newer = r
	}
	for _, stream := range r.awaited() {
		if f.audiences[stream] == nil {
			f.audiences[stream] = new(audience)
		}
		f.audiences[stream].reads = append(f.audiences[stream].reads, r)
	}
}

func (f *Feed) fail(r *read, result *wire.Result) {
	if !r.closed {
		result.ID = r.id
		r.reader.send(result)
		f.close(r)
	}
}

func (f *Feed) close(r *read) {
	same := func(other *read) bool { return other == r }
	r.closed, r.reader.reads = true, slices.DeleteFunc(r.reader.reads, same)
	f.recount(r.reader)
	if r.older != nil {
		r.older.newer = r.newer
	}
	if r.newer != nil {
		r.newer.older = r.older
	} else if f.newest == r {
		f.newest = r.older
	}
	for _, stream := range r.awaited() {
		if a := f.audiences[stream]; a != nil {
			if a.reads = slices.DeleteFunc(a.reads, same); len(a.reads) == 0 {
				delete(f.audiences, stream)
			}
		}
	}
}
