package useradmin

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

func changedBy(t *testing.T, users wire.Users, request kmsg.Request) wire.Users {
	return changedAt(t, users, request, 0)
}

func changedAt(t *testing.T, users wire.Users, request kmsg.Request, elapsed time.Duration) wire.Users {
	t.Helper()
	const start = 1_800_000_000_000
	response, change := Serve(request, users.WithoutKeys(), start+elapsed.Milliseconds())
	if change != nil {
		command, result := access.Decide(users, change)
		if command == nil {
			t.Fatalf("%T got %+v", request, result)
		}
		return users.With(command, users.Version)
	}
	if !reflect.DeepEqual(response, Respond(request, Refusal{})) {
		t.Fatalf("%T got %+v", request, response)
	}
	return users
}

func TestRemovingAllLeavesAReadThatWasGivenByItself(t *testing.T) {
	operations := map[string]kmsg.ACLOperation{"all": all, "any": kmsg.ACLOperationAny, "read": kmsg.ACLOperationRead, "write": kmsg.ACLOperationWrite, "alter": kmsg.ACLOperationAlter}
	its := []string{"=" + clusterName}
	for _, test := range []struct {
		kind  kmsg.ACLResourceType
		user  wire.User
		steps string
		want  wire.RightSet
	}{
		{topic, wire.User{}, "+all +read -all", wire.ReadRight},
		{topic, wire.User{}, "+write +all +all -all -all", wire.AppendRight},
		{topic, wire.User{}, "+all +all -all", 0},
		{topic, wire.User{}, "+all -read -all", 0},
		{topic, wire.User{}, "+all +read -read", wire.ReadRight | wire.AppendRight | wire.AdminRight},
		{topic, wire.User{}, "+all demote +read -read", wire.ReadRight | wire.AppendRight},
		{topic, wire.User{}, "+all +read -read +all -all", 0},
		{topic, wire.User{}, "+all +read -any", 0},
		{topic, wire.User{}, "+all demote -all", 0},
		{topic, wire.User{}, "+all demote +read -all", wire.ReadRight},
		{topic, wire.User{Read: its}, "+all -all", wire.ReadRight},
		{topic, wire.User{Read: its, Append: its, Admin: its}, "-all", 0},
		{topic, wire.User{Read: its, Append: its, Admin: its}, "+read -all", wire.ReadRight},
		{group, wire.User{}, "+all +read -all -all", wire.GroupsRight},
		{group, wire.User{}, "+all -all", 0},
		{cluster, wire.User{}, "+all +alter -all", wire.AdminRight},
		{cluster, wire.User{}, "+all -all", 0},
	} {
		test.user.Name = "ann"
		users := wire.Users{All: []*wire.User{&test.user}}
		for _, step := range strings.Fields(test.steps) {
			if step == "demote" { // As by `tideline user change`.
				users.Find("ann").Admin = nil
				continue
			}
			var request kmsg.Request = &kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
				ResourceType: test.kind, ResourceName: clusterName, ResourcePatternType: literal,
				Principal: "User:ann", Host: anyHost, Operation: operations[step[1:]], PermissionType: allow,
			}}}
			if step[0] == '-' {
				request = &kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{{
					ResourceType: test.kind, ResourceName: new(clusterName), ResourcePatternType: literal, Operation: operations[step[1:]], PermissionType: allow,
				}}}
			}
			users = changedBy(t, users, request)
		}
		ann := users.Find("ann")
		if got := wire.RightSet(len(ann.Read) | len(ann.Append)<<1 | len(ann.Admin)<<2 | len(ann.Groups)<<3); got != test.want {
			t.Errorf("after %s of a %v the user is %+v", test.steps, test.kind, *ann)
		}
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
// They are two seconds apart, but for a pause after the first.
func afterSetting(t *testing.T, pause time.Duration, requests ...[]int8) (passwords [2]string) {
	times := []time.Duration{0}
	for number := range requests {
		times = append(times, pause+time.Duration(number)*2*time.Second)
	}
	return afterSettingAt(t, times, requests...)
}

func afterSettingAt(t *testing.T, times []time.Duration, requests ...[]int8) (passwords [2]string) {
	var users wire.Users
	for number, mechanisms := range requests {
		request := new(kmsg.AlterUserSCRAMCredentialsRequest)
		for _, mechanism := range mechanisms {
			request.Upsertions = append(request.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
				Name: "ann", Mechanism: mechanism, Iterations: 4096,
				Salt: []byte(strconv.Itoa(number + 1)), SaltedPassword: make([]byte, sha256.Size*int(mechanism)),
			})
		}
		users = changedAt(t, users, request, times[number])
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
		if got := afterSetting(t, time.Hour, test.requests...); got != test.want {
			t.Errorf("after %v the user has the passwords %q, not %q", test.requests, got, test.want)
		}
	}
}

func TestAPasswordThatWasSetInTurnIsReplacedForBothMechanisms(t *testing.T) {
	for _, times := range [][]time.Duration{
		{0, 2 * time.Second, 24 * time.Hour},
		{0, 2 * time.Second, 4 * time.Second},
		{0, 0, 0},
		{0, 24 * time.Hour, 25 * time.Hour},
		{0, 2 * time.Second, -time.Hour}, // At a door whose clock is behind.
	} {
		if got := afterSettingAt(t, times, []int8{scram256}, []int8{scram512}, []int8{scram256}); got != [2]string{"3", ""} {
			t.Errorf("after requests at %v the user has the passwords %q", times, got)
		}
	}
}

// These are also the requests, and the times, of one who gives both a new password in turn.
func TestAnOldPasswordThatWasJustGivenToTheOtherMechanismIsReplacedToo(t *testing.T) {
	bug := knownbug.Expect(t, "C29")
	if got := afterSetting(t, time.Hour, []int8{scram256}, []int8{scram512}, []int8{scram256}); got[1] != "" {
		bug.Errorf("SCRAM-SHA-512 still has its earlier keys")
	}
}
