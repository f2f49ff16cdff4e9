package groups

import (
	"slices"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/wire"
)

// shards fences the coordinators of Kafka's groups. It lasts for one term, and so does every grant.
type shards struct {
	term    wire.Term
	grants  uint64                        // How many there have been.
	latest  [wire.GroupShards]wire.Tenure // Each shard's grant, and the last change under it.
	hasDeal bool                          // One has been planned.
	applied *wire.Coordinators
}

// decide decides a deal or a claim.
func (p *shards) decide(request *wire.ShardsRequest, hasRoom bool) parts.Decision {
	switch asks := request.AsksForDeals(); {
	case asks && (p.hasDeal || p.applied.Deals > 0):
		return parts.Decision{}
	case !asks && request.Term != p.term:
		return parts.Decision{Result: wire.Result{Code: wire.NotLeader}}
	case !asks && len(request.Deal.Nodes) == 0:
		p.grant(request.Claim)
		return parts.Decision{Result: wire.Result{Index: wire.Index(p.grants)}}
	case len(request.Deal.Nodes) > wire.GroupShards:
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "there are only %d shards to deal", wire.GroupShards)}
	case !hasRoom:
		return parts.RefuseFull()
	}
	p.hasDeal = true
	return parts.Decision{Command: &request.Deal}
}

func (p *shards) grant(claimed wire.ShardSet) {
	p.grants++
	for shard := range wire.Shard(wire.GroupShards) {
		if claimed.Has(shard) {
			p.latest[shard] = wire.Tenure{Grant: p.grants}
		}
	}
}

// admits reports whether a change is from the latest claimant of its shard, and later than that one's others. One that comes out of
// turn, or does not know the last, ends the grant. Its coordinator may have been reverted with its memory, and so not know what it has written.
func (p *shards) admits(request *wire.GroupRequest) bool {
	shard := wire.ShardOfGroup(request.Name)
	latest := &p.latest[shard]
	if request.Term != p.term || request.Tenure.Grant != latest.Grant {
		return false
	}
	knowsLatest := latest.Change == 0 || slices.Contains(request.Tenure.Follows, latest.Digest)
	if latest.Grant != 0 && (request.Tenure.Change <= latest.Change || !knowsLatest) {
		p.grant(shard.Alone())
		return false
	}
	*latest = request.Tenure
	return true
}
