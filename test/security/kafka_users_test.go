package security

import (
	"errors"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestKafkasToolsAdministerUsers(t *testing.T) {
	c := startCluster(t)
	admin := kadm.NewClient(c.franzAs("admin"))
	hers := func() *kadm.ACLBuilder {
		return kadm.NewACLs().Allow("User:carol").ResourcePatternType(kadm.ACLPatternLiteral)
	}
	create := func(as *kadm.Client, acls *kadm.ACLBuilder) error {
		return localtest.Get(as.CreateACLs(c.ctx, acls))(t)[0].Err
	}
	is := func(want string) {
		t.Helper()
		u := localtest.Get(c.as("admin", "").User(c.ctx, "carol"))(t)
		if got := fmt.Sprint(u.HasPassword, u.Read, u.Append, u.Admin, u.Groups, u.AppendRate); got != want {
			t.Errorf("she has %s, not %s", got, want)
		}
	}

	c.passwords["carol"] = "her own choice"
	upsert := kadm.UpsertSCRAM{User: "carol", Mechanism: kadm.ScramSha512, Iterations: 8192, Password: c.passwords["carol"]}
	c.expect("a password", localtest.Get(admin.AlterUserSCRAMs(c.ctx, nil, []kadm.UpsertSCRAM{upsert}))(t).Error(), nil)
	if described := localtest.Get(admin.DescribeUserSCRAMs(c.ctx))(t); fmt.Sprint(described["carol"].CredInfos) != "[SCRAM-SHA-512=iterations=8192]" {
		t.Errorf("the credentials are %+v", described)
	}
	c.expect("--producer", create(admin, hers().Topics("orders").Operations(kadm.OpDescribe, kadm.OpWrite, kadm.OpCreate)), nil)
	c.expect("a prefix", create(admin, hers().Topics("c.").Groups("c.").Operations(kadm.OpAll).ResourcePatternType(kadm.ACLPatternPrefixed)), nil)
	for what, acls := range map[string]*kadm.ACLBuilder{
		"a DENY":         hers().Deny("User:bob").Topics("x").Operations(kadm.OpRead),
		"a host":         hers().AllowHosts("10.0.0.1").Topics("x").Operations(kadm.OpRead),
		"everyone":       hers().Allow("User:*").Topics("x").Operations(kadm.OpRead),
		"a part of one":  hers().Topics("x").Operations(kadm.OpRead, kadm.OpDelete),
		"DESCRIBE alone": hers().Topics("orders").Operations(kadm.OpDescribe).ResourcePatternType(kadm.ACLPatternPrefixed),
		"every topic":    hers().Topics("*").Operations(kadm.OpAll),
	} {
		c.expect(what, create(admin, acls), kerr.InvalidRequest)
	}
	c.expect("no admin", create(kadm.NewClient(c.franzAs("bob")), hers().Topics("x").Operations(kadm.OpRead)), kerr.ClusterAuthorizationFailed)

	limit := func(entity, key string) error {
		return localtest.Get(admin.AlterClientQuotas(c.ctx, []kadm.AlterClientQuotaEntry{{
			Entity: kadm.ClientQuotaEntity{{Type: entity, Name: new("carol")}}, Ops: []kadm.AlterClientQuotaOp{{Key: key, Value: 1e6}},
		}}))(t)[0].Err
	}
	c.expect("a quota", limit("user", "producer_byte_rate"), nil)
	c.expect("a client ID's", limit("client-id", "producer_byte_rate"), kerr.InvalidRequest)
	c.expect("one of time", limit("user", "request_percentage"), kerr.InvalidRequest)
	if quotas := localtest.Get(admin.DescribeClientQuotas(c.ctx, false, nil))(t); len(quotas) != 1 || quotas[0].Values[0].Value != 1e6 {
		t.Errorf("the quotas are %+v", quotas)
	}
	is("true [c.] [orders c.] [c.] [c.] 1000000")

	carol := c.franzAs("carol")
	c.expect("her topic", c.produce(carol, "orders", "v"), nil)
	c.expect("one that only begins so", c.produce(carol, "orders-eu", "v"), kerr.TopicAuthorizationFailed)
	c.expect("her native append", errorOf(c.as("carol", "").Append(c.ctx, record("orders", "v"))), nil)

	ofOrders := hers().AllowHosts().Topics("orders").Operations(kadm.OpAny).ResourcePatternType(kadm.ACLPatternMatch)
	if found := localtest.Get(admin.DescribeACLs(c.ctx, ofOrders))(t)[0].Described; len(found) != 3 || found[0].Operation != kadm.OpWrite {
		t.Errorf("the topic's ACLs are %+v", found)
	}
	c.expect("a deletion", localtest.Get(admin.DeleteACLs(c.ctx, ofOrders))(t)[0].Err, nil)
	c.eventually("her open client is refused", func() bool { return errors.Is(c.produce(carol, "orders", "v"), kerr.TopicAuthorizationFailed) })
	deletion := []kadm.DeleteSCRAM{{User: "carol", Mechanism: kadm.ScramSha512}}
	c.expect("no password", localtest.Get(admin.AlterUserSCRAMs(c.ctx, deletion, nil))(t).Error(), nil)
	is("false [c.] [c.] [c.] [c.] 1000000")
	c.eventually("she cannot log in", func() bool { return errors.Is(errorOf(c.as("carol", "").End(c.ctx)), client.ErrUnauthenticated) })
}
