package security

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

// The grant is sent on a connection that is older than the revocation, which to the door is the same as one that was held up.
func TestALateGrantUndoesNoRevocationThatFoundOnlyAnotherUsersRight(t *testing.T) {
	c := startCluster(t)
	admin := kadm.NewClient(c.franzAs("admin"))
	localtest.Must(t, localtest.Get(admin.AlterUserSCRAMs(c.ctx, nil, []kadm.UpsertSCRAM{
		{User: "carol", Mechanism: kadm.ScramSha512, Iterations: 8192, Password: "her own choice"},
	}))(t).Error())
	reading := func(principals ...string) *kadm.ACLBuilder {
		return kadm.NewACLs().Allow(principals...).Topics("payroll").Operations(kadm.OpRead).ResourcePatternType(kadm.ACLPatternLiteral)
	}
	for _, principals := range [][]string{nil, {"User:bob", "User:carol"}} {
		localtest.Must(t, localtest.Get(admin.CreateACLs(c.ctx, reading("User:bob")))(t)[0].Err)
		door := c.franzAs("admin").SeedBrokers()[0] // It repeats no request.
		localtest.Get(door.Request(c.ctx, kmsg.NewPtrMetadataRequest()))(t)
		if deleted := localtest.Get(admin.DeleteACLs(c.ctx, reading(principals...).AllowHosts()))(t); len(deleted[0].Deleted) != 1 {
			t.Fatalf("the revocation gave %+v", deleted)
		}
		answer, err := door.Request(c.ctx, &kmsg.CreateACLsRequest{Creations: []kmsg.CreateACLsRequestCreation{{
			ResourceType: kmsg.ACLResourceTypeTopic, ResourceName: "payroll", ResourcePatternType: kmsg.ACLResourcePatternTypeLiteral,
			Principal: "User:carol", Host: "*", Operation: kmsg.ACLOperationRead, PermissionType: kmsg.ACLPermissionTypeAllow,
		}}})
		if rights := localtest.Get(c.as("admin", "").User(c.ctx, "carol"))(t).Read; len(rights) > 0 {
			t.Fatalf("after a revocation from %v the late grant got %+v and %v, and she may read %v", principals, answer, err, rights)
		}
	}
	localtest.Must(t, localtest.Get(admin.CreateACLs(c.ctx, reading("User:carol")))(t)[0].Err)
}
