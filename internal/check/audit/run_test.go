package audit_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// run plays both the clients and an honest log, so that a test can then tell one lie.
type run struct {
	history *audit.History
	log     []audit.Entry
	now     time.Duration
}

type call struct {
	writer  *audit.Writer
	id      audit.AppendID
	entries []audit.Entry
	answer  audit.Answer
}

func newRun() *run { return &run{history: audit.NewHistory(42, 0)} }

func (r *run) tick() time.Duration {
	r.now += time.Millisecond
	return r.now
}

// begin starts an append with one entry for each stream named. Sizes vary on both sides of StampBytes.
func (r *run) begin(writer *audit.Writer, streams ...string) *call {
	c := &call{writer: writer, id: writer.Begin(r.tick())}
	for i, stream := range streams {
		entry := audit.Entry{Stream: stream, Record: wire.Record{Time: 5, Value: make([]byte, (int(c.id)*7+i*29+40)%41)}}
		writer.Add(stream, &entry.Record, r.now)
		c.entries = append(c.entries, entry)
	}
	return c
}

func (r *run) streamEnd(stream string) (end wire.Offset) {
	for _, entry := range r.log {
		if entry.Stream == stream {
			end++
		}
	}
	return end
}

func (r *run) commit(c *call) *call {
	c.answer = audit.Answer{Outcome: audit.Saved, Index: wire.Index(len(r.log)), Offset: r.streamEnd(c.entries[0].Stream)}
	for _, entry := range c.entries {
		entry.Index, entry.Offset = wire.Index(len(r.log)), r.streamEnd(entry.Stream)
		r.log = append(r.log, entry)
	}
	return c
}

func (r *run) end(c *call, outcome audit.Outcome) *call {
	answer := c.answer
	answer.Outcome = outcome
	_ = c.writer.End(c.id, r.tick(), answer) // The verdict must repeat any warning.
	return c
}

func (r *run) save(writer *audit.Writer, streams ...string) *call {
	return r.end(r.commit(r.begin(writer, streams...)), audit.Saved)
}

// sight records a view of the log's end that is stale by some entries.
func (r *run) sight(linearizable bool, stale int) {
	span := audit.Span{From: r.tick(), Until: r.tick()}
	r.history.Saw(audit.Sighting{Client: "c", Span: span, Linearizable: linearizable, End: wire.Index(len(r.log) - stale)})
}

func (r *run) deliver(read *audit.Read, indexes ...int) *audit.Read {
	for _, index := range indexes {
		_ = read.Deliver(&r.log[index])
	}
	return read
}

func (r *run) check(copies ...*audit.Read) audit.Verdict {
	return audit.Check(r.history, r.log, copies...)
}

// randomRun interleaves appends and reads. Each step lies with a chance of one in liesIn, or never if that is 0.
// It tells only lies about order, which is all that the second opinion judges.
func randomRun(seed uint64, liesIn int) *run {
	random, r := rand.New(rand.NewPCG(seed, 0)), newRun()
	var sent, decided []*call
	take := func(calls *[]*call) *call {
		at := random.IntN(len(*calls))
		c := (*calls)[at]
		*calls = slices.Delete(*calls, at, at+1)
		return c
	}
	for step := range 40 {
		lie := liesIn > 0 && random.IntN(liesIn) == 0
		switch choice := random.IntN(7); {
		case choice < 2:
			streams := []string{"a", "b", "a"}[random.IntN(2):][:1+random.IntN(2)]
			sent = append(sent, r.begin(r.history.Writer(fmt.Sprint("w", step)), streams...))
		case choice < 4 && len(sent) > 0:
			c := take(&sent)
			if random.IntN(3) == 0 {
				c.writer.Require(c.id, wire.Condition{Stream: "b", NextOffset: r.streamEnd("b") + wire.Offset(count(lie))})
			} else if lie { // Acknowledge it now and commit it later, or never.
				sent = append(sent, r.end(c, audit.SavedWithoutIndex))
				c.writer.Retry(c.id, r.tick())
				break
			}
			decided = append(decided, r.commit(c))
		case choice < 6 && len(decided) > 0:
			c := take(&decided)
			c.answer.Index += wire.Index(count(lie))
			r.end(c, audit.Outcome(1+random.IntN(3)-count(lie)))
		default:
			r.sight(random.IntN(2) == 0, min(len(r.log), count(lie)))
		}
	}
	return r
}

func count(flag bool) int {
	if flag {
		return 1
	}
	return 0
}
