package session

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// PartingLimit is how long a connection whose login has ended may wait for the answers that it is owed. That outlasts an election.
const PartingLimit = 5 * time.Second

// parting is the time between the end of a login and that of its session. A client that lost its connection with a write
// unanswered could not tell whether that was saved, and many would send it again.
type parting struct {
	isWatching bool // It is set before the session is used.
	hasBegun   bool
}

// part ends the open reads at once, since they would go on showing what the user may no longer see.
func (s *Session) part() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parting.hasBegun {
		return
	}
	s.parting.hasBegun = true
	if s.endIfParted(); s.ended {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.reads)) {
		s.finishRead(id)
		s.enqueue(loginEnded(id))
	}
	time.AfterFunc(PartingLimit, func() { s.End(loginEnded(0)) })
}

// endIfParted needs the mutex.
func (s *Session) endIfParted() {
	if s.parting.hasBegun && s.unanswered == 0 && !s.ended {
		s.enqueue(loginEnded(0))
		s.end()
	}
}

// turnAway refuses a message of a session that is parting, unless that only keeps the connection going. It needs the mutex.
func (s *Session) turnAway(message wire.Message) bool {
	switch request := message.(type) {
	case *wire.Hello, *wire.Ping, *wire.Cancel:
		return false
	case wire.Write:
		s.enqueue(loginEnded(request.Routing().ID))
	case *wire.ReadRequest:
		s.enqueue(loginEnded(request.ID))
	case *wire.EndRequest:
		s.enqueue(loginEnded(request.ID))
	case *wire.CatalogRequest:
		s.enqueue(loginEnded(request.ID))
	case *wire.StatusRequest:
		s.enqueue(loginEnded(request.ID))
	case *wire.IntroduceRequest:
		s.enqueue(loginEnded(request.ID))
	case *wire.ResumeRequest:
		s.enqueue(loginEnded(request.ID))
	}
	return true
}

func loginEnded(id wire.RequestID) *wire.Result {
	refusal := access.AccountChanged
	refusal.ID = id
	return &refusal
}
