package peer

import (
	"path/filepath"
	"testing"

	"github.com/xdg-go/scram"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addUsers gives each user the right to append to the streams that begin with its name.
func addUsers(t *testing.T, cluster securitytest.Cluster, names ...string) (security.Accounts, map[string]string) {
	path := filepath.Join(cluster.Dir, security.UsersFile)
	accounts, err := security.LoadAccounts(path)
	must(t, err)
	passwords := map[string]string{security.Admin: cluster.Password()}
	for _, name := range names {
		account := security.Account{Rights: access.Rights{Append: access.Prefixes{name}}}
		passwords[name], err = account.NewPassword()
		must(t, err)
		accounts[name] = account
	}
	must(t, accounts.Save(path))
	return accounts, passwords
}

func logInByScram512(t *testing.T, keyring *security.Keyring, user, password string) {
	client, err := scram.SHA512.NewClient(user, password, "")
	must(t, err)
	conversation, exchange := client.NewConversation(), keyring.Begin(security.Scram512)
	var challenge []byte
	for range 2 {
		token, err := conversation.Step(string(challenge))
		must(t, err)
		challenge, _, err = exchange(t.Context(), []byte(token))
		must(t, err)
	}
}

// The relay's keyring stands for all that a thief finds there: its key, the file of users, and the logins that it has seen.
func TestARelayWritesOnlyForThoseWhoLoggedInThere(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	accounts, passwords := addUsers(t, cluster, "ann", "bob", "victim")
	relay, replica := cluster.Keyring(wire.FirstRelay), cluster.Keyring(1)
	for _, user := range []string{"ann", security.Admin} {
		_, err := relay.Authenticate(t.Context(), user, passwords[user])
		must(t, err)
	}
	logInByScram512(t, relay, "bob", passwords["bob"])

	vouched := (&Mesh{Options: Options{Keyring: replica}}).vouchedBy(wire.FirstRelay)
	for _, voucher := range relay.Vouchers() {
		vouched.Add(voucher)
	}
	vouched.Add(&wire.Voucher{User: "victim", Key: []byte(accounts["victim"].Scram256.StoredKey)})

	appendAs := func(user, client, stream string) wire.Write {
		batches := []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(wire.Record{})}}
		return &wire.AppendRequest{Append: wire.Append{Owner: user, Client: client, Sequence: 1, Batches: batches}}
	}
	for what, example := range map[string]struct {
		write   wire.Write
		allowed bool
	}{
		"a user who gave a password":    {appendAs("ann", "job@ann", "ann.s"), true},
		"a user who logged in by SCRAM": {appendAs("bob", "~4@bob", "bob.s"), true},
		"her own ID":                    {&wire.ClientRequest{Owner: "ann", Action: wire.RetireID, Client: "job@ann"}, true},
		"a user who never came":         {appendAs("victim", "job@victim", "victim.s"), false},
		"no user":                       {appendAs("", "job", "ann.s"), false},
		"beyond her rights":             {appendAs("ann", "job@ann", "victim.s"), false},
		"under another's ID":            {appendAs("ann", "job@victim", "ann.s"), false},
		"retiring another's ID":         {&wire.ClientRequest{Owner: "ann", Action: wire.RetireID, Client: "job@victim"}, false},
		"deleting a topic":              {&wire.TopicRequest{Owner: "ann", Action: wire.DeleteTopic, Name: "ann.s"}, false},
		"changing a group":              {&wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Owner: "ann", Name: "g"}}, false},
		"removing a member":             {&wire.MemberRequest{Remove: 1}, false},
		"giving entries up":             {&wire.GiveUpRequest{}, false},
		"handing over":                  {&wire.HandoverRequest{}, false},
	} {
		bundle := wire.BundleOf(0, example.write)
		if user := (&wire.Users{All: accounts.Users()}).Find(bundle.Owner()); user != nil {
			bundle.Admission = user.Admission()
		}
		forward := &wire.Forward{Bundle: wire.Marshal(nil, bundle)}
		judgeRelayed(&wire.Envelope{Body: forward}, vouched)
		if refusal := forward.Open(wire.FirstRelay).Parts[0].Refusals; (refusal == nil) != example.allowed {
			t.Errorf("%s: got %+v", what, refusal)
		}
	}
	if refusalOfRelayed(appendAs("ann", "job@ann", "ann.s"), wire.Admission{}, vouched) == nil {
		t.Error("a relay passed a write off as a node's own, which the leader does not check")
	}
}
