package groups

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestOnlyAShardsLatestClaimantChangesItAndOnlyInOrder(t *testing.T) {
	plan := shards{term: 3, applied: new(wire.Coordinators)}
	claim := func(group string) uint64 {
		return uint64(plan.decide(&wire.ShardsRequest{Term: 3, Claim: wire.ShardOfGroup(group).Alone()}, false).Result.Index)
	}
	former, other, latest := claim("g"), claim("h"), claim("g")
	for _, step := range []struct {
		what, group string
		term        wire.Term
		tenure      wire.Tenure
		admitted    bool
	}{
		{"a former coordinator's", "g", 3, wire.Tenure{Grant: former, Change: 1}, false},
		{"one with no claim", "g", 3, wire.Tenure{}, false},
		{"an earlier term's", "g", 2, wire.Tenure{Grant: latest, Change: 1}, false},
		{"the claimant's", "g", 3, wire.Tenure{Grant: latest, Change: 1}, true},
		{"one behind a lost one", "g", 3, wire.Tenure{Grant: latest, Change: 3, Follows: []uint32{0}}, true},
		{"a reverted coordinator's", "g", 3, wire.Tenure{Grant: latest, Change: 3, Follows: []uint32{0}}, false},
		{"that one's next", "g", 3, wire.Tenure{Grant: latest, Change: 4, Follows: []uint32{0}}, false},
		{"another shard's", "h", 3, wire.Tenure{Grant: other, Change: 1, Digest: 7}, true},
		{"one whose number lines up after a revert", "h", 3, wire.Tenure{Grant: other, Change: 2, Follows: []uint32{8}}, false},
	} {
		request := &wire.GroupRequest{Term: step.term, Tenure: step.tenure, ChangeGroup: wire.ChangeGroup{Name: step.group}}
		if admitted := plan.admits(request); admitted != step.admitted {
			t.Errorf("%s: admitted is %t", step.what, admitted)
		}
	}
}

func TestADoorsWishForDealsReplacesNoDeal(t *testing.T) {
	wished, dealt := shards{term: 3, applied: new(wire.Coordinators)}, shards{term: 3, applied: new(wire.Coordinators)}
	if wished.decide(new(wire.ShardsRequest), true).Command == nil {
		t.Error("the first wish was not logged")
	}
	dealt.decide(&wire.ShardsRequest{Term: 3, Deal: wire.DealShards{Nodes: []wire.NodeID{1}}}, true)
	for _, plan := range []*shards{&wished, &dealt} {
		if decision := plan.decide(new(wire.ShardsRequest), true); decision.Command != nil || decision.Result.Code != wire.OK {
			t.Errorf("a later wish gave %+v", decision)
		}
	}
}
