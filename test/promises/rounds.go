package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/client"
)

// long outlasts the 5 s of P5.
func (c *cluster) long()  { c.sleep(6, 6.5) }
func (c *cluster) short() { c.sleep(0.2, 1.5) }
func nothing()            {}

// inTurn plays the steps in the seed's order.
func (c *cluster) inTurn(steps ...func(n []*node)) {
	c.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		step(c.ranked())
		c.settle()
		c.sleep(0.3, 1)
	}
}

func (c *cluster) during(end func(), wait func()) { wait(); end() }

func (c *cluster) down(nodes ...*node) func() {
	c.kill(nodes...)
	return func() { c.start(nodes...) }
}

// powerless is a stretch in which nothing may be saved.
func (c *cluster) powerless(promise string, wait func()) {
	c.during(c.span("no-majority", 0, promise), wait)
}

func crash(c *cluster) {
	c.inTurn(
		func(n []*node) { c.during(c.down(n[0], n[1]), c.long) },
		func(n []*node) { c.during(c.down(n[0], c.relay()), c.short) },
		func(n []*node) { c.during(c.freeze(n[0], n[1]), c.long) },
		func(n []*node) { c.during(c.freeze(n[0]), c.short) },
		func(n []*node) { c.during(c.freeze(n[0], c.relay()), c.short) },
		func(n []*node) { c.during(c.down(n[1:4]...), func() { c.powerless("P7", func() { c.sleep(2, 3) }) }) },
		func(n []*node) { c.during(c.down(c.everyone()...), c.short); c.long() },
		func(n []*node) { // Two fall behind, and are then needed for the majority.
			c.during(c.down(n[3], n[4]), func() { c.clients.burst(func() { c.sleep(2, 3) }) })
			c.during(c.down(n[0], n[1]), c.long)
		},
		func(n []*node) { // Each new leader dies as soon as it shows.
			for range 8 {
				c.during(c.down(c.ranked()[0]), func() { c.sleep(0, 0.3) })
			}
		},
	)
}

func cuts(c *cluster) {
	c.inTurn(
		func(n []*node) { c.during(c.isolate(n[0], n[1], c.relay()), c.long) },
		func(n []*node) { c.during(c.mute(n[0]), c.long) },
		func(n []*node) { c.during(c.deafen(n[0]), c.long) },
		func(n []*node) { c.during(c.hide(n[0]), c.long) },
		func(n []*node) { c.during(c.blackHole(n[0]), c.long) },
		func(n []*node) { // The leader and one more reach only one of the other three.
			c.during(c.cut("bridge", n[:2], between(n[:2], n[3:]), between(n[3:], n[:2])), c.long)
		},
		func(n []*node) {
			one, two := c.isolate(n[0], n[1]), c.isolate(n[2], n[3])
			c.powerless("P7", func() { c.sleep(3, 4) })
			two()
			c.during(one, c.long)
		},
		func(n []*node) { // The fault is a follower's, so the leader should stay.
			defer c.span("steady", 0, "two followers cut off again and again")()
			for _, cut := range []func(...*node) func(){c.isolate, c.deafen, c.mute, c.freeze} {
				c.during(cut(n[1], n[2]), c.short)
				c.sleep(0.2, 0.5)
			}
		},
		func(n []*node) {
			for range 5 {
				c.during(c.isolate(c.ranked()[0]), func() { c.sleep(0.3, 1) })
			}
		},
	)
}

func power(c *cluster) {
	outage := func(victims, first []*node, wait func()) {
		c.clients.burst(func() { c.sleep(0.3, 0.8); c.powerOff(victims...) })
		c.start(first...)
		wait()
		c.start(victims...)
	}
	all := func([]*node) { outage(c.everyone(), c.shuffled()[:3], func() { c.sleep(0, 3) }) }
	c.inTurn(all, all, all, all,
		func(n []*node) { outage(c.everyone(), n[2:], c.long) },
		func(n []*node) { outage(n[:2], nil, c.long) },
		func(n []*node) { outage(n[:3], nil, func() { c.powerless("P7", c.short) }) },
		func(n []*node) { // Of the three that saved the last entries, only one comes back at first.
			c.kill(n[3], n[4])
			outage(n[:3], []*node{n[c.random.IntN(3)], n[3], n[4]}, c.long)
		},
		func(n []*node) { // The same, and it is the leader, whose disk was the slowest.
			c.kill(n[3], n[4])
			mend := c.slowDisk(n[0], 40*time.Millisecond)
			c.clients.burst(func() { c.sleep(0.3, 0.8); c.powerOff(n[:3]...) })
			mend()
			c.start(n[0], n[3], n[4])
			c.sleep(3, 4)
			c.start(n...)
		},
		func(n []*node) { // Again, in the middle of recovery.
			outage(n, n, func() { c.sleep(0.05, 0.5); c.powerOff(n...) })
		},
	)
}

