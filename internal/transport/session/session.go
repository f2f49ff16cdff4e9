package session

import (
	"math"
	"sync"
	"time"

	"tideline/internal/replica"
	"tideline/internal/security"
	"tideline/internal/transport/queue"
	"tideline/internal/wire"
)

// overheadBytes is about what a message costs beyond its payload, so that tiny ones are bounded too.
const overheadBytes = 256

// Session is one client's conversation with the replica. One goroutine calls Wait, Submit and at last Close. Another
// may call Receive at the same time, and any may call End.
type Session struct {
	hub            *Hub
	connection     replica.Connection
	user           *security.User
	unwatch        func() bool
	onEnd          func()
	replied, eased queue.Bell
	announce       func()
	events         []replica.Event // Submit's scratch space,
	allowed        []wire.Message  // and more of it.

	borrows bool // It is among the hub's borrowers, whose lock guards this.

	mutex      sync.Mutex
	writes     pendings
	unanswered int
	replies    []wire.Message
	unsent     int  // The size of replies, and of those that the last Receive returned.
	receiving  int  // The second of those parts.
	dawdles    bool // The replies were there at the last recall.
	clogged    bool // The replica has been told to hold back its reads.
	ended      bool
}

// Wait blocks until the session may take in a message of this size, and reports false if it has ended. A door calls
// it before reading the message, so that the client feels the pressure through its own connection.
func (s *Session) Wait(bytes int) bool {
	for {
		ended, full, relief := s.pressure(bytes)
		if ended || !full && relief == nil {
			return !ended
		}
		select {
		case <-s.eased:
		case <-relief:
		}
	}
}

// Admits reports whether Wait would return true at once.
func (s *Session) Admits(bytes int) bool {
	ended, full, relief := s.pressure(bytes)
	return !ended && !full && relief == nil
}

// pressure says whether the session is at its own limits, and if it is only all together that are, what to wait for.
func (s *Session) pressure(bytes int) (ended, full bool, relief <-chan struct{}) {
	limits := &s.hub.limits
	s.mutex.Lock()
	ended, wanted := s.ended, s.unanswered+bytes
	full = s.unsent > limits.Backlog || s.unanswered > 0 && wanted > limits.Unanswered
	s.mutex.Unlock()
	if !full && wanted > limits.FairShare {
		relief = s.hub.whenRelieved()
	}
	return ended, full, relief
}

// Submit gives messages to the replica, which takes them over. The first of a session must be a wire.Hello. It
// reports false if the session has ended.
func (s *Session) Submit(messages ...wire.Message) bool {
	messages = s.permitted(messages)
	bytes := 0
	for _, message := range messages {
		if request, ok := message.(*wire.AppendRequest); ok {
			request.Check() // It reads every byte, which is better done here than on the replica's goroutine.
		}
		bytes += sizeOf(message)
		s.events = append(s.events, replica.FromClient{Connection: s.connection, Message: message})
	}
	open := s.charge(messages)
	if open {
		s.hub.inbox.Put(bytes, s.events...)
	}
	clear(s.allowed)
	clear(s.events)
	s.events = s.events[:0]
	return open
}

// charge counts the writes that are sure to be answered. A forwarded one may never be, so to count it could stop
// the session for ever. It needs no counting: the queue to the leader drops it, or the leader refuses it, when full.
func (s *Session) charge(messages []wire.Message) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return false
	}
	total, now := 0, clock()
	for _, message := range messages {
		if write, ok := message.(wire.Write); ok {
			waiting := pending{id: write.Routing().ID}
			if !write.Routing().Forward {
				waiting.size = sizeOf(message)
			}
			if _, isAppend := write.(*wire.AppendRequest); isAppend {
				waiting.since = now
			}
			s.writes.add(waiting)
			total += waiting.size
		}
	}
	s.addUnanswered(total)
	return true
}

func (s *Session) deliver(messages []replica.ToClient, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, outgoing := range messages {
		if s.ended {
			return
		}
		if result, ok := outgoing.Message.(*wire.Result); ok {
			write := s.writes.settle(result)
			s.addUnanswered(-write.size)
			s.hub.tally.count(write, result.Code, now)
		}
		if _, lent := outgoing.Message.(*wire.Entries); lent && !s.borrows {
			s.borrows, s.hub.borrowers = true, append(s.hub.borrowers, s)
		}
		s.enqueue(outgoing.Message)
		if outgoing.Close {
			s.end()
		}
	}
	limits := &s.hub.limits
	if s.unsent > limits.Unsent || s.unsent > limits.Backlog && s.hub.unsent.Load() > int64(limits.AllUnsent) {
		s.addUnsent(s.receiving - s.unsent)
		s.replies = nil
		s.enqueue(&wire.Result{Code: wire.Busy, Detail: "too many replies went unread: grant reads less credit"})
		s.end()
	}
	s.eased.Ring()
}

