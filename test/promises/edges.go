package main

// A tree of relays with edges below it, and a new cluster from a standby relay.

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const firstEdgeID = 100001

// newOutsider is a relay, gateway or edge that is not among the cluster's nodes, so only its own round troubles it.
func newOutsider(c *cluster, id, slot int) *node {
	n := &node{id: id, slot: slot, ip: fmt.Sprintf("10.77.%d.2", slot), archive: "archive", revive: nothing, program: c.program, gone: context.Background()}
	c.equip(n)
	return n
}

// edges has a chain of three relays, one relay that chooses its source, and three edges. The usual readers read at each.
func edges(c *cluster) { edgesWith(c, func(*node) {}) }

// latecomers adds readers that catch up at each edge at the same time, so that they share what it fetches.
func latecomers(c *cluster) {
	edgesWith(c, func(n *node) { c.clients.read("late-at-"+n.String(), 8, func(a *actor) { a.comeLate(n) }) })
}

func (a *actor) comeLate(at *node) {
	log := a.connect("", 0)
	defer log.Close()
	for ; a.ctx.Err() == nil; time.Sleep(time.Second - a.now()%time.Second) {
		streams := slices.Compact([]string{pick(a, plainStreams), pick(a, []string{"s1", "k#1", "bulk", "rare"})})
		r := &Read{Who: a.name, Node: at.id, Start: "index", From: max(0, a.known.Load()-a.dice.Int64N(30_000)), Streams: streams, Follow: a.chance(0.5)}
		r.Linearizable = !r.Follow
		ctx, cancel := context.WithTimeout(a.ctx, Time(10+a.dice.IntN(3000))*time.Millisecond)
		a.readNative(ctx, log, r, func(int64) {
			if a.chance(0.0003) {
				time.Sleep(700 * time.Millisecond)
			}
		})
		cancel()
	}
}

func edgesWith(c *cluster, moreReaders func(edge *node)) {
	var r, e []*node
	for i, settings := range []string{fmt.Sprint("follow = ", relayID), fmt.Sprint("follow = ", relayID+1), ""} {
		r, e = append(r, newOutsider(c, relayID+1+i, 120+i)), append(e, newOutsider(c, firstEdgeID+i, 130+i))
		c.configure(r[i], c.plan.settings+"\n"+settings)
		c.configure(e[i], "")
	}
	outer := slices.Concat(r, e)
	all, relays := slices.Concat(c.everyone(), outer), append([]*node{c.relay()}, r...)
	c.start(outer...)
	c.sleep(2, 2)
	for _, n := range outer {
		c.clients.readAt(n)
	}
	for _, n := range e {
		c.clients.read("shared-at-"+n.String(), 4, func(a *actor) { a.follow(n) })
		c.clients.read("fleeting-at-"+n.String(), 3, func(a *actor) { a.followBriefly(n) })
		moreReaders(n)
	}
	c.clients.write("http-once-outer", 2, func(a *actor) {
		for web := a.web(); a.pace(15); {
			web.append(pick(a, outer), a.draw(), a.fickle())
		}
	})
	apart := func(nodes ...*node) func() {
		rest := without(all, nodes...)
		return c.cut("two-way cut", nodes, between(nodes, rest), between(rest, nodes))
	}
	some := func() { c.sleep(2, 4) }
	c.inTurn(
		func([]*node) { c.during(c.down(relays[0], r[2]), some) },
		func([]*node) { c.during(c.freeze(r...), some) },
		func([]*node) { c.during(apart(slices.Concat(relays, e)...), some) },
		func(n []*node) { c.during(apart(slices.Concat(n[:2], relays, e)...), c.long) },
		func([]*node) { c.during(both(apart(e[0]), c.freeze(e[1]), c.down(e[2])), some) },
		func([]*node) { c.during(both(c.lossy(e[0]), c.lossy(r[0]), c.hide(e[1])), c.flood) },
		func(n []*node) { c.during(c.down(n[0], r[0]), some) },
		func([]*node) { // The edges start again below relays that are cut off.
			c.during(apart(slices.Concat(relays, e)...), func() { c.short(); c.during(c.down(e...), nothing); some() })
		},
		func([]*node) {
			harms := both(rollback(c, relays[0]), wipe(c, r[0]), rollback(c, r[1]), wipe(c, r[2]))
			some()
			c.during(c.down(relays...), harms)
			some()
		},
		func([]*node) {
			c.clients.burst(func() { c.sleep(0.3, 0.8); c.powerOff(all...) })
			c.start(all...)
			c.long()
		},
	)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range e {
		if !slices.ContainsFunc(c.Reads, func(r *Read) bool { return r.Node == n.id && r.Linearizable && r.Whole }) {
			panic(unstaged(fmt.Sprintf("edge %v served no linearizable read", n)))
		}
	}
}

// followBriefly keeps changing the streams that an edge shares among its readers.
func (a *actor) followBriefly(at *node) {
	log := a.connect("", 0)
	defer log.Close()
	for a.pace(30) {
		streams := slices.Compact([]string{pick(a, plainStreams), pick(a, []string{"s1", "c1", "rare", "k#1"})})
		ctx, cancel := context.WithTimeout(a.ctx, Time(100+a.dice.IntN(2500))*time.Millisecond)
		a.readNative(ctx, log, &Read{Who: a.name, Node: at.id, Start: "index", From: max(0, a.known.Load()-a.dice.Int64N(500)), Streams: streams, Follow: true}, nil)
		cancel()
	}
}

// standby follows relays.md through a disaster: every replica is lost, and the relay's machine becomes the first of five new ones.
func standby(c *cluster) {
	relay, old := c.relay(), c.replicas()
	c.kill(old...)
	c.stop(relay)
	for _, lost := range old {
		wipe(c, lost)()
	}
	heir := &node{id: old[0].id, slot: relay.slot, ip: relay.ip, disk: relay.disk, archive: relay.archive, revive: nothing, program: c.program, gone: context.Background()}
	c.lock.Lock()
	c.nodes = append([]*node{heir}, old[1:]...)
	c.lock.Unlock()
	go c.watch(heir)
	c.configure(relay, c.plan.settings)
	kept := reseed(c, "force-restart", "--config", relay.config(), "--seed", "standby.seed", "--may-lose-acknowledged-appends")
	c.probe("P173", kept >= c.finalEnd(), "a forced restart kept %d of the standby's %d entries", kept, c.finalEnd())
}
