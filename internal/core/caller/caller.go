package caller

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Config is what a user decides about a client. Only Seeds is required.
type Config struct {
	Seeds       []string       // Addresses of some replicas. The rest are learned.
	Cluster     wire.ClusterID // The only cluster to accept. Zero accepts the first live one met, and then no other.
	Founding    wire.Founding  // The same for the logs that were founded under that ID.
	ClientID    string         // Empty asks the log for one, and for another if that one is spent.
	Keep        int            // The least number of latest results that the log should remember.
	BufferBytes int            // Appends that may be unsettled at once: see HasRoom.
	FlightBytes int            // Appends that may be in flight however slow the answers are: see window.go.
	WindowBytes int            // Entries that one read may have asked for and not consumed. Zero follows the path.
	StripeRate  int            // Bytes a second beyond which a read is spread over more nodes: see striping.go.

	// Zone is where the client stands, if it knows. It then prefers the nodes there.
	Zone string

	// OnlySeed keeps to the only seed, and learns no other address. It is for a door on that node.
	// Only the HTTP door sets it, since any other client must fail over. See journal/decisions/clients/http-door.md, which calls it Tethered.
	OnlySeed bool
	// Unnumbered sends appends without a client ID. One that is in doubt cannot be sent again, and ends as Unknown.
	// That is why it is off, but for an HTTP request that names no client. It saves asking for an ID, which was not measured.
	// See journal/decisions/clients/http-door.md.
	Unnumbered bool
	// Witness keeps the latest proof of a commit that the client was told of, and shows it in every ping. Replicas that lack
	// that commit then do not resume. Those that already have turn the client away, so a door does not set this.
	// The Go client does: of 4,014 simulated plans with a rollback, 29 lost entries without it and none with it. See
	// journal/decisions/recovery/witnesses.md.
	Witness bool
	// LendsEntries says that the driver keeps nothing of a Delivery after its next call, so the memory can be used again.
	// It is off because it corrupts what any other driver keeps. The Go client sets it. Its gain was not measured apart. See
	// journal/decisions/clients/cheap-clients.md.
	LendsEntries bool
	// DatesRequests numbers requests by the clock. A machine that is reverted with its memory keeps its connections, and would
	// otherwise take the reply to a request that it has forgotten for the reply to its next.
	// The Go client sets it, as must any driver whose requests cross a network. The simulator reverts no client, and leaves
	// it off. It costs about four bytes a request, and has no gain to measure. See journal/bugs/kafka/L58-a-reverted-client.md.
	DatesRequests bool
	// OthersDial, unless it is nil, reports whether many of the driver's other clients are dialling an address: see visitAtLeisure.
	OthersDial func(addr string) bool
	// HandshakesWaiting, unless it is nil, is how many of the driver's dials are waiting for a processor: see handshakes.go.
	HandshakesWaiting func() int
}

// The defaults for a Config.
const (
	DefaultBufferBytes = 16 << 20
	DefaultFlightBytes = 8 << 10
	DefaultWindowBytes = 8 << 20
	// MaxWindowBytes is as far as a read's window grows by itself, on a path with a long round trip.
	MaxWindowBytes = 64 << 20
)

// Link names a connection. The caller numbers them from 1 and never reuses a number.
type Link uint64

// Effects is what the caller wants done, field by field in this order. It is valid until the caller is next used.
type Effects struct {
	Dials      []Dial
	Sends      []Send // May be for a link that is still being dialled: the driver queues those.
	Closes     []Link // Drop these at once, with whatever is unsent. No Closed is needed.
	Deliveries []Delivery
	Done       []*Call
	WakeAt     time.Duration // When to call Flush again if nothing else happens first, or Never.
}

// Dial asks for a connection. Success needs no report, and failure is reported with Closed.
type Dial struct {
	Link Link
	Addr string
}

// Send is a message for a connection. It shares memory with the call, so it must be encoded and not handed over.
type Send struct {
	Link    Link
	Message wire.Message
}

// Delivery is the next part of a read, which Unpack turns into entries. It may hold none. The driver reports
// len(Entries.Data) to Consumed once the user has taken them.
type Delivery struct {
	Call    *Call
	Entries *wire.Entries
}

