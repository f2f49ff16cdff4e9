package broker

import (
	"slices"
	"time"

	"tideline/internal/wire"
)

// forwardPatience bounds the wait for a write that the link to a living leader has lost.
const forwardPatience = 3 * time.Second

// forwarding is the writes that the replica may have passed on to the leader. Those can be lost without a word, and
// every later response would wait behind them. So the conversation calls them unknown when a new leader appears.
type forwarding struct {
	awaited  []forwarded
	watching bool
	term     wire.Term // As of the last Pong.
}

type forwarded struct {
	id    wire.RequestID
	until time.Duration
}

// forward has the leader decide a write, wherever it is.
func (c *Conversation) forward(x *exchange, write wire.Write, within time.Duration, then func(*wire.Result)) {
	f, route := &c.forwarding, write.Routing()
	if !f.watching {
		f.watching = true
		c.tell(&wire.Ping{ID: c.nextID(), Watch: true})
	}
	route.Forward = true
	c.ask(x, write, &route.ID, func(reply wire.Message) { then(reply.(*wire.Result)) })
	f.awaited = append(f.awaited, forwarded{route.ID, c.now + within})
}

func (c *Conversation) noteLeader(pong *wire.Pong) {
	f := &c.forwarding
	if pong.ID == 0 && pong.Term > f.term {
		for i := range f.awaited {
			f.awaited[i].until = c.now
		}
	}
	f.term = pong.Term
}

// giveUpForwards answers those that are overdue.
func (c *Conversation) giveUpForwards() {
	f := &c.forwarding
	for i := 0; i < len(f.awaited); i++ { // An answer may add to them.
		if id := f.awaited[i].id; c.now >= f.awaited[i].until {
			c.settle(id, &wire.Result{ID: id, Code: wire.Unknown, Detail: "it was passed on to a leader that did not answer"})
		}
	}
	f.awaited = slices.DeleteFunc(f.awaited, func(write forwarded) bool { return c.questions[write.id].exchange == nil })
}

func (f *forwarding) wakeAt() time.Duration {
	at := Never
	for _, write := range f.awaited {
		at = min(at, write.until)
	}
	return at
}
