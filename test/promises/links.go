package main

// Rounds about slow and long links.

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tideline/client"
)

// within runs a step in a node's network namespace. The sockets that it opens stay there.
func within(slot int, step func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // And never unlocked, so the thread ends with the goroutine.
		namespace, err := os.Open(fmt.Sprintf("/run/netns/n%d", slot))
		must(err)
		defer namespace.Close()
		must(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		step()
	}()
	<-done
}

func dialFrom(ctx context.Context, slot int, addr string) (conn net.Conn, err error) {
	within(slot, func() { conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr) })
	return conn, err
}

// thinLink has clients share one link of 40 Mbit/s. It needs 6 s for each task, and they are given 40.
func thinLink(c *cluster) {
	const slot, clients, limit = 90, 30, 40 * time.Second
	wire(slot)
	c.fault("slow link of clients")
	sh(`tc qdisc add dev v%[1]d root tbf rate 40mbit burst 64k latency 50ms
		tc -n n%[1]d qdisc add dev eth0 root tbf rate 40mbit burst 64k latency 50ms`, slot)
	each := func(task func(*client.Client)) {
		var tasks sync.WaitGroup
		for range clients {
			log, err := client.New(client.Config{
				Addrs: c.addresses((*node).native),
				Dial:  func(ctx context.Context, addr string) (net.Conn, error) { return dialFrom(ctx, slot, addr) },
			})
			must(err)
			tasks.Go(func() { task(log); log.Close() })
		}
		tasks.Wait()
	}
	near := c.connect("", 0)
	defer near.Close()
	first := c.appendNative(near, c.newAppend("filler", 1e6, "bulk"), 10*time.Second)
	if first.Outcome != Saved {
		panic(unstaged("there is nothing to read"))
	}
	each(func(log *client.Client) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		r := c.readNative(ctx, log, &Read{Who: "far reader", Start: "index", Streams: []string{"bulk"}, Until: first.Index + 1}, nil)
		c.probe("P13", r.Whole, "on a link that needs 6 s, and with no fault, %v did not finish", r)
	})
	each(func(log *client.Client) {
		call := c.appendNative(log, c.newAppend("far writer", 1e6, "bulk"), limit)
		c.probe("P5", call.Outcome == Saved, "on a link that needs 6 s, and with no fault, an append was not saved: %v", call)
	})
}

// delayLine makes a route, in this table, that holds each packet back and then forwards it. It does not rely on netem,
// which many kernels lack.
func delayLine(table int, delay Time) {
	name := fmt.Sprint("delay", table)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	must(err)
	request, err := unix.NewIfreq(name)
	must(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	sh(`ip link set %[1]s up txqueuelen 20000; for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done
		ip route add default dev %[1]s table %[2]d`, name, table)
	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, 1<<16)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			if n, err := unix.Read(fd, buffer); err == nil {
				line <- packet{time.Now().Add(delay), append([]byte(nil), buffer[:n]...)}
			}
		}
	}()
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			unix.Write(fd, p.data)
		}
	}()
}

// apart sends what passes between two groups of nodes through a delay line.
func apart(table int, one, other []*node) (undo func()) {
	rules := func(verb string) {
		for _, a := range one {
			for _, b := range other {
				sh("ip rule %[1]s iif v%[2]d to %[3]s lookup %[6]d; ip rule %[1]s iif v%[4]d to %[5]s lookup %[6]d", verb, a.slot, b.ip, b.slot, a.ip, table)
			}
		}
	}
	rules("add")
	return func() { rules("del") }
}

// spread puts a round trip of 150 ms between each two of three sites.
func spread(c *cluster, sites ...[]*node) {
	c.fault("distance")
	for i, site := range sites {
		delayLine(10+i, 75*time.Millisecond)
		apart(10+i, site, sites[(i+1)%3])
	}
}

// saturated has no fault: every node's link is as slow as every other's, so all stay sound.
func saturated(c *cluster) {
	c.fault("full links")
	for _, n := range c.everyone() {
		sh("tc -n n%d qdisc add dev eth0 root tbf rate 300mbit burst 128k latency 20ms", n.slot)
	}
	log := c.connect("", 0)
	defer log.Close()
	c.during(c.span("steady", 0, "appends of 7 MB on links of 300 Mbit/s"), func() {
		for range 4 {
			c.appendNative(log, c.newAppend("filler", 1e6, slices.Repeat([]string{"bulk"}, 7)...), 5*time.Second)
			c.sleep(2, 2)
		}
	})
	c.settle()
	c.during(c.span("steady", 0, "a flood on links of 300 Mbit/s"), func() { c.clients.burst(func() { c.sleep(12, 12) }) })
	for _, n := range c.everyone() {
		sh("tc -n n%d qdisc del dev eth0 root", n.slot)
	}
}