func (s *Session) enqueue(message wire.Message) {
	if message == nil {
		return
	}
	if len(s.replies) == 0 {
		s.announce()
	}
	s.replies = append(s.replies, message)
	s.addUnsent(sizeOf(message))
}

// Receive waits for replies, and returns none once the session has ended and all have been received. The call says
// that the caller has finished with its last result, which it passes back to be reused.
func (s *Session) Receive(spent []wire.Message) []wire.Message {
	for {
		replies, open := s.Collect(spent)
		if len(replies) > 0 || !open {
			return replies
		}
		spent = replies
		<-s.replied
	}
}

// Collect is Receive without the wait. Open is false once there is nothing more to collect, ever.
func (s *Session) Collect(spent []wire.Message) (replies []wire.Message, open bool) {
	replies, open = s.Borrow(spent, math.MaxInt)
	settle(replies)
	return replies, open
}

func settle(replies []wire.Message) {
	for _, reply := range replies {
		if entries, ok := reply.(*wire.Entries); ok {
			entries.Settle()
		}
	}
}

// Borrow is Collect for a door that only encodes the replies, and then drops them. It spares the entries a copy. It
// stops at the reply that reaches mostBytes, and the door must call again until it gets none.
func (s *Session) Borrow(spent []wire.Message, mostBytes int) (replies []wire.Message, open bool) {
	clear(spent)
	s.mutex.Lock()
	if s.unsent > s.hub.limits.Backlog {
		s.eased.Ring()
	}
	s.addUnsent(-s.receiving)
	replies, open = s.replies, len(s.replies) > 0 || !s.ended
	dawdled := s.dawdles
	s.replies, s.receiving, s.dawdles = spent[:0], 0, false
	for i, reply := range replies {
		if s.receiving >= mostBytes {
			s.replies = append(s.replies, replies[i:]...)
			clear(replies[i:])
			replies, s.dawdles = replies[:i], dawdled
			break
		}
		s.receiving += sizeOf(reply)
	}
	s.mutex.Unlock()
	return s.censored(replies), open
}

// OnReply has ring called, in place of waking Receive, when there is something new to Collect. It must not block.
func (s *Session) OnReply(ring func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announce = ring
}

// End stops the session taking in requests and replies. A reason that is not nil becomes its last reply.
func (s *Session) End(reason *wire.Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reason != nil && !s.ended {
		s.enqueue(reason)
	}
	s.end()
}

func (s *Session) end() {
	if !s.ended {
		s.ended = true
		s.onEnd()
		s.announce()
		s.eased.Ring()
	}
}

// Close ends the session, drops what has not been received, and tells the replica that the client has gone.
func (s *Session) Close() {
	s.mutex.Lock()
	s.end()
	s.addUnanswered(-s.unanswered)
	s.addUnsent(-s.unsent)
	s.writes, s.replies, s.receiving = pendings{}, nil, 0
	s.mutex.Unlock()
	s.unwatch()
	s.hub.remove(s)
	s.hub.inbox.Put(overheadBytes, replica.ClientGone{Connection: s.connection})
}

func (s *Session) addUnanswered(bytes int) {
	if bytes != 0 {
		s.unanswered += bytes
		s.hub.unanswered.Add(int64(bytes))
	}
}

func (s *Session) addUnsent(bytes int) {
	if bytes != 0 {
		s.unsent += bytes
		s.hub.unsent.Add(int64(bytes))
	}
	// The rest of the limit is for what is already on its way.
	if limit := s.hub.limits.Unsent; !s.ended && (s.unsent > limit/4 && !s.clogged || s.unsent < limit/8 && s.clogged) {
		s.clogged = !s.clogged
		s.hub.Urgent.Insist(replica.ClientClogged{Connection: s.connection, Clogged: s.clogged})
	}
}

// sizeOf is about how much memory a message holds.
func sizeOf(message wire.Message) int {
	switch message := message.(type) {
	case *wire.AppendRequest:
		return overheadBytes + wire.EstimateSize(&message.Append)
	case *wire.GroupRequest:
		return overheadBytes + wire.EstimateSize(&message.ChangeGroup)
	case *wire.Catalog:
		return overheadBytes + 64*(len(message.Topics)+len(message.Groups))
	case *wire.Entries:
		return overheadBytes + message.Size()
	case *wire.End:
		return overheadBytes + 8*len(message.Offsets)
	}
	return overheadBytes
}
