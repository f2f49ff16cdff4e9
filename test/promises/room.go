package main

// Rounds in which disks, connections, memory or time run short.

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
)

// shrink leaves so many bytes free on some disks.
func shrink(c *cluster, free int64, nodes ...*node) {
	c.fault("smaller disk", nodes...)
	for _, n := range nodes {
		sh("fallocate -l %d %s/ballast.small", freeBytes(n)-free, n.disk.mount)
	}
	c.sleep(3, 3) // For the leader to hear of it.
}

// unevenDisks has two small disks fill, which must cost the user nothing. Then a majority is short, and the leader is not.
func unevenDisks(c *cluster) {
	defer c.span("void", 0, "")()
	hog := c.web()
	hog.user, hog.secret = "hog", addUser(c, "hog", "--append", "*")
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	n := c.ranked()
	isRefused := func() bool {
		return hog.append(n[0], c.newAppend("hog", 1e6, "bulk"), 3*time.Second).Reason == "disk_full"
	}
	roomAgain := func(nodes ...*node) {
		for _, each := range nodes {
			sh("rm %s/ballast.small; sync -f %[1]s", each.disk.mount)
		}
		c.settle()
	}
	shrink(c, 30e6, n[3:]...)
	refused := count(60, 1, func(int) bool { return isRefused() })
	c.probe("P119", refused == 0, "a user was refused %d times for the disks of a minority", refused)
	roomAgain(n[3:]...)

	c.handover(n[0])
	shrink(c, 120e6, n[2:]...)
	for tries := 0; !isRefused(); tries++ {
		if tries > 300 {
			panic(unstaged("the user was never refused"))
		}
	}
	for _, leader := range n[:3] {
		c.handover(leader)
		c.sleep(1.5, 1.5)
		count(20, 1, func(int) bool { return isRefused() })
		call := c.web().append(leader, c.newAppend("probe", 1e5, "bulk"), 5*time.Second)
		c.probe("P119", call.Outcome == Saved, "one user wrote all that it could, and under %v another's append was not saved: %v", leader, call)
	}
	roomAgain(n[2:]...)
}

// fullFollower has a follower and the relay fill while the archive is away. They then have no room for the news of what is archived.
func fullFollower(c *cluster) {
	largeEntries(c)
	archived("archive", c.id, 3)
	c.fault("archive away")
	must(os.Rename("archive", "archive.away"))
	largeEntries(c)
	largeEntries(c)
	short := []*node{c.ranked()[1], c.relay()}
	room := c.fill(short...)
	defer room()
	for tries := 0; !c.await(time.Second, short, diskFull); tries++ {
		if largeEntries(c); tries > 3 {
			panic(unstaged("the disks did not fill"))
		}
	}
	largeEntries(c) // So that they use up what they had reserved.
	first := map[*node]uint64{short[0]: short[0].status.Load().FirstLocal, short[1]: short[1].status.Load().FirstLocal}
	defer c.span("void", 0, "")()
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	must(os.Rename("archive.away", "archive"))
	began := c.now()
	freed := c.await(75*time.Second, short, func(n *node, s *status) bool { return s.FirstLocal > first[n] && !s.DiskFull && c.fit(n, s) })
	c.note("waited %s for room", seconds(c.now()-began))
	c.probe("P114", freed, "75 s after the archive was back, the nodes say: %s", c.describe(short))
}

// doorPlaces is less than the default, which needs more open files than a process may have everywhere.
const doorPlaces = 3200

// lastPlaces has 80 users take all that they can, and each must get a place. At so small a door the last ones get one each, not eight.
func lastPlaces(c *cluster) {
	const users = 80
	var secrets []string
	for i := range users {
		out := c.mustCommand("user", "add", fmt.Sprint("user-", i), "--addr", c.addr(), "--read", "*")
		secrets = append(secrets, regexp.MustCompile(`(?m)^\S{20,}$`).FindString(out))
	}
	defer c.span("void", 0, "")()
	c.sleep(4, 4)
	c.fault("hostile client")
	at, taken := c.relay(), 0
	for i, secret := range secrets {
		got := 0
		for refusals := 0; refusals < 3; {
			w := c.web()
			w.user, w.secret = fmt.Sprint("user-", i), secret
			defer w.http.CloseIdleConnections()
			if code, _ := w.json(at, 5*time.Second, "GET", "/v1/status", nil, new(any)); code == 200 {
				got++
			} else {
				refusals++
			}
		}
		c.probe("P112", got > 0, "after others had taken %d of %d connections, user %d got none", taken, doorPlaces, i)
		taken += got
	}
	if taken < doorPlaces*9/10 {
		panic(unstaged(fmt.Sprintf("the users took only %d connections", taken)))
	}
}

// sealedMB is how much of a leader's heap is frames that it has sealed. These are too large for the profile to miss.
func sealedMB(n *node) (total float64) {
	for sample := range bytes.SplitSeq(heapProfile(n), []byte("\n\n")) {
		if bytes.Contains(sample, []byte("wire.SealFrame")) {
			total += megabytes(sample, `(?m)^\d+: (\d+) \[`)
		}
	}
	return total
}

// keptFrames has a follower and the relay fall 600 MB behind. The state is tiny. It comes after the final log, since
// replies to readers would hold frames too.
func keptFrames(c *cluster) {
	body := []byte(strings.Repeat(string(plainText[:1e6])+"\n", 4))
	n, web, most := c.ranked(), c.web(), 0.0
	c.during(both(c.throttle(n[1], "20mbit", true), c.throttle(c.relay(), "20mbit", true)), func() {
		for range 12 {
			count(13, 2, func(int) bool {
				code, _ := web.json(n[0], 12*time.Second, "POST", "/v1/append/bulk?lines", body, new(any))
				return code == 200
			})
			most = max(most, sealedMB(n[0]))
		}
	})
	if c.note("the leader kept up to %.0f MB of frames", most); most < 100 {
		panic(unstaged("the leader kept no frames for them"))
	}
	c.probe("P113", most <= 192<<20/1e6, "the leader kept %.0f MB of frames", most)
}

// backlog submits more than slow disks can take in time.
func backlog(c *cluster) {
	defer c.span("void", 0, "")()
	const timeout = 3 * time.Second
	log := c.connect("", timeout)
	defer log.Close()
	c.appendNative(log, c.newAppend("probe", 10, "s1"), 10*time.Second)
	var sent []*Append
	c.during(slowDisks(c, 250*time.Millisecond), func() {
		for until := c.now() + 8*time.Second; c.now() < until; time.Sleep(10 * time.Millisecond) {
			for range 100 {
				sent = append(sent, c.newAppend("backlog", 1000, "bulk"))
				c.submit(log, sent[len(sent)-1], timeout)
			}
		}
	})
	must(awaitCallbacks(log))
	refused := 0
	for _, add := range sent {
		if call := add.Calls[0]; call.Outcome == Refused {
			refused++
			c.probe("P118", call.End-call.Begin >= timeout/2, "%v had %v, and was refused: %v", add, timeout, call)
		}
	}
	if refused == 0 {
		panic(unstaged("the backlog was saved in time"))
	}
}
