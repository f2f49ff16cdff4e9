package session

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
)

// ChargeReader has the requests that are arriving on the session's connection count against its user's allowance.
func (s *Session) ChargeReader(reader *socket.Reader) {
	reader.ChargeTo(s.account.arriving, func() {
		s.End(&wire.Result{Code: wire.Busy, Detail: "this connection stopped in the middle of a request while its user was short of memory"})
	})
}

// TellArriving lets the client know that a request of its is slow to arrive, and not lost. Its pings are behind that request.
func (s *Session) TellArriving() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.ended && len(s.replies) == 0 { // So they cannot pile up for a client that reads nothing.
		s.enqueue(new(wire.Arriving))
	}
}

// UnlessEnded does something that must not undo what the end of the session does. It must not block.
func (s *Session) UnlessEnded(do func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.ended {
		do()
	}
}

// Admits reports whether the session has room for a request of this cost.
func (s *Session) Admits(cost int) bool {
	p := s.pressure(cost)
	return !p.ended && !p.sessionFull && !p.userFull
}

// Wait blocks until the session has room for a request of this cost, and reports false if it has ended. A door calls
// it before reading the request, so that the client feels the pressure through its own connection.
func (s *Session) Wait(cost int) bool {
	for p := s.pressure(cost); p.sessionFull && !p.ended; p = s.pressure(cost) {
		<-s.eased
	}
	return s.awaitUserRoom(cost, func() bool { return true })
}

// Work runs a step that may take long or allocate much, such as decoding or decompressing a request and submitting it.
// It first waits until the user has room for a request of this cost, and for one of the user's few workers. The cost
// is reserved while the step runs, so however many connections a user has, only one can overshoot the limit. The step must
// not wait for a client.
//
// Work reports false, without running the step, if the session has ended.
func (s *Session) Work(cost int, step func()) bool {
	a := s.account
	begin := func() bool {
		if !s.awaitWorker() {
			return false
		}
		a.reserved.Add(int64(cost))
		return true
	}
	if !s.awaitUserRoom(cost, begin) {
		return false
	}
	defer func() {
		a.reserved.Add(-int64(cost))
		a.eased.Ring()
		<-a.workers
	}()
	step()
	return true
}

// Compute is Work for a step that adds no request, such as re-encoding entries for a reader. It waits while the user's
// replies are well over their share, which lasts only until clients take them or the stalled sessions have been ended.
// A session that already holds much does not wait, since its steps are what will free that. Nor may those who wait keep the workers from it.
func (s *Session) Compute(step func()) bool {
	a := s.account
	for s.awaitWorker() {
		if a.unsent.Load() <= a.replyShare()*5/4 || s.holdsMuch() {
			defer func() { <-a.workers }()
			step()
			return true
		}
		<-a.workers
		select {
		case <-time.After(reviewEvery):
		case <-s.done:
			return false
		}
	}
	return false
}

// holdsMuch goes by the user's mean too, or a crowd in which each holds a little would wait for itself.
func (s *Session) holdsMuch() bool {
	s.hub.mutex.Lock()
	mean := int(s.account.unsent.Load()) / max(len(s.account.sessions), 1)
	s.hub.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.held > s.hub.limits.Backlog || s.held >= mean
}

func (s *Session) awaitWorker() bool {
	select {
	case s.account.workers <- struct{}{}:
		takeTurn()
		return true
	case <-s.done:
		return false
	}
}

// awaitUserRoom calls then once the user has room, before the next session in line is let through.
func (s *Session) awaitUserRoom(cost int, then func() bool) bool {
	if p := s.pressure(cost); p.ended || p.small {
		return !p.ended && then()
	}
	a := s.account
	select {
	case a.line <- struct{}{}:
		defer func() { <-a.line }()
	case <-s.done:
		return false
	}
	if !a.crowded() {
		return then()
	}
	s.hub.setWaiting(a, true)
	defer s.hub.setWaiting(a, false)
	for s.pressure(cost).userFull {
		select {
		case <-a.eased:
		case <-s.done:
			return false
		}
	}
	return then()
}

// pressure is what stands in the way of one more request.
type pressure struct {
	ended       bool
	small       bool // With the request, the session would still be within its FairShare.
	sessionFull bool
	userFull    bool
}

