package main

// What the Go client promises of Submit, and of where a read begins and has come to.

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tideline/client"
)

func pipelines(c *cluster) {
	c.clients.write("chains", 1, (*actor).chains)
	c.clients.write("positions", 3, (*actor).positions)
	c.inTurn(
		func(n []*node) { c.during(c.down(n[0], n[1]), c.short) },
		func(n []*node) { c.during(c.freeze(n[0], c.relay()), c.long) },
		func(n []*node) { c.during(c.isolate(n[1], c.relay()), c.long) },
		func(n []*node) { c.powerOff(n...); c.start(n...); c.long() },
	)
}

// chains is the only writer of "again". It submits an append whose condition is false, at times another with no condition on that
// stream, and a third whose condition is true.
func (a *actor) chains() {
	log := a.connect("", 10*time.Second)
	defer drain(log)
	var inCallback atomic.Int32
	for a.pace(10) {
		end, err := log.End(a.ctx, "again", "bulk")
		if err != nil {
			continue
		}
		next := int64(end.Offsets[0])
		chain := []*Append{a.newAppend(a.name, 10, "again")}
		chain[0].If = []Condition{{"again", next + 1000}}
		if a.chance(0.5) {
			chain, next = append(chain, a.newAppend(a.name, 10, "bulk", "again")), next+1
			chain[1].If = []Condition{{"bulk", int64(end.Offsets[1])}}
		}
		last := a.newAppend(a.name, 10, "again")
		chain, last.If = append(chain, last), []Condition{{"again", next}}
		var callbacks atomic.Int32
		var failed bool
		for _, add := range chain {
			call, batch := a.call(add, "native", 0, 10*time.Second), add.batch()
			log.Submit(context.Background(), batch, func(receipt client.Receipt, err error) {
				a.probe("P140", inCallback.Add(1) == 1, "two callbacks ran at once")
				failed = failed || add == chain[0] && errors.Is(err, client.ErrConditionFailed)
				if a.finish(call, receipt, err); add == last && call.Reason == "condition_failed" {
					call.Reason = "other" // The length that it names is the first one's.
				}
				callbacks.Add(1)
				inCallback.Add(-1)
			})
			clear(batch.Records[0].Value)
		}
		isBehind := callbacks.Load() == 0 && inCallback.Load() == 0
		log.Flush(context.Background())
		if a.probe("P140", int(callbacks.Load()) == len(chain), "%d appends had %d callbacks", len(chain), callbacks.Load()) && isBehind && failed {
			a.probe("P139", last.Calls[0].Outcome != Saved, "%v was saved, the last of %d behind a condition that failed", last, len(chain))
		}
	}
}

// positions opens a read at the end, appends, and must then find that entry, though it opens the read anew from its Position each time.
func (a *actor) positions() {
	log := a.connect("", 10*time.Second)
	defer log.Close()
	for a.pace(10) {
		query := client.Query{Streams: []string{"s2", "rare"}, From: client.AtEnd(), Follow: true, Node: pick(a, a.everyone()).id * a.dice.IntN(2)}
		reader, err := log.Open(a.ctx, query)
		if err != nil {
			continue
		}
		add := a.newAppend(a.name, 10, "s2")
		call := a.appendNative(log, add, 5*time.Second)
		var seen []int64
		for err == nil && call.Outcome == Saved && int64(reader.Position()) <= call.Index {
			var entry client.Entry
			if entry, err = reader.Next(a.ctx); err == nil {
				seen = append(seen, int64(entry.Index))
			}
			if err == nil && a.chance(0.3) {
				query.From = client.AtIndex(reader.Position())
				reader.Close()
				reader, err = log.Open(a.ctx, query)
			}
		}
		if err == nil && call.Outcome == Saved {
			a.probe("P141", slices.Contains(seen, call.Index), "a read that was opened before %v %v has passed over it", add, call)
		}
		if reader != nil {
			reader.Close()
		}
	}
}
