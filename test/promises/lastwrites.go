package main

// Crashes of every replica at the moment when frames are written, and not yet anchored or sealed, for any number of voters.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

func lastWrites(changesMembers bool) func(*cluster) {
	return func(c *cluster) {
		defer c.span("void", 0, "")()
		for until := c.now() + 100*time.Second; c.now() < until; {
			if changesMembers {
				crashAmidChange(c)
			}
			crashAtLastWrites(c)
		}
	}
}

// crashAmidChange cuts all power while a member is replaced, with anchors that lag.
func crashAmidChange(c *cluster) {
	old := c.shuffled()[0]
	crash := func() {
		for _, n := range c.replicas() {
			n.system.say("latency", int64(20*time.Millisecond))
		}
		c.sleep(0.1, 1)
		c.powerOff(c.everyone()...)
		c.start(c.everyone()...)
		old.mayExit.Store(true) // It does once it is removed.
		for _, n := range c.replicas() {
			n.system.say("latency", int64(2*time.Millisecond))
		}
	}
	c.replace(old, crash)
	c.settle()
}

// crashAtLastWrites harms a minority of the machines, and has them resume beside as few others as make a majority. Those may be behind.
func crashAtLastWrites(c *cluster) {
	n := c.shuffled()
	minority := (len(n) - 1) / 2
	victims, back := n[:minority], n[:len(n)/2+1]
	if minority > 1 && c.random.IntN(4) == 0 {
		victims = victims[:1]
	}
	c.kill(c.relay())
	behind := back[len(victims):]
	behind = behind[:min(len(behind), minority, []int{0, 0, 1, 3}[c.random.IntN(4)])]
	if len(behind) > 0 {
		c.kill(behind...)
	}
	leader := leaderAmong(c, without(n, behind...))
	lag := []Time{2, 2, 15, 60}[c.random.IntN(4)] * time.Millisecond
	for _, each := range n {
		each.system.say("latency", int64(lag))
	}
	c.sleep(0.5, 1)
	// A replica runs only eight writes ahead of its anchor, and the load would use those up before the images were taken.
	if c.random.IntN(4) > 0 {
		c.clients.hushed.Store(true)
		c.sleep(0.4, 0.5)
	}
	last := c.newAppend("last-write", 100, "s1")
	choices := []harm{rollback, rollback, rollback, damage, wipe, loseAnchor, damageTo(last, false), damageTo(last, true), damageTo(last, true)}
	var hung []*node
	if c.random.IntN(5) > 0 {
		hung = [][]*node{victims, n}[c.random.IntN(2)]
		c.fault("hung anchor", hung...)
	}
	for _, each := range hung {
		each.system.say("hold", 1)
	}
	var harms []func()
	for _, victim := range victims {
		harms = append(harms, choices[c.random.IntN(len(choices))](c, victim))
	}
	if c.web().append(leader, last, 200*time.Millisecond).Outcome == Saved {
		c.fault("entry saved after the images")
	}
	c.clients.hushed.Store(false)
	c.sleep(0, []float64{0, 0.03, 0.15}[c.random.IntN(3)])
	defer c.unsound("disk not intact", victims...)()
	if len(hung) == 0 && c.random.IntN(3) == 0 {
		c.kill(without(n, behind...)...)
	} else {
		c.powerOff(n...)
	}
	both(harms...)()
	for _, each := range n {
		each.system.say("latency", int64(2*time.Millisecond))
	}
	if len(back) < len(n) && c.random.IntN(4) > 0 {
		unveil := noWitnesses(c, n...)
		c.start(back...)
		c.await(4*time.Second, back, func(_ *node, s *status) bool { return s.Waiting.Cause != "" || s.Leader != 0 })
		if tryResume(c, back[len(back)-1]) {
			c.await(3*time.Second, back, c.fit)
			c.sleep(0.5, 0.7)
		}
		unveil()
	}
	c.start(c.everyone()...)
	if !c.await(8*time.Second, n, c.fit) && c.await(time.Second, n[len(n)-1:], waitsFor("lost_disk_held_more")) {
		c.fault("held more")
		tryResume(c, n[len(n)-1])
	}
	c.settle()
	requireUnaccused(c, without(n, victims...)...)
	for _, victim := range victims {
		if !isAccused(victim) {
			c.fault("unnoticed harm", victim)
		}
	}
}

// damageTo flips a bit of an append if the disk has it, and may put back the anchor alone.
func damageTo(last *Append, withOldAnchor bool) harm {
	return func(c *cluster, n *node) func() {
		old := n.system.snapshot()
		return func() {
			_, value, _ := last.entry(0)
			attempt(func() { flip(c, n, value) })
			if withOldAnchor {
				c.fault("old anchor", n)
				n.loseMemory()
				n.system.use(old)
			}
		}
	}
}