func (s *Session) pressure(cost int) (p pressure) {
	limits := &s.hub.limits
	backlog := limits.Backlog
	if s.account.throttled.Load() {
		backlog = limits.FairShare
	}
	s.mutex.Lock()
	if s.readAlarm != nil && backlog == limits.Backlog {
		backlog = limits.Unsent / 2 // Its pings must be read while its entries wait for the user's rate.
	}
	held := s.unanswered + s.queuedBytes()
	p.ended = s.ended
	p.sessionFull = s.unsent > backlog || s.unanswered > 0 && s.unanswered+cost > limits.Unanswered
	s.mutex.Unlock()
	p.small = held+cost <= limits.FairShare
	p.userFull = !p.small && s.account.crowded()
	if p.sessionFull || p.userFull {
		s.heldAt.Store(int64(clock()))
	}
	return p
}

// wasHeld reports whether the session's requests may lately have waited in its socket.
func (s *Session) wasHeld(now time.Duration) bool {
	const lately = time.Second
	at := time.Duration(s.heldAt.Load())
	return at != 0 && now-at < lately
}

// queuedBytes is at least what the session has in the inbox, besides what is counted as unanswered.
func (s *Session) queuedBytes() int {
	if s.queued > 0 && !s.account.lane.Holds(s.ticket) {
		s.queued = 0
	}
	return s.queued
}

// Submit gives messages to the replica, which takes them over. The first of a session must be a wire.Hello. It never
// waits, and reports false if the session has ended.
func (s *Session) Submit(messages ...wire.Message) bool {
	defer s.own.handOverFor(s)
	return s.submit(&s.own, messages)
}

func (s *Session) submit(g *gatherer, messages []wire.Message) bool {
	messages = s.permitted(messages)
	defer clear(s.allowed) // It may be what messages now is.
	messages = s.checkAppends(messages)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ended {
		return false
	}
	now := clock()
	for _, message := range messages {
		if s.parting.hasBegun && s.turnAway(message) {
			continue
		}
		cost := Cost(message)
		if refusal := s.admit(message, cost); refusal != nil {
			s.enqueue(refusal)
			continue
		}
		isAwaited := s.expectReply(message, cost, now)
		if s.hasBegun && isBundled(message) {
			s.putEvents()
			g.add(s, message.(wire.Write), cost)
			continue
		}
		g.handOverFor(s)
		s.hasBegun = true
		event := queue.Weighed[replica.Event]{
			Item: replica.FromClient{Connection: s.connection, Message: message},
			Work: workOf(message),
		}
		if isAwaited {
			s.addUnanswered(cost)
		} else {
			event.Bytes = cost
		}
		s.events = append(s.events, event)
	}
	s.putEvents()
	return true
}

func (s *Session) putEvents() {
	if len(s.events) == 0 {
		return
	}
	s.queued = s.queuedBytes()
	for _, event := range s.events {
		s.queued += event.Bytes
	}
	s.ticket = s.account.lane.Put(s.events...)
	clear(s.events)
	s.events = s.events[:0]
}

// maxExpansion bounds the work of checking what is submitted at once. One append is bounded by its own limits, but a Kafka
// produce has thousands, and each can expand 25,000 times. Stock producers put at most 100 MB in one, before compression.
const maxExpansion = 128 << 20

// checkAppends returns the messages without the compressed appends beyond maxExpansion. Those are refused as busy, so
// that the client sends them again.
func (s *Session) checkAppends(messages []wire.Message) []wire.Message {
	kept, expansion := messages[:0], 0
	for _, message := range messages {
		request, isAppend := message.(*wire.AppendRequest)
		compressed := isAppend && slices.ContainsFunc(request.Batches, func(part wire.StreamBatch) bool { return part.Batch.Compressed() })
		if compressed && expansion > maxExpansion {
			s.refuse(&wire.Result{ID: request.ID, Code: wire.Busy, Detail: fmt.Sprintf(
				"the batches before this one in its request expand to over %d MiB: send it again", maxExpansion>>20)})
			continue
		}
		if isAppend {
			s.check(request)
		}
		if compressed {
			expansion += expansionOf(request)
		}
		kept = append(kept, message)
	}
	return kept
}

// expansionOf is about what a compressed append took to check, in bytes.
func expansionOf(request *wire.AppendRequest) int {
	const recordCost = 32
	if request.Check() != nil {
		return wire.MaxEncodedAppendBytes // It may have got that far.
	}
	work := request.ExpandedBytes()
	for _, part := range request.Batches {
		work += recordCost * part.Batch.Count()
	}
	return work
}

// check reads every byte, which is better done here than on the replica's goroutine.
func (s *Session) check(request *wire.AppendRequest) {
	if s.hub.OnRelay {
		request.DecompressIfCostly()
	}
	if refusal := request.Check(); refusal != nil {
		s.countRefusal(request, refusal)
		request.DropContents() // The replica needs only the verdict.
	}
}

