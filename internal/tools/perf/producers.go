package perf

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/traffic"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf/hardware"
)

// prefillWindowBytes is how much of prefill_entries a group keeps unanswered.
const prefillWindowBytes = 16 << 20

// producerGroup is one [[producers]] table at work.
type producerGroup struct {
	*workload.Producers
	run       *run
	name      string
	random    *rand.Rand
	sizes     workload.Weights
	shares    workload.Weights // Of the group's rate, for each producer.
	producers []*producer
	waits     score.Series

	records []wire.Record // Reused from one append to the next,
	values  []byte        // as is their memory.

	prefillLeft int64
	bytes       int // Of all unanswered appends.
}

// producer is one place in a group, filled by one client after another if they have a lifetime.
type producer struct {
	group       *producerGroup
	name        string
	current     *connection
	backlog     hardware.Queue[time.Duration] // When the appends that current has had no room for were due.
	bufferBytes int
	answeredAt  time.Duration
}

// connection is one client, with its own ID.
type connection struct {
	*client
	producer *producer
	writer   *audit.Writer
	bytes    int // Of its unanswered appends.
}

// pendingAppend is an append that has been submitted.
type pendingAppend struct {
	call       caller.Call
	request    wire.AppendRequest
	connection *connection
	id         audit.AppendID
	bytes      int
	due        time.Duration
}

func (r *run) newProducerGroup(number int, spec *workload.Producers) *producerGroup {
	g := &producerGroup{Producers: spec, run: r, name: fmt.Sprintf("producers %d", number), random: r.newRandom()}
	g.sizes = workload.NewWeights(len(spec.Sizes), func(i int) float64 { return spec.Sizes[i][1] })
	g.shares = workload.ZipfWeights(spec.Count, spec.Zipf)
	g.records = make([]wire.Record, spec.EntriesPerAppend)
	for rank := range spec.Count {
		p := &producer{group: g, name: fmt.Sprintf("producer %d.%d", number, rank+1)}
		p.bufferBytes = spec.BufferBytes(workload.Zipf(spec.Zipf, rank) / g.shares.Total())
		p.connect()
		g.producers = append(g.producers, p)
	}
	return g
}

func (p *producer) connect() {
	r := p.group.run
	writer := r.history.Writer(fmt.Sprintf("%s (client %d)", p.name, len(r.history.Writers)))
	writer.Blank = true // The simulated disks store zeros in no memory, and nothing is compressed on the way.
	p.current = &connection{client: r.newClient(0), producer: p, writer: writer}
	r.connections = append(r.connections, p.current)
}

// greet connects by asking a harmless question that only the leader can answer.
func (p *producer) greet(done func()) {
	request := &wire.ClientRequest{Action: wire.LastSequence, Client: "bench"}
	p.current.ask(request, func(outcome *caller.Outcome) {
		if outcome.Verdict != caller.Succeeded {
			p.group.run.fail(fmt.Errorf("%s could not connect: %s", p.name, outcome.Result.Detail))
		}
		done()
	})
}

// prefill appends what is left of the group's part of prefill_entries, as fast as the log takes it.
func (g *producerGroup) prefill() {
	for g.prefillLeft > 0 && g.bytes < prefillWindowBytes {
		entries := min(g.prefillLeft, int64(g.EntriesPerAppend))
		g.prefillLeft -= entries
		g.producers[g.shares.Draw(g.random)].send(g.run.now(), int(entries))
	}
}

// begin offers the group's load from now until the measured time is over.
func (g *producerGroup) begin() {
	r := g.run
	for _, p := range g.producers {
		for range g.InFlight {
			p.offer()
		}
		if g.Lifetime > 0 {
			phase := time.Duration(g.random.Float64() * float64(g.Lifetime.Duration()))
			r.clock.After(phase, p.renew)
		}
	}
	if g.Rate == 0 {
		return
	}
	// The arrivals have their own random numbers, so that every design is offered the same ones.
	random := r.newRandomFrom(g.random)
	arrivals := workload.Arrivals{PerSecond: g.Rate / float64(g.EntriesPerAppend), Burst: g.Burst, Random: random}
	r.onArrivals(arrivals, func() { g.producers[g.shares.Draw(random)].offer() })
}

