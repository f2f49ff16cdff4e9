package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Deliver passes the replica's messages to their sessions. It never waits for a client. Nor does it hold the hub's mutex
// while it wakes a door, or the replica's turn would wait for the fan-out stage, and for a core to run that on.
func (h *Hub) Deliver(messages []replica.ToClient) {
	now := clock()
	h.borrowers.recall(now)
	for some := range slices.Chunk(messages, deliveredTogether) {
		h.deliverSome(some, now)
	}
	h.wakeWaiting()
}

// deliveredTogether is how many sessions are looked up at once, so that the waits for their memory overlap.
const deliveredTogether = 32

func (h *Hub) deliverSome(messages []replica.ToClient, now time.Duration) {
	var sessions [deliveredTogether]*Session
	h.mutex.Lock()
	for i := range messages {
		if messages[i].Answer == nil {
			sessions[i] = h.sessions[messages[i].Connection]
		}
	}
	h.mutex.Unlock()
	for at, next := 0, 1; at < len(messages); at, next = next, next+1 {
		if answer := messages[at].Answer; answer != nil {
			passOn(answer)
		} else if session := sessions[at]; session != nil {
			for next < len(messages) && sessions[next] == session {
				next++
			}
			if next < len(messages) {
				prefetch.Value(sessions[next])
			}
			session.deliver(messages[at:next], now)
			session.account.throttleIfNeeded()
		}
	}
}

// borrowers are the sessions that were lent entries since the last recall. No other lock is taken under its own.
type borrowers struct {
	recallAt atomic.Int64

	mutex    sync.Mutex
	sessions []*Session
}

func (b *borrowers) add(sessions ...*Session) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sessions = append(b.sessions, sessions...)
}

// recall now and then copies the entries that doors have left waiting since the last time. A few bytes lent to a stalled socket
// would otherwise keep a whole frame in memory.
func (b *borrowers) recall(now time.Duration) {
	const recallEvery = 100 * time.Millisecond
	if due := b.recallAt.Load(); int64(now) < due || !b.recallAt.CompareAndSwap(due, int64(now+recallEvery)) {
		return
	}
	b.mutex.Lock()
	sessions := b.sessions
	b.sessions = make([]*Session, 0, len(sessions))
	b.mutex.Unlock()
	b.add(slices.DeleteFunc(sessions, (*Session).repay)...)
}

// repay reports whether the session has stopped borrowing.
func (s *Session) repay() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.borrows = len(s.replies) > 0 && !s.dawdles; !s.borrows {
		for _, reply := range s.replies {
			if entries, ok := reply.(*wire.Entries); ok {
				entries.Shrink()
			}
		}
	}
	s.dawdles = s.borrows
	return !s.borrows
}
