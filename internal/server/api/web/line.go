package web

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/base/assert"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
	"tideline/internal/server/traffic"
)

// windowBytes is how far a read may run ahead of its client.
const windowBytes = 256 << 10

// line is a session whose replies arrive on a channel, so that they can be awaited along with a timer.
type line struct {
	session *session.Session
	replies chan []wire.Message // Closed when the session has ended.
	hangUp  context.CancelFunc
}

// open is the only way from a request to the replica.
func (v *visit) open() *line {
	ctx, cancel := context.WithCancel(v.ctx)
	l := &line{replies: make(chan []wire.Message), hangUp: cancel}
	if v.probe {
		l.session = v.Hub.OpenInternal("health")
	} else {
		l.session = v.Hub.Open(v.user, traffic.HTTP, v.interruptPush)
		l.session.SetAddress(v.request.RemoteAddr)
	}
	context.AfterFunc(ctx, func() { l.session.End(nil) })
	go func() {
		defer close(l.replies)
		for replies := l.session.Receive(nil); len(replies) > 0; replies = l.session.Receive(nil) {
			// The nil is taken only when the request is done with the replies. Until then they count toward the hub's
			// limits, which is what bounds the memory of clients that have stopped reading.
			for _, next := range [...][]wire.Message{replies, nil} {
				select {
				case l.replies <- next:
				case <-ctx.Done():
					return
				}
			}
		}
	}()
	return l
}

// submit sends a copy, because the replica takes a message over and a later try needs the original. It reports false, having sent
// nothing and ended the session, if a write finds no room in time. It also does if the session had ended.
func (l *line) submit(message wire.Message, patience time.Duration) bool {
	encoded := wire.Encode(nil, message)
	copied, err := wire.Decode(encoded)
	assert.That(err == nil, "a request that has passed its checks can be encoded")
	// Only writes wait for room. A read's next message could be waiting for the very replies that it has in hand.
	if _, isWrite := copied.(wire.Write); isWrite {
		defer time.AfterFunc(patience, l.hangUp).Stop()
		if !l.session.Wait(len(encoded)) {
			return false
		}
		return l.session.Submit(copied)
	}
	l.session.Submit(copied)
	return true
}

func (l *line) close() {
	if l != nil {
		l.hangUp()
		l.session.Close()
	}
}

// ask puts one question to this replica, once. It is for what describes the replica rather than the log.
func ask[Reply wire.Message](v *visit, request wire.Message) (none Reply, err error) {
	if v.mistake != nil {
		return none, v.understood()
	}
	if v.expected.Founding.Contradicts(v.stated.Founding) {
		return none, refuse(wire.WrongCluster, "the client knows log %v, but this is log %v", v.expected, v.stated)
	}
	l := v.open()
	defer l.close()
	defer time.AfterFunc(v.timeout, l.hangUp).Stop()
	l.submit(&wire.Hello{Version: wire.ProtocolVersion, Cluster: v.expected.Cluster}, v.timeout)
	l.submit(request, v.timeout)
	for replies := range l.replies {
		for _, reply := range replies {
			switch reply := reply.(type) {
			case Reply:
				return reply, nil
			case *wire.Result:
				return none, refusalOf(reply)
			}
		}
	}
	return none, refuse(wire.Unavailable, "the replica has not answered for %v", v.timeout)
}

// exchange drives a caller through one call. An error from either function ends it.
type exchange struct {
	caller.Config
	caller.Call
	entries func(*wire.Entries) error // For a read.
	onPong  func(*wire.Pong) error    // Optional. While a read is open it is called at least every few seconds.
	onSent  func()                    // Optional, for a write.

	user   *security.User
	caller *caller.Caller
	began  time.Time
	link   caller.Link
	line   *line
}

func (e *exchange) now() time.Duration { return time.Since(e.began) }

// carry returns nil once the call has succeeded.
func (v *visit) carry(e *exchange) error { return v.carryWithin(v.ctx, e) }

