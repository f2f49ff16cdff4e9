package useradmin

import (
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// acl allows one operation, from any host.
type acl struct {
	resource
	operation kmsg.ACLOperation
}

// grant is one prefix of one of a user's rights.
type grant struct {
	right  wire.RightSet
	prefix string
}

func everyRight() []wire.RightSet {
	return []wire.RightSet{wire.ReadRight, wire.AppendRight, wire.AdminRight, wire.GroupsRight}
}

func listOf(user *wire.User, right wire.RightSet) *[]string {
	switch right {
	case wire.ReadRight:
		return &user.Read
	case wire.AppendRight:
		return &user.Append
	case wire.AdminRight:
		return &user.Admin
	}
	return &user.Groups
}

func grantsOf(user *wire.User) map[grant]bool {
	held := map[grant]bool{}
	for _, right := range everyRight() {
		for _, prefix := range *listOf(user, right) {
			held[grant{right, prefix}] = true
		}
	}
	return held
}

func keepGrants(user *wire.User, kept map[grant]bool) {
	for _, right := range everyRight() {
		list := listOf(user, right)
		*list = slices.DeleteFunc(*list, func(prefix string) bool { return !kept[grant{right, prefix}] })
	}
}

// key orders ACLs by their resources.
func (a acl) key() string {
	return string(rune(a.kind)) + a.prefix() + "\x00" + string(rune(a.operation))
}

// aclSet is one user's ACLs, by their keys.
type aclSet map[string]acl

func (s aclSet) add(a acl) { s[a.key()] = a }

func (s aclSet) has(a acl) bool { return s[a.key()] == a }

// aclsOf accounts for every right of a user, whose lists `tideline user` may have changed since its ACLs were saved. An ACL is left
// out once all that it gave has been taken away. Until then it must stay, or to delete it would leave the rest in force.
func aclsOf(user *wire.User) aclSet {
	saved, held := aclSet{}, grantsOf(user)
	for _, a := range user.ACLs {
		saved.add(acl{resourceOf(kmsg.ACLResourceType(a.Kind), a.Prefix), kmsg.ACLOperation(a.Operation)})
	}
	acls := aclSet{}
	for _, a := range saved.sorted() {
		if given := saved.grantsBy(a); len(given) == 0 || slices.ContainsFunc(given, func(g grant) bool { return held[g] }) {
			acls.add(a)
		}
	}
	acls.addPresumed(user)
	return acls
}

// addPresumed adds ACLs for the rights that none gives. Whoever has every right to a resource is taken to have ALL of it, unless
// the user's origins say otherwise.
func (s aclSet) addPresumed(user *wire.User) {
	const ofTopics = wire.ReadRight | wire.AppendRight | wire.AdminRight
	var resources []resource
	held, given := map[resource]wire.RightSet{}, s.grants()
	for _, right := range everyRight() {
		for _, prefix := range *listOf(user, right) {
			for _, r := range resourcesOf(grant{right, prefix}) {
				if !given[grant{right, prefix}] {
					held[r], resources = held[r]|right, append(resources, r)
				}
			}
		}
	}
	origins := map[resource]wire.RightSet{}
	for _, origin := range user.ACLOrigins {
		origins[resourceOf(kmsg.ACLResourceType(origin.Kind), origin.Prefix)] = origin.Singly
	}
	for _, r := range resources {
		singly, isRecorded := origins[r]
		if !isRecorded && r.kind == topic && held[r] != ofTopics {
			singly = held[r]
		}
		if held[r]&^singly != 0 {
			s.add(acl{r, all})
		}
		for _, operation := range operationsOf(r, held[r]&singly) {
			s.add(acl{r, operation})
		}
	}
}

func resourcesOf(g grant) []resource {
	switch {
	case g.right == wire.GroupsRight:
		return []resource{resourceOf(group, g.prefix)}
	case g == grant{wire.AdminRight, access.Everything}:
		return []resource{resourceOf(topic, g.prefix), {cluster, clusterName, literal}}
	}
	return []resource{resourceOf(topic, g.prefix)}
}

// operationsOf is those that give the rights, other than ALL.
func operationsOf(r resource, rights wire.RightSet) (operations []kmsg.ACLOperation) {
	if rights&(wire.ReadRight|wire.GroupsRight) != 0 {
		operations = append(operations, kmsg.ACLOperationRead)
	}
	if rights&wire.AppendRight != 0 {
		operations = append(operations, kmsg.ACLOperationWrite)
	}
	switch {
	case rights&wire.AdminRight == 0, r == resourceOf(topic, access.Everything):
	case r.kind == cluster:
		operations = append(operations, kmsg.ACLOperationAlter)
	default:
		operations = append(operations, adminOperations()...)
	}
	return operations
}

// grantsBy is what one of the set's ACLs gives.
func (s aclSet) grantsBy(a acl) (grants []grant) {
	var rights []wire.RightSet
	prefix := a.prefix()
	switch a.kind {
	case topic:
		rights = []wire.RightSet{wire.ReadRight, wire.AppendRight, wire.AdminRight}
	case group:
		rights = []wire.RightSet{wire.GroupsRight}
	case cluster:
		rights, prefix = []wire.RightSet{wire.AdminRight}, access.Everything
	}
	isMissing := func(operation kmsg.ACLOperation) bool { return !s.has(acl{a.resource, operation}) }
	for _, right := range rights {
		needed := operationsOf(a.resource, right)
		if len(needed) > 0 && a.operation == all || slices.Contains(needed, a.operation) && !slices.ContainsFunc(needed, isMissing) {
			grants = append(grants, grant{right, prefix})
		}
	}
	return grants
}

func (s aclSet) grants() map[grant]bool {
	given := map[grant]bool{}
	for _, a := range s.sorted() {
		for _, g := range s.grantsBy(a) {
			given[g] = true
		}
	}
	return given
}

func (s aclSet) sorted() (acls []acl) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		acls = append(acls, s[key])
	}
	return acls
}

// saveIn keeps the presumed ones too, so that a later change of the lists cannot make them look like others.
func (s aclSet) saveIn(user *wire.User) {
	user.ACLs, user.ACLOrigins = nil, nil
	for _, a := range s.sorted() {
		user.ACLs = append(user.ACLs, wire.ACL{Kind: uint8(a.kind), Operation: uint8(a.operation), Prefix: a.prefix()})
	}
}
