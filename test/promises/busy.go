package main

// Deep pipelines of small appends. A leader that has hundreds to apply at once lends its state to another thread, and decides
// the next from a cache of names. One whose streams are cold has their rows found on the way in.

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tideline/client"
)

// busy adds such pipelines to the streams of the usual clients.
func busy(c *cluster) {
	c.clients.write("torrent", 2, func(a *actor) {
		log := a.connect("", 0)
		defer drain(log)
		for a.pace(30) {
			for range 300 + a.dice.IntN(900) {
				add := a.newAppend(a.name, 0, pick(a, []string{"s0", "s1", "k", "k#1", "c0", "c1", "bulk", "bulk"}))
				add.Lane = a.name
				a.submit(log, add, 10*time.Second)
			}
			log.Flush(a.ctx)
		}
	})
	topicFaults(c)
}

// courier is the only writer of its streams, so it knows the answer to each append of a pipeline before it sends any.
type courier struct {
	*actor
	log, other *client.Client
	hot, cold  []*route
}

type route struct {
	name string
	next uint64
}

func couriers(c *cluster) {
	var names, saved atomic.Int64
	hasFiles := func(n *node, _ *status) bool { files, _ := filepath.Glob(n.data() + "/rows-*"); return len(files) > 0 }
	underClients(c, func(l *load) {
		l.write("name", 3, func(a *actor) { a.floodNames(&names) })
		l.write("parcel", 4, (*actor).ship)
		l.write("courier", 4, func(a *actor) {
			for a.pace(10) {
				k := &courier{actor: a, log: a.connect("", time.Minute), other: a.connect("", time.Minute)}
				for k.hot = []*route{k.newRoute(), k.newRoute(), k.newRoute()}; a.pace(30) && k.deliver(&saved); {
					k.readBack(pick(a, pick(a, [][]*route{k.hot, k.cold})))
				}
				k.log.Close()
				k.other.Close()
			}
		})
	}, func(c *cluster) {
		if !c.await(3*time.Minute, c.replicas(), hasFiles) {
			panic(unstaged("no row left memory"))
		}
		c.long()
		topicFaults(c)
		c.long()
	})
	c.note("the couriers saved %d appends", saved.Load())
}

func (k *courier) newRoute() *route { return &route{name: fmt.Sprintf("%016x.route", k.dice.Uint64())} }

// deliver sends one pipeline, and reports whether the courier still knows its streams. The last append has a false condition, or
// else another connection tries to close a stream in the middle of the pipeline's last appends.
func (k *courier) deliver(saved *atomic.Int64) (isSure bool) {
	ctx, submitted, indexes := context.Background(), 0, map[int]uint64{}
	isSure = true
	defer func() { isSure = k.areInOrder(submitted, indexes) && isSure }()
	submit := func(r *route, conditions []client.Condition, done func(offset uint64, err error)) {
		offset, place := r.next, submitted
		submitted++
		batch := client.Batch{If: conditions, Records: []client.Record{{Stream: r.name, Value: fmt.Append(nil, offset)}}}
		k.log.Submit(ctx, batch, func(receipt client.Receipt, err error) {
			if err == nil && isSure && receipt.Offset != offset {
				isSure = k.probe("P189", false, "entry %d of %s got %+v", offset, r.name, receipt)
			}
			if err == nil {
				indexes[place] = receipt.Index
			}
			done(offset, err)
		})
	}
	expect := func(r *route, want error) func(uint64, error) {
		return func(offset uint64, err error) {
			if err == nil {
				saved.Add(1)
			}
			if isSure && !errors.Is(err, want) {
				isSure = false
				isVerdict := err == nil || errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrStreamEnded) ||
					errors.Is(err, client.ErrSequenceGap) || errors.Is(err, client.ErrSequenceConflict)
				k.note("%s gives up its streams: %v", k.name, err)
				k.probe("P189", !isVerdict, "entry %d of %s got %v, and not %v", offset, r.name, err, want)
			}
		}
	}
	for range 30 {
		k.cold = append(k.cold, k.newRoute())
	}
	coldShare := pick(k.actor, []float64{0, 0.01, 0.2})
	for range 300 + k.dice.IntN(900) {
		r, conditions := pick(k.actor, k.hot), []client.Condition(nil)
		if k.chance(coldShare) {
			r = pick(k.actor, k.cold)
		}
		if on := pick(k.actor, []*route{r, r, k.hot[0]}); k.chance(0.3) {
			conditions = []client.Condition{{Stream: on.name, NextOffset: on.next}}
		}
		submit(r, conditions, expect(r, nil))
		r.next++
	}
	if r := pick(k.actor, pick(k.actor, [][]*route{k.hot, k.cold})); k.chance(0.7) {
		stale := pick(k.actor, []uint64{0, max(r.next, 1) - 1})
		if stale == r.next {
			stale++
		}
		submit(r, []client.Condition{{Stream: r.name, NextOffset: stale}}, expect(r, client.ErrConditionFailed))
		k.log.Flush(ctx)
		return isSure
	}
	r, end, reached := k.hot[0], k.hot[0].next, uint64(0)
	k.hot = append(k.hot[1:], k.newRoute())
	var closing sync.WaitGroup
	var closeErr error
	k.log.Flush(ctx)
	closing.Go(func() { closeErr = k.other.CloseStream(ctx, r.name, end) })
	time.Sleep(Time(k.dice.IntN(3000)) * time.Microsecond)
	for range 20 {
		submit(r, nil, func(offset uint64, err error) {
			if err == nil {
				reached = offset + 1
			}
		})
		r.next++
	}
	k.log.Flush(ctx)
	closing.Wait()
	k.probe("P189", !isSure || closeErr != nil || reached == 0, "%s was closed at %d, and grew to %d", r.name, end, reached)
	return isSure
}

// readBack requires a linearizable read at any node to end with the stream's last entries, each of which holds its own offset.
func (k *courier) readBack(r *route) {
	ctx, cancel := context.WithTimeout(k.ctx, time.Second)
	defer cancel()
	next, isRight := r.next-min(r.next, 50), true
	for entry, err := range k.other.Read(ctx, client.Query{Streams: []string{r.name}, From: client.AtOffset(next), Linearizable: true, Node: pick(k.actor, k.everyone()).id}) {
		if err != nil {
			k.probe("P189", !errors.Is(err, client.ErrBeyondEnd), "%s has %d entries, and a read was told: %v", r.name, r.next, err)
			return
		}
		isRight = isRight && entry.Offset == next && string(entry.Value) == fmt.Sprint(next)
		next++
	}
	k.probe("P189", isRight && next == r.next, "%s has %d entries, and a read ended at %d. Those were right: %v", r.name, r.next, next, isRight)
}

// areInOrder goes by the order of submission. Callbacks come in the order of the answers.
func (k *courier) areInOrder(submitted int, indexes map[int]uint64) bool {
	var last uint64
	for place := range submitted {
		if index, isSaved := indexes[place]; isSaved && index <= last {
			return k.probe("P189", false, "append %d of a pipeline got index %d, behind index %d", place, index, last)
		}
		last = max(last, indexes[place])
	}
	return true
}
