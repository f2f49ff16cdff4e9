package main

// Replicas that keep stalling, and an archive that hangs while a leader returns.

import (
	"sync"
	"syscall"
	"time"
)

// stall stops each node again and again, out of step with the others.
func stall(c *cluster, stopped, running Time, nodes ...*node) (mend func()) {
	c.fault("stalls", nodes...)
	sound := c.unsound("stalls", nodes...)
	var group sync.WaitGroup
	until := make(chan struct{})
	for _, n := range nodes {
		pause := Time(c.random.Int64N(int64(stopped + running)))
		group.Go(func() {
			for ; ; pause = running {
				select {
				case <-until:
					return
				case <-time.After(pause):
				}
				n.process.Process.Signal(syscall.SIGSTOP)
				time.Sleep(stopped)
				n.process.Process.Signal(syscall.SIGCONT)
			}
		})
	}
	return func() { close(until); group.Wait(); sound() }
}

// keepSaving requires that some append is saved in every 5 s.
func keepSaving(c *cluster, during string) {
	log := c.connect("", 0)
	defer log.Close()
	leaders, savedAt, longest := c.leaders(), c.now(), Time(0)
	for until := c.now() + 10*time.Second; c.now() < until; time.Sleep(20 * time.Millisecond) {
		isSaved := c.appendNative(log, c.newAppend("probe", 10, "s1"), 6*time.Second).Outcome == Saved
		if longest = max(longest, c.now()-savedAt); isSaved {
			savedAt = c.now()
		}
	}
	c.note("%s: %d new leaders, and no append for %s", during, c.leaders()-leaders, seconds(longest))
	c.probe("P5", longest < 5*time.Second, "%s: no append was saved for %s", during, seconds(longest))
}

func stalls(c *cluster) {
	const ms = time.Millisecond
	step := func(name string, stopped, running Time, from, to int, archive Time) func([]*node) {
		return func(n []*node) {
			c.store.say("latency", int64(archive))
			c.during(stall(c, stopped, running, n[from:to]...), func() { keepSaving(c, name) })
			c.store.say("latency", int64(2*ms))
		}
	}
	c.inTurn(
		step("all stall for 90 ms", 90*ms, 30*ms, 0, 5, 2*ms),
		step("all stall for 400 ms", 400*ms, 200*ms, 0, 5, 2*ms),
		step("all stall for 700 ms", 700*ms, 700*ms, 0, 5, 2*ms),
		step("the leader stalls", 700*ms, 100*ms, 0, 1, 2*ms),
		step("two followers stall", 700*ms, 100*ms, 1, 3, 2*ms),
		step("three followers stall", 700*ms, 200*ms, 1, 4, 2*ms),
		step("three followers stall beside a slow archive", 700*ms, 200*ms, 1, 4, 200*ms),
		func(n []*node) {
			c.during(stall(c, 400*ms, 200*ms, n[1:]...), func() {
				c.sleep(3, 3)
				c.during(c.down(n[0]), func() { keepSaving(c, "the leader dies among stalling followers") })
			})
		},
		func(n []*node) {
			c.during(c.down(n[3], n[4]), func() {
				c.store.say("hold", 1)
				defer c.store.say("hold", 0)
				c.during(c.freeze(n[0]), func() { c.sleep(0.8, 0.9) })
				keepSaving(c, "the leader returns beside a hung archive")
			})
		},
	)
}
