package main

// The table of restarts in docs/guarantees.md, row by row, with default settings and no operator unless a step names one.

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"tideline/client"
)

// A crash takes nodes down. A kill leaves their memory marks, and a power cut does not.
type crashing func(*cluster, ...*node)

func inFlood(c *cluster, crash crashing, nodes ...*node) {
	c.clients.burst(func() { c.sleep(0.3, 0.8); crash(c, nodes...) })
}

// heirs has only three processes return, with no reboot among them. P5 is owed throughout.
func heirs(c *cluster) {
	only := func(first ...*node) { c.start(first...); c.long(); c.start(c.everyone()...) }
	c.inTurn(
		func(n []*node) { inFlood(c, (*cluster).kill, c.everyone()...); only(n[2:]...) },
		func(n []*node) { // Of the three that saved the last entries, only one comes back.
			c.kill(n[3], n[4])
			inFlood(c, (*cluster).kill, n[:3]...)
			only(n[c.random.IntN(3)], n[3], n[4])
		},
		func(n []*node) {
			for _, each := range c.shuffled() {
				c.stop(each)
			}
			only(c.shuffled()[:3]...)
		},
		func(n []*node) { // The other two lose power, and the three die again and again while they recover.
			c.powerOff(n[0], n[1])
			for range 4 {
				c.during(c.down(n[2:]...), nothing)
				c.sleep(0.05, 0.9)
			}
			only()
		},
	)
}

// blackout cuts all power, and every voter returns, two of them on harmed disks.
func blackout(c *cluster) {
	step := func(one, other harm, mayObject bool) func([]*node) {
		return func(n []*node) {
			victims := []*node{n[c.random.IntN(2)], n[2]}
			harm := both(one(c, victims[0]), other(c, victims[1]))
			c.sleep(1, 1.5)
			defer c.unsound("disk not intact", victims...)()
			inFlood(c, (*cluster).powerOff, c.everyone()...)
			harm()
			c.start(c.everyone()...)
			began := c.now()
			// A lost disk that still knows how far it had come may alone have had the last entry. That wait is allowed.
			if mayObject && c.await(4*time.Second, n[4:], waitsFor("lost_disk_held_more")) && !c.await(time.Second, n[4:], c.fit) {
				c.resume("P146")
				record(c.History, &c.Spans, &Span{Kind: "void", From: began, To: c.now()})
			}
			time.Sleep(began + 6*time.Second - c.now())
			c.settle()
		}
	}
	c.inTurn(step(wipe, rollback, false), step(rollback, rollback, false), step(oldCopy, damage, true), step(wipe, wipe, false))
}

func waitsFor(cause string) func(*node, *status) bool {
	return func(_ *node, s *status) bool { return s.Waiting.Cause == cause }
}

func (c *cluster) resume(promise string) {
	out, code := c.command(20*time.Second, "", "resume", "--addr", c.addr(), "--no-machine-was-restored", "--no-device-was-restored")
	c.fault("resume")
	c.probe(promise, code == 0, "resume exited with %d: %s", code, out)
}

// waits leaves no majority that can prove that it is current, and ends the wait in each of the three ways.
func waits(c *cluster) {
	wait := func(present []*node, end func()) {
		c.powerless("P144", func() {
			logged := listen(c, present[0])
			c.start(present...)
			c.sleep(4, 4)
			saysWhy(c, present[0], logged)
		})
		end()
		c.long()
		c.start(c.everyone()...)
	}
	c.inTurn(
		func(n []*node) {
			inFlood(c, (*cluster).powerOff, n...)
			wait(n[1:], func() { c.start(n[0]) })
		},
		func(n []*node) {
			inFlood(c, (*cluster).powerOff, n...)
			defer c.unsound("disk not intact", n[0])()
			wait(n[1:], func() { wipe(c, n[0])(); c.start(n[0]) })
			c.settle()
		},
		func(n []*node) { // Two are heirs, and the third has rebooted.
			c.kill(n[3], n[4])
			inFlood(c, (*cluster).powerOff, n[:3]...)
			wait(n[2:], func() { c.resume("P144") })
		},
	)
}

