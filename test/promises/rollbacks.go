package main

// Rounds in which a disk forgets what it acknowledged, and nobody within reach may know better.

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// forking has three replicas save some entries, and rolls one of them back. No peer within reach has noted its progress.
func forking(c *cluster) {
	n := c.ranked()
	leader, victim, holder, behind := n[0], n[1], n[2], n[3:]
	c.sleep(1, 2)
	defer c.span("void", 0, "")()
	thaw := c.freeze(victim)
	time.Sleep(50 * time.Millisecond)
	restore := rollback(c, victim)
	c.kill(append([]*node{c.relay()}, behind...)...)
	inform := nothing
	if c.Fork == "holder" {
		inform = keepInTheDark(c, holder, leader, victim)
	}
	thaw()
	c.clients.burst(func() { time.Sleep(550 * time.Millisecond) })
	if c.plan.archive { // The copy of the mark there is about a second old.
		c.sleep(2, 2)
	}
	c.kill(leader, victim, holder)
	inform()
	restore()
	back := append([]*node{victim}, behind...)
	noticed := make(chan bool, 1)
	go func() {
		noticed <- c.await(5*time.Second, back[:1], func(_ *node, s *status) bool { return s.Standing == "lost" })
	}()
	unveil := nothing
	if c.plan.noWitness {
		unveil = noWitnesses(c, append([]*node{holder}, back...)...)
	}
	switch c.Fork {
	case "holder":
		var mend func()
		if c.plan.far {
			spread(c, []*node{leader, victim}, behind, []*node{holder, c.relay()})
			mend = c.slowDisk(holder, 150*time.Millisecond)
		} else {
			mend = c.throttle(holder, "20mbit", false)
		}
		c.start(append(back, holder)...)
		holder.mayExit.Store(true)
		c.sleep(10, 10)
		mend()
	case "unwinnable", "mark":
		c.start(back...)
		c.long()
	case "strict":
		c.powerless("P21", func() { c.start(back...); c.long() })
		c.probe("P144", behind[0].status.Load().Waiting.Cause != "", "the cluster waits, and does not say why")
	}
	unveil()
	c.start(without(c.everyone(), holder)...)
	if c.Fork != "holder" {
		c.start(holder)
	}
	for _, n := range []*node{leader, holder} {
		n.mayExit.Store(c.Fork != "strict")
	}
	c.long()
	s := behind[0].status.Load()
	c.Noticed = <-noticed
	c.note("rollback noticed: %v. %d unconfirmed resumes. %s", c.Noticed, s.Unconfirmed, c.describe(c.everyone()))
	c.probe("P21/if lost", s.Unconfirmed > 0, "entries were lost, and status counts no unconfirmed resume")
	for _, n := range []*node{leader, holder} {
		s := n.status.Load()
		c.probe("P21/if lost", !n.running() || s.Standing != "proven" || setAside(n),
			"node %v held confirmed entries that the cluster lost, and went on as a sound member with nothing set aside", n)
	}
}

// keepInTheDark lets only the log itself reach the holder. That comes on the leader's busiest connection. The others
// carry word of how far the victim has come, by which the holder would expose the rollback as soon as it returned.
func keepInTheDark(c *cluster, holder, leader, victim *node) (undo func()) {
	out, err := exec.Command("ip", "netns", "exec", fmt.Sprint("n", leader.slot), "ss", "-tinHO", "dst", holder.peer()).Output()
	must(err)
	port, most := "", 0
	for _, match := range regexp.MustCompile(leader.ip+`:(\d+) .*bytes_acked:(\d+)`).FindAllStringSubmatch(string(out), -1) {
		if sent, _ := strconv.Atoi(match[2]); sent > most {
			port, most = match[1], sent
		}
	}
	if port == "" {
		panic(unstaged("the leader has no connection to the holder"))
	}
	return c.rule(true, between([]*node{victim}, []*node{holder}),
		between([]*node{leader}, []*node{holder})+" tcp dport 7120 tcp sport != "+port)
}

func awaitManifest(n *node, was string) {
	for began := time.Now(); time.Since(began) < 1500*time.Millisecond && manifestTimes(n) == was; {
		time.Sleep(5 * time.Millisecond)
	}
}

func manifestTimes(n *node) (times string) {
	paths, _ := filepath.Glob(n.data() + "/*anifest*")
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			times += fmt.Sprint(info.ModTime())
		}
	}
	return times
}