func (v *visit) carryWithin(ctx context.Context, e *exchange) error {
	if err := v.understood(); err != nil {
		return err
	}
	if err := v.awaitRate(e.Request); err != nil {
		return err
	}
	if v.user.HasExpired() {
		return v.challenge("the token expired before this request could be carried out")
	}
	e.Seeds, e.OnlySeed, e.Cluster, e.WindowBytes = []string{"this replica"}, true, v.expected.Cluster, windowBytes
	e.Founding = v.expected.Founding
	e.Node, e.Timeout, e.user = v.Node, v.timeLeft(), v.user
	e.caller, e.began = caller.New(e.Config, [2]uint64{rand.Uint64(), rand.Uint64()}), time.Now()
	e.caller.Submit(0, &e.Call)
	defer func() {
		e.line.close()
		v.session = nil
	}()
	alarm := time.NewTimer(caller.Never)
	defer alarm.Stop()
	for {
		v.stateIdentity()
		effects := e.caller.Flush(e.now())
		wakeAt := effects.WakeAt
		unsent := e.connect(v, effects)
		for _, delivery := range effects.Deliveries {
			if err := e.entries(delivery.Entries); err != nil {
				return err
			}
			if e.caller.Consumed(&e.Call, len(delivery.Entries.Data)) {
				wakeAt = 0
			}
		}
		if slices.Contains(effects.Closes, e.link) { // Only now, since the deliveries were charged to the session.
			e.line.close()
			e.line = nil
		}
		if len(effects.Done) > 0 {
			return failureOf(&e.Outcome)
		}
		for _, id := range unsent {
			refusal := wire.Result{Code: wire.Busy, Detail: "this user's earlier requests take all of its room at this node"}
			if v.user.Changed() {
				refusal = access.AccountChanged
			}
			refusal.ID = id
			e.caller.Received(e.now(), e.link, &refusal)
			wakeAt = 0
		}
		alarm.Reset(wakeAt - e.now())
		if err := e.await(ctx, alarm.C); err != nil {
			return err
		}
	}
}

// awaitRate comes before an append's first try, so that one which waits too long is refused, and not left unknown.
func (v *visit) awaitRate(request wire.Message) error {
	appending, isAppend := request.(*wire.AppendRequest)
	if !isAppend || v.user.AppendRate() == 0 {
		return nil
	}
	l := v.open()
	defer l.close()
	defer time.AfterFunc(v.timeLeft(), l.hangUp).Stop()
	if !l.session.AwaitAppendRate(wire.EstimateSize(&appending.Append), nil) {
		return refuse(wire.Busy, "user %q may append only %d bytes a second here", v.user.Name, v.user.AppendRate())
	}
	return nil
}

// connect returns the writes that it could not send.
func (e *exchange) connect(v *visit, effects *caller.Effects) (unsent []wire.RequestID) {
	for _, dial := range effects.Dials {
		e.line.close()
		e.link, e.line = dial.Link, v.open()
		v.session = e.line.session
	}
	for _, send := range effects.Sends {
		if send.Link == e.link && e.line != nil && !e.line.submit(send.Message, e.Timeout-e.now()) {
			unsent = append(unsent, send.Message.(wire.Write).Routing().ID)
		}
		if _, isWrite := send.Message.(wire.Write); isWrite && e.onSent != nil {
			e.onSent()
		}
	}
	return unsent
}

// await tells the caller of the next thing that happens.
func (e *exchange) await(ctx context.Context, alarm <-chan time.Time) error {
	var incoming chan []wire.Message
	if e.line != nil {
		incoming = e.line.replies
	}
	select {
	case <-alarm:
	case <-ctx.Done():
		e.caller.Cancel(e.now(), &e.Call)
	case replies, open := <-incoming:
		if !open {
			e.line.close()
			e.line = nil
			e.caller.Closed(e.now(), e.link, "its session ended")
		}
		for _, reply := range replies {
			e.caller.Received(e.now(), e.link, reply)
			if pong, ok := reply.(*wire.Pong); ok && e.onPong != nil {
				if err := e.onPong(pong); err != nil {
					return err
				}
			}
		}
		if e.user.Changed() && (!open || slices.ContainsFunc(replies, endsSession)) {
			e.caller.Cancel(e.now(), &e.Call) // Every new session of this request would end at once.
		}
	}
	return nil
}

func endsSession(reply wire.Message) bool {
	result, isResult := reply.(*wire.Result)
	return isResult && result.ID == 0
}