func disks(c *cluster) {
	killLeader := func() { c.sleep(0, 0.3); c.during(c.down(c.ranked()[0]), c.short) }
	var steps []func([]*node)
	for _, how := range []harm{wipe, oldCopy, rollback, damage} {
		steps = append(steps,
			func(n []*node) { c.ruin(how, nothing, n[0], c.relay()) },
			func(n []*node) { c.ruin(how, killLeader, n[1]) },
			func(n []*node) { c.ruin(how, nothing, n[0], n[1]) })
	}
	c.inTurn(steps...)
}

// votes leaves two replicas that are behind with one that had the entries and forgot them. Those three must wait.
func votes(c *cluster) {
	var steps []func([]*node)
	for _, how := range []harm{wipe, oldCopy, rollback} {
		steps = append(steps, func(n []*node) {
			victim := n[c.random.IntN(3)]
			harm := how(c, victim)
			c.sleep(3, 3.5) // Long enough for the two to be witnesses of a rollback.
			c.kill(n[3], n[4])
			c.sleep(1, 1.5)
			mend := c.unsound("disk not intact", victim)
			c.kill(n[:3]...)
			harm()
			c.powerless("P6", func() { c.start(n[3], n[4], victim); c.long() })
			c.start(without(n[:3], victim)[0])
			c.long()
			c.start(n...)
			c.settle()
			mend()
		})
	}
	c.inTurn(steps...)
}

func lostMajority(c *cluster) {
	n, web := c.shuffled(), c.web()
	c.kill(n[:4]...)
	sh("rm -rf %s; cp -a %s %[1]s", n[0].data(), n[3].data())
	c.start(n[0])
	n[0].mayExit.Store(true)
	time.Sleep(2 * time.Second)
	if !c.probe("P22", !n[0].running() && n[0].process.ProcessState.ExitCode() > 0, "node %v started on another replica's directory", n[0]) {
		c.kill(n[0])
	}
	for _, victim := range n[:3] {
		wipe(c, victim)()
	}
	c.start(n...)
	for began := c.now(); c.now() < began+7*time.Second; {
		at, answer := n[c.random.IntN(5)], new(webAnswer)
		code, _ := web.json(at, time.Second, "POST", "/v1/append/s0?timeout=300ms", []byte("x"), answer)
		c.probe("P22", code != 200, "with three disks lost, node %v saved an append", at)
		code, _ = web.json(n[0], time.Second, "GET", "/v1/read?limit=1&timeout=100ms&stale", nil, answer)
		c.probe("P22", code != 200, "with three disks lost, the empty node %v answered a read", n[0])
	}
}

func handovers(c *cluster) {
	defer c.span("gentle", 0, "")()
	for i := range 24 {
		to := c.ranked()[1]
		if i%2 == 0 {
			c.clients.burst(func() { c.sleep(0.2, 0.4); c.handover(to) })
		} else {
			c.handover(to)
		}
		c.sleep(0, 1)
	}
	for _, n := range append(c.shuffled(), nil, nil, nil) {
		if n == nil {
			n = c.ranked()[0]
		}
		c.stop(n)
		c.start(n)
		c.settle(n)
		c.short()
	}
}

func members(c *cluster) {
	// While there may be six voters, three are no majority, so a second fault voids P5.
	upset := func(fault func(n *node) func(), spared *node) func() {
		return func() {
			defer c.span("void", 0, "")()
			c.sleep(0, 0.4)
			c.during(fault(without(c.ranked(), spared)[0]), c.short)
		}
	}
	c.inTurn(
		func(n []*node) { c.kill(n[1]); c.replace(n[1], nothing); c.sleep(2, 3) },
		func(n []*node) { c.replace(n[0], nothing); c.sleep(2, 3) },
		func(n []*node) { c.remove(n[c.random.IntN(2)]); c.during(c.down(c.ranked()[0]), c.long); c.add() },
		func(n []*node) { c.replace(n[1], upset(func(n *node) func() { return c.down(n) }, n[1])) },
		func(n []*node) { c.replace(n[0], upset(func(n *node) func() { return c.isolate(n) }, n[0])) },
	)
	n := c.ranked()
	c.during(c.down(n[0], n[1]), c.long)
	c.settle()
	c.powerOff(c.everyone()...)
	c.start(c.everyone()...)
	c.long()
}