// setAside reports whether the directory has anything besides the usual files.
func setAside(n *node) bool {
	entries, _ := os.ReadDir(n.data())
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		return !slices.ContainsFunc([]string{"manifest", "generation-*", "checkpoint-?", "[0-9]*[0-9].segment", "blank"}, func(pattern string) bool {
			match, _ := filepath.Match(pattern, e.Name())
			return match
		})
	})
}

// noWitnesses keeps Go clients, which carry proofs of commits, from some nodes. Kafka and HTTP clients still reach them.
func noWitnesses(c *cluster, nodes ...*node) (undo func()) {
	return c.rule(true, "output ip daddr "+ips(nodes)+" tcp dport 7100")
}

// flippedBit has three replicas save one last append. One of them then starts with a bit of it flipped, beside the two
// that never had it. Four disks are intact, so those three must wait.
func flippedBit(crash func(*cluster, ...*node)) func(*cluster) {
	return func(c *cluster) { flipLastWrite(c, crash) }
}

func flipLastWrite(c *cluster, crash func(*cluster, ...*node)) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	victim, behind := n[2], n[3:]
	c.kill(append([]*node{c.relay()}, behind...)...)
	c.sleep(1, 1.5)
	c.clients.hushed.Store(true)
	c.sleep(1.3, 1.5)
	// A manifest notes how far the log is synced, about once a second. Go just after the victim has written one.
	was := manifestTimes(victim)
	c.web().append(n[0], c.newAppend("probe", 10, "s1"), 3*time.Second)
	awaitManifest(victim, was)
	c.sleep(0.1, 0.1)
	last := c.newAppend("last-write", 100, "s1")
	if c.web().append(n[0], last, 3*time.Second).Outcome != Saved {
		panic(unstaged("three replicas did not save the last write"))
	}
	crash(c, n[:3]...)
	_, value, _ := last.entry(0)
	flip(c, victim, value)
	unveil := noWitnesses(c, n[2:]...)
	c.powerless("P19", func() {
		c.clients.hushed.Store(false)
		c.start(n[2:]...)
		c.long()
	})
	unveil()
	c.start(c.everyone()...)
	c.long()
}

// flip changes one bit of a value in a stopped node's log.
func flip(c *cluster, n *node, value []byte) {
	c.fault("damage", n)
	paths, _ := filepath.Glob(n.data() + "/*.segment")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(err)
		if at := bytes.Index(content, value); at >= 0 {
			at += len(value) - 1
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
			must(err)
			defer file.Close()
			_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
			must(err)
			return
		}
	}
	panic(unstaged("the last write is not in the victim's log"))
}

// removed replaces a dead replica, and rolls the data disks of two others back to before that. Those three are a
// majority of the old members. They start apart from the three intact replicas, which never stop.
func removed(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	old, ghost := n[2:], n[4]
	c.kill(ghost)
	restore := both(rollback(c, old[0]), rollback(c, old[1]))
	c.fault("member changed", ghost)
	fresh, joined := c.recruit()
	c.change(nothing, "replace", ghost.String(), "--config", fresh.config())
	joined()
	c.sleep(1.5, 2)
	c.kill(old[:2]...)
	restore()
	heal := both(c.isolate(old...), noWitnesses(c, old...))
	c.start(old...)
	ghost.mayExit.Store(true)
	c.long()
	heal()
	c.sleep(3, 4)
	c.dismiss(ghost, nothing)
}

// double takes a replica that is cut off for dead, and rebuilds it at its address on another machine, as the runbook
// says. The old machine comes back in touch, and then the network splits, with one of the two on each side.
func double(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	old, west, east := n[2], n[:2], []*node{n[3], n[4], c.relay()}
	second := &node{id: old.id, slot: 50, ip: old.ip, revive: nothing, gone: old.gone, program: old.program}
	c.fault("second machine", old)
	c.equip(second)
	c.configure(second, c.plan.settings)
	part := func(one *node, others ...*node) func() {
		var matches []string
		for _, other := range others {
			matches = append(matches, fmt.Sprintf("forward iifname v%d oifname v%d", one.slot, other.slot),
				fmt.Sprintf("forward iifname v%d oifname v%d", other.slot, one.slot))
		}
		return c.rule(true, matches...)
	}
	reconnect := part(old, without(c.everyone(), old)...)
	old.mayExit.Store(true)
	sh(`for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done
		ip -n n50 addr add %[1]s/32 dev lo; ip route add %[1]s/32 via 10.77.50.2
		ip route add %[1]s/32 dev v%[2]d table 7`, old.ip, old.slot)
	c.start(second)
	c.settle(old) // Its address now leads to the second machine.

	// In the west the address leads to the old machine again. In the east it does not.
	for _, w := range west {
		sh("ip rule add iif v%d lookup 7", w.slot)
	}
	heal := both(part(second, west...), part(old, east...), part(west[0], east...), part(west[1], east...),
		noWitnesses(c, append(east, second)...))
	second.mayExit.Store(true)
	reconnect()
	c.long()
	c.kill(old)
	sh("ip route flush table 7")
	heal()
	c.sleep(3, 4)

	// The second machine leaves too, and the first is rebuilt from nothing.
	c.kill(second)
	sh("ip route del %s/32", old.ip)
	wipe(c, old)()
	c.start(old)
}