// admit returns the refusal of a request that is too large or over a quota. Otherwise it counts the open reads.
func (s *Session) admit(message wire.Message, cost int) *wire.Result {
	switch request := message.(type) {
	case *wire.AppendRequest, *wire.AuditRequest: // Check has bounded the one, and the other is the node's own.
	case *wire.GroupRequest:
		return refuseOver(wire.MaxWriteBytes, request.ID, cost)
	case *wire.TxnRequest:
		return refuseOver(wire.MaxGroupBytes, request.ID, cost)
	case *wire.UsersRequest:
		return refuseOver(wire.MaxGroupBytes, request.ID, cost)
	case *wire.CursorRequest:
		return refuseOver(wire.MaxMoves*wire.MaxSmallWriteBytes, request.ID, cost)
	case wire.Write:
		return refuseOver(wire.MaxSmallWriteBytes, request.Routing().ID, cost)
	case *wire.ReadRequest:
		return s.openRead(request)
	case *wire.Credit:
		request.Bytes = s.passCredit(request.ID, request.Bytes)
	case *wire.Cancel:
		if s.limitsReads() {
			s.dropHeld(request.ID)
		}
		s.closeRead(request.ID)
	}
	return nil
}

func refuseOver(limit int, id wire.RequestID, cost int) *wire.Result {
	if cost <= limit {
		return nil
	}
	detail := fmt.Sprintf("the request has about %d bytes, and the limit for its kind is %d", cost, limit)
	return &wire.Result{ID: id, Code: wire.TooLarge, Detail: detail}
}

func (s *Session) openRead(request *wire.ReadRequest) *wire.Result {
	if s.reads[request.ID] > 0 {
		return &wire.Result{ID: request.ID, Code: wire.Invalid, Detail: "a read with this request ID is open"}
	}
	counted := readsOf(request)
	if refusal := s.account.openRead(request.ID, counted); refusal != nil {
		return refusal
	}
	if s.reads == nil {
		s.reads = make(map[wire.RequestID]int)
	}
	s.reads[request.ID] = counted
	s.pace(request)
	return nil
}

// closeRead reports whether the read was open.
func (s *Session) closeRead(id wire.RequestID) bool {
	counted := s.reads[id]
	if counted > 0 {
		delete(s.reads, id)
		delete(s.paced, id)
		s.account.reads.Add(-int64(counted))
	}
	return counted > 0
}

// expectReply reports whether a request is sure to be answered, and so is to be charged until it is.
func (s *Session) expectReply(message wire.Message, cost int, now time.Duration) bool {
	request := pending{size: cost}
	switch message := message.(type) {
	case *wire.EndRequest:
		request.id = message.ID
	case *wire.CatalogRequest:
		request.id = message.ID
	case wire.Write:
		request.id = message.Routing().ID
		if appended, isAppend := message.(*wire.AppendRequest); isAppend {
			request.since, request.topic = now, s.countRequest(appended)
		}
	default:
		return false
	}
	s.pending.add(request)
	return true
}

// settle frees what a reply's request was charged.
func (s *Session) settle(reply wire.Message, now time.Duration) {
	switch reply := reply.(type) {
	case *wire.Result:
		if s.finishRead(reply.ID) {
			return
		}
		request := s.pending.settle(reply.ID)
		s.addUnanswered(-request.size)
		if request.since != 0 {
			var tally Tally
			tally.count(request, reply, now)
			s.hub.addToTally(&tally)
		}
	case *wire.End, *wire.Catalog:
		s.addUnanswered(-s.pending.settle(wire.ReplyID(reply)).size)
	case *wire.Entries:
		if reply.Done() {
			s.finishRead(reply.ID)
		}
	}
}

// finishRead frees the quota of a read that has had its last reply. It also cancels the read, or a client could have
// the quota freed by the reply to another request with the same ID, and keep the read open.
func (s *Session) finishRead(id wire.RequestID) bool {
	open := s.closeRead(id)
	if open {
		s.tell(replica.FromClient{Connection: s.connection, Message: &wire.Cancel{ID: id}})
	}
	return open
}

// tell puts one of the session's own events in the inbox.
func (s *Session) tell(event replica.Event) {
	s.account.lane.Put(queue.Weighed[replica.Event]{Item: event, Bytes: overheadBytes, Work: 1})
}

func (s *Session) addUnanswered(bytes int) {
	s.unanswered += bytes
	s.account.addUnanswered(bytes)
}
