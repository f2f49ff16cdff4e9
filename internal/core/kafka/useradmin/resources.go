package useradmin

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// Resources is for wire.UsersRequest. It goes by what was asked, since a revocation that found nothing still forbids a late grant.
func Resources(request kmsg.Request) (checksums []uint32) {
	var names []string
	switch request := request.(type) {
	case *kmsg.CreateACLsRequest:
		for _, creation := range request.Creations {
			names = append(names, creation.ResourceName)
		}
	case *kmsg.DeleteACLsRequest:
		for _, f := range request.Filters {
			if f.ResourceName == nil || f.ResourcePatternType == kmsg.ACLResourcePatternTypeMatch {
				return nil
			}
			names = append(names, *f.ResourceName)
		}
	}
	slices.Sort(names)
	// The cluster's ALTER is the same right as that of every topic.
	if names = slices.Compact(names); len(names) > wire.MaxResources || slices.Contains(names, access.Everything) {
		return nil
	}
	for _, name := range names {
		checksums = append(checksums, wire.Checksum([]byte(name)))
	}
	return checksums
}

// ReachesOthers is for wire.UsersRequest too. A user who lacked the right may still have a grant of it on its way.
func ReachesOthers(request kmsg.Request, change *wire.ChangeUsers) bool {
	deletion, isDeletion := request.(*kmsg.DeleteACLsRequest)
	if !isDeletion {
		return false
	}
	changed := make(map[string]bool, len(change.Put))
	for _, user := range change.Put {
		changed[principalPrefix+user.Name] = true
	}
	return slices.ContainsFunc(deletion.Filters, func(f kmsg.DeleteACLsRequestFilter) bool {
		return f.Principal == nil || !changed[*f.Principal]
	})
}
