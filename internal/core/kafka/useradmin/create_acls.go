package useradmin

import (
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

func parseACL(c kmsg.CreateACLsRequestCreation) (user string, a acl, _ *Refusal) {
	user, isUser := strings.CutPrefix(c.Principal, principalPrefix)
	a = acl{resource{c.ResourceType, c.ResourceName, c.ResourcePatternType}, c.Operation}
	switch {
	case c.PermissionType != allow:
		return user, a, invalid("Tideline has no DENY: a user may do only what is allowed")
	case c.Host != anyHost:
		return user, a, invalid("in Tideline a right holds from every host, so the host must be *")
	case !isUser || wire.CheckUserName(user) != nil:
		return user, a, invalid("a principal is User: and one user's name, of letters, digits, '.', '_' and '-', unlike %.80q", c.Principal)
	case a.resource != resourceOf(a.kind, a.prefix()), a.kind == cluster && a.resource != resource{cluster, clusterName, literal}:
		return user, a, invalid("%.255q cannot be the name of a %v %v", a.name, a.pattern, a.kind)
	}
	return user, a, nil
}

func createACLs(request *kmsg.CreateACLsRequest, draft *access.Draft) *Refusal {
	asked := map[string][]acl{}
	for _, creation := range request.Creations {
		user, a, refusal := parseACL(creation)
		if refusal != nil {
			return refusal
		}
		asked[user] = append(asked[user], a)
	}
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		user := draft.Edit(name)
		give(user, asked[name])
		rights := access.RightsOf(user)
		for _, a := range asked[name] {
			if refusal := a.refusalFor(rights); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

func give(user *wire.User, asked []acl) {
	acls, held := aclsOf(user), grantsOf(user)
	for _, a := range asked {
		acls.add(a)
	}
	for _, a := range asked {
		for _, g := range acls.grantsBy(a) {
			if list := listOf(user, g.right); !held[g] {
				*list, held[g] = append(*list, g.prefix), true
			}
		}
	}
	acls.saveIn(user)
}

// refusalFor takes the rights of a user who has been given the ACL.
func (a acl) refusalFor(rights access.Rights) *Refusal {
	if a.holdsFor(rights) {
		return nil
	}
	if a.resource == resourceOf(topic, access.Everything) && (a.operation == all || slices.Contains(adminOperations(), a.operation)) {
		return invalid("in Tideline whoever administers every topic administers the cluster and its users too. If you mean that, first allow ALTER of the cluster")
	}
	return invalid("Tideline cannot allow %v of %v %.255q by itself. It allows READ, WRITE or ALL of a topic, or its CREATE, DELETE, "+
		"ALTER and ALTER_CONFIGS together; READ of a group; ALTER of the cluster; and what those imply", a.operation, a.kind, a.name)
}

// holdsFor reports whether a user with these rights may do what the ACL allows.
func (a acl) holdsFor(rights access.Rights) bool {
	has := func(right access.Prefixes) bool { return right.Include(a.prefix()) }
	is := func(operations ...kmsg.ACLOperation) bool { return slices.Contains(operations, a.operation) }
	describes := is(kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs)
	switch a.kind {
	case topic:
		return has(rights.Read) && (describes || is(kmsg.ACLOperationRead)) ||
			has(rights.Append) && (describes || is(kmsg.ACLOperationWrite, kmsg.ACLOperationCreate)) ||
			has(rights.Admin) && (describes || is(all) || is(adminOperations()...))
	case group:
		return has(rights.Groups) && is(all, kmsg.ACLOperationRead, kmsg.ACLOperationDescribe, kmsg.ACLOperationDelete)
	case cluster: // DESCRIBE would let a user list the ACLs.
		return rights.Admin.CoverEverything() || is(kmsg.ACLOperationIdempotentWrite, kmsg.ACLOperationDescribeConfigs)
	case kmsg.ACLResourceTypeTransactionalId: // Every user has its own.
		return is(all, kmsg.ACLOperationWrite, kmsg.ACLOperationDescribe)
	}
	return false
}
