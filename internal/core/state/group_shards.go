package state

import (
	"slices"

	"tideline/internal/core/wire"
)

// ShardPlan fences the coordinators of Kafka's groups. It lasts for one term, and so does every grant.
type ShardPlan struct {
	term    wire.Term
	grants  uint64                        // How many there have been.
	latest  [wire.GroupShards]wire.Tenure // Each shard's grant, and the last change under it.
	hasDeal bool                          // One has been applied or planned.
}

// GroupShards is cheap.
func (p *Planner) GroupShards() *ShardPlan {
	p.groupShards.term = p.term
	p.groupShards.hasDeal = p.groupShards.hasDeal || p.state.Coordinators.Deals > 0
	return &p.groupShards
}

// Decide decides a deal or a claim.
func (p *ShardPlan) Decide(request *wire.ShardsRequest, hasRoom bool) Decision {
	switch asks := request.AsksForDeals(); {
	case asks && p.hasDeal:
		return Decision{}
	case !asks && request.Term != p.term:
		return Decision{Result: wire.Result{Code: wire.NotLeader}}
	case !asks && len(request.Deal.Nodes) == 0:
		p.grant(request.Claim)
		return Decision{Result: wire.Result{Index: wire.Index(p.grants)}}
	case len(request.Deal.Nodes) > wire.GroupShards:
		return Decision{Result: wire.Refusal(wire.Invalid, "there are only %d shards to deal", wire.GroupShards)}
	case !hasRoom:
		return RefuseFull()
	}
	p.hasDeal = true
	return Decision{Command: &request.Deal}
}

func (p *ShardPlan) grant(shards wire.ShardSet) {
	p.grants++
	for shard := range wire.Shard(wire.GroupShards) {
		if shards.Has(shard) {
			p.latest[shard] = wire.Tenure{Grant: p.grants}
		}
	}
}

// admits reports whether a change is from the latest claimant of its shard, and later than that one's others. One that comes out of
// turn, or does not know the last, ends the grant. Its coordinator may have been reverted with its memory, and so not know what it has written.
func (p *ShardPlan) admits(request *wire.GroupRequest) bool {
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
