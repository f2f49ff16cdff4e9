package useradmin

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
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

// Others is for wire.UsersRequest too. A user who lacked the right may still have a grant of it on its way.
func Others(request kmsg.Request, change *wire.ChangeUsers) (names []string) {
	deletion, isDeletion := request.(*kmsg.DeleteACLsRequest)
	if !isDeletion {
		return nil
	}
	seen := make(map[string]bool, len(change.Put))
	for _, user := range change.Put {
		seen[user.Name] = true
	}
	for _, f := range deletion.Filters {
		name := strings.TrimPrefix(protocol.Text(f.Principal), principalPrefix)
		if seen[name] {
			continue
		}
		if len(names) == wire.MaxResources || wire.CheckUserName(name) != nil {
			return []string{""}
		}
		seen[name], names = true, append(names, name)
	}
	return names
}
