package cursors

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A group of workers is a fixed number of cursors, one for each shard of its streams. Each cursor names the worker that holds it.
// A change of holder raises the generation, so the old holder's moves fail however late it learns of that. Leases therefore
// decide only how soon work is taken over, never whether it is done twice, and need no agreed clock.
//
// A renewal is not logged. A new leader counts each lease from when it first looks at it.

// shareShards returns the cursors that a claim or a release changes.
func (p *Plan) shareShards(request *wire.CursorRequest, now time.Duration) (changed []wire.Cursor, _ *wire.Result) {
	shards := make([]wire.Cursor, request.Shards)
	holders := make([]string, request.Shards)
	for i, name := range request.Names() {
		shards[i] = p.Cursor(name)
		if has := shards[i].Shards; has != 0 && has != request.Shards {
			return nil, new(wire.Refusal(wire.Invalid, "group %q has %d shards, and not %d", request.Name, has, request.Shards))
		}
		holders[i] = p.LiveHolder(shards[i], request.Worker, now)
	}
	if request.Action == wire.ClaimShards {
		takeShare(holders, request.Worker)
	}
	for i, shard := range shards {
		was := shard
		switch isOwn := holders[i] == request.Worker; {
		case isOwn && request.Action == wire.ReleaseShards:
			shard.Worker, shard.Lease = "", 0
		case isOwn:
			shard.Shards, shard.Worker, shard.Lease = request.Shards, request.Worker, request.Lease
		case request.Action == wire.ClaimShards:
			shard.Shards = request.Shards
		}
		if shard == was {
			continue
		}
		if was.Generation == 0 {
			if refusal := p.checkPosition(shard.Name, request.Position); refusal != nil {
				return nil, refusal
			}
			p.place(&shard, request.Position)
		}
		shard.Generation = p.nextGeneration()
		changed = append(changed, shard)
	}
	return changed, nil
}

// LiveHolder is the shard's worker, unless its lease has run out. It renews the lease of the worker that is asking.
func (p *Plan) LiveHolder(shard wire.Cursor, asking string, now time.Duration) string {
	if shard.Worker == "" {
		return ""
	}
	heard, known := p.heard[shard.Name]
	if !known || shard.Worker == asking {
		heard, p.heard[shard.Name] = now, now
	}
	if now-heard > shard.Lease {
		return ""
	}
	return shard.Worker
}

// takeShare gives a worker free shards up to an even share, and then others' until nobody has two more than it.
// Once every worker has claimed a few times, all shards are held, evenly, and no claim changes anything.
func takeShare(holders []string, worker string) {
	counts := map[string]int{worker: 0}
	for _, holder := range holders {
		if holder != "" {
			counts[holder]++
		}
	}
	evenShare := (len(holders) + len(counts) - 1) / len(counts)
	for {
		taken := slices.Index(holders, "")
		if taken < 0 || counts[worker] >= evenShare {
			busiest := slices.MaxFunc(holders, func(a, b string) int { return counts[a] - counts[b] })
			if counts[busiest] < counts[worker]+2 {
				return
			}
			counts[busiest]--
			taken = slices.Index(holders, busiest)
		}
		holders[taken] = worker
		counts[worker]++
	}
}