// Caller is one client's state. Only one thread at a time may use it.
type Caller struct {
	config Config
	random *rand.Rand
	salt   uint64 // Gives this client its own order of nodes for writes.
	clock

	effects Effects
	flushed bool // The driver has had the effects.
	stopped bool

	lastLink    Link
	lastRequest wire.RequestID
	nextExpiry  time.Duration // No write times out before this.

	binding          binding
	proof            wire.CommitProof       // See Config.Witness.
	peers            []*peer                // In this client's own order of preference.
	introduced       map[wire.NodeID]string // See Introduce.
	searchedAt       time.Duration
	handshakeWait    handshakeWait
	relaysSearchedAt time.Duration
	patientUntil     time.Duration // See trickle.go.
	wastedRoutes     int           // How many were given up while they trickled, in this spell of patience.

	writer  bool // It has had something to write, so it cares who leads.
	route   route
	appends appends
	errands []*Call // Writes other than appends.

	reading     readSide
	fixedWindow bool    // The user has chosen the size of reads' windows.
	queries     []*Call // Reads, and end and status requests.

	stripeBuffers stripeBuffers
}

// New makes a caller that has no connection yet. All of its randomness comes from the seed.
func New(config Config, seed [2]uint64) *Caller {
	assert.That(len(config.Seeds) > 0, "a client knows at least one address")
	config.BufferBytes = cmp.Or(config.BufferBytes, DefaultBufferBytes)
	config.FlightBytes = cmp.Or(config.FlightBytes, DefaultFlightBytes)
	config.StripeRate = cmp.Or(config.StripeRate, DefaultStripeRate)
	fixedWindow := config.WindowBytes != 0
	config.WindowBytes = cmp.Or(config.WindowBytes, DefaultWindowBytes)
	c := &Caller{config: config, random: rand.New(rand.NewPCG(seed[0], seed[1])), nextExpiry: Never, searchedAt: longAgo}
	c.appends.client, c.binding.final = config.ClientID, config.Cluster != 0
	c.binding.founding = config.Founding
	c.appends.clock, c.appends.config, c.appends.caller = &c.clock, &c.config, c
	c.route = route{clock: &c.clock, config: &c.config, caller: c, window: window{first: config.FlightBytes}}
	c.fixedWindow = fixedWindow
	c.patientUntil = longAgo
	c.reading = readSide{clock: &c.clock, config: &c.config, caller: c, lag: lagWatch{least: Never, formerLeast: Never}}
	c.salt = seed[0] ^ seed[1]<<1
	for _, addr := range config.Seeds {
		c.learn(0, addr)
	}
	return c
}

// Cluster is the history that this client is bound to, or zero before it has met one.
func (c *Caller) Cluster() wire.ClusterID { return c.config.Cluster }

// Submit starts a call. Every call appears in Effects.Done exactly once. Appends are saved in the order submitted.
func (c *Caller) Submit(now time.Duration, call *Call) {
	c.begin(now)
	c.restartClock(call)
	if c.stopped {
		c.fail(call, ShutDown, nil)
		return
	}
	switch call.Request.(type) {
	case *wire.AppendRequest:
		c.appends.submit(call)
	case wire.Write:
		c.errands = append(c.errands, call)
	default:
		call.query = &queryState{patience: replyWithin, window: c.config.WindowBytes}
		c.queries = append(c.queries, call)
		return
	}
	c.writer, c.nextExpiry = true, min(c.nextExpiry, call.deadline)
}

// Cancel ends a call now, if it has not ended.
func (c *Caller) Cancel(now time.Duration, call *Call) {
	c.begin(now)
	c.abort(call, Cancelled, nil)
}

// Shutdown ends every call and closes every connection. Later calls are refused.
func (c *Caller) Shutdown(now time.Duration) {
	c.begin(now)
	c.stopped = true
	c.abortAll(ShutDown, nil)
	for _, p := range c.peers {
		c.hangUp(p)
	}
}

