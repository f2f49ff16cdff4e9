package main

// Disks and nodes that come back: from a backup, with less than they had, after their removal, or after everyone else's.

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"time"
)

// overTheFiles makes a backup of a frozen node's directory and anchor. It is put back into the files that are there, which
// keep their identities. Those that the backup lacks stay, or are deleted as rsync would.
func overTheFiles(deletes bool) harm {
	return func(c *cluster, n *node) func() {
		sh("rm -rf backup; mkdir backup; cp -a %s %s/anchor backup", n.data(), n.system.mount)
		return func() {
			c.fault("backup copied over the files", n)
			n.loseMemory() // The directory alone must show it.
			sh("cp -a backup/data/. %s; cp -a backup/anchor %s; sync -f %[1]s %[2]s", n.data(), n.system.mount)
			if deletes {
				sh(`cd %s; for f in *; do [ -e %s/$f ] || rm $f; done; sync -f .`, n.data(), absolute("backup/data"))
			}
		}
	}
}

// backups has the two that are behind fail before the backup is made, so that only the victim's own disk can tell.
func backups(c *cluster) {
	defer c.span("void", 0, "")()
	step := func(how harm, crash func(...*node)) func([]*node) {
		return func(n []*node) {
			victim, back := n[2], n[2:]
			c.kill(n[3], n[4], c.relay())
			thaw := c.freeze(victim)
			restore := how(c, victim)
			thaw()
			saveAt(c, n[0])
			crash(n[:3]...)
			restore()
			unveil := noWitnesses(c, back...)
			c.powerless("P85", func() { c.start(back...); c.sleep(5, 5) })
			unveil()
			c.start(c.everyone()...)
		}
	}
	c.inTurn(step(overTheFiles(false), c.kill), step(overTheFiles(true), c.kill), step(overTheFiles(false), c.powerOff), step(overTheFiles(true), c.powerOff))
}

// saveAt ends the round unless the node saves an append soon.
func saveAt(c *cluster, n *node) *Append {
	for range 5 {
		if add := c.newAppend("probe", 100, "s1"); c.web().append(n, add, 3*time.Second).Outcome == Saved {
			return add
		}
	}
	panic(unstaged(fmt.Sprintf("node %v saved nothing", n)))
}

// images takes one of each of a node's devices, and gives what puts them back.
func images(n *node) (restore func()) {
	steps := []func(){n.loseMemory}
	for _, d := range n.disks() {
		image := d.snapshot()
		steps = append(steps, func() { d.use(image) })
	}
	return both(steps...)
}

// forgetAll has three replicas save some entries, and then takes those from all three. One machine is rolled back whole. The other
// two lose only their data, so their anchors are all that knows. It gives what brings the true disks back.
func forgetAll(c *cluster, n []*node, how harm, save func()) (undo func()) {
	c.kill(n[3], n[4], c.relay())
	thaw := c.freeze(n[:3]...)
	harms := both(how(c, n[0]), how(c, n[1]), images(n[2]))
	thaw()
	save()
	c.powerOff(n[:3]...)
	undo = both(images(n[0]), images(n[1]), images(n[2]))
	c.fault("block rollback", n[2])
	harms()
	return undo
}

func objectors(c *cluster) {
	defer c.span("void", 0, "")()
	step := func(how harm) func([]*node) {
		return func(n []*node) {
			undo := forgetAll(c, n, how, func() { saveAt(c, n[0]) })
			unveil := noWitnesses(c, n...)
			c.powerless("P78", func() { c.start(n...); c.long() })
			c.kill(n...)
			undo()
			unveil()
			c.start(c.everyone()...)
		}
	}
	c.inTurn(step(wipe), step(rollback))
}

// unconfirmedResume does the same without strict_recovery. That loses an entry, so it comes after the final log.
func unconfirmedResume(c *cluster) {
	for _, each := range c.replicas() { // The setting binds a disk only once that has been admitted under it.
		c.restart(each, small+"\nstrict_recovery = false")
	}
	c.settle()
	n := c.ranked()
	before := n[0].status.Load().Unconfirmed
	forgetAll(c, n, wipe, func() {
		if out, code := c.command(20*time.Second, "doomed\n", "append", "--addr", c.addr(), "--stream", "s1"); code != 0 {
			panic(unstaged(out))
		}
	})
	c.start(n...)
	c.settle(n[2:]...)
	counted := c.await(5*time.Second, n[3:], func(_ *node, s *status) bool { return s.Unconfirmed > before })
	c.probe("P78", counted, "the cluster resumed without what two lost voters once held, and counts no unconfirmed resume")
}

