package session

import (
	"math"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// A limit on rate looks to a client like a slow link, which every client already copes with: its appends wait in its socket, and
// its entries wait here. A refusal would have it send a whole pipeline again.

// burstTime is how much unused rate a user can save up.
const burstTime = time.Second

// meter lets any one message through once the earlier ones are paid for, so none is too large for the rate.
type meter struct {
	mutex sync.Mutex
	debt  float64 // In bytes, as of at.
	at    time.Duration
}

// take charges for some bytes and returns 0, or else returns how long to wait before asking again.
func (m *meter) take(bytes int, rate uint64, now time.Duration) time.Duration {
	if rate == 0 {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	perSecond := float64(rate)
	m.debt, m.at = max(m.debt-perSecond*(now-m.at).Seconds(), -perSecond*burstTime.Seconds()), now
	if m.debt > 0 {
		return min(time.Duration(m.debt/perSecond*float64(time.Second))+time.Millisecond, wire.TrickleTime)
	}
	m.debt += float64(bytes)
	return 0
}

// LimitsAppends reports whether a door must call AwaitAppendRate, and so must not take an append on a poller's thread.
func (s *Session) LimitsAppends() bool { return s.user.AppendRate() != 0 }

// AwaitAppendRate blocks until the user may append so many bytes, and reports false if the session has ended. The user's
// sessions take turns. Now and then it calls waiting, unless that is nil.
func (s *Session) AwaitAppendRate(bytes int, waiting func()) bool {
	if !s.LimitsAppends() {
		return true
	}
	a, ticks := s.account, time.Tick(wire.TrickleTime)
	var retry <-chan time.Time
	for line := a.appendLine; ; {
		select {
		case line <- struct{}{}:
			line = nil
			defer func() { <-a.appendLine }()
		case <-retry:
		case <-ticks:
			if s.heldAt.Store(int64(clock())); waiting != nil {
				waiting()
			}
			continue
		case <-s.done:
			return false
		}
		wait := a.appended.take(bytes, s.user.AppendRate(), clock())
		if wait == 0 {
			return true
		}
		s.heldAt.Store(int64(clock()))
		retry = time.After(wait)
	}
}

// pacedRead is a read of a user with a limit. The replica gets its client's credit a little at a time. Or a whole window would
// wait here, in large messages, ahead of the client's other reads.
type pacedRead struct{ fromClient, atReplica int64 }

// limitsReads and the rest of this file need the mutex.
func (s *Session) limitsReads() bool { return s.user.ReadRate() != 0 || len(s.paced) > 0 }

func (s *Session) pace(request *wire.ReadRequest) {
	if s.user.ReadRate() == 0 {
		return
	}
	s.addPaced(request.ID)
	request.Credit = s.passCredit(request.ID, max(request.Credit, 1))
}

func (s *Session) addPaced(id wire.RequestID) {
	if s.paced == nil {
		s.paced = make(map[wire.RequestID]*pacedRead)
	}
	s.paced[id] = new(pacedRead)
}

// passCredit takes in credit from the client, and returns how much to give the replica now.
func (s *Session) passCredit(id wire.RequestID, bytes uint32) uint32 {
	const messagesPerSecond = 10
	read, most := s.paced[id], uint64(math.MaxInt32)
	if read == nil {
		return bytes
	}
	if rate := s.user.ReadRate(); rate != 0 {
		most = min(most, 1+rate/messagesPerSecond/uint64(len(s.paced)))
	}
	read.fromClient += int64(bytes)
	more := max(min(read.fromClient, int64(most))-read.atReplica, 0)
	read.atReplica += more
	return uint32(more)
}

// renewCredit is for entries that are leaving.
func (s *Session) renewCredit(entries *wire.Entries) {
	if read := s.paced[entries.ID]; read != nil {
		read.fromClient -= int64(entries.Size())
		read.atReplica -= int64(entries.Size())
		s.topUp(entries.ID)
	}
}

func (s *Session) topUp(id wire.RequestID) {
	if more := s.passCredit(id, 0); more > 0 {
		s.tell(replica.FromClient{Connection: s.connection, Message: &wire.Credit{ID: id, Bytes: more}})
	}
}

// Resized says that a door has sent so many more bytes of a read than the replica made, or fewer. The client counts its credit by what arrives.
func (s *Session) Resized(id wire.RequestID, moreBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reads[id] == 0 || moreBytes == 0 {
		return
	}
	if s.paced[id] == nil {
		s.addPaced(id) // With no limit, only the difference between its two counts matters.
	}
	s.paced[id].fromClient -= int64(moreBytes)
	s.topUp(id)
}

// dropHeld spares the user's rate the entries of a read that has been cancelled.
func (s *Session) dropHeld(id wire.RequestID) {
	s.replies = slices.DeleteFunc(s.replies, func(reply wire.Message) bool {
		entries, isHeld := reply.(*wire.Entries)
		if isHeld = isHeld && entries.ID == id; isHeld {
			s.addUnsent(-replyBytes(reply))
		}
		return isHeld
	})
}

// withinReadRate moves the replies that may leave now to the front, and counts them. It stops as Borrow does. Only entries are held
// back, with the results that end their reads.
func (s *Session) withinReadRate(mostBytes int) int {
	var held []wire.Message
	var wait time.Duration
	heldReads, passed, bytes := map[wire.RequestID]bool{}, 0, 0
	for _, reply := range s.replies {
		if bytes >= mostBytes {
			break
		}
		if entries, ok := reply.(*wire.Entries); ok {
			if wait == 0 {
				wait = s.account.read.take(entries.Size(), s.user.ReadRate(), clock())
			}
			if heldReads[entries.ID] = wait > 0; wait == 0 {
				s.renewCredit(entries)
			}
		}
		if heldReads[wire.ReplyID(reply)] {
			held = append(held, reply)
		} else {
			s.replies[passed] = reply
			passed, bytes = passed+1, bytes+replyBytes(reply)
		}
	}
	copy(s.replies[passed:], held)
	switch {
	case wait == 0:
	case s.ended:
		s.replies = slices.Delete(s.replies, passed, len(s.replies)) // Close refunds them.
	case s.readAlarm == nil:
		s.readAlarm = time.AfterFunc(wait, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.announce()
		})
	default:
		s.readAlarm.Reset(wait)
	}
	if wait > 0 {
		s.movedAt = clock() // Its client has not stalled.
	}
	return passed
}
