package security

import (
	"net/http"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func TestEveryDoorRefusesAUserWhoIsOverAQuota(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) {
		settings.Quotas.Streams, settings.Quotas.Groups = 1, 1
		settings.Quotas.Users = map[string]config.StateQuota{"bob": {Streams: 2}}
	})
	alice, bob := c.as("alice", ""), c.as("bob", "")
	c.expect("alice's first stream", errorOf(alice.Append(c.ctx, client.Record{Stream: "a.1"})), nil)

	c.expect("her second, natively", errorOf(alice.Append(c.ctx, client.Record{Stream: "a.2"})), client.ErrOverQuota)
	c.answers(c.browser(c.Admin().TLS), "alice", c.passwords["alice"], "POST /v1/append/a.2", http.StatusForbidden)
	kafka := c.franzAs("alice")
	admin := kadm.NewClient(kafka)
	c.expect("her second, as a topic", errorOf(admin.CreateTopic(c.ctx, 1, -1, nil, "a.2")), kerr.PolicyViolation)
	c.expect("her second, by producing", c.produce(kafka, "a.2", "v"), kerr.PolicyViolation)

	var offsets kadm.Offsets
	offsets.AddOffset("a.1", 0, 1, -1)
	commit := func(group string) error { return localtest.Get(admin.CommitOffsets(c.ctx, group, offsets))(t).Error() }
	c.expect("her first group", commit("a.first"), nil)
	c.expect("her second group", commit("a.second"), kerr.PolicyViolation)

	c.expect("her first stream again", errorOf(alice.Append(c.ctx, client.Record{Stream: "a.1"})), nil)
	c.expect("bob's two streams", errorOf(bob.Append(c.ctx, client.Record{Stream: "b.1"}, client.Record{Stream: "b.2"})), nil)
	offsets = nil
	offsets.AddOffset("b.1", 0, 1, -1)
	admin = kadm.NewClient(c.franzAs("bob"))
	c.expect("bob's first group", commit("b.first"), nil)
}
