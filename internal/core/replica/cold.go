package replica

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/wire"
)

// The turn never waits for a disk. A write that needs a row from the files, and has not brought it, steps aside while a job fetches that, and so do its connection's
// later writes, which must not overtake it. Everybody else's go on. They then return to the head of the queue, and are sifted again.

// sidings is the writes that have stepped aside.
type sidings struct {
	buckets  [1 << sidingBits]*siding
	all      []*siding
	sieve    sieve
	hasReady bool
	unknown  []string
	spare    []*siding
}

const sidingBits = 11

// siding is one connection's.
type siding struct {
	origin   origin
	sibling  *siding // In its bucket.
	writes   []stretch
	openedAt time.Duration
	// It waits for the fetches that were asked for as it opened. Later ones only get a start, or a deep pipeline would never return.
	fetches int
	wanted  []string
	failed  bool
	fetched func(ok bool)
	// crowdedIn is one more than the generation whose end it waits for, or 0.
	crowdedIn uint64
	awaited   wire.Position // The state must have come this far.
}

func openRows(r *Replica) *coldrows.Keeper {
	limits, timing := r.config.Limits, r.config.Timing
	r.rows = coldrows.New(coldrows.Config{
		Cluster: r.config.Cluster, Node: r.config.Node, HasArchive: r.config.HasArchive,
		FileBytes: limits.RowFileBytes, CacheBytes: limits.RowCacheBytes, ChunkBytes: limits.ChunkBytes, FetchedRows: limits.FetchedRows,
		Retry: timing.ElectionTimeout * 2 / 3, Patience: 5 * timing.ElectionTimeout, ScrubPause: timing.ScrubPause,
	}, coldrows.Parts{Node: r.node, Store: r.store, State: r.state, Jobs: &r.jobs, Board: &r.board})
	return r.rows
}

// RowsView is where listeners should look up the rows of appends to quiet streams, or nil if they should not. They put what they
// find in wire.UserBundle.Found.
func (r *Replica) RowsView() *coldrows.View {
	if r.router.writes.planner == nil {
		return nil
	}
	return r.rows.View()
}

// takeFoundRows precedes the deciding of some appends. It returns how many of the frame's spare bytes their rows will take.
func takeFoundRows(r *router, appends *stretch, hasRoom bool, spareBytes int) int {
	found := &appends.bundle.Found
	if len(found.Rows) == 0 {
		return 0
	}
	if !hasRoom {
		spareBytes = 0
	}
	r.owner.reclaim()
	return r.writes.planner.Cold().TakeFound(found.Generation, found.Between(appends.from, appends.to), spareBytes)
}

// loadFoundRows puts the rows that came with a round's appends ahead of them.
func (r *round) loadFoundRows(planner *state.Planner, board *notice.Board) {
	if loads := planner.Cold().FoundLoads(); loads != nil {
		board.Trace(notice.RowsFoundAhead)
		r.plan.Commands = slices.Insert(r.plan.Commands, 0, wire.Command(loads))
	}
}

// sieve sets aside those of some writes that cannot be decided now.
type sieve struct {
	router  *router
	writes  stretch
	hasRoom bool
}

// sieveFor returns nil if no write can have to wait. Its result is good until the next call.
func (r *router) sieveFor(writes *stretch, hasRoom bool) state.Sieve {
	s := &r.writes.sidings
	if len(s.all) == 0 && !r.writes.planner.Cold().MustSift() {
		return nil
	}
	s.sieve = sieve{r, *writes, hasRoom}
	return &s.sieve
}

// passes sets one write aside, unless it can be decided now. It leaves the state at hand for that.
func (r *router) passes(w *stretch, hasRoom bool) bool {
	r.owner.reclaim()
	sieve := r.sieveFor(w, hasRoom)
	return sieve == nil || sieve.Passes(w.from)
}

func (v *sieve) IsBehind(at int) bool {
	s := &v.router.writes.sidings
	return len(s.all) > 0 && *s.link(origin{Connection(v.writes.bundle.Senders[at].Connection), v.writes.via}) != nil
}

func (v *sieve) Passes(at int) bool {
	s, w := &v.router.writes.sidings, v.writes
	s.unknown = s.unknown[:0]
	obstacle := v.router.writes.planner.Cold().Sift(&w.bundle.AppendBundle, at, v.hasRoom, &s.unknown)
	if obstacle == streams.NoObstacle && !v.IsBehind(at) {
		return true
	}
	w.from, w.to, w.size = at, at+1, w.bundle.Senders[at].Weight
	v.router.setAside(w, obstacle, v.hasRoom)
	return false
}

// link points to a connection's siding, or to the nil that ends its bucket. Every write looks here, so it is no Go map.
func (s *sidings) link(of origin) **siding {
	const oddMultiplier = 0x9e3779b97f4a7c15
	link := &s.buckets[uint64(of.connection)*oddMultiplier>>(64-sidingBits)]
	for *link != nil && (*link).origin != of {
		link = &(*link).sibling
	}
	return link
}

