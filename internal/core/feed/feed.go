// Package feed decides what each reader is sent, and when.
//
// A read is only a cursor and some credit, so a stalled reader holds no entries in memory. A commit just marks the
// reads that it concerns. When a read's turn comes, one piece of code pulls its next entries through the stream index:
// from the cache if they are there, and otherwise in a job, from the disk or the archive. A crowd that needs the disk
// shares its reads, as a convoy. A read that has caught up is lent to the stage in package fanout, for as long as it keeps up.
// Entries from the cache are not copied here but lent, as [wire.Entries.Lend] describes, so a frame's memory must never
// be used again.
//
// The feed runs on the replica's thread, so no request may cost it much at a time. Memory is reserved before a request is
// accepted (memory.go), and each Advance does a bounded amount of work, counted in state lookups.
package feed

import (
	"errors"
	"time"

	"tideline/internal/core/base/fair"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

const (
	// One Advance sends only so many messages to each class of read, and about one chunk, so that readers cannot hold up
	// the log. If the feed has few turns it does up to maxTurnScale times as much in each, or its readers would fall out of
	// the cache just when the disk is busiest.
	turnMessages, maxTurnScale = 16, 16
	// maxBulkChunks bounds what backlogged reads are lent in a turn, since a session needs a turn or two to say that it is clogged.
	maxBulkChunks = 4
	// turnWork is how much one Advance does for each of barriers, reads and queries. The unit is one lookup in the state
	// or one step through an index, which takes about a tenth of a microsecond.
	turnWork = 2048
)

// Config is the feed's sizes and times.
type Config struct {
	SegmentBytes, ChunkBytes int
	// ConvoyReads is how many reads must be waiting for a stretch of the log before it is read whole.
	ConvoyReads int
	// Pause is the longest rest between messages to a read that is keeping up. Other reads are served at about that pace.
	Pause time.Duration
	// Patience is how long a linearizable read waits for a leader, and the least that any waits for the archive.
	Patience time.Duration
}

// Archives is where the feed gets readers of the disk and the archive, and reports what they met.
type Archives interface {
	NewReader() *store.Reader
	Review(*store.Reader)
	// IsFilling reports whether some of the log is missing here, and is on its way.
	IsFilling() bool
}

// Feed serves all of one replica's readers.
type Feed struct {
	// Rows must be set before the first request.
	Rows Rows

	config   Config
	node     *raft.Node
	state    *state.State
	archives Archives
	gauge    *strain.Gauge
	jobs     *store.Jobs
	board    *notice.Board
	now      time.Duration

	readers    int
	heldBytes  int // By all connections' requests.
	heldByUser map[string]int
	barriers   []barrier
	queries    queryQueues
	resumed    []func() // See rowGate.

	// waitlists has, for each stream, the head of a list of the subscriptions that wait for it to grow.
	waitlists map[string]*subscription
	newest    *read // The head of a list of all reads that have begun.

	// These have credit, and may have something to send. Each class has its own budget, so that a read which is keeping up
	// never waits behind bulk, and one that needs many messages does not wait behind thousands of small ones for each.
	live, backlogged           []*read
	liveOrder, backloggedOrder fair.Order[*read]
	advancedAt                 time.Duration
	loans                      loans

	workspace workspace
	clock     logClock
	freshness freshness

	disk, archive lane
	convoy        convoy
	replays       replays
	pacer         pacer
	vigil         vigil
	rebuilding    rebuilding
	erasures      erasures
	withholding   withholding
}

// New makes a feed.
func New(config Config, node *raft.Node, state *state.State, archives Archives, gauge *strain.Gauge, jobs *store.Jobs, board *notice.Board) *Feed {
	f := &Feed{
		config: config, node: node, state: state, archives: archives, gauge: gauge, jobs: jobs, board: board,
		heldByUser: make(map[string]int),
		waitlists:  make(map[string]*subscription),
		loans:      loans{reads: make(map[fanout.Loan]*read)},
		workspace:  workspace{blocks: new(index.BlockCache)},
		freshness:  freshness{life: 2 * config.Patience},
	}
	f.convoy.Feed, f.rebuilding.Feed, f.pacer.Feed, f.withholding.Feed = f, f, f, f
	return f
}

// SetTime tells the feed the time.
func (f *Feed) SetTime(now time.Duration) { f.now = now }

// Leapt notes that any stream may have grown, because the state was replaced.
func (f *Feed) Leapt() {
	for r := f.newest; r != nil; r = r.older {
		f.recall(r)
		f.activateAll(r)
	}
	f.queries.building = nil // The new state may keep its rows in other slots.
}

// Advance sends what is due. The state must have applied everything that is committed.
func (f *Feed) Advance() {
	f.freshness.watch(f.now, f.node)
	followErasures(f)
	rowGate{f}.resume()
	f.withholding.advance()
	f.passBarriers()
	f.answerQueries()
	f.serveQueue(&f.live, maxTurnScale)
	f.serveQueue(&f.backlogged, maxBulkChunks)
	f.advancedAt = f.now
	f.workspace.contents.trim(f.node.Log().CacheStart())
	f.workspace.blocks.DropBefore(f.node.Log().CacheStart())
	f.serveCold()
}

// WakeAt is when Advance next has work to do, if that is before the limit.
func (f *Feed) WakeAt(limit time.Duration) time.Duration {
	if len(f.live) > 0 || len(f.backlogged) > 0 || f.queries.waiting() || f.barrierDue() || f.replayIsDue() || len(f.resumed) > 0 {
		return f.now
	}
	return f.pacer.wakeAt(f.withholding.wakeAt(limit))
}

// release takes a read that is in no queue, or has just left one, and queues it if it can send.
func (f *Feed) release(r *read) {
	r.queued = len(r.active) > 0 && r.credit > 0 && !r.closed && !r.reader.clogged && !r.reader.fading[r.id]
	switch {
	case r.queued && r.backlogged:
		f.backlogged = f.backloggedOrder.Insert(f.backlogged, r.reader.User, r)
	case r.queued:
		f.live = f.liveOrder.Insert(f.live, r.reader.User, r)
	}
}

// keepsTurn reports whether a read that has just left a queue is still to be served.
func (f *Feed) keepsTurn(r *read) bool {
	if r.reader.clogged {
		r.queued = false
	}
	return !r.closed && !r.reader.clogged
}

// turnScale is how many ordinary turns' worth a queue gets now. However long it has been since the last turn, it aims to
// serve the whole queue in a quarter of a Pause, and to give even a short queue leastRoundTurns in that time.
func (f *Feed) turnScale(queued int) int {
	const leastRoundTurns = 16
	roundTurns := time.Duration(max(queued/turnMessages, leastRoundTurns))
	roundTime := max(f.config.Pause/4, 1)
	elapsed := min(f.now-f.advancedAt, time.Second)
	return int(min(1+roundTurns*elapsed/roundTime, maxTurnScale))
}

// serveQueue serves reads from memory until this turn's budget is spent.
func (f *Feed) serveQueue(queue *[]*read, maxChunks int) {
	scale := f.turnScale(len(*queue))
	maxBytes := min(scale, maxChunks) * f.config.ChunkBytes
	var bytes, messages, work int
	for len(*queue) > 0 && bytes < maxBytes && messages < scale*turnMessages && work < scale*turnWork {
		r := (*queue)[0]
		*queue = (*queue)[1:]
		work++
		if !f.keepsTurn(r) {
			continue
		}
		work += len(r.active)
		sent, searched := f.serveFromMemory(r)
		work += searched
		bytes += sent
		if sent > 0 {
			messages++
		}
	}
}

func (f *Feed) serveFromMemory(r *read) (bytes, work int) {
	if (rowGate{f}).holdsPull(r) {
		return 0, 0
	}
	pull := f.plan(r, 1)
	pull.workspace = f.workspace
	recent := cache{log: f.node.Log()}
	source := index.Source(&recent)
	if s := f.convoy.stretchFor(r); s != nil {
		s.confine(pull)
		source = s
	}
	entries, err := pull.run(source)
	f.workspace = pull.workspace
	work = pull.work + recent.work
	if errors.Is(err, errNotCached) || errors.Is(err, packs.ErrNotCollected) {
		f.convoy.waitForDisk(r)
		return 0, work
	}
	f.keepTrail(r.reader, &r.trail, nil)
	f.deliver(r, entries, err)
	return entries.Size(), work
}

// plan prepares a read's next pull. Streams that have nothing new for it are left out, and wait to grow.
func (f *Feed) plan(r *read, chunks int) *pull {
	if r.inquiry != nil {
		return r.inquiry.plan()
	}
	p := f.newPull(r.cursor, int(min(r.credit, int64(chunks*f.config.ChunkBytes))))
	p.leastCost = p.budget / (chunks * maxChunkBatches)
	if p.refusal = f.trackTopics(r); p.refusal != nil {
		return p
	}
	stillActive := r.active[:0]
	for _, s := range r.active {
		tree := f.state.Stream(s.stream)
		if r.ignores(s.stream) || r.origin == wire.FromIndex && tree.End.Index <= wire.Index(r.from) {
			f.park(s)
			continue
		}
		stillActive = append(stillActive, s)
		if s.stream != "" || r.wholeLog {
			p.include(s.stream, tree)
			p.noteStart(f.state.Start(s.stream))
		}
	}
	r.active = stillActive
	if r.reachesBack {
		p.reachBack(f.state, r.since)
	}
	p.addViews(f.state, r.metDeleted)
	r.inPacks, p.filter, p.needsLosses = len(p.views) > 0, r.filter, r.filter != (wire.Filter{}) || r.since != 0
	if p.since, p.lastRemoval = r.since, f.state.Cleaning.LastRemoval; r.acquittal.collected == f.state.Cleaning.Whole.Began {
		p.acquittal = r.acquittal
	}
	p.stop = f.withholding.stopOf(r, r.active)
	p.stopsShort = p.stop != wire.Forever
	r.plannedEnd, r.plannedAt = min(p.end, p.stop), f.state.LogID.End
	if r.polled && r.wholeLog {
		r.plannedOffset = wire.Offset(r.plannedEnd)
	} else if r.polled && len(p.trees) == 1 {
		r.plannedOffset = f.state.Withheld.End(p.streams[0], p.trees[0].End.Offset)
	}
	f.narrow(r, p)
	return p
}

func (f *Feed) newPull(at cursor, budget int) *pull {
	return &pull{cursor: at, end: f.state.Entries(), floor: f.state.Deleted.Start(), budget: budget}
}

func (f *Feed) deliver(r *read, entries wire.Entries, err error) {
	if refused, ok := err.(refusal); ok {
		f.fail(r, refused.Result)
		return
	}
	if err != nil && f.endNarrowing(r) {
		f.release(r)
		return
	}
	if errors.Is(err, errGone) && (r.passes(wire.CauseDeleted) || r.goneBefore > 0) && !r.metDeleted {
		r.metDeleted = true
		f.release(r)
		return
	}
	if err != nil {
		f.stopAt(r, err)
		return
	}
	if r.inquiry != nil {
		r.inquiry.take(&entries)
		return
	}
	if gate := (rowGate{f}); len(gate.unknownToSend(&entries)) > 0 || len(gate.halvingsIn(&entries)) > 0 {
		gate.deliverAfter(r, entries)
		return
	}
	caughtUp := entries.Next >= r.plannedEnd
	r.backlogged, r.metDeleted = !caughtUp, false
	if f.send(r, entries); !r.closed && !entries.Done() {
		f.reviseNarrowing(r)
	}
	switch {
	case r.closed:
	case entries.Done():
		f.close(r)
	case caughtUp && f.withholding.keeps(r):
	case caughtUp && f.mayLend(r):
		f.lend(r, entries.Size())
	case !caughtUp && (r.inArchive || r.fromLane) && f.startReplay(r):
	default:
		f.release(r)
	}
}

func (f *Feed) stopAt(r *read, err error) {
	switch {
	case r.needsInquiry(err):
		startInquiry(f, r, err)
	case errors.Is(err, errGone):
		f.fail(r, r.refuseDeleted(err))
	case r.mayBeEarly:
		f.fail(r, &wire.Result{Code: wire.Busy, Detail: err.Error()})
	default:
		f.fail(r, &wire.Result{Code: wire.Unavailable, Detail: err.Error()})
	}
}

// send moves a read on, and tells its reader if there is anything to tell. It ends a read that has met a removed entry.
func (f *Feed) send(r *read, entries wire.Entries) {
	if followErasures(f); r.closed {
		return
	}
	entries.Distant = entries.Distant || r.inPacks
	entries.ID, entries.End = r.id, r.plannedOffset
	entries.Clock = f.Clock()
	if r.stripe { // Or its client would go through a leap stripe by stripe.
		entries.Next = f.state.Rescues.Skip(entries.Next)
	}
	trail := r.applyFilter(&entries)
	gone := f.withholdRemoved(r, &entries)
	if trail != nil && r.skipsDeleted { // Only a reader that has asked to hear of removals sets that.
		entries.AccountForTrail(trail)
	}
	hasNews := gone == nil && (trail != nil || !r.started)
	if entries.Size() > 0 || len(entries.Removed) > 0 || hasNews || entries.Done() || gone == nil && r.owesProgress(f.now, entries.Next) {
		if r.started {
			entries.From, entries.Before = r.told, nil
		} else {
			entries.Since = r.since
		}
		r.started, r.silentSince = true, 0
		r.told = entries.Next
		r.credit -= int64(entries.Size())
		f.convoy.noteUsage(r, int64(entries.Size()), int64(entries.LentBatches()), wire.Distance(entries.From, entries.Next))
		f.pacer.charge(r, f.convoy.costAlone(&entries), wire.Distance(entries.From, entries.Next))
		r.reader.send(&entries)
	}
	r.origin, r.from = wire.FromIndex, uint64(entries.Next)
	if gone != nil {
		f.fail(r, gone)
	}
}

func (f *Feed) fail(r *read, result *wire.Result) {
	if !r.closed {
		result.ID = r.id
		r.reader.send(result)
		f.close(r)
	}
}

// close takes time in proportion to the read's own streams. A queue that holds the read drops it when its turn comes.
func (f *Feed) close(r *read) {
	r.closed = true
	f.endLoan(r)
	r.reader.remove(r)
	f.recount(r.reader)
	f.unsubscribe(r)
	f.endNarrowing(r)
	f.keepTrail(r.reader, &r.trail, nil)
	f.free(r.reader, r.bytes)
}
