package useradmin

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// ACLs are a view of the four rights:
//
//	read    READ of a topic
//	append  WRITE of a topic
//	admin   CREATE, DELETE, ALTER and ALTER_CONFIGS of a topic, all together; for "*", ALTER of the cluster
//	groups  READ of a group
//
// An operation that one of those implies, such as DESCRIBE, is accepted beside it.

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

// grant is one prefix of one of a user's rights.
type grant struct {
	resource
	operations []kmsg.ACLOperation
	right      func(*wire.User) *[]string
	prefix     string
	fromAll    bool // An ACL for ALL gave it, and nothing else did.
}

func grantsOf(user *wire.User) (grants []grant) {
	origins := originsOf(user)
	list := func(kind kmsg.ACLResourceType, bit wire.RightSet, right func(*wire.User) *[]string, operations ...kmsg.ACLOperation) {
		for _, prefix := range *right(user) {
			g := grant{resourceOf(kind, prefix), operations, right, prefix, origins[resourceOf(kind, prefix)].singly&bit == 0}
			if right(user) == &user.Admin && prefix == access.Everything {
				g.resource, g.operations = resource{cluster, clusterName, literal}, []kmsg.ACLOperation{kmsg.ACLOperationAlter}
				g.fromAll = origins[g.resource].singly == 0
			}
			grants = append(grants, g)
		}
	}
	list(topic, wire.ReadRight, func(u *wire.User) *[]string { return &u.Read }, kmsg.ACLOperationRead)
	list(topic, wire.AppendRight, func(u *wire.User) *[]string { return &u.Append }, kmsg.ACLOperationWrite)
	list(topic, wire.AdminRight, func(u *wire.User) *[]string { return &u.Admin }, adminOperations()...)
	list(group, wire.GroupsRight, func(u *wire.User) *[]string { return &u.Groups }, kmsg.ACLOperationRead)
	return grants
}

type filter kmsg.DeleteACLsRequestFilter

// matches takes ALL for the operations that an ACL for ALL has become.
func (f *filter) matches(principal string, g grant, operation kmsg.ACLOperation) bool {
	r := g.resource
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
		(f.Operation == kmsg.ACLOperationAny || f.Operation == all && g.fromAll || f.Operation == operation) &&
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
		for _, g := range grantsOf(user) {
			for _, operation := range g.operations {
				if !wanted.matches(principal, g, operation) {
					continue
				}
				if _, isListed := places[g.resource]; !isListed {
					places[g.resource] = len(response.Resources)
					response.Resources = append(response.Resources,
						kmsg.DescribeACLsResponseResource{ResourceType: g.kind, ResourceName: g.name, ResourcePatternType: g.pattern})
				}
				acls := &response.Resources[places[g.resource]].ACLs
				*acls = append(*acls, kmsg.DescribeACLsResponseResourceACL{Principal: principal, Host: anyHost, Operation: operation, PermissionType: allow})
			}
		}
	}
}

// deleteACLs takes a right away if any of its operations matches, and lists them all as deleted.
func deleteACLs(request *kmsg.DeleteACLsRequest, response *kmsg.DeleteACLsResponse, draft *access.Draft) *Refusal {
	if len(request.Filters) > maxFilters {
		return invalid("a request deletes by at most %d filters", maxFilters)
	}
	for _, user := range draft.Users.All {
		principal := principalPrefix + user.Name
		for _, g := range grantsOf(user) {
			at := slices.IndexFunc(request.Filters, func(f kmsg.DeleteACLsRequestFilter) bool {
				return slices.ContainsFunc(g.operations, func(o kmsg.ACLOperation) bool { return (*filter)(&f).matches(principal, g, o) })
			})
			if at < 0 {
				continue
			}
			right := g.right(draft.Edit(user.Name))
			*right = slices.DeleteFunc(*right, func(prefix string) bool { return prefix == g.prefix })
			for _, operation := range g.operations {
				response.Results[at].MatchingACLs = append(response.Results[at].MatchingACLs, kmsg.DeleteACLsResponseResultMatchingACL{
					ResourceType: g.kind, ResourceName: g.name, ResourcePatternType: g.pattern,
					Principal: principal, Host: anyHost, Operation: operation, PermissionType: allow,
				})
			}
		}
		if edited := draft.Peek(user.Name); edited != user {
			originsOf(user).record(edited)
		}
	}
	return nil
}
