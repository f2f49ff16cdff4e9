package session

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

// Session is one client's conversation with the replica. One goroutine at a time calls Wait, Submit and at last Close.
// Another may call Receive at the same time, and any may call End.
type Session struct {
	hub            *Hub
	account        *account
	connection     replica.Connection
	user           *security.User
	protocol       traffic.Protocol
	source         wire.Source
	listener       *config.Listener // Nil at the node's own ports.
	meter          *traffic.Meter
	unwatch        func() bool
	onEnd          func()
	replied, eased queue.Bell
	done           chan struct{} // Closed when the session ends.
	announce       func()
	events         []queue.Weighed[replica.Event] // Submit's scratch space,
	allowed        []wire.Message                 // and more of it.
	own            gatherer                       // Submit's.
	gathered       *bundle                        // The last that it put an append in, which may still be open.
	lookup         *lookup                        // That of the last such bundle to have one.
	hasBegun       bool                           // Its first message, which must be a Hello, has been submitted.

	heldAt atomic.Int64 // When it last had no room for a request, or 0.

	mutex      sync.Mutex
	pending    pendings
	unanswered int
	queued     int                    // See queuedBytes.
	ticket     uint64                 // Of its last request in the inbox.
	reads      map[wire.RequestID]int // What each open read counts toward the user's quota.
	replies    []wire.Message
	unsent     int           // The size of replies, and of those that the last Receive returned.
	receiving  int           // The second of those parts.
	held       int           // See Hold.
	charged    int           // How much of those two the user has been charged.
	movedAt    time.Duration // When the client last took something, or had nothing to take.
	borrows    bool          // It is among the hub's borrowers.
	dawdles    bool          // The replies were there at the last recall.
	clogged    bool          // The replica has been told to hold back its reads.
	parting    parting
	ended      bool
	paced      map[wire.RequestID]*pacedRead
	readAlarm  *time.Timer // For entries that wait for the user's rate.
}

// SetAddress says where the client is, for the audit trail. It comes before the first Submit.
func (s *Session) SetAddress(address string) { s.source = SourceOf(s.protocol, address) }

func (s *Session) deliver(messages []replica.ToClient, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.noteArrival(now)
	for _, outgoing := range messages {
		if s.ended {
			return
		}
		s.settle(outgoing.Message, now)
		if _, lent := outgoing.Message.(*wire.Entries); lent && !s.borrows {
			s.borrows = true
			s.hub.borrowers.add(s)
		}
		if _, welcomed := outgoing.Message.(*wire.Welcome); welcomed && s.clogged {
			s.tellClogged() // The replica ignores what it is told of a session before its Hello.
		}
		s.enqueue(outgoing.Message)
		if outgoing.Close {
			s.end()
		}
	}
	s.evictIfOverdrawn()
	s.endIfParted()
	s.eased.Ring()
}

// noteArrival is for replies that are about to be queued. A client that had nothing to take has not stalled.
func (s *Session) noteArrival(now time.Duration) {
	if s.unsent+s.held == 0 {
		s.movedAt = now
	}
}

// Hold charges the user for the memory that a door keeps for this client, beyond the replies that it has yet to finish
// with. Each call replaces the last. It reports false if the session has ended, which it does if the user is far over
// its share. The door must then drop what it holds.
func (s *Session) Hold(bytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended || bytes == s.held {
		return !s.ended
	}
	more := bytes - s.held
	if more < 0 || s.unsent+s.held == 0 {
		s.movedAt = clock()
	}
	s.held = bytes
	s.chargeReplies()
	if more > 0 {
		s.evictIfOverdrawn()
	}
	return !s.ended
}

func (s *Session) evictIfOverdrawn() {
	limits := &s.hub.limits
	if s.unsent > limits.Unsent {
		s.evict("too many replies went unread: grant reads less credit")
	} else if s.unsent+s.held > limits.FairShare && s.account.overdrawn() {
		s.evict("this user's connections have too many unread replies: read them sooner, or raise quotas.reply_memory_mb")
	}
}

func (s *Session) evictIfStalled(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent+s.held > s.hub.limits.FairShare/4 && now-s.movedAt > stallLimit {
		s.evict("this connection left its replies unread while its user was short of memory: see quotas.reply_memory_mb")
	}
}

