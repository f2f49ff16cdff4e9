package useradmin

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"reflect"
	"strconv"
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
		t.Errorf("the old password's keys still stand for SCRAM-SHA-256")
	}
}

// afterSetting returns whose keys a user is left with. Each request sets the mechanisms that it lists to a password of its own number, from 1.
func afterSetting(t *testing.T, requests ...[]int8) (passwords [2]string) {
	var users wire.Users
	for number, mechanisms := range requests {
		request := new(kmsg.AlterUserSCRAMCredentialsRequest)
		for _, mechanism := range mechanisms {
			request.Upsertions = append(request.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
				Name: "ann", Mechanism: mechanism, Iterations: 4096,
				Salt: []byte(strconv.Itoa(number + 1)), SaltedPassword: make([]byte, sha256.Size*int(mechanism)),
			})
		}
		users = changedBy(t, users, request)
	}
	return [2]string{users.Find("ann").Scram256.Salt, users.Find("ann").Scram512.Salt}
}

func TestBothMechanismsCanBeSetInTurn(t *testing.T) {
	first, second, both := []int8{scram256}, []int8{scram512}, []int8{scram256, scram512}
	for _, test := range []struct {
		requests [][]int8
		want     [2]string
	}{
		{[][]int8{first, second}, [2]string{"1", "2"}},
		{[][]int8{both, first, second}, [2]string{"2", "3"}},
		{[][]int8{both, second, first}, [2]string{"3", "2"}},
		{[][]int8{second, first, second}, [2]string{"2", "3"}},
		{[][]int8{first, second, second, first}, [2]string{"4", "3"}},
		{[][]int8{both, both}, [2]string{"2", "2"}},
		{[][]int8{both, both, first}, [2]string{"3", ""}},
		{[][]int8{first, second, second}, [2]string{"", "3"}},
	} {
		if got := afterSetting(t, test.requests...); got != test.want {
			t.Errorf("after %v the user has the passwords %q, not %q", test.requests, got, test.want)
		}
	}
}

// These are the requests of one who sets both in turn, for a user that had only the first.
func TestAPasswordThatWasSetInTurnIsReplacedForBothMechanisms(t *testing.T) {
	bug := knownbug.Expect(t, "C29")
	if got := afterSetting(t, []int8{scram256}, []int8{scram512}, []int8{scram256}); got[1] != "" {
		bug.Errorf("SCRAM-SHA-512 still has its earlier keys")
	}
}