func retention(c *cluster) {
	flood := c.flood
	flood()
	c.inTurn(
		func(n []*node) { c.during(c.down(n[3], n[4], c.relay()), flood); c.during(c.down(n[0], n[1]), c.long) },
		func(n []*node) { c.during(c.isolate(n[0]), flood) },
		func(n []*node) { c.ruin(wipe, flood, n[0], n[1], c.relay()) },
		func(n []*node) { c.ruin(rollback, nothing, n[1]) },
		func(n []*node) { c.ruin(damage, nothing, n[0]) },
		func(n []*node) { flood(); c.powerOff(c.everyone()...); c.start(c.everyone()...) },
		func(n []*node) {
			c.fault("archive away")
			sh("mv archive archive.away")
			flood()
			c.during(c.down(n[0]), flood)
			sh("mv archive.away archive")
		},
	)
	if !c.await(10*time.Second, c.replicas(), func(_ *node, s *status) bool { return s.FirstLocal > 0 }) {
		panic(unstaged("no segment was dropped"))
	}
}

// stumble cuts some nodes' power again and again, just after each start.
func (c *cluster) stumble(nodes ...*node) {
	for range 1 + c.random.IntN(3) {
		c.sleep(0.05, 0.6)
		c.powerOff(nodes...)
		c.start(nodes...)
	}
}

// catchUp leaves a leader and one more with a tail that never commits, and far behind. They return in a flood.
func catchUp(c *cluster) {
	log := c.connect("", 0)
	defer log.Close()
	behind := func(n []*node, then func()) {
		c.clients.burst(func() {
			c.sleep(0.2, 0.5)
			heal := c.isolate(n[0], n[1], c.relay())
			for range 12 {
				c.appendNative(log, c.newAppend("filler", 1e6, slices.Repeat([]string{"bulk"}, 6)...), 5*time.Second)
			}
			heal()
			c.sleep(0, 0.5)
		})
		then()
	}
	c.inTurn(
		func(n []*node) { behind(n, func() { c.stumble(n[0], n[1], c.relay()) }) },
		func(n []*node) { behind(n, func() { c.during(c.down(n[2], n[3]), c.long) }) },
		func(n []*node) { behind(n, func() { c.stumble(n...); c.long() }) },
		func(n []*node) {
			behind(n, func() { c.handover(n[0]); c.ruin(wipe, func() { c.stumble(n[2]) }, n[2], n[3]) })
		},
	)
}

func slow(c *cluster) {
	trouble := func(what string, fault func(*node) func()) func([]*node) {
		return func(n []*node) {
			// A client of the troubled node, whose appends do not fit in a small packet.
			stop := make(chan struct{})
			c.clients.write("through-"+n[1].String(), 1, func(a *actor) {
				for web := c.web(); a.pace(20); web.append(n[1], c.newAppend(a.name, 2048, "s1"), 250*time.Millisecond) {
					select {
					case <-stop:
						return
					default:
					}
				}
			})
			end := both(c.span("steady", 0, what), c.span("slow", 0, what), fault(n[1]))
			c.sleep(11, 12)
			end()
			close(stop)
		}
	}
	c.inTurn(
		trouble("a follower whose large packets to its peers are lost", c.blackHole),
		trouble("a follower on a link of 8 Mbit/s", func(n *node) func() { return c.throttle(n, "8mbit", true) }),
		trouble("a follower whose flushes take 400 ms", func(n *node) func() { return c.slowDisk(n, 400*time.Millisecond) }),
		func(n []*node) {
			c.during(both(c.span("slow", 0, "a leader whose flushes take 400 ms"), c.slowDisk(n[0], 400*time.Millisecond)), c.long)
		},
		func(n []*node) {
			c.during(both(c.span("slow", 0, "a leader on a link of 8 Mbit/s"), c.throttle(n[0], "8mbit", true)), c.long)
		},
		func(n []*node) { c.during(c.hangDisk(n[0]), c.long) },
	)
}

func diskFull(_ *node, s *status) bool { return s.DiskFull }

