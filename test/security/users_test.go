package security

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// appendsAt makes one try, at one node.
func (c *cluster) appendsAt(node *local.Node, user string) wire.Code {
	request := &wire.AppendRequest{Route: wire.Route{ID: 1}}
	request.Batches = []wire.StreamBatch{{Stream: "shared", Batch: wire.NewBatch(wire.Record{Value: []byte(user)})}}
	return c.dial(node.Config.Addr, socket.Credentials{TLS: c.Admin().TLS, User: user, Password: c.passwords[user]}, hello(), request).result().Code
}

func (c *cluster) refusesUser(as, wanted string, arguments ...string) {
	c.t.Helper()
	if code, out, complaint := run(c.t, c.environmentOf(as), "", append([]string{"user"}, arguments...)...); code < 2 || out != "" || !strings.Contains(complaint, wanted) {
		c.t.Errorf("%v: exit code %d, %q and %q", arguments, code, out, complaint)
	}
}

func TestTheUserCommand(t *testing.T) {
	c := startCluster(t)
	chosen := filepath.Join(t.TempDir(), "password")
	c.passwords["carol"] = "correct horse battery"
	localtest.Must(t, os.WriteFile(chosen, []byte("\ufeff"+c.passwords["carol"]+"\r\n"), 0o600))
	c.user("add", "carol", "--append", "shared", "--append-rate", "2MB", "--new-password-file", chosen)
	var got client.User
	localtest.Must(t, json.Unmarshal([]byte(c.user("list", "carol", "--json")), &got))
	none := []string{}
	if want := (client.User{Name: "carol", Read: none, Append: []string{"shared"}, Admin: none, Groups: none, AppendRate: 2e6, HasPassword: true}); !reflect.DeepEqual(got, want) {
		t.Errorf("she is %+v", got)
	}
	c.expect("her append", errorOf(c.as("carol", "").Append(c.ctx, record("shared", "v"))), nil)
	c.expect("his", errorOf(c.as("bob", "").Append(c.ctx, record("shared-too", "v"))), nil)
	c.expect("hers beyond the exact name", errorOf(c.as("carol", "").Append(c.ctx, record("shared-too", "v"))), client.ErrDenied)
	if listed := succeed(t, c.environmentOf("carol"), "streams", "--json"); listed != `{"name":"shared","next_offset":1}` {
		t.Errorf("she sees %s", listed)
	}

	c.refusesUser("admin", "exists", "add", "carol")
	c.refusesUser("admin", "no user", "remove", "caroline")
	c.refusesUser("admin", "no user", "change", "caroline", "--new-password")
	c.refusesUser("admin", "not a prefix", "change", "carol", "--read", "a*b")
	c.refusesUser("admin", "at least 1024", "change", "carol", "--read-rate", "10")
	c.refusesUser("admin", "a user's name", "add", "a@b")
	c.refusesUser("admin", "add another first", "remove", "admin")
	c.refusesUser("admin", "add another first", "change", "admin", "--no-password")
	c.refusesUser("admin", "unknown flag", "remove", "bob", "--file", filepath.Join(c.dir, security.UsersFile))
	c.refusesUser("alice", "no right", "list")
	c.refusesUser("alice", "no right", "change", "alice", "--read", "*")
	if result := c.ask("alice", &wire.UsersRequest{Route: wire.Route{ID: 1}}); result.Code != wire.Denied {
		t.Errorf("her bare request got %+v", result)
	}

	// If its answer is late, the retry cannot log in. The printed password must work even so, and some change must be answered.
	for tries, code := 0, -1; code != 0; tries++ {
		var printed, said string
		code, printed, said = run(t, c.environmentOf("admin"), "", "user", "change", "admin", "--new-password", "--timeout", "2m")
		if isUnknown := code == 4 && strings.Contains(said, "Keep the password"); code != 0 && (!isUnknown || tries == 3) {
			t.Fatalf("the admin's change of its own password ended with %d: %s", code, said)
		}
		c.passwords["admin"] = printed
		c.eventually("the admin's own new password works", func() bool { return errorOf(c.as("admin", "").End(c.ctx)) == nil })
	}
}

func TestConcurrentChangesToUsersAreAllKept(t *testing.T) {
	c := startCluster(t)
	var admins sync.WaitGroup
	for i := range 8 {
		admin, prefix := c.as("admin", ""), fmt.Sprint("p", i)
		admins.Go(func() {
			c.expect("adding", errorOf(admin.AddUser(c.ctx, client.User{Name: prefix})), nil)
			c.expect("changing", errorOf(admin.ChangeUser(c.ctx, "bob", func(u *client.User) {
				u.Admin = append(slices.DeleteFunc(u.Admin, func(p string) bool { return p == prefix }), prefix)
			})), nil)
		})
	}
	admins.Wait()
	if bob := localtest.Get(c.as("admin", "").User(c.ctx, "bob"))(t); len(bob.Admin) != 8 || strings.Count(c.user("list"), "\n") != 11 {
		t.Errorf("the users are\n%s", c.user("list"))
	}
}

