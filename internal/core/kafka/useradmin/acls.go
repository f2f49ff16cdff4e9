package useradmin

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// A user's ACLs are kept as they were created, and each gives some of the four rights:
//
//	read    READ of a topic
//	append  WRITE of a topic
//	admin   CREATE, DELETE, ALTER and ALTER_CONFIGS of a topic, all together; for "*", ALTER of the cluster
//	groups  READ of a group
//
// ALL stands for each operation. One that a right implies, such as DESCRIBE, is accepted beside it, and gives nothing.

const (
	principalPrefix, anyHost, clusterName = "User:", "*", "kafka-cluster"

	topic, group, cluster = kmsg.ACLResourceTypeTopic, kmsg.ACLResourceTypeGroup, kmsg.ACLResourceTypeCluster
	literal, prefixed     = kmsg.ACLResourcePatternTypeLiteral, kmsg.ACLResourcePatternTypePrefixed
	allow, all            = kmsg.ACLPermissionTypeAllow, kmsg.ACLOperationAll

	// maxFilters bounds a deletion, which tries each on every ACL.
	maxFilters = 1024
)

func adminOperations() []kmsg.ACLOperation {
	return []kmsg.ACLOperation{kmsg.ACLOperationCreate, kmsg.ACLOperationDelete, kmsg.ACLOperationAlter, kmsg.ACLOperationAlterConfigs}
}

type resource struct {
	kind    kmsg.ACLResourceType
	name    string
	pattern kmsg.ACLResourcePatternType
}

func resourceOf(kind kmsg.ACLResourceType, prefix string) resource {
	if name, isExact := strings.CutPrefix(prefix, access.Exactly); isExact || name == access.Everything {
		return resource{kind, name, literal}
	}
	return resource{kind, prefix, prefixed}
}

func (r resource) prefix() string {
	if r.pattern == literal && r.name != access.Everything {
		return access.Exactly + r.name
	}
	return r.name
}

type filter kmsg.DeleteACLsRequestFilter

func (f *filter) matches(principal string, a acl) bool {
	r := a.resource
	admits := func(wanted *string, text string) bool { return wanted == nil || *wanted == text }
	isNamed := admits(f.ResourceName, r.name)
	switch f.ResourcePatternType {
	case kmsg.ACLResourcePatternTypeAny:
	case kmsg.ACLResourcePatternTypeMatch:
		isNamed = isNamed || access.Prefixes{r.prefix()}.Cover(*f.ResourceName)
	default:
		isNamed = isNamed && f.ResourcePatternType == r.pattern
	}
	return isNamed && admits(f.Principal, principal) && admits(f.Host, anyHost) &&
		(f.ResourceType == kmsg.ACLResourceTypeAny || f.ResourceType == r.kind) &&
		(f.Operation == kmsg.ACLOperationAny || f.Operation == a.operation) &&
		(f.PermissionType == kmsg.ACLPermissionTypeAny || f.PermissionType == allow)
}

func describeACLs(request *kmsg.DescribeACLsRequest, response *kmsg.DescribeACLsResponse, users wire.Users) {
	wanted := filter{
		ResourceType: request.ResourceType, ResourceName: request.ResourceName, ResourcePatternType: request.ResourcePatternType,
		Principal: request.Principal, Host: request.Host, Operation: request.Operation, PermissionType: request.PermissionType,
	}
	places := map[resource]int{}
	for _, user := range users.All {
		principal := principalPrefix + user.Name
		for _, a := range aclsOf(user).sorted() {
			if !wanted.matches(principal, a) {
				continue
			}
			if _, isListed := places[a.resource]; !isListed {
				places[a.resource] = len(response.Resources)
				response.Resources = append(response.Resources,
					kmsg.DescribeACLsResponseResource{ResourceType: a.kind, ResourceName: a.name, ResourcePatternType: a.pattern})
			}
			listed := &response.Resources[places[a.resource]].ACLs
			*listed = append(*listed,
				kmsg.DescribeACLsResponseResourceACL{Principal: principal, Host: anyHost, Operation: a.operation, PermissionType: allow})
		}
	}
}

// deleteACLs takes away the rights that no other ACL gives.
func deleteACLs(request *kmsg.DeleteACLsRequest, response *kmsg.DeleteACLsResponse, draft *access.Draft) *Refusal {
	if len(request.Filters) > maxFilters {
		return invalid("a request deletes by at most %d filters", maxFilters)
	}
	for _, user := range draft.Users.All {
		principal, acls := principalPrefix+user.Name, aclsOf(user)
		before := acls.sorted()
		for _, a := range before {
			at := slices.IndexFunc(request.Filters, func(f kmsg.DeleteACLsRequestFilter) bool { return (*filter)(&f).matches(principal, a) })
			if at < 0 {
				continue
			}
			delete(acls, a.key())
			response.Results[at].MatchingACLs = append(response.Results[at].MatchingACLs, kmsg.DeleteACLsResponseResultMatchingACL{
				ResourceType: a.kind, ResourceName: a.name, ResourcePatternType: a.pattern,
				Principal: principal, Host: anyHost, Operation: a.operation, PermissionType: allow,
			})
		}
		if len(acls) < len(before) {
			edited := draft.Edit(user.Name)
			keepGrants(edited, acls.grants())
			acls.saveIn(edited)
		}
	}
	return nil
}
