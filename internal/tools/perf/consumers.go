package perf

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf/hardware"
)

// As in package bench: a reader that stalls or is capped has a small window, and a reader has only so many linearizable
// reads at once that fetch its backlog.
const (
	slowReaderWindowBytes = 256 << 10
	mostFetching          = 4
)

// consumerGroup is one [[consumers]] table at work.
type consumerGroup struct {
	*workload.Consumers
	name                     string
	consumers                []*consumer
	deliveries, linearizable score.Series
	catchUps                 score.Series
}

// consumer is one reader that follows the log.
type consumer struct {
	*client
	group   *consumerGroup
	name    string
	streams []string
	random  *rand.Rand
	phase   time.Duration // Of its stalls.

	call      caller.Call
	read      *audit.Read // Nil until it has opened.
	inbox     hardware.Queue[*wire.Entries]
	skipped   uint64 // How many entries of its streams came before its start.
	owed      uint64 // How many it must have had by the end, once that is known.
	owedKnown bool
	end       wire.Index // Where the log ended then.
	servedAt  time.Duration
	allowedAt time.Duration // When max_mb_s lets it take more.

	fetched  wire.Index // Where its latest linearizable read ended.
	fetching int        // How many have yet to.
}

func (r *run) newConsumerGroup(number int, spec *workload.Consumers) *consumerGroup {
	g := &consumerGroup{Consumers: spec, name: fmt.Sprintf("consumers %d", number)}
	weights := r.traffic
	if !spec.PicksBusy() {
		weights = workload.ZipfWeights(len(r.streams), 0)
	}
	window := 0
	if spec.Dawdles() {
		window = slowReaderWindowBytes
	}
	for i := range spec.Count {
		c := &consumer{group: g, name: fmt.Sprintf("consumer %d.%d", number, i+1), random: r.newRandom()}
		c.client = r.newClient(window)
		for _, stream := range weights.DrawDistinct(c.random, spec.StreamCount()) {
			c.streams = append(c.streams, r.streams[stream])
		}
		if spec.Stall != nil {
			c.phase = time.Duration(c.random.Float64() * float64(spec.Stall.Every.Duration()))
		}
		g.consumers = append(g.consumers, c)
	}
	return g
}

// sightEnd asks, linearizably, where the log ends and how many entries the streams have. It asks until it is answered.
func (c *client) sightEnd(name string, streams []string, done func(end wire.Index, matching uint64)) {
	r := c.run
	began := r.now()
	c.ask(&wire.EndRequest{Streams: streams, Linearizable: true}, func(outcome *caller.Outcome) {
		if outcome.Cause == caller.ShutDown {
			return
		}
		if outcome.Verdict != caller.Succeeded {
			r.clock.After(time.Second, func() { c.sightEnd(name, streams, done) })
			return
		}
		reply := outcome.Reply.(*wire.End)
		r.history.Saw(audit.Sighting{
			Client: name, Span: audit.Span{From: began, Until: r.now()}, Linearizable: true,
			End: reply.Index, Streams: streams, Offsets: reply.Offsets,
		})
		var matching uint64
		for _, offset := range reply.Offsets {
			matching += uint64(offset)
		}
		if len(streams) == 0 {
			matching = uint64(reply.Index)
		}
		done(reply.Index, matching)
	})
}

// open starts the read at a known index, so that the audit can tell if it misses its very first entries.
func (c *consumer) open(opened func()) {
	if c.group.Replays() {
		c.follow(0)
		c.timeCatchUp(c.run.now())
		opened()
		return
	}
	c.sightEnd(c.name, c.streams, func(end wire.Index, matching uint64) {
		c.skipped = matching
		c.follow(end)
		opened()
	})
}

// timeCatchUp measures how long a replay takes to come level, as package bench does: until it gets to where the log ended
// within levelWithin of asking.
func (c *consumer) timeCatchUp(began time.Duration) {
	const levelWithin, lookEvery = 200 * time.Millisecond, 20 * time.Millisecond
	r := c.run
	askedAt := r.now()
	c.sightEnd(c.name, c.streams, func(_ wire.Index, matching uint64) {
		var look func()
		look = func() {
			reached := c.read.Seen.Count >= matching
			over := r.measured.Until != 0 && r.now() >= r.measured.Until
			switch {
			case over || reached && r.now()-askedAt <= levelWithin:
				due := max(began, r.measured.From)
				c.group.catchUps.Add(score.Sample{Due: due, Done: max(r.now(), due), Count: 1, Failed: over})
			case reached:
				c.timeCatchUp(began)
			default:
				r.clock.After(lookEvery, look)
			}
		}
		look()
	})
}

func (c *consumer) follow(from wire.Index) {
	c.read = c.run.history.Read(c.name, c.streams, from)
	c.servedAt = c.run.now()
	request := &wire.ReadRequest{Streams: c.streams, Origin: wire.FromIndex, From: uint64(from), Until: wire.Forever}
	c.call = caller.Call{Request: request, Tag: c}
	c.submit(&c.call)
}

func (c *consumer) finish(outcome *caller.Outcome) {
	if outcome.Cause != caller.ShutDown {
		c.run.fail(fmt.Errorf("the read of %s ended: %s", c.name, outcome.Result.Detail))
	}
}