// Received takes in a message from a replica. The caller may keep it, except that it has finished with an Entries, or a
// Result that is OK, once the next effects have been carried out.
func (c *Caller) Received(now time.Duration, link Link, message wire.Message) {
	c.Receiving(now, link)
	p := c.peerOn(link)
	if p == nil {
		return
	}
	switch message := message.(type) {
	case *wire.Welcome:
		c.welcomed(p, message)
	case *wire.Committed:
		c.proved(p, message.Proof)
	case *wire.Arriving:
		c.noteTrickle(p)
	case *wire.Pong:
		c.ponged(p, message)
	case *wire.Result:
		if message.ID == 0 {
			c.turnedAway(p, message)
		} else if !c.writeAnswered(p, message) {
			c.queryRefused(p, message)
		}
	case *wire.Entries:
		c.entriesArrived(p, message)
	case *wire.Seeking:
		c.seekingArrived(p, message.ID)
	case *wire.End:
		c.queryAnswered(p, message.ID, message)
	case *wire.Catalog:
		c.queryAnswered(p, message.ID, message)
	case *wire.Status:
		c.queryAnswered(p, message.ID, message)
	default:
		c.lose(p, "it sent a message that is not for clients")
	}
}

// Receiving says that part of a long message has arrived, so that a slow connection is not taken for a dead one.
func (c *Caller) Receiving(now time.Duration, link Link) {
	c.begin(now)
	if p := c.peerOn(link); p != nil {
		p.heardAt = now
	}
}

// Closed says that a dial failed or a connection broke. The reason is for people.
func (c *Caller) Closed(now time.Duration, link Link, reason string) {
	c.begin(now)
	if p := c.peerOn(link); p != nil {
		p.link = 0
		c.lose(p, reason)
	}
}

// Flush decides what to do about everything reported so far, and returns all effects since the last Flush.
func (c *Caller) Flush(now time.Duration) *Effects {
	c.begin(now)
	if now-lateAfter > c.wakeAt {
		c.excuseSilence(now - c.wakeAt)
	}
	c.wakeAt = Never
	if !c.stopped {
		c.expireWrites()
		c.dropSilentLinks()
		c.expireQueries()
		if c.bind() {
			c.flushWrites()
			c.flushQueries()
		}
		c.tendLinks()
	}
	c.flushed, c.effects.WakeAt = true, c.wakeAt
	return &c.effects
}

func (c *Caller) begin(now time.Duration) {
	c.now = now
	if c.flushed {
		c.flushed = false
		e := &c.effects
		e.Dials, e.Sends, e.Closes = emptied(e.Dials), emptied(e.Sends), emptied(e.Closes)
		e.Deliveries, e.Done = emptied(e.Deliveries), emptied(e.Done)
		c.stripeBuffers.reclaim()
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (c *Caller) newRequestID() wire.RequestID {
	c.lastRequest++
	if c.config.DatesRequests {
		c.lastRequest = max(c.lastRequest, wire.RequestID(c.now))
	}
	return c.lastRequest
}

func (c *Caller) send(p *peer, message wire.Message) {
	assert.That(p.link != 0, "a message is sent on an open link")
	c.effects.Sends = append(c.effects.Sends, Send{p.link, message})
}

func (c *Caller) restartClock(call *Call) {
	call.deadline = Never
	if call.Timeout != 0 && call.Timeout < Never-c.now {
		call.deadline = c.now + call.Timeout
	}
}

// abort ends a call that has had no final answer.
func (c *Caller) abort(call *Call, cause Cause, result *wire.Result) {
	if call.ended() {
		return
	}
	c.fail(call, cause, result)
	if call.query != nil {
		c.reading.stopStriping(call)
		c.withdraw(call)
	} else if _, isAppend := call.Request.(*wire.AppendRequest); isAppend && !call.write.inDoubt {
		c.appends.settle(call)
	}
}

func (c *Caller) abortAll(cause Cause, result *wire.Result) {
	if c.appends.opening != nil {
		c.appends.stopOpening()
	}
	for _, call := range slices.Concat(c.appends.queue.items(), c.errands, c.queries) {
		c.abort(call, cause, result)
	}
}

func (c *Caller) expireWrites() {
	if !c.due(c.nextExpiry) {
		return
	}
	next := Never
	for _, call := range slices.Concat(c.appends.queue.items(), c.errands) {
		if call.deadline <= c.now {
			c.abort(call, TimedOut, nil)
		} else if !call.ended() {
			next = min(next, call.deadline)
		}
	}
	c.nextExpiry = max(next, c.now+expiryGrain)
}
