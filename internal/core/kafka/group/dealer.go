package group

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// A replica loses its shards once it has been unfit for graceTime, and gets some again once it has been fit for provingTime.
	graceTime   = 400 * time.Millisecond
	provingTime = 5 * time.Second
	// mostLag is how long a fit replica may take to copy what has been committed.
	mostLag = 600 * time.Millisecond
)

// dealer is the part of the leader's coordinator that spreads the shards over the replicas. A relay gets none, since a coordinator
// changes any user's groups, and a relay is trusted only with the writes of those who have logged in there.
type dealer struct {
	term    wire.Term
	records map[wire.NodeID]fitness
	saving  bool
	// hasOrphans says that some shard's coordinator is out of touch.
	hasOrphans bool
}

type fitness struct {
	keepsUntil, gainsFrom time.Duration
	// It has yet to copy the log up to owed, which was committed by owedSince.
	owed      wire.Position
	owedSince time.Duration
}

// candidates lists the replicas that should have shards.
func (d *dealer) candidates(now time.Duration, catalog *wire.Catalog) (nodes []wire.NodeID) {
	if d.term != catalog.Term || d.records == nil {
		d.term, d.records = catalog.Term, make(map[wire.NodeID]fitness)
	}
	for at, member := range catalog.Members {
		id := member.ID
		if id.IsRelay() || member.Kafka == "" {
			continue
		}
		record, known := d.records[id]
		if catalog.Copied[at] >= record.owed {
			record.owed, record.owedSince = slices.Max(catalog.Copied), now
		}
		keepsUp := slices.Contains(catalog.Readers, id) && now-record.owedSince < mostLag || !known // A new leader cannot tell yet.
		if id == catalog.Leader || slices.Contains(catalog.Alive, id) && keepsUp {
			record.keepsUntil = now + graceTime
		} else {
			record.gainsFrom = now + provingTime
		}
		d.records[id] = record
		mayGain := now >= record.gainsFrom || !catalog.Coordinators.AreSpread() // Or one that started late would soon move the first groups.
		if now < record.keepsUntil && (mayGain || slices.Contains(catalog.Coordinators.Nodes, id)) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// dealShards logs a new deal if one is due. A cluster that has never had a group, or been asked for a coordinator, needs none.
func (c *Coordinator) dealShards(catalog *wire.Catalog) {
	d := &c.dealer
	nodes := d.candidates(c.now, catalog)
	d.hasOrphans = slices.ContainsFunc(c.deal.Nodes, func(id wire.NodeID) bool { return !slices.Contains(catalog.Alive, id) })
	present := make([]wire.NodeID, wire.GroupShards)
	for shard := range present {
		present[shard] = c.deal.Of(wire.Shard(shard), c.leader)
	}
	if d.saving || len(nodes) == 0 || c.deal.Deals == 0 && len(c.groups) == 0 || c.deal.AreSpread() && slices.Equal(present, spread(present, nodes, 0)) {
		return
	}
	var inUse wire.ShardSet
	for _, g := range c.sorted() {
		inUse |= g.shard.Alone()
	}
	d.saving = true
	request := &wire.ShardsRequest{Term: c.term, Deal: wire.DealShards{Nodes: spread(present, nodes, inUse)}}
	c.ask(request, &request.ID, func(wire.Message) { d.saving = false })
}

// spread gives the nodes equal shares, to within one. It moves as few shards as it can, and those in use last.
func spread(present, nodes []wire.NodeID, inUse wire.ShardSet) []wire.NodeID {
	next, counts := slices.Clone(present), make([]int, len(nodes))
	for _, id := range present {
		if at := slices.Index(nodes, id); at >= 0 {
			counts[at]++
		}
	}
	giveToPoorest := func(shard int) {
		poorest := slices.Index(counts, slices.Min(counts))
		next[shard] = nodes[poorest]
		counts[poorest]++
	}
	for shard, id := range present {
		if !slices.Contains(nodes, id) {
			giveToPoorest(shard)
		}
	}
	for slices.Max(counts) > slices.Min(counts)+1 {
		richest, moved := slices.Index(counts, slices.Max(counts)), -1
		for shard, id := range next {
			if id == nodes[richest] && (moved < 0 || inUse.Has(wire.Shard(moved))) {
				moved = shard
			}
		}
		counts[richest]--
		giveToPoorest(moved)
	}
	return next
}
