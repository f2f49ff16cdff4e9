package useradmin

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

func listed(users wire.Users) aclSet {
	response, _ := Serve(&kmsg.DescribeACLsRequest{
		ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny,
		Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
	}, users, 0)
	found := aclSet{}
	for _, r := range response.(*kmsg.DescribeACLsResponse).Resources {
		for _, a := range r.ACLs {
			found.add(acl{resource{r.ResourceType, r.ResourceName, r.ResourcePatternType}, a.Operation})
		}
	}
	return found
}

func creationOf(acls ...acl) kmsg.Request {
	request := new(kmsg.CreateACLsRequest)
	for _, a := range acls {
		request.Creations = append(request.Creations, kmsg.CreateACLsRequestCreation{
			ResourceType: a.kind, ResourceName: a.name, ResourcePatternType: a.pattern,
			Principal: "User:ann", Host: anyHost, Operation: a.operation, PermissionType: allow,
		})
	}
	return request
}

func deletionOf(a acl) kmsg.Request {
	return &kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{{
		ResourceType: a.kind, ResourceName: &a.name, ResourcePatternType: a.pattern, Operation: a.operation, PermissionType: allow,
	}}}
}

// The model is Kafka's: a set, of which an operation is allowed if it or ALL is there.
func TestACLsAreListedAndDeletedAsTheyWereCreated(t *testing.T) {
	orders, readers, whole := resource{topic, "orders", literal}, resource{group, "g", prefixed}, resource{cluster, clusterName, literal}
	resources := []resource{orders, readers, whole, {topic, "*", literal}, {kmsg.ACLResourceTypeTransactionalId, "job", literal}}
	operations := append(adminOperations(), all, kmsg.ACLOperationRead, kmsg.ACLOperationWrite, kmsg.ACLOperationDescribe)
	random, users, model, created := rand.New(rand.NewPCG(1, 2)), wire.Users{All: []*wire.User{{Name: "ann"}}}, aclSet{}, 0
	allows := func(r resource, needed ...kmsg.ACLOperation) bool {
		return model.has(acl{r, all}) || !slices.ContainsFunc(needed, func(o kmsg.ACLOperation) bool { return !model.has(acl{r, o}) })
	}
	for step := range 5000 {
		a := acl{resources[random.IntN(len(resources))], operations[random.IntN(len(operations))]}
		if random.IntN(2) == 0 {
			users = changedBy(t, users, deletionOf(a))
			delete(model, a.key())
		} else if _, change := Serve(creationOf(a), users, 0); change != nil {
			users = changedBy(t, users, creationOf(a))
			model.add(a)
			created++
		}
		ann := users.Find("ann")
		got := [...]bool{
			slices.Contains(ann.Read, "=orders"), slices.Contains(ann.Append, "=orders"), slices.Contains(ann.Admin, "=orders"),
			len(ann.Groups) > 0, slices.Contains(ann.Admin, access.Everything),
		}
		want := [...]bool{
			allows(orders, kmsg.ACLOperationRead), allows(orders, kmsg.ACLOperationWrite), allows(orders, adminOperations()...),
			allows(readers, kmsg.ACLOperationRead), allows(whole, kmsg.ACLOperationAlter),
		}
		if !maps.Equal(listed(users), model) || got != want {
			t.Fatalf("after step %d the ACLs should be %v, but are %v, and the user is %+v", step, model, listed(users), *ann)
		}
	}
	if created < 1000 {
		t.Errorf("only %d creations were accepted", created)
	}
}

func TestRightsThatNoACLGaveAreListedAndCanBeDeleted(t *testing.T) {
	one, every := []string{"=t"}, []string{access.Everything}
	for want, user := range map[string]wire.User{
		"READ of TOPIC t, WRITE of TOPIC t":            {Read: one, Append: one},
		"ALL of TOPIC t, ALL of GROUP t":               {Read: one, Append: one, Admin: one, Groups: one},
		"ALL of CLUSTER kafka-cluster":                 {Admin: every},
		"ALL of TOPIC *, ALL of CLUSTER kafka-cluster": {Read: every, Append: every, Admin: every},
		// These are as version 6 kept them.
		"READ of GROUP t": {Groups: one, ACLOrigins: []wire.ACLOrigin{{Kind: uint8(group), Prefix: "=t", Singly: wire.GroupsRight}}},
		"ALL of TOPIC t, READ of TOPIC t": {
			Read: one, Append: one, ACLOrigins: []wire.ACLOrigin{{Kind: uint8(topic), Prefix: "=t", Singly: wire.ReadRight}},
		},
	} {
		user.Name = "ann"
		users := wire.Users{All: []*wire.User{&user}}
		acls := listed(users).sorted()
		var names []string
		for _, a := range acls {
			names = append(names, fmt.Sprintf("%v of %v %s", a.operation, a.kind, a.name))
			users = changedBy(t, users, deletionOf(a))
		}
		if got := strings.Join(names, ", "); got != want {
			t.Errorf("the ACLs are %s, not %s", got, want)
		}
		if left := grantsOf(users.Find("ann")); len(left) > 0 {
			t.Errorf("to delete %s left %v", want, left)
		}
	}
}