// renew replaces the producer's client with a new one.
func (p *producer) renew() {
	r := p.group.run
	if r.now() >= r.measured.Until {
		return
	}
	old := p.current
	p.connect()
	old.closeIfSpent()
	p.sendBacklog()
	r.clock.After(p.group.Lifetime.Duration(), p.renew)
}

func (c *connection) closeIfSpent() {
	if c != c.producer.current && c.bytes == 0 {
		c.close()
	}
}

// offer makes an append due now.
func (p *producer) offer() {
	p.group.run.unanswered++
	p.backlog.Push(p.group.run.now())
	p.sendBacklog()
}

func (p *producer) sendBacklog() {
	r := p.group.run
	for p.backlog.Len() > 0 && p.current.bytes < p.bufferBytes && !r.stopped {
		r.unanswered--
		if due := p.backlog.Pop(); p.group.HasTimedOut(r.now() - due) {
			p.giveUp(due)
		} else {
			p.send(due, p.group.EntriesPerAppend)
		}
	}
}

// abandonBacklog counts the appends that were never sent as infinitely slow.
func (p *producer) abandonBacklog() {
	for p.backlog.Len() > 0 {
		p.giveUp(p.backlog.Pop())
	}
}

func (p *producer) giveUp(due time.Duration) {
	g := p.group
	g.waits.Add(score.Sample{Due: due, Done: g.run.now(), Idle: p.answeredAt, Count: int64(g.EntriesPerAppend), Failed: true})
}

func (p *producer) send(due time.Duration, entries int) {
	g, c := p.group, p.current
	r := g.run
	stream := r.streams[r.traffic.Draw(g.random)]
	pending := &pendingAppend{connection: c, id: c.writer.Begin(r.now()), due: due}
	records := g.records[:entries]
	used := 0
	for i := range records {
		size := int(g.Sizes[g.sizes.Draw(g.random)][0])
		if used+size >= len(g.values) {
			g.values = make([]byte, 2*(used+size)+1) // The records before this one keep the old memory.
		}
		records[i] = wire.Record{Value: g.values[used : used+size], Time: epoch + r.now().Milliseconds()}
		c.writer.Add(stream, &records[i], due)
		used += size
	}
	pending.request.Batches = []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(records...)}}
	for _, record := range records {
		clear(record.Value[:min(len(record.Value), audit.StampBytes)])
	}

	pending.bytes = used + entries*workload.EntryOverheadBytes
	c.bytes += pending.bytes
	g.bytes += pending.bytes
	r.unanswered++
	pending.call = caller.Call{Request: &pending.request, Timeout: cmp.Or(g.Timeout.Duration(), patience), Tag: pending}
	c.submit(&pending.call)
}

func (a *pendingAppend) deliver(*wire.Entries) {}

func (a *pendingAppend) finish(outcome *caller.Outcome) {
	c := a.connection
	p := c.producer
	g := p.group
	r := g.run
	c.bytes -= a.bytes
	g.bytes -= a.bytes
	r.unanswered--

	_ = c.writer.End(a.id, r.now(), traffic.AnswerOf(outcome)) // The verdict repeats any complaint.
	sent := c.writer.At(a.id)
	if r.measuring() {
		g.waits.Add(score.Sample{
			Due: a.due, Done: r.now(), Idle: p.answeredAt, Count: int64(sent.Entries), Failed: !sent.Acknowledged(),
		})
	}
	if sent.Acknowledged() {
		p.answeredAt = r.now()
	} else {
		r.failedAppends++
	}

	c.closeIfSpent()
	g.prefill()
	p.sendBacklog()
	if g.InFlight > 0 && r.measuring() && r.now() < r.measured.Until {
		p.offer()
	}
}

// dealPrefill divides prefill_entries among the groups, by their weights in the mix.
func (r *run) dealPrefill() {
	var total, dealtShare float64
	for _, g := range r.producers {
		total += g.Share()
	}
	var dealt int64
	for _, g := range r.producers {
		dealtShare += g.Share()
		g.prefillLeft = int64(math.Round(float64(r.workload.PrefillEntries)*dealtShare/total)) - dealt
		dealt += g.prefillLeft
	}
}
