// Package session joins clients to the replica's goroutine, and bounds the memory that they can make it hold.
//
// A Session is a client connection without a socket: wire messages go in and come out. Every door is built on it. The
// native door copies messages between a Session and a socket, and a door that speaks another protocol translates.
// So this is also the one place where a user's rights are enforced.
package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/replica"
	"tideline/internal/security"
	"tideline/internal/transport/queue"
	"tideline/internal/wire"
)

// Limits bound what sessions hold, in bytes.
type Limits struct {
	// A session is not read while it has more than Unanswered of writes waiting for their results, or while all
	// together have more than AllUnanswered. One that stays within FairShare is not held up by the others.
	Unanswered, AllUnanswered, FairShare int
	// A session is not read while it has more than Backlog of replies that its client has not taken. Its reads go on
	// producing them up to a quarter of Unsent. It is ended beyond Unsent, or when it is beyond Backlog and all together
	// are beyond AllUnsent.
	Backlog, Unsent, AllUnsent int
}

// DefaultLimits slow clients down well before the replica's own queue would refuse them as busy.
func DefaultLimits() Limits {
	return Limits{
		Unanswered: 8 << 20, AllUnanswered: 64 << 20, FairShare: 16 << 10,
		Backlog: 2 << 20, Unsent: 64 << 20, AllUnsent: 512 << 20,
	}
}

// Hub holds all the sessions of one replica.
type Hub struct {
	// Urgent is for what the replica must hear before its next turn. It is the inbox, unless set before any session opens.
	Urgent *queue.Queue[replica.Event]

	limits Limits
	inbox  *queue.Queue[replica.Event]

	unanswered, unsent atomic.Int64

	mutex     sync.Mutex
	sessions  map[replica.Connection]*Session
	last      replica.Connection
	tally     Tally
	borrowers []*Session // Those that were lent entries since the last recall.
	recallAt  time.Duration
	relief    chan struct{} // Not nil while sessions wait for unanswered to fall.
}

// NewHub makes a hub that puts its sessions' events in the inbox.
func NewHub(limits Limits, inbox *queue.Queue[replica.Event]) *Hub {
	return &Hub{Urgent: inbox, limits: limits, inbox: inbox, sessions: map[replica.Connection]*Session{}}
}

// Open starts a session with a user's rights, which ends if the user's account changes. The function is called once,
// when the session ends, and must not block.
func (h *Hub) Open(user *security.User, onEnd func()) *Session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.last++
	session := &Session{
		hub: h, connection: h.last, user: user, onEnd: onEnd, replied: queue.NewBell(), eased: queue.NewBell(),
	}
	session.announce = session.replied.Ring
	session.unwatch = user.OnChange(session.revoke)
	h.sessions[session.connection] = session
	return session
}

// Deliver passes the replica's messages to their sessions. It never waits for a client.
func (h *Hub) Deliver(messages []replica.ToClient) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := clock()
	if now >= h.recallAt {
		h.recall(now)
	}
	for len(messages) > 0 {
		run := 1
		for run < len(messages) && messages[run].Connection == messages[0].Connection {
			run++
		}
		if session := h.sessions[messages[0].Connection]; session != nil {
			session.deliver(messages[:run], now)
		}
		messages = messages[run:]
	}
	h.relieve()
}

// recall copies the entries that doors have left waiting since the last recall. A few bytes lent to a stalled socket
// would otherwise keep a whole frame in memory.
func (h *Hub) recall(now time.Duration) {
	const recallEvery = 100 * time.Millisecond
	h.recallAt = now + recallEvery
	h.borrowers = slices.DeleteFunc(h.borrowers, func(s *Session) bool {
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
	})
}

func (h *Hub) remove(session *Session) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.sessions, session.connection)
	h.relieve()
}

func (h *Hub) crowded() bool { return h.unanswered.Load() > int64(h.limits.AllUnanswered) }

func (h *Hub) relieve() {
	if h.relief != nil && !h.crowded() {
		close(h.relief)
		h.relief = nil
	}
}

// whenRelieved is nil if the hub has room, and otherwise is closed when it has.
func (h *Hub) whenRelieved() <-chan struct{} {
	if !h.crowded() {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.relief == nil && h.crowded() {
		h.relief = make(chan struct{})
	}
	return h.relief
}
