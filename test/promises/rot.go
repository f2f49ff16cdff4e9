package main

// Parts of the log that are edited in the archive, or damaged on every disk.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tideline/client"
)

// unseen is the polynomial of CRC-32C. To add it to a value changes no checksum that covers the value.
var unseen = []byte{0xf1, 0x76, 0xec, 0x05, 0x01}

// editedArchive edits a segment that the earlier program archived, and that every node has dropped.
func editedArchive(c *cluster) {
	promise := map[bool]string{true: "P74", false: "P46"}[c.plan.earlier == firstRelease]
	i := slices.IndexFunc(c.archivedEarlier, func(path string) bool { return strings.Contains(contents(path), string(plainText[:1000])) })
	if i < 0 {
		panic(unstaged("the earlier program archived no large entry"))
	}
	path := c.archivedEarlier[i]
	hashed := func(*node, *status) bool {
		_, err := os.Stat(strings.TrimSuffix(path, "segment") + "0.hashes")
		return err == nil
	}
	c.probe(promise, c.await(30*time.Second, c.replicas(), hashed), "%s was given no hashes", path)
	c.sleep(1, 1) // For the log to record them.
	c.kill(c.everyone()...)
	c.fault("edited archive")
	content, err := os.ReadFile(path)
	must(err)
	before, at := checksum(content), bytes.Index(content, plainText[:1000])+500
	for k, b := range unseen {
		content[at+k] ^= b
	}
	if !bytes.Equal(checksum(content), before) {
		panic(unstaged("the edit changes a checksum"))
	}
	must(os.WriteFile(path, content, 0))
	c.start(c.everyone()...)
	c.settle()
	log := c.connect("", time.Second)
	defer log.Close()
	nodes := c.everyone()
	count(len(nodes), len(nodes), func(i int) bool {
		ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
		defer cancel()
		r := c.readNative(ctx, log, &Read{Who: "after the edit", Node: nodes[i-1].id, Start: "index", Streams: []string{"bulk"}}, nil)
		return c.probe(promise, !slices.ContainsFunc(r.Entries, func(s Seen) bool { return s.Bad }), "%v got the edited entry", r)
	})
}

// loneFrame saves one entry while nobody else writes, and goes on until a checkpoint lies beyond it.
func loneFrame(c *cluster) {
	c.during(c.span("void", 0, ""), func() {
		c.clients.hushed.Store(true)
		c.sleep(2, 2)
		c.lone = saveAt(c, c.ranked()[0])
		c.sleep(0.3, 0.3)
		c.clients.hushed.Store(false)
	})
	c.sleep(12, 12)
}

// givingUp damages that entry on every disk. Its reads are judged against the final log, which was read before.
func givingUp(c *cluster) {
	_, value, _ := c.lone.entry(0)
	lost, n := c.lone.Calls[0].Index, c.replicas()
	log := c.connect("", 2*time.Second)
	defer log.Close()
	read := func(at *node, from, until int64) *Read {
		return c.readNative(context.Background(), log, &Read{Who: "around the gap", Node: at.id, Start: "index", From: from, Until: until}, nil)
	}
	ruinAll := func() {
		c.kill(n...)
		for _, each := range n {
			flip(c, each, value)
		}
		c.start(n...)
		for began := c.now(); ; c.sleep(0.5, 0.5) {
			count(len(n), len(n), func(i int) bool { return read(n[i-1], lost, lost+1).Whole }) // A read finds the damage.
			out, _ := c.command(20*time.Second, "", "status", "--addr", c.addr())
			if strings.Count(out, "cannot find") >= len(n) {
				return
			} else if c.now() > began+time.Minute {
				panic(unstaged("the replicas do not say that they are stuck: " + out))
			}
		}
	}
	c.kill(c.relay())
	ruinAll()
	out, code := c.command(20*time.Second, "", "give-up", "--addr", c.addr())
	c.note("give-up without its flag: exit %d: %s", code, out)
	c.kill(n[0])
	flip(c, n[0], append(value[:len(value)-1:len(value)-1], value[len(value)-1]^1)) // So one copy is whole again.
	c.start(n[0])
	mended := c.await(30*time.Second, n, c.fit)
	for _, at := range n {
		c.probe("P79", mended && read(at, 0, lost+1).Whole, "after give-up without its flag, node %v was not mended from a whole copy", at)
	}

	ruinAll()
	c.fault("give-up")
	c.mustCommand("give-up", "--addr", c.addr(), "--lose-acknowledged-appends")
	c.settle(n...)
	c.ruin(wipe, nothing, n[1])
	for _, at := range n {
		c.probe("P79", read(at, 0, lost).Whole && read(at, lost+1, int64(c.finalEnd())).Whole, "node %v lost more than the damaged frame", at)
		c.probe("P79", !read(at, 0, lost+2).Whole, "a read at node %v went through the gap", at)
	}
}

// erasingPast erases the stream s0 from a log with such a gap, while its leader fails.
func erasingPast(c *cluster) {
	givingUp(c)
	c.start(c.relay())
	c.settle()
	lost, erased := int32(c.lone.Calls[0].Index), streamID("s0")
	erase := []string{"erase", "s0", "--all", "--addr", c.addr()}
	c.mustCommand(append(erase, "--no-wait")...)
	c.short()
	c.during(c.down(c.ranked()[:2]...), c.short)
	c.settle()
	out, code := c.command(2*time.Minute, "", erase...)
	if !c.probe("P190", code == 0, "behind a part that was given up, erase exited with %d: %s", code, out) {
		return
	}
	c.ruin(wipe, nothing, c.ranked()[0])
	log := c.connect("", 10*time.Second)
	defer log.Close()
	for _, at := range c.replicas() {
		for _, part := range [][]Seen{c.Final[:lost], c.Final[lost+1:]} {
			want := slices.DeleteFunc(slices.Clone(part), func(s Seen) bool { return s.Stream == erased })
			var failure error
			for entry, err := range log.Read(context.Background(), client.Query{Node: at.id, From: client.AtIndex(uint64(part[0].Index)), OnRemoved: func(client.Removal) {}}) {
				if failure = err; err != nil {
					break
				}
				isNext := len(want) > 0 && entry.Index == uint64(want[0].Index) && bytes.HasPrefix(entry.Value, fmt.Appendf(nil, "%d.%d.", want[0].Append, want[0].Part))
				if !c.probe("P190", isNext, "beside the gap at %d, node %v gave entry %d out of turn", lost, at, entry.Index) {
					return
				}
				want = want[1:]
			}
			c.probe("P190", len(want) == 0 && (failure != nil) == (part[0].Index < lost), "from %d on, node %v left out %d entries, and ended with %v", part[0].Index, at, len(want), failure)
		}
		for _, stream := range allStreams[1:] { // The judge sees that these skip nothing. The gap may stop any of them.
			for _, from := range []int64{0, int64(lost) + 1} {
				c.readNative(context.Background(), log, &Read{Who: "after the erasure", Node: at.id, Start: "index", From: from, Streams: []string{stream}}, nil)
			}
		}
	}
}