// distant puts the nodes in three sites. The clients are near all of them.
func distant(c *cluster) {
	n := c.ranked()
	sites := [][]*node{n[:2], n[2:4], {n[4], c.relay()}}
	spread(c, sites...)
	c.sleep(3, 3)
	log := c.connect("", 0)
	defer log.Close()
	if call := c.appendNative(log, c.newAppend("probe", 10, "s1"), 10*time.Second); call.End-call.Begin < 150*time.Millisecond {
		panic(unstaged("the sites are not distant"))
	}
	c.inTurn(
		func([]*node) { c.during(c.span("steady", 0, "distance"), c.long) },
		func([]*node) { c.during(c.isolate(sites[0]...), c.long) },
		func([]*node) { c.during(c.isolate(sites[1]...), c.long) },
		func([]*node) { c.during(c.freeze(sites[2]...), c.long) },
		func(n []*node) { c.during(c.down(n[0], n[1]), c.long) },
		func(n []*node) { c.powerOff(n...); c.start(n[2:]...); c.long(); c.start(n...) },
	)
}

// laggard has a follower fall behind a load that the others can carry. With so many writers, some write through it.
func laggard(c *cluster) {
	const writers, each, entryBytes = 110, 5, 200 // Every 20 ms.
	var saved atomic.Int64
	var done atomic.Bool
	defer done.Store(true)
	c.owedFromNow()
	c.clients.write("fast", writers, func(a *actor) {
		a.owesPromise5("")
		log := a.connect("", 0)
		defer drain(log)
		pace := time.NewTicker(20 * time.Millisecond) // A sleep would add the time that each turn takes, and offer less.
		defer pace.Stop()
		for ; !done.Load() && a.ctx.Err() == nil; <-pace.C {
			for range each {
				add := a.newAppend(a.name, entryBytes, "bulk")
				add.Lane = a.name
				ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
				call := a.call(add, "native", 0, 10*time.Second)
				log.Submit(ctx, add.batch(), func(receipt client.Receipt, err error) {
					if cancel(); a.finish(call, receipt, err).Outcome == Saved {
						saved.Add(1)
					}
				})
			}
		}
		c.span("void", 0, "") // These writers have stopped, so P5 is not owed to them from now on.
	})
	c.sleep(2, 2)
	before := saved.Load()
	c.sleep(3, 3)
	rate := (saved.Load() - before) / 3
	if c.note("%d appends a second", rate); rate < 20_000 {
		panic(unstaged(fmt.Sprintf("this machine saves only %d appends a second", rate)))
	}
	trouble := func(what string, fault func(n *node) func()) func([]*node) {
		return func(n []*node) {
			c.during(both(c.span("steady", 0, what), c.span("slow", 0, what), fault(n[1])), func() { c.sleep(8, 8) })
		}
	}
	delayLine(10, 50*time.Millisecond)
	c.inTurn(
		trouble("a follower on a link of 40 Mbit/s", func(n *node) func() { return c.throttle(n, "40mbit", true) }),
		trouble("a follower that is 100 ms away", func(n *node) func() {
			c.fault("distance", n)
			return both(apart(10, []*node{n}, without(c.everyone(), n)), c.unsound("distant", n))
		}),
	)
}

// crowded is the load of the fifth audit's second finding, at a quarter of its size. A hundred writers offer 5,000 appends
// of 1 KB a second, which is about half of a link, and for 9 s in every 26 they offer three times that. Each is owed P5.
func crowded(c *cluster) {
	c.fault("full links")
	var devices []string
	for _, n := range c.everyone() {
		devices = append(devices, fmt.Sprintf("-n n%d qdisc %%s dev eth0 root", n.slot), fmt.Sprintf("qdisc %%s dev v%d root", n.slot))
	}
	var each atomic.Int64 // Appends in every 200 ms.
	each.Store(1)
	c.owedFromNow()
	c.clients.write("kafka-crowd", 10, (*actor).tunedProducer)
	crowd := func(timeout func(*actor) Time) func(*actor) {
		return func(a *actor) {
			log := a.connect("", 0)
			defer drain(log)
			for a.pace(200 / float64(each.Load())) {
				add := a.newAppend(a.name, 1000, "bulk")
				add.Lane = a.name
				a.submit(log, add, timeout(a))
			}
		}
	}
	c.clients.write("hasty-crowd", 25, crowd((*actor).fickle))
	c.clients.write("crowd", 75, func(a *actor) {
		a.owesPromise5("")
		crowd(func(*actor) Time { return 10 * time.Second })(a)
	})
	for _, device := range devices {
		sh("tc "+device+" tbf rate 100mbit burst 128k latency 20ms", "add")
	}
	c.during(c.span("steady", 0, "a crowd on links of 100 Mbit/s"), func() {
		for _, phase := range [][2]float64{{10, 5}, {30, 9}, {10, 17}, {30, 9}} {
			each.Store(int64(phase[0]))
			c.sleep(phase[1], phase[1])
		}
	})
	each.Store(1)
	for _, device := range devices {
		sh("tc "+device, "del")
	}
	c.long()
}