func loseAnchor(c *cluster, n *node) func() {
	return func() { c.fault("missing anchor", n); must(os.Remove(n.system.mount + "/anchor")) }
}

// tryResume gives a true word, from the relay's machine. A refusal is right if a harmed disk knows of its loss.
func tryResume(c *cluster, through *node) bool {
	out, err := exec.Command("ip", "netns", "exec", fmt.Sprint("n", c.relay().slot), c.program, "resume", "--addr", through.native(),
		"--no-machine-was-restored", "--timeout", "3s").CombinedOutput()
	if c.note("resume: %v: %.200s", err, out); err == nil {
		c.fault("resume")
	}
	return err == nil
}

// troubledAnchors has an anchor's device fill, fail or lag while the leader is cut off with a tail to undo. The power then goes, just as
// that tail is being cut, and one block of every anchor is damaged.
func troubledAnchors(c *cluster) {
	defer c.span("void", 0, "")()
	for until := c.now() + 100*time.Second; c.now() < until; {
		n := c.ranked()
		victim, mend := n[c.random.IntN(2)], nothing
		switch c.random.IntN(4) {
		case 0:
			c.fault("full anchor", victim)
			victim.system.fill()
			mend = func() { sh("rm -f %s/ballast.*", victim.system.mount) }
		case 1:
			c.fault("failing anchor", victim)
			victim.mayExit.Store(true)
			victim.system.say("fail", 1)
		default:
			c.fault("slow anchor", victim)
			victim.system.say("latency", int64(150*time.Millisecond))
		}
		c.during(c.isolate(n[:(len(n)-1)/2]...), func() { c.sleep(0.8, 2) })
		c.sleep(0, 0.6)
		c.powerOff(n...)
		victim.system.say("latency", int64(2*time.Millisecond))
		for _, each := range n {
			c.fault("damaged anchor", each)
			sh("printf torn | dd of=%s/anchor bs=1 seek=%d conv=notrunc,fsync", each.system.mount, 18+blockBytes*c.random.IntN(23))
		}
		c.start(n...)
		c.settle()
		mend()
		requireUnaccused(c, n...)
	}
}

func isAccused(n *node) bool {
	log := contents(n.log())
	return strings.Contains(log[strings.LastIndex(log, "== started"):], "will not vote")
}

func requireUnaccused(c *cluster, intact ...*node) {
	for _, n := range intact {
		c.probe("P18", !isAccused(n), "the intact disk of node %v was taken for lost at %s", n, seconds(c.now()))
	}
}

// goneRecords damages a confirmed append on the one holder that returns, with that disk's floor records, and puts back an old anchor.
// It starts beside the two that never had the append, so a resume would lose that.
func goneRecords(c *cluster) {
	defer c.span("void", 0, "")()
	const firstSlot, slotsBytes, sectorBytes = 4 * blockBytes, 18 * blockBytes, 512
	for _, spoilt := range [][]byte{
		make([]byte, slotsBytes), slices.Repeat([]byte{0xA5}, slotsBytes), make([]byte, slotsBytes-sectorBytes),
	} {
		n := c.ranked()
		victim := n[c.random.IntN(3)]
		c.kill(n[3], n[4], c.relay())
		c.clients.hushed.Store(true)
		c.sleep(1.5, 1.5)
		c.web().append(n[0], c.newAppend("first-write", 100, "s1"), time.Second) // It begins a seal, so the next is only anchored.
		last := c.newAppend("last-write", 100, "s1")
		harm, unsealed := damageTo(last, true)(c, victim), contents(victim.data() + "/manifest")[:firstSlot]
		if c.web().append(n[0], last, time.Second).Outcome != Saved {
			panic(unstaged("the last append was not saved"))
		}
		c.powerOff(n[:3]...)
		harm()
		c.note("the manifest is as before the append: %v", strings.HasPrefix(contents(victim.data()+"/manifest"), unsealed))
		manifest, err := os.OpenFile(victim.data()+"/manifest", os.O_WRONLY|os.O_SYNC, 0)
		must(err)
		_, err = manifest.WriteAt(spoilt, firstSlot)
		must(errors.Join(err, manifest.Close()))

		back := []*node{victim, n[3], n[4]}
		unveil := noWitnesses(c, n...)
		c.clients.hushed.Store(false)
		c.start(back...)
		c.await(4*time.Second, back, func(_ *node, s *status) bool { return s.Waiting.Cause != "" || s.Leader != 0 })
		if tryResume(c, n[4]) {
			c.await(3*time.Second, back, c.fit)
		}
		unveil()
		c.start(c.everyone()...)
		c.settle()
	}
}
