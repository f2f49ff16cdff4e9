package main

// The archive under strain: uploads that overtake each other, replicas that vote before they are whole, and its retention.

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"tideline/client"
)

const slowFill = "segment_mb = 1\nretain_mb = 24\nfill_mb_s = 1"

// backlogged lets many segments wait for a slow archive, and has something happen while they go up.
func backlogged(c *cluster, write, meanwhile func()) {
	c.fault("archive away")
	sh("mv archive archive.away")
	write()
	c.store.say("latency", int64(60*time.Millisecond))
	sh("mv archive.away archive")
	before := c.objects(c.id)
	for began := c.now(); len(c.objects(c.id)) <= len(before) && c.now() < began+15*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	c.sleep(0, 0.3)
	meanwhile()
	c.note("the archive ends with %v", lastOf(c.objects(c.id), 30))
	c.store.say("latency", int64(2*time.Millisecond))
}

func lastOf[T any](list []T, count int) []T { return list[max(0, len(list)-count):] }

// objects lists a cluster's archived segments.
func (c *cluster) objects(cluster string) []string { return objectsIn("archive/" + cluster) }

func objectsIn(folder string) (names []string) {
	paths, _ := filepath.Glob(folder + "/*.segment")
	for _, path := range paths {
		names = append(names, regexp.MustCompile(`^0*|\.segment$`).ReplaceAllString(filepath.Base(path), ""))
	}
	return names
}

// emptyEach wipes every replica in turn, each as soon as the one before has a vote again. It counts those that were not yet whole.
func emptyEach(c *cluster) (early int) {
	for _, n := range c.ranked() {
		mend := c.unsound("disk not intact", n)
		c.kill(n)
		wipe(c, n)()
		c.start(n)
		voted := c.await(45*time.Second, []*node{n}, func(_ *node, s *status) bool { return s.Standing == "proven" })
		if !c.probe("P163", voted, "45 s after it was emptied: %s", c.describe([]*node{n})) {
			panic(unstaged(""))
		}
		if mend(); n.status.Load().Missing > 0 {
			early++
		}
	}
	c.note("%d replicas were admitted before they were whole", early)
	return early
}

func uploads(c *cluster) {
	write := func() { largeEntries(c) }
	backlogged(c, write, func() { c.during(c.down(c.ranked()[:2]...), c.short) })
	backlogged(c, write, func() { c.during(c.freeze(c.ranked()[1:3]...), c.long) })
	backlogged(c, write, func() { c.powerOff(c.everyone()...); c.start(c.everyone()...) })
	c.settle()
	backlogged(c, write, func() { emptyEach(c) })
	c.await(30*time.Second, c.replicas(), func(_ *node, s *status) bool { return s.Archive.Lag < 5 })
	if emptyEach(c) == 0 {
		panic(unstaged("no replica was admitted early"))
	}
}

const keptMB, expiringBytes = 40, 20_000

// expiringArchive gives the archive a retention, and writes through faults. Then every disk is lost in the middle of some uploads.
func expiringArchive(c *cluster) {
	c.kill(c.relay())
	settings := fmt.Sprintf("segment_mb = 1\nretain_mb = 8\nfill_mb_s = 1\narchive_retain_mb = %d", keptMB)
	for i, n := range c.replicas() {
		if i == len(c.replicas())-1 {
			c.sleep(3, 3)
			keepsTheStart(c, "while one voter keeps the whole archive", c.replicas()...)
			c.restart(n, settings+"\narchive_retain_hours = 1")
			c.sleep(3, 3)
			keepsTheStart(c, "while one voter keeps an hour of it", c.replicas()...)
		}
		c.restart(n, settings)
	}
	var saved sync.Map // Each confirmed append's ID, by its index.
	var writers sync.WaitGroup
	log := c.connect("", 10*time.Second)
	defer log.Close()
	writing, stop := context.WithCancel(context.Background())
	defer stop()
	c.clients.spawn(writing, &writers, "expiring", 4, func(a *actor) {
		for ; a.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			id := a.dice.IntN(1e9)
			if receipt, err := log.Append(a.ctx, client.Record{Stream: "bulk", Value: legValue(id, 0, expiringBytes)}); err == nil {
				saved.Store(int64(receipt.Index), id)
			}
		}
	})
	for _, fault := range []func(n []*node){
		func(n []*node) { backlogged(c, c.long, func() { c.during(c.down(n[0], n[1]), c.short) }) },
		func(n []*node) { c.during(c.down(n[3], n[4]), c.long); c.during(c.isolate(n[0]), c.short) },
		func(n []*node) { c.powerOff(n...); c.start(n...) },
		func([]*node) { emptyEach(c) },
	} {
		fault(c.ranked())
		c.settle(c.replicas()...)
		c.kept(c.shuffled()[0], &saved)
	}
	if c.objects(c.id)[0] == "" {
		panic(unstaged("nothing left the archive"))
	}

	// A restore must keep what was saved before the archive's lag.
	end, err := log.End(context.Background())
	must(err)
	c.sleep(5, 5)
	if c.ranked()[0].status.Load().Archive.Lag > 3 {
		panic(unstaged("the archive lags"))
	}
	var thaw func()
	backlogged(c, c.long, func() { thaw = c.freeze(c.ranked()[1]); c.sleep(0, 0.5); c.powerOff(c.replicas()...) })
	thaw()
	stop()
	writers.Wait()
	restoreAfterUploads(c, int64(end.Index), settings, &saved)
}

