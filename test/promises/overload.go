package main

// An overload at every door, beside readers that keep falling behind and catching up.

import (
	"context"
	"strings"
	"sync"
	"time"
)

func overload(c *cluster) {
	defer c.span("void", 0, "")()
	c.clients.read("dawdler", 6, (*actor).dawdle)
	// press has everyone write far more than slow disks take, while something happens.
	press := func(meanwhile func()) {
		var writers sync.WaitGroup
		ctx, stop := context.WithTimeout(c.clients.writing, 3*time.Second)
		mend := slowDisks(c, 400*time.Millisecond)
		c.clients.spawn(ctx, &writers, "heavy", 6, func(a *actor) {
			log := a.connect("", 0)
			defer drain(log)
			for i := 0; i < 150 && a.pace(5); i++ {
				add := a.newAppend(a.name, 100_000, "bulk")
				add.Lane = a.name
				a.submit(log, add, pick(a, []Time{time.Second, 10 * time.Second, 10 * time.Second}))
			}
		})
		c.clients.spawn(ctx, &writers, "heavy-http", 150, func(a *actor) {
			a.pace(200)
			a.web().append(pick(a, a.everyone()), a.newAppend(a.name, 1e6, "bulk"), 5*time.Second)
		})
		c.clients.burst(func() { c.sleep(2, 2.5); meanwhile() })
		mend()
		writers.Wait()
		stop()
	}
	c.inTurn(
		func(n []*node) { press(func() { c.handover(n[1]) }) },
		func(n []*node) { press(func() { c.during(c.down(n[0]), c.short) }) },
	)
	failovers(c)
	shed := 0
	c.mu.Lock()
	for _, add := range c.Appends {
		for _, call := range add.Calls {
			if call.End != forever && strings.Contains(call.Detail, "too many writes") {
				shed++
			}
		}
	}
	c.mu.Unlock()
	c.note("%d calls ended with word of a full queue", shed)
}

// dawdle follows the log, and now and then takes nothing for a while.
func (a *actor) dawdle() {
	log, f := a.connect("", 0), a.newFollower(nil)
	defer log.Close()
	for streams := pick(a, [][]string{nil, {"bulk", "s1"}, {"s1", "s2", "rare"}}); a.pace(100); {
		pauseAt := a.now()
		a.readNative(a.ctx, log, &Read{Who: a.name, Start: "index", From: f.reached.Load(), Streams: streams, Follow: true}, func(index int64) {
			if f.reached.Store(index); a.now() > pauseAt && a.writing.Err() == nil {
				time.Sleep(Time(a.dice.IntN(1500)) * time.Millisecond)
				pauseAt = a.now() + Time(a.dice.IntN(1500))*time.Millisecond
			}
		})
	}
}
