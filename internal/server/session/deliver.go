package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Deliver passes the replica's messages to their sessions. It never waits for a client. Nor does it hold the hub's mutex
// while it wakes a door, or the replica's turn would wait for the fan-out stage, and for a core to run that on.
func (h *Hub) Deliver(messages []replica.ToClient) {
	now := clock()
	h.borrowers.recall(now)
	for len(messages) > 0 {
		if answer := messages[0].Answer; answer != nil {
			passOn(answer)
			messages = messages[1:]
			continue
		}
		run := 1
		for run < len(messages) && messages[run].Connection == messages[0].Connection {
			run++
		}
		if session := h.sessionOf(messages[0].Connection); session != nil {
			session.deliver(messages[:run], now)
			session.account.throttleIfNeeded()
		}
		messages = messages[run:]
	}
	h.wakeWaiting()
}

func (h *Hub) sessionOf(connection replica.Connection) *Session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.sessions[connection]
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