func (c *consumer) deliver(entries *wire.Entries) {
	if !c.group.Dawdles() {
		c.take(entries)
		return
	}
	own := *entries
	c.inbox.Push(&own)
	if c.inbox.Len() == 1 {
		c.takeWhenAllowed()
	}
}

// takeWhenAllowed has a stalling or capped reader take its next message as soon as it may.
func (c *consumer) takeWhenAllowed() {
	r := c.run
	c.allowedAt = max(c.allowedAt, r.now()) + hardware.Transfer(len((*c.inbox.Front()).Data), c.group.MaxMBPerS*1e6)
	at := c.allowedAt
	if c.group.Stall != nil {
		if stalled, left := c.group.Stall.Phase(at + c.phase); stalled {
			at += left
		}
	}
	r.clock.At(at, func() {
		if r.stopped {
			return
		}
		entries := c.inbox.Pop()
		if c.inbox.Len() > 0 {
			c.takeWhenAllowed()
		}
		c.take(entries)
	})
}

// take audits and times the entries of one message.
func (c *consumer) take(entries *wire.Entries) {
	r := c.run
	now := r.now()
	samples := r.samples[:0]
	r.unpack(entries, func(entry *audit.Entry) {
		_ = c.read.Deliver(entry) // The verdict repeats any complaint.
		if stamp, ok := audit.ReadStamp(r.history.Seed, &entry.Record); ok {
			samples = append(samples, score.Sample{Due: stamp.Due, Done: now, Idle: c.servedAt, Count: 1})
		}
		c.servedAt = now
	})
	c.read.Reach(entries.Next)
	if r.measuring() {
		c.group.deliveries.Add(samples...)
	}
	r.samples = samples
	c.consumed(&c.call, len(entries.Data))
}

// unpack visits the entries of a message. The visitor may not keep them.
func (r *run) unpack(entries *wire.Entries, visit func(*audit.Entry)) {
	var converted audit.Entry
	err := caller.Unpack(entries, func(entry caller.Entry) {
		converted = audit.Entry{Index: entry.Index, Stream: entry.Stream, Offset: entry.Offset, Record: entry.Record}
		visit(&converted)
	})
	if err != nil {
		r.fail(fmt.Errorf("a node sent damaged entries: %w", err))
	}
}

// begin starts what the reader does once the clock is running.
func (c *consumer) begin() {
	if c.group.Start == nil {
		c.readLinearizably()
		return
	}
	r := c.run
	r.clock.At(r.measured.From+c.group.Start.Duration(), func() { c.open(c.readLinearizably) })
}

func (c *consumer) readLinearizably() {
	if c.group.Linearizable > 0 {
		c.run.onArrivals(workload.Arrivals{PerSecond: c.group.Linearizable, Random: c.random}, c.readToEnd)
	}
}

// readToEnd is one linearizable read. For a live reader it fetches what the subscription has not yet given it.
func (c *consumer) readToEnd() {
	r := c.run
	began := r.now()
	c.fetching++
	r.unanswered++
	request := &wire.ReadRequest{Streams: c.streams, Origin: wire.FromEnd, Linearizable: true}
	from := audit.Anywhere
	if c.group.Live() && c.fetching <= mostFetching {
		from = max(c.read.Next, c.fetched)
		request.Origin = wire.FromIndex
		request.From = uint64(from)
	}
	read := r.history.Read(c.name, c.streams, from)
	call := &caller.Call{Request: request, Timeout: patience}
	call.Tag = callbacks{
		onEntries: func(entries *wire.Entries) {
			r.unpack(entries, func(entry *audit.Entry) { _ = read.Deliver(entry) })
			read.Reach(entries.Next)
			c.consumed(call, len(entries.Data))
		},
		onDone: func(outcome *caller.Outcome) {
			c.fetching--
			r.unanswered--
			complete := outcome.Verdict == caller.Succeeded
			c.group.linearizable.Add(score.Sample{Due: began, Done: r.now(), Count: 1, Failed: !complete})
			if complete {
				c.fetched = read.Next
				span := audit.Span{From: began, Until: r.now()}
				r.history.Saw(audit.Sighting{Client: c.name, Span: span, Linearizable: true, End: read.Next})
			}
		},
	}
	c.submit(call)
}

// learnWhatIsOwed asks how many entries a live reader must have had, once the producers have finished.
func (c *consumer) learnWhatIsOwed() {
	c.sightEnd(c.name, c.streams, func(end wire.Index, matching uint64) {
		c.end = end
		c.owed = matching - c.skipped
		c.owedKnown = true
	})
}

func (c *consumer) caughtUp() bool {
	return c.read != nil && c.owedKnown && c.read.Seen.Count >= c.owed
}

// settle counts the entries that a live reader was never given as infinitely slow.
func (c *consumer) settle() {
	r := c.run
	if c.caughtUp() {
		c.read.Reach(c.end)
		return
	}
	missing := int64(1)
	if c.read != nil && c.owedKnown {
		missing = int64(c.owed - c.read.Seen.Count)
	}
	due := min(max(c.servedAt, r.measured.From), r.measured.Until-1)
	c.group.deliveries.Add(score.Sample{Due: due, Done: r.now(), Count: missing, Failed: true})
}