func TestANodeThatIsBehindSavesNothingForARemovedUser(t *testing.T) {
	c := startCluster(t)
	relay, node := localtest.Get(c.AddRelay())(t), c.Node(c.leader().ID()%3+1)
	localtest.Must(t, relay.Start())
	for _, behind := range []*local.Node{relay, node} {
		c.eventually("he can append there", func() bool { return c.appendsAt(behind, "bob") == wire.OK })
		localtest.Must(t, behind.Stop())
	}
	before := c.values()
	c.user("remove", "bob")
	c.passwords["carol"] = c.user("add", "carol")
	for _, behind := range []*local.Node{relay, node} {
		localtest.Must(t, behind.Start())
		c.eventually("it has the new users", func() bool {
			his, hers := c.appendsAt(behind, "bob"), c.appendsAt(behind, "carol")
			if hers == wire.Unauthenticated {
				t.Errorf("%v says that a new user's password is wrong", behind)
			}
			return his == wire.Unauthenticated && hers == wire.Denied
		})
	}
	c.holds(before)
}

// This follows "If every admin's password is lost" in docs/security.md.
func TestTheFileOfUsersIsImportedOnceForEachGeneration(t *testing.T) {
	c := startCluster(t)
	c.passwords["rescuer"] = succeed(t, nil, "user", "add", "rescuer", "--admin", "*", "--file", filepath.Join(c.dir, "rescue.toml"))
	restart := func(generation uint32) {
		for _, node := range c.Nodes() {
			settings := localtest.Get(config.LoadAsWritten(node.ConfigPath))(t)
			settings.Security.Users, settings.Security.UsersGeneration = "rescue.toml", generation
			localtest.Must(t, errors.Join(os.Remove(node.ConfigPath), settings.Save(node.ConfigPath), node.Restart()))
			c.leader()
		}
	}
	restart(0)
	c.expect("a user who is only in the file", errorOf(c.as("rescuer", "").End(c.ctx)), client.ErrUnauthenticated)
	restart(1)
	c.eventually("it is imported", func() bool { return errorOf(c.as("rescuer", "").User(c.ctx, "bob")) == nil })
	c.user("remove", "rescuer")
	restart(1)
	c.expect("that user, removed", errorOf(c.as("rescuer", "").End(c.ctx)), client.ErrUnauthenticated)
}

func TestAKeyIsCalledRevokedOnlyOnceEveryNodeHasSavedItsRemoval(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, Cluster: localtest.Start(t, local.Options{Secure: true}), ctx: patient(t)}
	c.dir, c.passwords = filepath.Dir(c.Node(1).ConfigPath), map[string]string{"admin": c.Admin().Password}
	c.leader()
	localtest.Must(t, c.Node(4).Stop())
	says := func(wanted, unwanted string) func() bool {
		return func() bool {
			_, _, said := run(t, c.environmentOf("admin"), "", "member", "remove", "5", "--no-wait", "--timeout", "4s")
			if strings.Contains(said, unwanted) {
				t.Fatal(said)
			}
			return strings.Contains(said, wanted)
		}
	}
	c.eventually("it names the replica that is down", says("nodes [4] have not", "is revoked"))
	localtest.Must(t, c.Node(4).Start())
	c.eventually("it is revoked", says("is revoked", "panic"))
}

func TestAUserIsRemovedThoughDisksAreFull(t *testing.T) {
	c := startCluster(t)
	full, alice, large := c.Node(c.leader().ID()%3+1), c.as("alice", ""), record("a.1", strings.Repeat("v", 500_000))
	localtest.Must(t, full.FillDisk(true))
	c.eventually("a follower has stopped copying", func() bool {
		receipt, status := localtest.Get(alice.Append(c.ctx, large))(t), localtest.Get(full.Status(c.ctx))(t)
		return status.DiskFull && uint64(status.Entries)+10 < receipt.Index
	})
	c.user("remove", "bob")
	c.eventually("it turns him away all the same", func() bool { return c.appendsAt(full, "bob") == wire.Unauthenticated })

	for _, node := range c.Nodes() {
		localtest.Must(t, node.FillDisk(true))
	}
	c.eventually("the log is full", func() bool { return errors.Is(errorOf(alice.Append(c.ctx, large)), client.ErrDiskFull) })
	c.user("remove", "alice")
	c.expect("her return", errorOf(c.as("alice", "").End(c.ctx)), client.ErrUnauthenticated)
}

func TestANewUserHasNoneOfARemovedOnesIDs(t *testing.T) {
	c := startCluster(t)
	first := func(when string, isRepeat bool) {
		var result *wire.Result
		c.eventually("the account is in force", func() bool {
			result = c.ask("carol", saving("app", 1, "shared", "started"))
			return result.Code != wire.Unauthenticated && result.Code != wire.Unavailable
		})
		if result.Code != wire.OK || result.Repeat != isRepeat {
			t.Errorf("%s, the first append under her ID gave %+v", when, result)
		}
	}
	c.passwords["carol"] = c.user("add", "carol", "--append", "shared")
	first("at first", false)
	c.passwords["carol"] = c.user("change", "carol", "--new-password")
	first("with a new password", true)
	c.user("remove", "carol")
	c.passwords["carol"] = c.user("add", "carol", "--append", "shared")
	first("as a new user", false)
}

func TestANodeThatHasNotHeardGivesTheFilesAdminNoProfile(t *testing.T) {
	c := startCluster(t)
	browser, old := c.browser(c.Admin().TLS), c.passwords["admin"]
	c.passwords["admin"] = c.user("change", "admin", "--new-password")
	for _, node := range c.Nodes() {
		node.Kill()
	}
	localtest.Must(t, errors.Join(os.RemoveAll(c.Node(1).Config.DataDir), c.Node(1).Start()))
	c.answers(browser, "admin", old, "GET /v1/status", http.StatusOK)
	c.answers(browser, "admin", old, "GET /debug/pprof/heap", http.StatusServiceUnavailable)
}