// readsGoOn asks each replica for the end of the log, linearizably, and for its first entry.
func (c *cluster) readsGoOn() {
	web, served := c.web(), 0
	for _, n := range c.replicas() {
		r := &Read{Who: "while full", Start: "index", Limit: 1}
		//lint:ignore SA4000 The second call is a second try.
		if web.read(n, r); r.Whole && (web.end(n) != nil || web.end(n) != nil) {
			served++
		}
	}
	c.probe("P28", served > 0, "with a majority of disks full, no replica would answer a linearizable read: %s", c.describe(c.replicas()))
}

func (c *cluster) appendsResume(when string, limit Time) bool {
	log := c.connect("", 0)
	defer log.Close()
	for began := c.now(); c.now() < began+limit; time.Sleep(100 * time.Millisecond) {
		if c.appendNative(log, c.newAppend("probe", 10, "s1"), time.Second).Outcome == Saved {
			return c.probe("P28", true, "")
		}
	}
	return c.probe("P28", false, "appends were still refused %v after %s: %s", limit, when, c.describe(c.replicas()))
}

func full(c *cluster) {
	until := func(nodes ...*node) {
		c.clients.burst(func() {
			if !c.await(10*time.Second, nodes, diskFull) {
				c.note("not all of %v say that they are full", nodes)
			}
		})
	}
	c.inTurn(
		func(n []*node) { c.during(c.fill(n[0], n[1]), func() { until(n[0], n[1]); c.long() }) },
		func(n []*node) {
			one, two := c.fill(n[0], n[1]), c.fill(n[2])
			until(n[1:3]...)
			c.sleep(2, 3)
			c.readsGoOn()
			two()
			c.appendsResume("a third disk had room", 6*time.Second)
			c.during(one, c.short)
		},
		func(n []*node) { // The append that meets the end of the room is a large one.
			room := c.fill(n...)
			log := c.connect("", 0)
			defer log.Close()
			for i := 0; i < 20 && c.appendNative(log, c.newAppend("filler", 1e6, slices.Repeat([]string{"bulk"}, 7)...), 2*time.Second).Outcome == Saved; i++ {
			}
			c.sleep(3, 4)
			c.readsGoOn()
			room()
			c.appendsResume("all disks had room", 6*time.Second)
		},
		func(n []*node) {
			room := c.fill(n...)
			until(n[1])
			c.sleep(1, 2)
			c.powerOff(n...)
			c.start(n...)
			c.sleep(3, 4)
			room()
			c.appendsResume("all disks had room", 6*time.Second)
			c.long()
		},
	)
}

func cure(c *cluster) {
	void := c.span("void", 0, "")
	c.fault("full disk", c.replicas()...)
	log := c.connect("", 0)
	defer log.Close()
	for i, failures := 0, 0; i < 800 && failures < 2; i++ {
		if call := c.appendNative(log, c.newAppend("filler", 1e6, "bulk"), 2*time.Second); call.Outcome != Saved {
			c.note("filler %d: %v", i, call)
			failures++
		}
	}
	if !c.await(15*time.Second, c.ranked()[1:2], diskFull) {
		panic(unstaged("the disks did not fill"))
	}
	c.sleep(4, 4)
	c.readsGoOn()
	for _, n := range c.shuffled() {
		c.configure(n, "retain_mb = 200")
		c.stop(n)
		c.start(n)
		c.await(3*time.Second, []*node{n}, c.fit)
	}
	c.appendsResume("retain_mb was set to a third of each disk", 15*time.Second)
	// A cure that lasts lets as much be written again as retain_mb leaves free.
	for i := range 200 {
		add := c.newAppend("filler", 1e6, "bulk")
		if c.appendNative(log, add, 10*time.Second).Outcome != Saved {
			c.probe("P28", false, "with retain_mb = 200 on disks of 620 MB, only %d MB more were saved: %v %s", i, add.Calls, c.describe(c.replicas()))
			return
		}
	}
	void()
}

func frozen(c *cluster) {
	c.inTurn(
		func(n []*node) { c.during(c.freeze(n[0]), func() { c.sleep(15, 16) }) },
		func(n []*node) { c.during(c.freeze(n[1]), func() { c.sleep(10, 11) }) },
		func(n []*node) { c.during(c.down(n[0]), c.long) },
	)
}

