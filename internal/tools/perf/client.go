package perf

import (
	"slices"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/tools/perf/hardware"
)

// client drives a caller on a load machine, as package client does with real sockets.
type client struct {
	run     *run
	machine *hardware.Machine
	caller  *caller.Caller
	alarm   *alarm
	links   []*link

	flushing   bool
	flushAgain bool
	deferred   int // Calls that are yet to be given to the caller.
}

// handler is the Tag of every call.
type handler interface {
	deliver(*wire.Entries)
	finish(*caller.Outcome)
}

// callbacks is a handler made of functions.
type callbacks struct {
	onEntries func(*wire.Entries)
	onDone    func(*caller.Outcome)
}

func (c callbacks) deliver(entries *wire.Entries)  { c.onEntries(entries) }
func (c callbacks) finish(outcome *caller.Outcome) { c.onDone(outcome) }

// link is the client's end of a connection. Its streams are nil if the dial is going to fail.
type link struct {
	client  *client
	id      caller.Link
	out, in *hardware.Stream
	closed  bool
}

// newClient makes a client on the next load machine. It knows the address of every voter and relay.
func (r *run) newClient(readAheadBytes int) *client {
	c := &client{run: r, machine: r.loadMachines[r.clientsMade%len(r.loadMachines)]}
	r.clientsMade++
	// Producers bound their own unanswered bytes.
	config := caller.Config{Seeds: slices.Clone(r.addrs), BufferBytes: 1 << 30, WindowBytes: readAheadBytes, Witness: true}
	config.Zone = r.zoneOf(c.machine)
	c.caller = caller.New(config, [2]uint64{r.random.Uint64(), r.random.Uint64()})
	c.alarm = r.newAlarm(c.flush)
	return c
}

func (c *client) submit(call *caller.Call) {
	// Using the caller during a flush would end the life of the effects that are being carried out. And a call must not
	// overtake one that was put off for that reason.
	if c.flushing || c.deferred > 0 {
		c.deferred++
		c.run.clock.After(0, func() {
			c.deferred--
			c.submitNow(call)
		})
		return
	}
	c.submitNow(call)
}

func (c *client) submitNow(call *caller.Call) {
	c.caller.Submit(c.run.now(), call)
	c.flush()
}

// ask makes a call that has one answer.
func (c *client) ask(request wire.Message, done func(*caller.Outcome)) {
	c.submit(&caller.Call{Request: request, Timeout: patience, Tag: callbacks{onDone: done}})
}

// consumed gives a read the credit for bytes that its reader has taken.
func (c *client) consumed(call *caller.Call, bytes int) {
	if call.Outcome.Verdict == caller.Pending && c.caller.Consumed(call, bytes) {
		c.flush()
	}
}

// close ends all of the client's calls.
func (c *client) close() {
	if c.flushing {
		c.run.clock.After(0, c.close)
		return
	}
	c.caller.Shutdown(c.run.now())
	c.flush()
}

func (c *client) flush() {
	c.flushAgain = true
	if c.flushing {
		return
	}
	c.flushing = true
	for c.flushAgain {
		c.flushAgain = false
		c.carryOut(c.caller.Flush(c.run.now()))
	}
	c.flushing = false
}

func (c *client) carryOut(effects *caller.Effects) {
	c.alarm.set(effects.WakeAt)
	for _, dial := range effects.Dials {
		c.dial(dial)
	}
	for _, send := range effects.Sends {
		if l := c.find(send.Link); l != nil && l.out != nil {
			l.out.Write(send.Message)
		}
	}
	for _, id := range effects.Closes {
		if l := c.find(id); l != nil {
			l.drop()
		}
	}
	for _, l := range c.links {
		if l.out != nil {
			l.out.Flush()
		}
	}
	for _, delivery := range effects.Deliveries {
		delivery.Call.Tag.(handler).deliver(delivery.Entries)
	}
	for _, call := range effects.Done {
		call.Tag.(handler).finish(&call.Outcome)
	}
}

func (c *client) find(id caller.Link) *link {
	for _, l := range c.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

func (c *client) dial(dial caller.Dial) {
	l := &link{client: c, id: dial.Link}
	c.links = append(c.links, l)
	target := c.run.nodeByAddr[dial.Addr]
	if server := target.serving(); server != nil {
		l.out, l.in = server.accept(c.machine, l)
		return
	}
	const dialTimeout = 10 * time.Second
	failsAfter := c.run.network.RoundTrip(c.machine, target.machine)
	if target.machine.Isolated() {
		failsAfter = dialTimeout
	}
	c.run.clock.After(failsAfter, l.Closed)
}

// drop closes the connection, with whatever is unsent.
func (l *link) drop() {
	c := l.client
	l.closed = true
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	if l.out != nil {
		l.in.Break()
		l.out.Abort()
	}
}

func (l *link) Admits(int) bool { return true }

func (l *link) Receive(message wire.Message, _ int) {
	l.client.caller.Received(l.client.run.now(), l.id, message)
}

func (l *link) SegmentDone() {
	l.client.caller.Receiving(l.client.run.now(), l.id)
	l.client.flush()
}

func (l *link) Closed() {
	if l.closed {
		return
	}
	l.drop()
	l.client.caller.Closed(l.client.run.now(), l.id, "the connection broke")
	l.client.flush()
}