func (r *router) setAside(w stretch, obstacle streams.Obstacle, hasRoom bool) {
	s := &r.writes.sidings
	link := s.link(w.origin())
	aside := *link
	if aside == nil {
		aside = s.open(r.now)
		aside.origin, *link, s.all = w.origin(), aside, append(s.all, aside)
		if obstacle == streams.Crowded {
			aside.crowdedIn = r.state.Cold.Generation + 1
		}
		if obstacle == streams.Unapplied {
			aside.awaited = r.state.LogID.End + 1
		}
		s.hasReady = s.hasReady || obstacle == streams.Unloaded
	}
	if aside.writes = append(aside.writes, w); hasRoom {
		aside.wanted = append(aside.wanted, s.unknown...)
	}
	switch {
	case len(s.unknown) == 0:
	case aside.openedAt < r.now:
		r.rows.Finder.Await(w.user(), s.unknown, nil)
	default:
		aside.fetches++
		r.rows.Finder.Await(w.user(), s.unknown, aside.fetched)
	}
}

func (s *sidings) open(now time.Duration) (aside *siding) {
	if last := len(s.spare) - 1; last >= 0 {
		aside, s.spare = s.spare[last], s.spare[:last]
	} else {
		fresh := new(siding)
		fresh.fetched = func(ok bool) { fresh.fetches, fresh.failed = fresh.fetches-1, fresh.failed || !ok }
		aside = fresh
	}
	aside.openedAt = now
	return aside
}

func (s *sidings) close(aside *siding) {
	const mostSpare, mostRoom = 1024, 8
	*s.link(aside.origin) = aside.sibling
	if aside.fetches == 0 && len(s.spare) < mostSpare && max(cap(aside.writes), cap(aside.wanted)) <= mostRoom {
		clear(aside.writes)
		clear(aside.wanted)
		*aside = siding{writes: aside.writes[:0], wanted: aside.wanted[:0], fetched: aside.fetched}
		s.spare = append(s.spare, aside)
	}
}

// advanceSidings puts back in the queue the writes that have waited long enough, or all of them if this replica no longer leads.
func (r *router) advanceSidings() {
	w, s := &r.writes, &r.writes.sidings
	if len(s.all) == 0 && (r.state.Cold.Generation == 0 || r.state.IsLent()) {
		return
	}
	r.owner.reclaim()
	if w.placing == nil {
		r.rows.Finder.ForgetOld()
	}
	s.hasReady = false
	kept := len(s.all)
	for _, aside := range slices.Backward(s.all) { // Each goes in front of the last, and neighbours in a bundle join up again.
		if r.keepsAside(aside) {
			kept--
			s.all[kept] = aside
		} else {
			s.close(aside)
		}
	}
	s.all = slices.Delete(s.all, 0, kept)
}

func (r *router) keepsAside(aside *siding) bool {
	var refusal string
	switch planner, isCrowded := r.writes.planner, aside.crowdedIn == r.state.Cold.Generation+1; {
	case planner == nil:
	case aside.failed:
		refusal = "a row that this write needs cannot be read from any replica now"
	case aside.fetches == 0 && !isCrowded && r.state.LogID.End >= aside.awaited:
		planner.Cold().Load(aside.wanted)
	case r.now-aside.openedAt < r.overloadWait():
		return true
	case isCrowded:
		refusal = "too many streams, client IDs or producers are in use at once, or the replicas' disks are not taking their rows"
	default:
		refusal = "the leader's disk is slow to give a row that this write needs"
	}
	for i := range aside.writes {
		if refusal == "" {
			r.writes.queue.pushFront(aside.writes[len(aside.writes)-1-i])
		} else {
			r.answer(aside.writes[i], wire.Result{Code: wire.Busy, Detail: refusal})
		}
	}
	return false
}

// pushFront puts back some writes that have left the queue, ahead of all of their user's.
func (q *queue) pushFront(s stretch) {
	u := q.users[s.user()]
	if u == nil {
		u = q.addUser(s.user())
	}
	u.noteReturned(s)
	front := &u.front
	q.count, q.bytes, u.bytes, front.bytes = q.count+s.len(), q.bytes+s.size, u.bytes+s.size, front.bytes+s.size
	if s.serial = 0; !front.empty() && s.continuesWith(*front.first()) {
		front.first().from, front.first().size = s.from, front.first().size+s.size
		return
	}
	if front.head == 0 {
		front.head = len(front.writes)/2 + 1
		front.writes = slices.Insert(front.writes, 0, make([]stretch, front.head)...)
	}
	front.head--
	front.writes[front.head] = s
}

// turnRows gives a new generation a round of its own, if one is due.
func (r *router) turnRows() bool {
	if r.state.IsLent() {
		return false
	}
	turn := r.writes.planner.Cold().Turn()
	if turn == nil {
		return false
	}
	r.board.Trace(notice.RowsTurned)
	next := r.writes.newRound()
	next.flight = r.writes.window.Begin(r.now)
	next.plan.Commands = append(next.plan.Commands, turn)
	r.propose(next)
	return true
}

// rowChores ends with the rows that this round's writes need.
func (r *router) rowChores(commands []wire.Command) []wire.Command {
	if !r.writes.planner.Cold().MustSift() && r.state.Cleaning.Expired == 0 {
		return commands
	}
	commands = append(commands, r.rows.Commands(r.writes.planner)...)
	if loads := r.writes.planner.Cold().Loads(r.config.Limits.FrameBytes / 2); loads != nil {
		r.board.Trace(notice.RowsLoaded)
		commands = append(commands, loads)
	}
	return commands
}