// twins first has one try of an append get lost, while another process goes on under the same ID.
func twins(c *cluster) {
	for _, numbered := range []bool{false, true} {
		id := fmt.Sprint("overlap-", numbered)
		var cut atomic.Bool
		first, err := client.New(client.Config{
			Addrs: c.addresses((*node).native), ClientID: id, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				if err != nil {
					return nil, err
				}
				return leakyConn{conn, &cut}, nil
			},
		})
		must(err)
		second := c.connect(id, 0)
		send := func(log *client.Client, seq uint64) {
			add := c.newAppend(id, 10, "s1")
			if add.Twin = "unnumbered"; numbered {
				add.Twin, add.Client, add.Seq = "numbered", id, seq
			}
			c.appendNative(log, add, 10*time.Second)
		}
		send(first, 1)
		cut.Store(true)
		var sending sync.WaitGroup
		sending.Go(func() { send(first, 2) })
		time.Sleep(100 * time.Millisecond)
		for seq := range uint64(20) {
			send(second, 2+seq)
		}
		cut.Store(false)
		sending.Wait()
		first.Close()
		second.Close()
	}
	failovers(c)
}

// leakyConn loses what is written while it is cut, and is then broken.
type leakyConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c leakyConn) Write(b []byte) (int, error) {
	if c.cut.Load() {
		c.Close()
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func failovers(c *cluster) {
	c.inTurn(
		func(n []*node) { c.during(c.down(n[0]), c.short) },
		func(n []*node) { c.during(c.freeze(n[0]), c.short) },
		func(n []*node) { c.during(c.hide(n[0]), c.short) },
		func(n []*node) { c.during(c.isolate(n[0]), c.short) },
		func(n []*node) { c.handover(n[1]); c.short() },
		func(n []*node) { c.powerOff(n...); c.start(n...); c.sleep(3, 4) },
	)
}

// mix has two sources of faults, each with one victim at a time, so three replicas are always sound. For a third of
// the time one of them replaces members instead. A third source troubles the relay.
func mix(c *cluster) {
	var mu sync.Mutex
	busy := map[*node]bool{}
	for phase := range 3 {
		var lanes sync.WaitGroup
		var failure any
		for lane := range 3 {
			lanes.Go(func() {
				defer func() {
					if r := recover(); r != nil {
						failure = r
					}
				}()
				for until := c.now() + 20*time.Second; c.now() < until; c.sleep(0, 0.7) {
					if lane == 2 {
						c.anyFault(c.relay())
						c.sleep(1, 3)
						continue
					}
					candidates := c.ranked()
					if c.random.IntN(2) == 0 {
						candidates = c.shuffled()
					}
					mu.Lock()
					n := slices.DeleteFunc(candidates, func(n *node) bool { return busy[n] || !n.voter.Load() })[0]
					busy[n] = true
					mu.Unlock()
					if phase == 1 && lane == 0 {
						c.during(c.span("void", 0, ""), func() { c.replace(n, nothing) })
						c.sleep(1, 3)
						continue
					}
					c.anyFault(n)
					mu.Lock()
					busy[n] = false
					mu.Unlock()
				}
			})
		}
		if lanes.Wait(); failure != nil {
			panic(failure)
		}
		c.powerOff(c.everyone()...)
		c.start(c.everyone()...)
		c.sleep(0, 2)
	}
}

func (c *cluster) anyFault(n *node) {
	wait := func() { c.sleep(0.1, []float64{0.5, 1.5, 3, 7}[c.random.IntN(4)]) }
	faults := []func(){
		func() { c.during(c.down(n), wait) },
		func() { c.during(c.freeze(n), wait) },
		func() { c.during(c.isolate(n), wait) },
		func() { c.during(c.mute(n), wait) },
		func() { c.during(c.deafen(n), wait) },
		func() { c.during(c.hide(n), wait) },
		func() { c.during(c.blackHole(n), wait) },
		func() { c.during(c.lossy(n), wait) },
		func() { c.during(c.throttle(n, "5mbit", true), wait) },
		func() { c.during(c.slowDisk(n, 200*time.Millisecond), wait) },
		func() { c.during(c.hangDisk(n), wait) },
		func() { c.powerOff(n); wait(); c.start(n) },
		func() { c.stop(n); wait(); c.start(n) },
		func() { c.failFlushes(n) },
		func() { c.during(c.fill(n), wait) },
		func() { c.during(c.down(n), nothing); c.stumble(n) },
		func() { c.ruin(wipe, func() { c.stumble(n) }, n) },
		func() { c.clients.burst(func() { c.sleep(0.2, 0.5); c.handover(n) }) },
		func() { c.ruin([]harm{wipe, oldCopy, rollback, damage}[c.random.IntN(4)], nothing, n) },
		func() { c.ruin([]harm{wipe, oldCopy, rollback, damage}[c.random.IntN(4)], nothing, n) },
	}
	faults[c.random.IntN(len(faults))]()
}
