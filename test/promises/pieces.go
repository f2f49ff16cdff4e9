package main

// Kafka's transactions of over 8 MiB. Their record is a Store.

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// pieces has transactions of over 8 MiB meet faults while they are being published.
func pieces(c *cluster) {
	c.Store = &Store{Streams: piecedStreams}
	createPair(c, piecedTopic)
	underClients(c, func(l *load) {
		l.write("look-native", 1, func(a *actor) { a.looks("native", 1000) })
		l.write("between", 2, func(a *actor) {
			kafka := a.franz(a.name, 500*time.Millisecond, kgo.RecordPartitioner(kgo.ManualPartitioner()))
			context.AfterFunc(a.ctx, func() { time.AfterFunc(3*time.Second, kafka.Close) })
			for a.pace(3) {
				item := a.newItem(&Item{Stream: pick(a, piecedStreams), Key: "plain", Door: "kafka"})
				produceItems(kafka, []*Item{item}, func(i *Item, offset int64) { i.Outcome, i.Offset, i.End = Saved, offset, a.now() })
			}
		})
	}, func(c *cluster) {
		faults := []func(n []*node){
			func(n []*node) { c.during(c.down(n[0]), c.short) },
			func(n []*node) { c.during(c.freeze(n[0]), func() { c.sleep(1, 2) }) },
			func(n []*node) { c.during(c.isolate(n[0], n[1]), func() { c.sleep(1, 2) }) },
			func(n []*node) { c.during(c.down(n[0]), wipe(c, n[0])) },
			func(n []*node) { c.powerOff(n...); c.start(n...) },
		}
		for number := 1; number <= 12; number++ {
			n := c.ranked()
			ended := endLarge(c, number, number%6 != 0)
			c.sleep(0, 0.08)
			faults[number%len(faults)](n)
			ended()
			c.settle()
		}
	})
	lastLooksBy(c, "native")
}

// endLarge stages 10 MB, begins to commit or abort them, and gives what waits for the outcome.
func endLarge(c *cluster, number int, commits bool) (wait func()) {
	kafka := c.franz("large", 2*time.Second, kgo.TransactionalID("large"), kgo.TransactionTimeout(time.Minute), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var items, staged []*Item
	for k := range 500 {
		items = append(items, c.newItem(&Item{Stream: piecedStreams[k%2], Key: "staged", Door: "kafka", Size: 20_000, Transaction: number, Outcome: Refused}))
	}
	must(kafka.BeginTransaction())
	if produceItems(kafka, items, func(i *Item, _ int64) { record(c.History, &staged, i) }); len(staged) < len(items) {
		panic(unstaged("a sound cluster did not stage a large transaction"))
	}
	var ending sync.WaitGroup
	ending.Go(func() {
		defer kafka.Close()
		err := kafka.EndTransaction(context.Background(), kgo.TransactionEndTry(commits))
		c.note("transaction %d, commit %v: %v", number, commits, err)
		for _, i := range items {
			if i.End = c.now(); commits {
				i.Outcome = outcomeOf(err)
			}
		}
	})
	return ending.Wait
}