// restoreAfterUploads empties every disk. The archive must then give at least so many entries, unless an object is taken away.
func restoreAfterUploads(c *cluster, archived int64, settings string, saved *sync.Map) {
	for _, n := range c.replicas() {
		wipe(c, n)()
	}
	restore := []string{"restore", "--config", c.replicas()[0].config(), "--read-archive", "--seed"}
	objects := c.objects(c.id)
	lost, _ := filepath.Glob("archive/" + c.id + "/*0" + objects[len(objects)-30] + ".segment")
	sh("mv %s lost.segment", lost[0])
	out, code := c.command(time.Minute, "", append(restore, "rehearsal.seed")...)
	c.probe("P162", code != 0, "a restore passed over the lack of %s: %s", lost[0], out)
	sh("mv lost.segment %s", lost[0])
	out, code = c.command(time.Minute, "", c.takeOver(c.replicas()[0].config(), "restored.seed", "--read-archive")...)
	count, id := regexp.MustCompile(`first (\d+) entries`).FindStringSubmatch(out), regexp.MustCompile(`cluster = .([0-9a-f]+)`).FindStringSubmatch(out)
	if c.note("%s", out); !c.probe("P162", code == 0 && count != nil && id != nil, "after a crash among uploads, restore exited with %d: %s", code, out) {
		return
	}
	kept, _ := strconv.ParseInt(count[1], 10, 64)
	c.probe("P162", kept >= archived, "a restore kept %d entries, and %d had been archived", kept, archived)
	c.id = id[1]
	for _, n := range c.replicas() {
		c.configure(n, settings)
		c.mustCommand("found", "--config", n.config(), "--seed", "restored.seed")
	}
	c.start(c.replicas()...)
	c.settle(c.replicas()...)
	for _, n := range c.replicas() {
		_, next := c.kept(n, saved)
		c.probe("P162", next == kept, "a restore said that it kept %d entries, and node %v ends at %d", kept, n, next)
	}
}

// kept reads all that a node has kept, which must be unbroken, as confirmed, and no less than the retention asks.
func (c *cluster) kept(n *node, saved *sync.Map) (first, next int64) {
	reader := c.connect("", 10*time.Second)
	defer reader.Close()
	var bytes int
	var failure error
	for try := 0; try == 0 || failure != nil && reasonOf(failure) == "gone" && try < 10; try++ { // Retention can overtake a read.
		first, bytes, failure = -1, 0, nil
		for entry, err := range reader.Read(context.Background(), client.Query{Node: n.id, Linearizable: true}) {
			if failure = err; err != nil {
				break
			}
			if first < 0 {
				first, next = int64(entry.Index), int64(entry.Index)
			}
			id, isKnown := saved.Load(next)
			c.probe("P164", int64(entry.Index) == next && (!isKnown || string(entry.Value) == string(legValue(id.(int), 0, expiringBytes))), "node %v gave %d in place of entry %d", n, entry.Index, next)
			next, bytes = next+1, bytes+len(entry.Value)
		}
	}
	c.note("node %v has entries %d to %d, with %d MiB", n, first, next, bytes>>20)
	// The limit counts frames. Those of these writers are little larger than their values, unlike those of the earlier load.
	isEnough := bytes>>20 >= keptMB-2 || 0 <= first && first <= int64(c.finalEnd())
	c.probe("P164", failure == nil && isEnough, "node %v gave entries %d to %d, with %d MiB: %v", n, first, next, bytes>>20, failure)
	return first, next
}
