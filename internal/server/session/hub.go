// Package session joins clients to the replica's goroutine, and bounds the time and memory that each user can take.
//
// A Session is a client connection without a socket: wire messages go in and come out. Every door is built on it. The
// native door copies messages between a Session and a socket, and a door that speaks another protocol translates.
// So this is the one place where a user's rights are enforced, and where a request is charged to its user:
//
//	what                        is bounded by                     and beyond that
//	requests that are arriving  the user's Allowance              they arrive one at a time, and stalled sessions are ended
//	decoding and decompressing  the user's workers: Session.Work  they wait
//	requests not yet answered   UserUnanswered                    the user's connections are not read
//	the replica's goroutine     the user's lane of the inbox      users take turns
//	open reads                  UserReads                         they are refused
//	replies not yet taken       UserUnsent                        reads are held back, and stalled sessions ended
//
// Without security everyone is the same user.
package session

import (
	"runtime"
	"sync"
	"sync/atomic"

	"tideline/internal/core/replica"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

// Limits bound what sessions hold, in bytes unless they say otherwise. Each User limit is for all the sessions of one
// user. Once all users together are beyond the matching All limit, each may have only an equal part of that.
type Limits struct {
	// A session is not read while it has more than Unanswered of requests waiting for their replies, or its user has more
	// than UserUnanswered. One that stays within FairShare is not held up by the others.
	Unanswered, UserUnanswered, AllUnanswered, FairShare int
	// A session is not read while it has more than Backlog of replies that its client has not taken. Its reads go on
	// producing them up to a quarter of Unsent, and it is ended beyond Unsent.
	Backlog, Unsent int
	// Beyond half of UserUnsent the user's stalled sessions are ended, and beyond all of it the user's reads are held
	// back. Beyond twice as much, any of the user's sessions that grows beyond FairShare is ended.
	UserUnsent, AllUnsent int
	// UserReads bounds a user's open reads, in number. One that names many streams counts as several.
	UserReads int
	// UserWorkers is how many of a user's sessions may be in Work at once.
	UserWorkers int
	// Short reports whether the whole process is short of memory. UserUnanswered and UserUnsent are then divided by
	// ShortDivisor. It may be nil.
	Short func() bool
}

// ShortDivisor divides a user's quotas on memory while the process is short of it.
const ShortDivisor = 4

// DefaultLimits slow clients down well before the replica's own queue would refuse them as busy.
func DefaultLimits() Limits {
	return Limits{
		Unanswered: 8 << 20, UserUnanswered: 64 << 20, AllUnanswered: 96 << 20, FairShare: 16 << 10,
		Backlog: 2 << 20, Unsent: 64 << 20, UserUnsent: 128 << 20, AllUnsent: 256 << 20,
		UserReads: 50_000, UserWorkers: min(max(runtime.GOMAXPROCS(0)/2, 2), 8),
	}
}

// Inbox is where sessions' events wait for the replica.
type Inbox = queue.Fair[replica.Event]

// NewInbox makes an inbox that rings the bell when it has events.
func NewInbox(bell queue.Bell) *Inbox { return queue.NewFair[replica.Event](TurnWork, bell) }

// Hub holds all the sessions of one replica.
type Hub struct {
	// Urgent is for what the replica must hear before its next turn. Unless it is set before any session opens, that goes
	// to the inbox too.
	Urgent *queue.Queue[replica.Event]
	// OnRelay must be set before any session opens, if this node is a relay.
	OnRelay bool
	// Keyring must be set then too, if the node has security.
	Keyring *security.Keyring
	// Traffic counts the bytes and errors of every session but the internal ones.
	Traffic traffic.Table
	// Lookups does nothing until it is given a view.
	Lookups Lookups

	limits   Limits
	inbox    *Inbox
	arriving *socket.Allowance

	unanswered, unsent atomic.Int64
	users              atomic.Int64 // The accounts that have a session.

	mutex    sync.Mutex
	sessions map[replica.Connection]*Session
	accounts map[accountKey]*account
	last     replica.Connection

	borrowers  borrowers
	rejections rejections

	// Pollers use these too, and must not wait for a delivery of entries. No other lock is taken under this one.
	counting sync.Mutex
	tally    Tally
	waiting  map[*account]struct{} // Those in which a session waits for requests to be answered.
}

type accountKey struct {
	name     string
	internal bool
}

// NewHub makes a hub that puts its sessions' events in the inbox.
func NewHub(limits Limits, inbox *Inbox) *Hub {
	return &Hub{
		limits:   limits,
		inbox:    inbox,
		arriving: socket.NewAllowance(limits.AllUnanswered),
		sessions: make(map[replica.Connection]*Session),
		accounts: make(map[accountKey]*account),
		waiting:  make(map[*account]struct{}),

		rejections: rejections{added: queue.NewBell()},
	}
}

// Open starts a session with a user's rights. Once the login has ended, the session answers what it has taken in, and ends too.
// The function is called once, when the session ends, and must not block.
func (h *Hub) Open(user *security.User, protocol traffic.Protocol, onEnd func()) *Session {
	session := h.OpenUnwatched(user, protocol, onEnd)
	session.parting.isWatching, session.unwatch = true, user.OnChange(session.part)
	return session
}

// OpenUnwatched is Open for a door that sees to the end of the login itself, because its clients can renew theirs, or because one
// of their requests takes several of the session's.
func (h *Hub) OpenUnwatched(user *security.User, protocol traffic.Protocol, onEnd func()) *Session {
	session := h.open(accountKey{name: user.Name}, user, onEnd)
	session.protocol, session.meter = protocol, h.Traffic.NewMeter(traffic.Caller{User: user.Name, Protocol: protocol})
	return session
}

// OpenInternal starts a session for the named part of the replica, such as its health check. That has an account of
// its own, so no user's backlog is ahead of it.
func (h *Hub) OpenInternal(part string) *Session {
	return h.open(accountKey{name: part, internal: true}, security.Anyone, func() {})
}

// accountOf needs the mutex.
func (h *Hub) accountOf(key accountKey) *account {
	payer := h.accounts[key]
	if payer == nil {
		payer = h.newAccount()
		payer.internal = key.internal
		h.accounts[key] = payer
	}
	return payer
}

// Work runs a step on one of a user's workers, for a door that decodes a request before it has a session. The step must
// not wait for a client.
func (h *Hub) Work(user *security.User, step func()) {
	h.mutex.Lock()
	workers := h.accountOf(accountKey{name: user.Name}).workers
	h.mutex.Unlock()
	workers <- struct{}{}
	takeTurn()
	defer func() { <-workers }()
	step()
}

func (h *Hub) open(key accountKey, user *security.User, onEnd func()) *Session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	payer := h.accountOf(key)
	h.last++
	session := &Session{
		hub: h, account: payer, connection: h.last, user: user, onEnd: onEnd,
		replied: queue.NewBell(), eased: queue.NewBell(), done: make(chan struct{}),
		clogged: payer.throttled.Load(),
	}
	session.announce = session.replied.Ring
	h.sessions[session.connection] = session
	if len(payer.sessions) == 0 {
		h.users.Add(1)
	}
	payer.sessions[session] = struct{}{}
	return session
}

// IsShort reports whether the process is short of memory.
func (h *Hub) IsShort() bool { return h.limits.Short != nil && h.limits.Short() }

// share is what one user may hold of something, of which all users together hold total.
func (h *Hub) share(forOne, forAll int, total *atomic.Int64) int {
	if h.IsShort() {
		forOne /= ShortDivisor
	}
	if total.Load() <= int64(forAll) {
		return forOne
	}
	return min(forOne, forAll/max(1, int(h.users.Load())))
}

func (h *Hub) remove(session *Session) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sessions[session.connection] == nil {
		return
	}
	delete(h.sessions, session.connection)
	delete(session.account.sessions, session)
	if len(session.account.sessions) == 0 {
		h.users.Add(-1)
	}
	h.wakeWaiting()
}

func (h *Hub) wakeWaiting() {
	h.counting.Lock()
	defer h.counting.Unlock()
	for waiting := range h.waiting {
		waiting.eased.Ring()
	}
}

func (h *Hub) setWaiting(a *account, waiting bool) {
	h.counting.Lock()
	defer h.counting.Unlock()
	if waiting {
		h.waiting[a] = struct{}{}
	} else {
		delete(h.waiting, a)
	}
}