// displaced has a machine live on, cut off, while its replica is rebuilt on another. It is then told so, and the other is lost.
// Its disk must make no majority afterwards.
func displaced(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	old := n[2]
	second := &node{id: old.id, slot: 50, ip: old.ip, revive: nothing, gone: old.gone, program: old.program}
	c.fault("second machine", old)
	c.equip(second)
	c.configure(second, c.plan.settings)
	reconnect := c.rule(true, fmt.Sprintf("forward iifname v%d", old.slot), fmt.Sprintf("forward oifname v%d", old.slot))
	old.mayExit.Store(true)
	sh(`for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done
		ip -n n50 addr add %[1]s/32 dev lo; ip route add %[1]s/32 via 10.77.50.2`, old.ip)
	c.start(second)
	c.settle(old)      // Its address now leads to the second machine.
	c.kill(n[3], n[4]) // So they lack the last entries, as the old machine does.
	c.sleep(2, 2)
	c.kill(second)
	sh("ip route del %s/32", old.ip)
	says := listen(c, old)
	reconnect()
	told := says("another process has been admitted as this replica", 20*time.Second)
	c.sleep(1, 1)
	c.probe("P105", told && !old.running(), "a machine whose replica was rebuilt on another went on: %s", lastWords(old.log()))
	c.kill(n[:3]...)
	revive := func(nodes ...*node) { c.start(nodes...); old.mayExit.Store(true) }
	c.powerless("P105", func() { revive(n[2:]...); c.long() })
	revive(n...)
	c.settle(without(n, old)...)

	// Its disk is retired. The runbook's way back to that machine is to delete its anchor.
	revive(old)
	select {
	case <-old.exited:
		c.probe("P155", old.process.ProcessState.ExitCode() == 3, "a replaced machine ended with %v", old.process.ProcessState)
	case <-time.After(20 * time.Second):
		c.probe("P155", false, "a replaced machine runs on: %s", c.describe([]*node{old}))
		c.kill(old)
	}
	must(os.Remove(old.disk.mount + "/anchor"))
	c.start(old)
}

// hungAnchors stops the devices that hold the anchors. By P67 a replica runs at most eight writes ahead of its anchor.
func hungAnchors(c *cluster) {
	hang := func(nodes ...*node) func() {
		c.fault("hung anchor", nodes...)
		hold := func(held int) {
			for _, n := range nodes {
				n.system.say("hold", held)
			}
		}
		hold(1)
		return both(func() { hold(0) }, c.unsound("hung anchor", nodes...))
	}
	c.inTurn(
		func(n []*node) { c.during(hang(n[0], n[1]), func() { c.sleep(8, 8) }) },
		func(n []*node) {
			c.during(hang(n[:3]...), func() {
				const mostAhead = 8
				saved := 0
				for saved <= mostAhead && c.web().append(n[0], c.newAppend("unanchored", 100, "s1"), 200*time.Millisecond).Outcome == Saved {
					saved++
				}
				c.probe("P67", saved <= mostAhead, "%d appends in a row were saved while three anchors hung", saved)
				c.powerless("P67", func() { c.sleep(6, 6) })
			})
			c.long()
		},
	)
}

// threeBits damages one of the latest entries on each of three followers. The leader's log is whole, and as long as theirs.
func threeBits(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	c.sleep(1.5, 1.5)
	var values [][]byte
	for range 3 {
		add := c.newAppend("last-write", 100, "s1")
		if c.web().append(n[0], add, 3*time.Second).Outcome != Saved {
			panic(unstaged("the last writes were not saved"))
		}
		_, value, _ := add.entry(0)
		values = append(values, value)
	}
	c.sleep(0.3, 0.3)
	c.kill(n[1:]...)
	c.sleep(0.1, 0.1) // For the leader to sync whatever it has sent.
	c.kill(n[0])
	for i, value := range values {
		flip(c, n[1+i], value)
	}
	c.start(n...)
	c.settle()
}