// saysWhy looks for the cause of a wait wherever an operator or a client would.
func saysWhy(c *cluster, n *node, logged func(words string, limit Time) bool) {
	const remedy = "resume"
	c.probe("P144", c.await(5*time.Second, []*node{n}, waitsFor("voter_away")), "/v1/status gives no cause: %+v", n.status.Load().Waiting)
	c.probe("P144", logged("recovery.waiting", 5*time.Second), "node %v has not logged that it waits", n)
	out, _ := c.command(10*time.Second, "", "status", "--addr", c.addr())
	c.probe("P144", strings.Contains(out, remedy), "status names no remedy: %s", out)
	code, body := c.web().get(n, "/readyz")
	c.probe("P144", code == 503 && strings.Contains(body, remedy), "/readyz has status %d, and says %q", code, body)
	_, body = c.web().get(n, "/metrics")
	c.probe("P144", regexp.MustCompile(`tideline_waiting\{.*voter_away.*\} 1`).MatchString(body), "the metrics show no wait")
	log := c.connect("", 0)
	defer log.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	add := c.newAppend("probe", 10, "s1")
	call := c.call(add, "native", 0, 2*time.Second)
	receipt, err := log.AppendBatch(ctx, add.batch())
	c.finish(call, receipt, err)
	c.probe("P144", err != nil && strings.Contains(err.Error(), remedy), "a Go client was told: %v", err)
}

func (w *web) get(n *node, path string, header ...string) (code int, body string) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	response, err := w.send(ctx, n, "GET", path, nil, header...)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// restoredMachines has three replicas save entries, and puts one or two of them back to an image from before. They start beside the two
// that never had those entries, where no client or relay can bear witness. Nothing may be saved until an intact holder is back.
func restoredMachines(c *cluster) {
	step := func(ranks []int, behindBy, holdersBy crashing, meanwhile func(victims []*node)) func([]*node) {
		return func(n []*node) {
			var victims []*node
			var restores []func()
			for _, rank := range ranks {
				victims = append(victims, n[rank])
			}
			holders, behind := without(n[:3], victims...), n[3:]
			defer c.unsound("disk not intact", victims...)()
			// The images are the last that anyone in reach has heard of the victims.
			thaw := c.freeze(victims...)
			time.Sleep(50 * time.Millisecond)
			for _, victim := range victims {
				restores = append(restores, rollback(c, victim))
			}
			c.kill(c.relay())
			heal := c.isolate(behind...)
			unveil := noWitnesses(c, behind...)
			behindBy(c, behind...)
			thaw()
			saveAt(c, leaderAmong(c, n[:3]))
			inFlood(c, holdersBy, n[:3]...)
			both(restores...)()
			unveil = both(unveil, noWitnesses(c, victims...))
			c.powerless("P147", func() {
				heal()
				c.start(slices.Concat(victims, behind)...)
				c.sleep(2, 2.5)
				meanwhile(victims)
				c.sleep(3.5, 4)
			})
			void := c.span("void", 0, "") // The last holder may yet be needed to make up every voter.
			c.start(holders[0])
			c.sleep(1, 2)
			c.start(c.everyone()...)
			unveil()
			void()
			c.settle()
		}
	}
	kill, cut, spare := (*cluster).kill, (*cluster).powerOff, func(*cluster, ...*node) {}
	idle := func([]*node) {}
	// A restored machine that has run once has a memory mark. That must not make it an heir.
	again := func(victims []*node) { c.during(c.down(victims...), nothing) }
	c.inTurn(
		step([]int{0}, spare, kill, again),
		step([]int{1, 2}, kill, kill, again),
		step([]int{0, 1}, cut, cut, idle),
		step([]int{2}, kill, cut, idle),
	)
}

