package useradmin

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// JudgeACLs gives the refusal of each of a cluster's ACLs, or nil, if they were given to users who have no rights yet.
func JudgeACLs(creations []kmsg.CreateACLsRequestCreation) []*Refusal {
	refusals, asked, places := make([]*Refusal, len(creations)), map[string][]acl{}, map[string][]int{}
	for i, creation := range creations {
		user, a, refusal := parseACL(creation)
		if refusals[i] = refusal; refusal == nil {
			asked[user], places[user] = append(asked[user], a), append(places[user], i)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		user := &wire.User{Name: name}
		give(user, asked[name])
		rights := access.RightsOf(user)
		for i, a := range asked[name] {
			refusals[places[name][i]] = a.refusalFor(rights)
		}
	}
	return refusals
}

// JudgeQuota gives the refusal of a quota, or nil.
func JudgeQuota(entry kmsg.AlterClientQuotasRequestEntry) *Refusal {
	return alterQuotas(&kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{entry}}, new(access.Draft))
}
