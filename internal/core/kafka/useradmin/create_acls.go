package useradmin

import (
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// acl allows one operation to one user, from any host.
type acl struct {
	user string
	resource
	operation kmsg.ACLOperation
}

func parseACL(c kmsg.CreateACLsRequestCreation) (acl, *Refusal) {
	user, isUser := strings.CutPrefix(c.Principal, principalPrefix)
	a := acl{user, resource{c.ResourceType, c.ResourceName, c.ResourcePatternType}, c.Operation}
	switch {
	case c.PermissionType != allow:
		return a, invalid("Tideline has no DENY: a user may do only what is allowed")
	case c.Host != anyHost:
		return a, invalid("in Tideline a right holds from every host, so the host must be *")
	case !isUser || wire.CheckUserName(user) != nil:
		return a, invalid("a principal is User: and one user's name, of letters, digits, '.', '_' and '-', unlike %.80q", c.Principal)
	case a.resource != resourceOf(a.kind, a.prefix()), a.kind == cluster && a.resource != resource{cluster, clusterName, literal}:
		return a, invalid("%.255q cannot be the name of a %v %v", a.name, a.pattern, a.kind)
	}
	return a, nil
}

func createACLs(request *kmsg.CreateACLsRequest, draft *access.Draft) *Refusal {
	acls, asked := make([]acl, len(request.Creations)), map[acl]bool{}
	for i, creation := range request.Creations {
		a, refusal := parseACL(creation)
		if refusal != nil {
			return refusal
		}
		acls[i], asked[a] = a, true
	}
	known := map[string]origins{}
	for _, a := range acls {
		if known[a.user] == nil {
			known[a.user] = originsOf(draft.Peek(a.user))
		}
		if refusal := a.give(draft.Edit(a.user), asked, known[a.user]); refusal != nil {
			return refusal
		}
	}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		known[name].record(draft.Edit(name))
	}
	for _, a := range acls {
		if !a.holdsFor(access.RightsOf(draft.Peek(a.user))) {
			return invalid("Tideline cannot allow %v of %v %.255q by itself. It allows READ, WRITE or ALL of a topic, or its CREATE, DELETE, "+
				"ALTER and ALTER_CONFIGS together; READ of a group; ALTER of the cluster; and what those imply", a.operation, a.kind, a.name)
		}
	}
	return nil
}

// give adds the rights that an ACL stands for, if any.
func (a acl) give(user *wire.User, asked map[acl]bool, known origins) *Refusal {
	prefix := a.prefix()
	add := func(right *[]string, bit wire.RightSet, kind kmsg.ACLResourceType, needed ...kmsg.ACLOperation) (given bool) {
		isMissing := func(o kmsg.ACLOperation) bool { return !asked[acl{a.user, a.resource, o}] }
		given = a.kind == kind && (a.operation == all || !slices.ContainsFunc(needed, isMissing))
		if given && !slices.Contains(*right, prefix) {
			*right = append(*right, prefix)
		}
		if was := known[a.resource]; given && slices.Contains(needed, a.operation) {
			known[a.resource] = origin{was.held | bit, was.singly | bit}
		}
		return given
	}
	add(&user.Read, wire.ReadRight, topic, kmsg.ACLOperationRead)
	add(&user.Append, wire.AppendRight, topic, kmsg.ACLOperationWrite)
	add(&user.Groups, wire.GroupsRight, group, kmsg.ACLOperationRead)
	isClusterAdmin := slices.Contains(user.Admin, access.Everything)
	if add(&user.Admin, wire.AdminRight, topic, adminOperations()...) && prefix == access.Everything && !isClusterAdmin {
		return invalid("in Tideline whoever administers every topic administers the cluster and its users too. If you mean that, first allow ALTER of the cluster")
	}
	prefix = access.Everything
	add(&user.Admin, wire.AdminRight, cluster, kmsg.ACLOperationAlter)
	return nil
}

// holdsFor reports whether a user with these rights may do what the ACL allows.
func (a acl) holdsFor(rights access.Rights) bool {
	has := func(right access.Prefixes) bool { return right.Include(a.prefix()) }
	is := func(operations ...kmsg.ACLOperation) bool { return slices.Contains(operations, a.operation) }
	describes := is(kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs)
	switch a.kind {
	case topic:
		return is(all) || has(rights.Read) && (describes || is(kmsg.ACLOperationRead)) ||
			has(rights.Append) && (describes || is(kmsg.ACLOperationWrite, kmsg.ACLOperationCreate)) ||
			has(rights.Admin) && (describes || is(adminOperations()...))
	case group:
		return has(rights.Groups) && is(all, kmsg.ACLOperationRead, kmsg.ACLOperationDescribe, kmsg.ACLOperationDelete)
	case cluster: // DESCRIBE would let a user list the ACLs.
		return rights.Admin.CoverEverything() || is(kmsg.ACLOperationIdempotentWrite, kmsg.ACLOperationDescribeConfigs)
	case kmsg.ACLResourceTypeTransactionalId: // Every user has its own.
		return is(all, kmsg.ACLOperationWrite, kmsg.ACLOperationDescribe)
	}
	return false
}
