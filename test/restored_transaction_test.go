package test

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/wire"
)

func TestHalfOfATransactionCannotCommitAfterARestore(t *testing.T) {
	c := startCluster(t, retainLittle)
	begin := func(value string) *kgo.Client {
		producer, err := kgo.NewClient(kgo.SeedBrokers(c.Node(1).Config.Kafka), kgo.AllowAutoTopicCreation(), kgo.DefaultProduceTopic("ledger"),
			kgo.TransactionalID("sink"), kgo.TransactionTimeout(time.Hour), kgo.MetadataMinAge(100*time.Millisecond))
		must(t, err)
		t.Cleanup(producer.Close)
		must(t, producer.BeginTransaction())
		must(t, producer.ProduceSync(patient(t), kgo.StringRecord(value)).FirstErr())
		return producer
	}
	old := begin("debit")
	c.appendLines(1, 25).done()
	until(t, c.leader(), "has archived all it can", func(s *wire.Status) bool { return s.Archived == s.Commit.Segment() })
	must(t, old.ProduceSync(patient(t), kgo.StringRecord("credit")).FirstErr())
	c.Kill()
	for _, node := range c.Nodes() {
		must(t, node.Wipe())
	}
	c.refound(c.salvage(c.Node(1), "restore"), c.Nodes()...)
	c.leader()

	if err := old.EndTransaction(patient(t), kgo.TryCommit); !errors.Is(err, kerr.InvalidProducerIDMapping) {
		t.Errorf("the commit gave %v", err)
	}
	must(t, begin("afterwards").EndTransaction(patient(t), kgo.TryCommit))
	if got := c.command("", "read", "--stream", "ledger", "--linearizable").done(); got != "afterwards\n" {
		t.Errorf("the topic has %q", got)
	}

	log := c.client(client.Config{})
	number, _, err := log.Erase(patient(t), client.Erasure{Name: "ledger"})
	must(t, err)
	must(t, log.AwaitErasure(patient(t), number, nil))
	if err := log.AwaitErasure(patient(t), 1, nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("the number that a lost erasure would have had gave %v", err)
	}
}
