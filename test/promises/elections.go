package main

// Elections around a slow leader, and on slow disks.

import (
	"strings"
	"time"
)

// listen gives a wait for words in what a node logs from now on. Each wait goes on from where the last one found its words.
func listen(c *cluster, n *node) func(words string, limit Time) bool {
	heard := len(contents(n.log()))
	return func(words string, limit Time) bool {
		for deadline := c.now() + limit; c.now() < deadline; time.Sleep(2 * time.Millisecond) {
			if i := strings.Index(contents(n.log())[heard:], words); i >= 0 {
				heard += i + len(words)
				return true
			}
		}
		return false
	}
}

// slowDisks slows every replica's disk alike.
func slowDisks(c *cluster, flush Time) func() {
	var mends []func()
	for _, n := range c.replicas() {
		mends = append(mends, c.slowDisk(n, flush))
	}
	return both(mends...)
}

// winsAgain has a leader deposed as too slow. It is then mended, and the others are parted from each other, so that only it can win.
// Once it has won nothing is wrong any more, so it has no other reason to hand over. It reports whether all that could be staged.
func winsAgain(c *cluster, n []*node) bool {
	defer slowDisks(c, 100*time.Millisecond)() // So that there is time to part the others before they have elected one.
	c.sleep(2, 2)
	says, leaders := listen(c, n[0]), c.leaders()
	c.fault("distance", n[0])
	mend := apart(10, n[:1], n[1:])
	deposed := says("saved too slowly", 8*time.Second)
	rejoin := c.cut("two-way cut", n[1:], between(n[1:], n[1:]))
	mend()
	won := deposed && says("election.won", 8*time.Second)
	rejoin()
	c.mu.Lock()
	for _, term := range c.Terms[leaders:] {
		won = won && term.Node == n[0].id
	}
	c.mu.Unlock()
	if c.note("deposed as too slow: %v, and the next to win: %v", deposed, won); won {
		c.probe("P95", says("handover.started", 10*time.Second), "node %v was deposed as too slow, won again, and did not hand over in 10 s", n[0])
	}
	return won
}

func slowElections(c *cluster) {
	defer c.span("void", 0, "")()
	delayLine(10, 60*time.Millisecond)
	for tries := 1; !winsAgain(c, c.ranked()); tries++ {
		if c.settle(); tries == 8 {
			panic(unstaged("no leader was deposed as too slow and won again"))
		}
	}
	c.settle()

	// A flush is three syncs. The documents give no limit, and an election that nothing disturbs needs about four flushes.
	for range 3 {
		n := c.ranked()
		mend := slowDisks(c, 300*time.Millisecond)
		c.sleep(4, 4)
		heal, began := c.isolate(n[0]), c.now()
		elected := c.await(30*time.Second, n[1:], func(_ *node, s *status) bool { return s.Leader != 0 && s.Leader != n[0].id })
		c.note("the election took %s", seconds(c.now()-began))
		c.probe("P95", elected, "with syncs of 300 ms, no election finished in 30 s: %s", c.describe(n[1:]))
		both(heal, mend)()
		c.settle()
	}
}