// leaderAmong waits for one of these to lead.
func leaderAmong(c *cluster, nodes []*node) *node {
	for range 10 {
		if n := c.ranked()[0]; slices.Contains(nodes, n) {
			return n
		}
		time.Sleep(500 * time.Millisecond)
	}
	panic(unstaged("the three elected nobody"))
}

// copiedConfig founds a second log from a copy of a member's config, out of reach of the cluster and its archive.
// A client that has stored the first log's identity must be turned away there.
func copiedConfig(c *cluster) {
	n := c.ranked()[2]
	log := c.connect("", 5*time.Second)
	defer log.Close()
	first, err := log.Status(context.Background())
	must(err)
	defer c.unsound("another log", n)()
	c.kill(n)
	heal := c.isolate(n)
	second := c.stranger("copy", c.id, n).found()
	second.start()
	second.save(3, 10)
	pinned, err := client.New(client.Config{Addrs: []string{second.native()}, Cluster: first.Log, Timeout: 2 * time.Second})
	must(err)
	defer pinned.Close()
	c.appendNative(pinned, c.forbidden("P148", 10, "s1"), 2*time.Second)
	second.stop()
	heal()
	c.start(n)
}

// copiedSeed restores the cluster, and then tries to found it once more, from copies of the seed and the configs on empty machines.
func copiedSeed(c *cluster) {
	n := c.replicas()
	archived("archive", c.id, 2)
	empty := func() {
		c.powerOff(slices.DeleteFunc(c.everyone(), func(n *node) bool { return !n.running() })...)
		for _, each := range n {
			wipe(c, each)()
		}
	}
	empty()
	c.fault("restore")
	c.id = newClusterID.FindStringSubmatch(c.mustCommand(c.takeOver(n[0].config(), "restored.seed")...))[1]
	sh("cp restored.seed copied.seed")
	for _, each := range n {
		c.configure(each, c.plan.settings)
		c.mustCommand("found", "--config", each.config(), "--seed", "restored.seed")
	}
	c.start(n...)
	c.settle(n...)
	mustSave(c, "the restored cluster")
	empty()
	for _, each := range n {
		for want, flags := range map[int][]string{1: {"--seed", "copied.seed"}, 2: nil} {
			out, code := c.command(time.Minute, "", append([]string{"found", "--config", each.config()}, flags...)...)
			c.probe("P148", code == want && strings.Contains(out, map[int]string{1: "founded", 2: "--seed"}[want]), "found %v on a second disk of node %v exited with %d: %s", flags, each, code, out)
		}
	}
	c.start(n...)
	for _, each := range n {
		each.mayExit.Store(true)
	}
	out, code := c.command(20*time.Second, "x\n", "append", "--addr", c.addr(), "--stream", "s1", "--timeout", "6s")
	c.probe("P148", code != 0, "five empty machines with copied configs saved an append: %s", out)
}

func mustSave(c *cluster, who string) {
	if out, code := c.command(20*time.Second, "x\n", "append", "--addr", c.addr(), "--stream", "s1"); code != 0 {
		panic(unstaged(who + " saved nothing: " + out))
	}
}

func unsealed(resumes bool) func(*cluster) { return func(c *cluster) { damageUnsealed(c, resumes) } }

