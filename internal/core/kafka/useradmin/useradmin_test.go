package useradmin

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"reflect"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

func changedBy(t *testing.T, users wire.Users, request kmsg.Request) wire.Users {
	t.Helper()
	response, change := Serve(request, users)
	if change != nil {
		return users.With(&change.Change, users.Version)
	}
	if !reflect.DeepEqual(response, Respond(request, Refusal{})) {
		t.Fatalf("%T got %+v", request, response)
	}
	return users
}

func TestRemovingAllLeavesAReadThatWasGivenByItself(t *testing.T) {
	bug, users := knownbug.Expect(t, "outside-7"), wire.Users{All: []*wire.User{{Name: "ann"}}}
	for _, operation := range []kmsg.ACLOperation{all, kmsg.ACLOperationRead} {
		users = changedBy(t, users, &kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: topic, ResourceName: "orders", ResourcePatternType: literal,
			Principal: "User:ann", Host: anyHost, Operation: operation, PermissionType: allow,
		}}})
	}
	if len(users.Find("ann").Read) == 0 {
		t.Fatal("the user was given no right to read")
	}
	users = changedBy(t, users, &kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{{
		ResourceType: topic, ResourceName: new("orders"), ResourcePatternType: literal, Operation: all, PermissionType: allow,
	}}})
	if len(users.Find("ann").Read) == 0 {
		bug.Errorf("the user can no longer read")
	}
}

func TestAReplacedPasswordHoldsForNeitherMechanism(t *testing.T) {
	const salt, iterations, scram512 = "sixteen bytes...", 4096, 2
	bug := knownbug.Expect(t, "C29")
	// `tideline user` sets both from one password.
	old := wire.User{
		Name:     "ann",
		Scram256: access.NewVerifier(sha256.New, make([]byte, sha256.Size), salt, iterations),
		Scram512: access.NewVerifier(sha512.New, make([]byte, sha512.Size), salt, iterations),
	}
	replacement := &kmsg.AlterUserSCRAMCredentialsRequest{Upsertions: []kmsg.AlterUserSCRAMCredentialsRequestUpsertion{{
		Name: "ann", Mechanism: scram512, Iterations: iterations, Salt: []byte(salt), SaltedPassword: bytes.Repeat([]byte{1}, sha512.Size),
	}}}
	users := changedBy(t, wire.Users{All: []*wire.User{new(old)}}, replacement)
	user := users.Find("ann")
	if user.Scram512 == old.Scram512 {
		t.Fatal("the password was not replaced")
	}
	if user.Scram256 == old.Scram256 {
		bug.Errorf("the old password's keys still stand for SCRAM-SHA-256")
	}
}
