package useradmin

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// origin is a user's rights to one resource, and those of them that it has other than by an ACL for ALL.
type origin struct{ held, singly wire.RightSet }

type origins map[resource]origin

// presumedOrigins goes by the lists alone: whoever has every right to a resource has ALL of it.
func presumedOrigins(user *wire.User) origins {
	const ofTopics = wire.ReadRight | wire.AppendRight | wire.AdminRight
	found := origins{}
	note := func(kind kmsg.ACLResourceType, prefixes []string, right, every wire.RightSet) {
		for _, prefix := range prefixes {
			r := resourceOf(kind, prefix)
			if held := found[r].held | right; held == every {
				found[r] = origin{held: held}
			} else {
				found[r] = origin{held, held}
			}
		}
	}
	note(topic, user.Read, wire.ReadRight, ofTopics)
	note(topic, user.Append, wire.AppendRight, ofTopics)
	note(topic, user.Admin, wire.AdminRight, ofTopics)
	note(group, user.Groups, wire.GroupsRight, wire.GroupsRight)
	if access.Prefixes(user.Admin).CoverEverything() {
		found[resource{cluster, clusterName, literal}] = origin{held: wire.AdminRight}
	}
	return found
}

func originsOf(user *wire.User) origins {
	found := presumedOrigins(user)
	for _, recorded := range user.ACLOrigins {
		r := resourceOf(kmsg.ACLResourceType(recorded.Kind), recorded.Prefix)
		found[r] = origin{found[r].held, found[r].held & recorded.Singly} // `tideline user` may have taken some away.
	}
	return found
}

// record keeps what could not be presumed, for a user whose rights have changed. What ALL gave of a topic is always kept,
// since it would look as if given singly once `tideline user` had taken a part away.
func (known origins) record(user *wire.User) {
	presumed := presumedOrigins(user)
	user.ACLOrigins = nil
	note := func(kind kmsg.ACLResourceType, prefixes []string) {
		for _, prefix := range slices.Compact(slices.Sorted(slices.Values(prefixes))) {
			r := resourceOf(kind, prefix)
			singly := known[r].singly & presumed[r].held
			if singly != presumed[r].singly || r.kind == topic && singly != presumed[r].held {
				user.ACLOrigins = append(user.ACLOrigins, wire.ACLOrigin{Kind: uint8(kind), Prefix: prefix, Singly: singly})
			}
		}
	}
	note(topic, slices.Concat(user.Read, user.Append, user.Admin))
	note(group, user.Groups)
	note(cluster, []string{access.Exactly + clusterName})
}
