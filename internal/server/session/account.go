package session

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
)

const (
	// reviewEvery is how often the hub looks at the sessions of a user whose replies are piling up.
	reviewEvery = 20 * time.Millisecond
	// stallLimit is how long one of those sessions may then hold replies while its client takes none.
	stallLimit = time.Second
)

// account is what all the sessions of one user hold on this replica, at all three doors.
type account struct {
	hub *Hub
	// internal marks the account of one of the replica's own parts, whose sessions are never ended for their replies.
	internal bool

	lane     *queue.Lane[replica.Event]
	arriving *socket.Allowance
	workers  chan struct{} // Holds a token for each session that is in Work.
	// Sessions that wait for the user's requests to be answered stand in line, and only the first listens to eased.
	line  chan struct{}
	eased queue.Bell

	appended, read meter
	appendLine     chan struct{} // Holds a token for the session that is next to append.

	unanswered atomic.Int64
	reserved   atomic.Int64 // For the requests that are in Work, and so not yet counted as unanswered.
	unsent     atomic.Int64
	reads      atomic.Int64
	throttled  atomic.Bool // All of its reads are held back. It changes only under the hub's mutex.
	reviewing  atomic.Bool

	sessions map[*Session]struct{} // The hub's mutex guards it.
}

func (h *Hub) newAccount() *account {
	eased := queue.NewBell()
	return &account{
		appendLine: make(chan struct{}, 1),
		hub:        h,
		lane:       h.inbox.NewLane(eased),
		arriving:   h.arriving.Share(h.limits.UserUnanswered),
		workers:    make(chan struct{}, h.limits.UserWorkers),
		line:       make(chan struct{}, 1),
		eased:      eased,
		sessions:   make(map[*Session]struct{}),
	}
}

// takeTurn is for a goroutine that has just become one of its user's workers. It goes behind all else that is ready to run, so that
// the user's other connections find the workers taken, and wait for them. Steps that never block would otherwise each find one
// free, and a peer's message would wait in Go's scheduler behind them all. See journal/bugs/reads/K34-a-crowd-in-the-scheduler.md.
func takeTurn() { runtime.Gosched() }

func (a *account) addUnanswered(bytes int) {
	if bytes != 0 {
		a.unanswered.Add(int64(bytes))
		a.hub.unanswered.Add(int64(bytes))
	}
}

// crowded reports whether the user's requests hold all the memory that they may.
func (a *account) crowded() bool {
	held := int(a.unanswered.Load()+a.reserved.Load()) + a.lane.Bytes()
	limits := &a.hub.limits
	return held > a.hub.share(limits.UserUnanswered, limits.AllUnanswered, &a.hub.unanswered)
}

// replyShare is how much memory the user's replies may hold.
func (a *account) replyShare() int64 {
	limits := &a.hub.limits
	return int64(a.hub.share(limits.UserUnsent, limits.AllUnsent, &a.hub.unsent))
}

// overdrawn reports whether the user's replies have gone on growing, although its reads were held back.
func (a *account) overdrawn() bool { return a.unsent.Load() > 2*a.replyShare() }

// watch starts the reviews once the user's replies hold half of their share.
func (a *account) watch() {
	if !a.internal && a.unsent.Load() > a.replyShare()/2 && !a.reviewing.Swap(true) {
		time.AfterFunc(0, a.review)
	}
}

// review ends the sessions whose clients have stalled, so that the user's other readers can go on.
func (a *account) review() {
	a.hub.mutex.Lock()
	defer a.hub.mutex.Unlock()
	a.throttle()
	if a.unsent.Load() <= a.replyShare()/2 {
		a.reviewing.Store(false)
		return
	}
	now := clock()
	for s := range a.sessions {
		s.evictIfStalled(now)
	}
	time.AfterFunc(reviewEvery, a.review)
}

// needsThrottle reports whether the user's replies exceed their share, or did and have yet to fall well below it.
func (a *account) needsThrottle() bool {
	limit := a.replyShare()
	if a.throttled.Load() {
		limit = limit * 3 / 4
	}
	return !a.internal && a.unsent.Load() > limit
}

func (a *account) throttleIfNeeded() {
	if a.needsThrottle() != a.throttled.Load() {
		a.hub.mutex.Lock()
		defer a.hub.mutex.Unlock()
		a.throttle()
	}
}

// throttle holds back all of the user's reads, or lets them go on. The caller holds the hub's mutex.
func (a *account) throttle() {
	throttled := a.needsThrottle()
	if throttled == a.throttled.Load() {
		return
	}
	a.throttled.Store(throttled)
	for s := range a.sessions {
		s.mutex.Lock()
		s.updateClogged()
		s.mutex.Unlock()
		s.eased.Ring()
	}
}

// openRead charges for a read, or returns its refusal.
func (a *account) openRead(id wire.RequestID, counted int) *wire.Result {
	quota := a.hub.limits.UserReads
	if a.reads.Add(int64(counted)) <= int64(quota) {
		return nil
	}
	a.reads.Add(-int64(counted))
	return &wire.Result{ID: id, Code: wire.Busy, Detail: fmt.Sprintf(
		"this user has its %d open reads on this replica: close some, or raise quotas.open_reads", quota)}
}
