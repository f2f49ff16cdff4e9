package traffic

import (
	"slices"
	"strconv"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/network"
	"tideline/internal/sim/place"
	"tideline/internal/sim/timeline"
)

// client drives a caller, as package client does with real sockets.
type client struct {
	*Traffic
	name    string
	user    string // Empty for the anonymous user.
	zone    place.Place
	window  int  // In bytes, for each read.
	flight  int  // In bytes, for the first flight of appends.
	buffer  int  // In bytes, for appends that are not settled. 0 is the default.
	resumes bool // Its caller numbers appends under a named ID.
	random  *chance.Stream
	alarm   *timeline.Alarm

	moreSeeds  place.Set // Besides the replicas.
	appendedTo string    // The address that it last sent an append to.

	caller  *caller.Caller
	links   []*link
	errands []errand
	tries
}

// errand is a call that needs a ticket, and has not ended.
type errand struct {
	call *caller.Call
	*ledger.Errand
}

// handlers is a call's Tag.
type handlers struct {
	done    func(*caller.Outcome)
	deliver func(*wire.Entries)
}

type link struct {
	client     *client
	number     caller.Link
	addr       string
	connection *network.Connection
}

func (t *Traffic) newClient(kind string, number int) *client {
	c := &client{
		Traffic: t, name: kind + "-" + strconv.Itoa(number), zone: place.East + place.Place(number%2),
		random: chance.New(t.Seed, kind, number),
		window: t.mix.ReadWindowBytes, flight: min(t.mix.ReadWindowBytes, caller.DefaultFlightBytes),
	}
	c.alarm = t.Timeline.NewAlarm(c.flush)
	return c
}

// restart replaces the caller with a fresh one, as if its process had died. No call of the old one ever ends.
func (c *client) restart(clientID string) {
	for _, l := range c.links {
		stream := &l.connection.ToServer
		chance.Pick(c.random, stream.Close, stream.Abort, stream.Vanish)()
	}
	config := caller.Config{ClientID: clientID, WindowBytes: c.window, FlightBytes: c.flight, BufferBytes: c.buffer}
	config.Witness = c.mix.Witnesses
	if c.mix.StripedReads {
		config.StripeRate = c.window // So a read is striped as soon as it has had a quarter of its window at once.
	}
	for machine := range (c.Machines | c.moreSeeds).All() {
		config.Seeds = append(config.Seeds, machine.Addr())
	}
	c.tries = newTries()
	for _, e := range c.errands {
		e.End(false, false)
	}
	c.errands = nil
	c.caller, c.links = caller.New(config, [2]uint64{c.random.Uint64(), c.random.Uint64()}), nil
	c.caller.Introduce(wire.FirstEdge, place.Edge.Addr()) // The Go client finds that out for a call that names it.
}

func (c *client) submit(call *caller.Call, on handlers) {
	call.Tag = on
	if wire.TicketOf(call.Request) != nil {
		c.errands = append(c.errands, errand{call, ledger.BeginErrand(c.Ledger, call.Request.(wire.Write))})
	}
	c.caller.Submit(c.now(), call)
	c.flushSoon()
}

func (c *client) flushSoon() { c.alarm.Set(c.now()) }

func (c *client) flush() {
	running := c.caller
	effects := running.Flush(c.now())
	c.alarm.Set(effects.WakeAt)
	c.noteErrands()
	for _, dial := range effects.Dials {
		l := &link{client: c, number: dial.Link, addr: dial.Addr}
		l.connection, c.links = c.Network.Dial(c.zone, place.OfAddr(dial.Addr), l), append(c.links, l)
	}
	for _, send := range effects.Sends {
		if at := c.find(send.Link); at >= 0 {
			c.noteSent(send.Message)
			c.noteMove(c.links[at].addr, send.Message)
			c.links[at].connection.ToServer.Send(c.asUser(send.Message))
		}
	}
	for _, number := range effects.Closes {
		if at := c.find(number); at >= 0 {
			stream := &c.links[at].connection.ToServer
			chance.Pick(c.random, stream.Close, stream.Close, stream.Abort)()
			c.links = slices.Delete(c.links, at, at+1)
		}
	}
	// A handler may use the caller, which ends the life of its effects.
	deliveries, done := slices.Clone(effects.Deliveries), slices.Clone(effects.Done)
	for _, delivery := range deliveries {
		delivery.Call.Tag.(handlers).deliver(delivery.Entries)
	}
	for _, call := range done {
		if c.caller == running {
			call.Tag.(handlers).done(&call.Outcome)
		}
	}
}

func (c *client) noteErrands() {
	c.errands = slices.DeleteFunc(c.errands, func(e errand) bool {
		verdict := e.call.Outcome.Verdict
		if e.Holds(e.call.Ticket().TicketID); verdict != caller.Pending {
			e.End(verdict == caller.Succeeded, verdict == caller.Refused)
			c.mayRepeatLate(e.call)
		}
		return verdict != caller.Pending
	})
}

// asUser does to a message what a door's session would.
func (c *client) asUser(message wire.Message) wire.Message {
	if c.user == "" {
		return message
	}
	return access.Own(c.user, message)
}

func (c *client) noteMove(addr string, message wire.Message) {
	if _, isAppend := message.(*wire.AppendRequest); !isAppend {
		return
	}
	if c.appendedTo != "" && c.appendedTo != addr {
		c.Moves++
	}
	c.appendedTo = addr
}

func (c *client) find(number caller.Link) int {
	return slices.IndexFunc(c.links, func(l *link) bool { return l.number == number })
}

// timeout is sometimes short enough to give up on a request that is still on its way.
func (c *client) timeout() time.Duration {
	return chance.Scale(c.random, 20*time.Millisecond, 10*time.Second)
}

func (l *link) Receive(message wire.Message) {
	l.client.noteReceived(message)
	l.client.caller.Received(l.client.now(), l.number, message)
	l.client.flush()
}

func (l *link) Closed() {
	c := l.client
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	c.caller.Closed(c.now(), l.number, "the connection broke")
	c.flush()
}
