package main

// Machines that are reverted together with their memory.

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// halt freezes a node, and waits until each of its threads has stopped.
func halt(c *cluster, n *node) (thaw func()) {
	thaw = c.freeze(n)
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		isRunning = false
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.process.Process.Pid))
		for _, path := range paths {
			state, _ := os.ReadFile(path)
			if len(paths) == 1 && strings.Contains(string(state), ") Z ") {
				panic(unstaged(fmt.Sprintf("node %v had exited", n)))
			}
			isRunning = isRunning || !strings.Contains(string(state), ") T ")
		}
	}
	return thaw
}

// tryRevert takes a snapshot of a node, lets it go on for a moment, and puts back its memory and its files. The node is then frozen and cut off.
// The kernel's tables cannot be put back, so clients are kept away, and it fails if the node has opened or closed anything.
func tryRevert(c *cluster, n, through *node) (thaw, heal func()) {
	pid, leaders := n.process.Process.Pid, c.leaders()
	memory := keeper(pid, "memory")
	mount, err := os.Open(n.disk.mount)
	must(err)
	defer mount.Close()
	memory.say("prepare") // A leader that stands still for 0.6 s is replaced.
	must(unix.Syncfs(int(mount.Fd())))
	thaw = halt(c, n)
	memory.say("save")
	must(unix.Syncfs(int(mount.Fd())))
	files, image := openFiles(pid), n.disk.snapshot()
	thaw()
	saveAt(c, through)
	c.sleep(0.5, 0.5) // For its peers to hear it.
	thaw = halt(c, n)
	if openFiles(pid) != files || c.leaders() != leaders {
		c.note("no revert, with %d new leaders. %s", c.leaders()-leaders, difference(files, openFiles(pid)))
		thaw()
		memory.in.Close()
		return nil, nil
	}
	c.fault("revert with memory", n)
	sh(`mkdir -p %[1]s.old; mount -o loop %[2]s/%[3]d %[1]s.old; cd %[1]s.old
		name=$(echo data/generation-*); [ -e %[1]s/$name ] || mv %[1]s/data/generation-* %[1]s/$name
		for f in anchor data/*; do cmp -s $f %[1]s/$f || dd if=$f of=%[1]s/$f bs=1M conv=notrunc,fsync; done
		cd /; umount %[1]s.old`, n.disk.mount, n.disk.device, image)
	heal = c.isolate(n)
	memory.say("restore")
	return both(func() { memory.say("rewind") }, thaw), heal
}

// difference names the lines that only one of two lists has.
func difference(before, after string) string {
	only := func(one, other string) []string {
		return slices.DeleteFunc(strings.Split(one, "\n"), func(line string) bool { return slices.Contains(strings.Split(other, "\n"), line) })
	}
	return fmt.Sprintf("Closed: %q. Opened: %q", only(before, after), only(after, before))
}

func (c *cluster) leaders() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.Terms)
}

// revert does that to the replica of this rank, and gives the ranking.
func revert(c *cluster, rank int) (n []*node, thaw, heal func()) {
	if runtime.GOARCH != "amd64" {
		panic(unstaged("memory is reverted only on amd64"))
	}
	for range 8 {
		c.settle()
		n = c.ranked()
		unhide := c.rule(true, "output ip daddr "+n[rank].ip, "input ip saddr "+n[rank].ip)
		c.sleep(3, 3) // It closes some of its clients' connections meanwhile.
		thaw, heal = tryRevert(c, n[rank], n[4])
		if unhide(); thaw != nil {
			n[rank].mayExit.Store(true)
			return n, thaw, heal
		}
	}
	panic(unstaged("no snapshot lasted"))
}

// reverted has a follower and then a leader wake beside two replicas that have heard it since. The three must save nothing.
func reverted(c *cluster) {
	defer c.span("void", 0, "")()
	for _, rank := range []int{1, 0} {
		n, thaw, heal := revert(c, rank)
		victim := n[rank]
		c.kill(without(n[:3], victim)...)
		c.powerless("P68", func() { heal(); thaw(); c.sleep(4, 4) })
		said := lastWords(victim.log())
		c.note("node %v: %s", victim, said)
		stopped := c.probe("P68", !victim.running(), "node %v went on for 4 s after it was reverted", victim)
		if c.start(n...); stopped && !strings.Contains(said, "reverted") {
			panic(unstaged("the process did not survive its revert: " + said))
		}
	}
}

// revertedLeader wakes with nobody in reach, seals other frames where it had sealed some, and restarts. It then rejoins by
// the live log, or else by a snapshot. It may stop instead, and is then emptied as the runbook says.
func revertedLeader(c *cluster) {
	defer c.span("void", 0, "")()
	for _, megabytes := range []int{0, 250} {
		n, thaw, heal := revert(c, 0)
		thaw()
		count(20, 20, func(int) bool {
			return c.web().append(n[0], c.newAppend("reverted", 777, "s1"), time.Second).Outcome == Saved
		})
		c.kill(n[0])
		held, _ := c.command(30*time.Second, "", "inspect", n[0].data(), "--entries")
		for web := c.web(); megabytes > 0; megabytes -= 5 {
			web.append(n[1], c.newAppend("filler", 1e6, "bulk", "bulk", "bulk", "bulk", "bulk"), 5*time.Second)
		}
		heal()
		c.start(n[0])
		n[0].mayExit.Store(true)
		for began := c.now(); c.now() < began+45*time.Second && n[0].running() && !c.await(time.Second, n[:1], c.fit); {
		}
		if c.note("node %v: %s", n[0], lastWords(n[0].log())); !n[0].running() {
			said := lastWords(n[0].log())
			kept, _ := c.command(30*time.Second, "", "inspect", n[0].data(), "--entries")
			c.probe("P106", !strings.Contains(said, "the cluster has lost"), "nothing was lost, and node %v said: %s", n[0], said)
			if strings.Contains(said, "other frames than the cluster") {
				c.probe("P106", strings.Count(kept, ".0.777.") >= strings.Count(held, ".0.777."), "node %v stopped for its other frames, and did not keep them", n[0])
			}
			wipe(c, n[0])()
			c.start(n[0])
		}
		if !strings.Contains(held, ".0.777.") {
			panic(unstaged("the reverted leader sealed nothing"))
		}
	}
}
