//go:build clients

// This runs `tideline check-kafka` against Apache Kafka's broker. `make ecosystem` runs it.

package kafka

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"tideline/internal/tools/local/localtest"
)

func TestEcosystemCheckKafkaListsWhatWouldBeRefused(t *testing.T) {
	old := startApacheKafka(t, "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users=User:ANONYMOUS", "num.partitions=3")
	admin := old.admin()
	check := func() (string, error) {
		return execute(old.ctx, nil, localtest.Binary(t), "check-kafka", "--bootstrap", old.bootstrap(), "--replicas", "3")
	}
	localtest.Get(old.createWith("orders", 1, "compression.type=lz4", "max.message.bytes=10485760", "message.timestamp.type=LogAppendTime"))(t)
	allow := func(acls *kadm.ACLBuilder) {
		localtest.Must(t, localtest.Get(admin.CreateACLs(old.ctx, acls.ResourcePatternType(kadm.ACLPatternLiteral)))(t)[0].Err)
	}
	allow(kadm.NewACLs().Topics("orders").Allow("User:billing").Operations(kadm.OpRead, kadm.OpDescribe))
	awaitLines := func(isRefused bool, wanted ...string) {
		old.await("the check has "+wanted[0], func() bool {
			output, err := check()
			t.Log(output, err)
			for _, line := range wanted {
				if !strings.Contains(output, line) {
					return false
				}
			}
			return isRefused && err != nil && strings.Contains(err.Error(), "exit status 3") || !isRefused && err == nil
		})
	}
	awaitLines(false, "Of 1 topics, 2 ACLs", "0 refused, 0 unread", "compression.type=lz4: batches", "8 MiB applies",
		"tideline configure _all retention.ms=604800000", "topic_partitions = 3")

	localtest.Get(old.createWith("strict", 1, "min.insync.replicas=3"))(t)
	localtest.Get(old.createWith("_all", 1))(t)
	allow(kadm.NewACLs().Topics("orders").Deny("User:intern").Operations(kadm.OpRead))
	allow(kadm.NewACLs().Topics("orders").Allow("User:janitor").Operations(kadm.OpDelete))
	localtest.Get(admin.AlterClientQuotas(old.ctx, []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "client-id", Name: new("batch")}}, Ops: []kadm.AlterClientQuotaOp{{Key: "producer_byte_rate", Value: 1e6}},
	}}))(t)
	awaitLines(true, "5 refused, 0 unread", "min.insync.replicas is at most 2", "topic _all", "ACL DENY User:intern READ of TOPIC orders",
		"User:janitor DELETE", "the quota of client-id batch")
	if topics := localtest.Get(admin.ListTopics(old.ctx))(t); len(topics) != 3 {
		t.Errorf("Kafka now has the topics %v", topics.Names())
	}
}