// damageUnsealed has three replicas write one last append. Two of them cannot seal it, since their anchors' devices hang. After a power cut
// it is damaged on both, where nothing can tell that from a torn write. They start beside the two that never had it.
// So if that append was confirmed, a resume loses it.
func damageUnsealed(c *cluster, resumes bool) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	holder := c.random.IntN(3)
	victims, back := without(n[:3], n[holder]), without(n, n[holder])
	c.kill(n[3], n[4], c.relay())
	c.clients.hushed.Store(true)
	c.sleep(1.5, 1.5)
	c.fault("hung anchor", victims...)
	for _, victim := range victims {
		victim.system.say("hold", 1)
	}
	c.web().append(n[0], c.newAppend("first-write", 100, "s1"), 100*time.Millisecond) // Its seal is the one that hangs.
	time.Sleep(100 * time.Millisecond)
	last := c.newAppend("last-write", 100, "s1")
	c.web().append(n[0], last, 500*time.Millisecond)
	c.powerOff(n[:3]...)
	_, value, _ := last.entry(0)
	for _, victim := range victims {
		flipUnnoticed(c, victim, value)
	}
	unveil := noWitnesses(c, back...)
	c.powerless("P19", func() {
		c.clients.hushed.Store(false)
		c.start(back...)
		c.long()
	})
	if resumes {
		resumeUnseen(c, back[0])
	}
	unveil()
	c.start(c.everyone()...)
	c.long()
}

// flipUnnoticed also puts the oldest floor record in every slot, as if the power had failed before the others landed.
func flipUnnoticed(c *cluster, n *node, value []byte) {
	flip(c, n, value)
	manifest, err := os.OpenFile(n.data()+"/manifest", os.O_RDWR|os.O_SYNC, 0)
	must(err)
	defer manifest.Close()
	const blockBytes, firstBlock, blocks = 4096, 4, 18
	slots := make([]byte, blocks*blockBytes)
	_, err = manifest.ReadAt(slots, firstBlock*blockBytes)
	must(err)
	oldest := slices.MinFunc(slices.Collect(slices.Chunk(slots, blockBytes)), func(a, b []byte) int {
		return cmp.Compare(binary.LittleEndian.Uint64(a[16:]), binary.LittleEndian.Uint64(b[16:]))
	})
	_, err = manifest.WriteAt(slices.Repeat(oldest, blocks), firstBlock*blockBytes)
	must(err)
}

// resumeUnseen gives a true word. It comes from the relay's machine, since the clients' own cannot reach the replicas.
func resumeUnseen(c *cluster, through *node) {
	c.fault("resume")
	sh("ip netns exec n%d %s resume --addr %s --no-machine-was-restored", c.relay().slot, c.program, through.native())
	c.sleep(2, 2)
}

// damageUnanchored has one last append confirmed while every anchor's device hangs, since all five replicas have written it. After a
// power cut it is damaged on two, which cannot know. They start beside one other, and the operator resumes.
func damageUnanchored(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	c.kill(c.relay())
	c.clients.hushed.Store(true)
	c.sleep(1.5, 1.5)
	c.fault("hung anchor", n...)
	anchors := map[*node][]byte{}
	for _, each := range n {
		anchor, err := os.ReadFile(each.system.mount + "/anchor")
		must(err)
		anchors[each] = anchor
		each.system.say("hold", 1)
	}
	c.web().append(n[0], c.newAppend("first-write", 100, "s1"), 100*time.Millisecond) // Its seal is the one that hangs.
	time.Sleep(100 * time.Millisecond)
	last := c.newAppend("last-write", 100, "s1")
	if c.web().append(n[0], last, 500*time.Millisecond).Outcome != Saved {
		panic(unstaged("the last write was not saved ahead of the anchors"))
	}
	c.powerOff(n...)
	c.random.Shuffle(len(n), func(i, j int) { n[i], n[j] = n[j], n[i] })
	_, value, _ := last.entry(0)
	for _, victim := range n[:2] {
		flipUnnoticed(c, victim, value)
		must(os.WriteFile(victim.system.mount+"/anchor", anchors[victim], 0o600)) // The power cut may have kept the write that hung.
	}
	unveil := noWitnesses(c, n[:3]...)
	c.clients.hushed.Store(false)
	c.start(n[:3]...)
	c.long()
	resumeUnseen(c, n[0])
	unveil()
	c.start(c.everyone()...)
	c.long()
}