// evict drops the replies that the door has not yet taken, and ends the session.
func (s *Session) evict(reason string) {
	if s.ended || s.account.internal {
		return
	}
	s.addUnsent(s.receiving - s.unsent)
	s.replies = nil
	s.enqueue(&wire.Result{Code: wire.Busy, Detail: reason})
	s.end()
}

func (s *Session) enqueue(message wire.Message) {
	if message == nil {
		return
	}
	if len(s.replies) == 0 {
		s.announce()
	}
	s.replies = append(s.replies, message)
	s.addUnsent(replyBytes(message))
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
	if s.unsent > s.hub.limits.FairShare {
		s.eased.Ring()
	}
	if s.receiving > 0 && s.unsent+s.held > s.receiving {
		s.movedAt = clock() // If nothing else is left, the next delivery sets it.
	}
	s.addUnsent(-s.receiving)
	ready := len(s.replies)
	if s.limitsReads() {
		ready = s.withinReadRate(mostBytes)
	}
	replies, open = s.replies, len(s.replies) > 0 || !s.ended
	dawdled := s.dawdles
	s.replies, s.receiving, s.dawdles = spent[:0], 0, false
	for i, reply := range replies {
		if s.receiving >= mostBytes || i == ready {
			s.replies = append(s.replies, replies[i:]...)
			clear(replies[i:])
			replies, s.dawdles = replies[:i], dawdled
			break
		}
		s.receiving += replyBytes(reply)
	}
	s.mutex.Unlock()
	replies = s.censored(replies)
	for i := 0; s.listener != nil && i < len(replies); i++ {
		replies[i] = readdressed(s.listener, replies[i])
	}
	s.countReplies(replies)
	return replies, open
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
		close(s.done)
		s.onEnd()
		s.announce()
		s.eased.Ring()
	}
}

// Close ends the session, drops what has not been received, and tells the replica that the client has gone.
func (s *Session) Close() {
	s.mutex.Lock()
	s.end()
	// Its requests may still be in the inbox. They stay charged until the replica has taken them, and the event behind them.
	abandoned := s.unanswered
	s.addUnanswered(-abandoned)
	s.addUnsent(-s.unsent)
	reads := 0
	for id, counted := range s.reads {
		reads += counted
		s.closeRead(id)
	}
	s.pending, s.replies, s.receiving, s.held = pendings{}, nil, 0, 0
	s.chargeReplies()
	s.mutex.Unlock()
	if s.unwatch != nil {
		s.unwatch()
	}
	s.meter.Close()
	s.hub.remove(s)
	s.account.lane.Put(queue.Weighed[replica.Event]{
		Item:  replica.ClientGone{Connection: s.connection},
		Bytes: overheadBytes + abandoned,
		Work:  1 + reads,
	})
}

func (s *Session) addUnsent(bytes int) {
	s.unsent += bytes
	s.chargeReplies()
	s.updateClogged()
}

// chargeReplies brings the user's and the hub's sums up to date. Every poller shares those, so they count only whole steps. What
// is left out is less than a connection takes in any case.
func (s *Session) chargeReplies() {
	const step = 4 << 10
	bytes := (s.unsent+s.held)/step*step - s.charged
	if s.charged += bytes; bytes != 0 {
		s.account.unsent.Add(int64(bytes))
		s.hub.unsent.Add(int64(bytes))
	}
	if bytes > 0 {
		s.account.watch()
	}
}

// updateClogged has the replica hold back the session's reads, or let them go on.
func (s *Session) updateClogged() {
	limit := s.hub.limits.Unsent / 4 // The rest is for what is already on its way.
	if s.clogged {
		limit /= 2
	}
	clogged := s.unsent > limit || s.account.throttled.Load()
	if clogged != s.clogged && !s.ended {
		s.clogged = clogged
		s.tellClogged()
	}
}

func (s *Session) tellClogged() {
	event := replica.ClientClogged{Connection: s.connection, Clogged: s.clogged}
	if s.hub.Urgent == nil {
		s.tell(event)
	} else {
		s.hub.Urgent.Insist(event)
	}
}

// Moved says that the client has taken a part of what the door holds for it, so it has not stalled.
func (s *Session) Moved() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.movedAt = clock()
}

// ShortOfMemory reports whether the user's replies hold so much that a door should not read ahead for it.
func (s *Session) ShortOfMemory() bool { return s.account.unsent.Load() > s.account.replyShare()/4 }