// opens says whether a key gets a node's status with no password, as the live page does.
func (c *cluster) opens(key *tls.Config, n *node) bool {
	w := c.web()
	w.user, w.http.Transport = "", &http.Transport{TLSClientConfig: key, DisableKeepAlives: true}
	code, _ := w.json(n, 3*time.Second, "GET", "/live/data/replica", nil, new(any))
	return code == 200
}

// removedKey removes a replica while it is down, so that its disk knows nothing of that.
func removedKey(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	ghost, key := n[4], keyOf(n[4])
	key.ServerName = "peer.tideline.invalid" // A door asks for a certificate only under this name.
	if !c.opens(key, n[0]) || !c.opens(key, c.relay()) {
		panic(unstaged("a member's key opens nothing"))
	}
	c.kill(ghost)
	sh("sync -f %s", ghost.disk.mount)
	itsDisk, olderDisk := ghost.disk.snapshot(), rollback(c, n[1])
	c.remove(ghost)
	turnedAway := func() {
		for _, at := range c.everyone() {
			c.probe("P71", !c.opens(key, at), "node %v gave its status to a removed replica's key", at)
		}
	}
	exits := func(what string) {
		c.start(ghost)
		ghost.mayExit.Store(true)
		select {
		case <-ghost.exited:
		case <-time.After(10 * time.Second):
		}
		if !c.probe("P71", !ghost.running(), "a removed replica went on, %s", what) {
			c.kill(ghost)
		}
	}
	turnedAway()
	c.kill(n[1], c.relay())
	both(olderDisk, wipe(c, c.relay()))()
	c.start(n[1], c.relay())
	c.settle()
	turnedAway()

	// Two of the four are up. With the removed one they would be three of the former five.
	ghost.disk.use(itsDisk)
	entries := entriesOn(c, ghost)
	c.during(c.down(n[2], n[3]), func() { c.powerless("P71", func() { exits("beside two that know"); c.sleep(2, 2) }) })
	c.probe("P71", entriesOn(c, ghost) <= entries, "a removed replica was sent entries")
	c.settle()
	heal := c.isolate(ghost)
	exits("after it was told, with nobody in reach")
	wipe(c, ghost)()
	exits("on an empty disk")
	heal()
}

func entriesOn(c *cluster, n *node) int {
	out, _ := c.command(30*time.Second, "", "inspect", n.data(), "--entries")
	return len(regexp.MustCompile(`(?m)^\{`).FindAllStringIndex(out, -1))
}

// orphan replaces every replica while the relay is away. Its config still names the founders.
func orphan(c *cluster) {
	defer c.span("void", 0, "")()
	relay := c.relay()
	c.powerOff(relay)
	asItLeft := images(relay)
	for _, founder := range c.shuffled() {
		c.replace(founder, nothing)
	}
	isFound := func(promise string, limit Time) {
		c.start(relay)
		c.probe(promise, c.await(limit, []*node{relay}, c.fit), "the relay was not found in %v: %s", limit, c.describe([]*node{relay}))
	}
	isFound("P76", 20*time.Second)

	// No clock can be moved here, so each replica's note of the relay is made a year older.
	c.kill(c.everyone()...)
	asItLeft()
	for _, n := range c.replicas() {
		path, age := n.data()+"/relays.json", regexp.MustCompile(`"Ago":\d+`)
		if !age.MatchString(contents(path)) {
			panic(unstaged(path + " has no age"))
		}
		must(os.WriteFile(path, []byte(age.ReplaceAllString(contents(path), fmt.Sprintf(`"Ago":%d`, 365*24*time.Hour))), 0))
	}
	c.start(c.replicas()...)
	c.settle(c.replicas()...)
	began := c.now()
	isFound("P89", 80*time.Second)
	c.probe("P91", c.now()-began < 10*time.Second, "a relay that was a year away was found only after %s", seconds(c.now()-began))
}
