package security

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

func TestTransactionalIDsBelongToTheirUsers(t *testing.T) {
	c := startCluster(t)
	alice, bob := c.franzAs("alice", kgo.TransactionalID("same")), c.franzAs("bob", kgo.TransactionalID("same"))
	localtest.Must(t, alice.BeginTransaction())
	c.expect("alice stages", c.produce(alice, "a.1", "hers"), nil)
	localtest.Must(t, bob.BeginTransaction()) // It does not fence her.
	c.expect("bob stages", c.produce(bob, "b.1", "his"), nil)

	id, epoch, err := alice.ProducerID(c.ctx)
	localtest.Must(t, err)
	stageOffset := func(as *kgo.Client, group, topic string) error {
		response := direct[*kmsg.TxnOffsetCommitResponse](c, as, &kmsg.TxnOffsetCommitRequest{
			TransactionalID: "same", ProducerID: id, ProducerEpoch: epoch, Group: group, Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: topic, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 7}}}},
		})
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	c.expect("her own group", stageOffset(alice, "a.g", "a.1"), nil)
	c.expect("his group", stageOffset(alice, "b.g", "a.1"), kerr.GroupAuthorizationFailed)
	c.expect("his topic", stageOffset(alice, "a.g", "b.1"), kerr.TopicAuthorizationFailed)
	c.expect("he uses her producer", stageOffset(bob, "b.g", "b.1"), kerr.InvalidProducerIDMapping)
	if listed := direct[*kmsg.ListTransactionsResponse](c, bob, new(kmsg.ListTransactionsRequest)).TransactionStates; len(listed) != 1 ||
		listed[0].TransactionalID != "same" || listed[0].ProducerID == id {
		t.Errorf("bob is shown %+v", listed)
	}

	c.expect("bob aborts", bob.EndTransaction(c.ctx, kgo.TryAbort), nil)
	c.expect("alice commits", alice.EndTransaction(c.ctx, kgo.TryCommit), nil)
	c.holds("a.1=hers")
	if offset, _ := localtest.Get(kadm.NewClient(alice).FetchOffsets(c.ctx, "a.g"))(t).Lookup("a.1", 0); offset.At != 7 {
		t.Errorf("her group is at %+v", offset)
	}
}

func TestALargeTransactionIsHeldToItsUsersRightsAtItsCommit(t *testing.T) {
	c := startCluster(t)
	alice := c.franzAs("alice", kgo.TransactionalID("large"))
	localtest.Must(t, alice.BeginTransaction())
	for range 10 {
		c.expect("alice stages", c.produce(alice, "a.1", strings.Repeat("x", 900_000)), nil)
	}
	c.user("change", "alice", "--append", "shared")
	c.expect("alice commits", alice.EndTransaction(c.ctx, kgo.TryCommit), kerr.ProducerFenced)
	if held := len(c.values()); held > 0 {
		t.Errorf("the log has %d bytes", held)
	}
}

func TestATransactionCommitsNoOffsetOfAGroupThatItsUserHasLost(t *testing.T) {
	for name, hasRecord := range map[string]bool{"with a record": true, "offsets alone": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.expect("the topic is made", c.produce(c.franzAs("alice"), "a.1", "first"), nil)
			alice := c.franzAs("alice", kgo.TransactionalID("job"))
			if localtest.Must(t, alice.BeginTransaction()); hasRecord {
				c.expect("alice stages", c.produce(alice, "a.1", "second"), nil)
			}
			id, epoch, err := alice.ProducerID(c.ctx)
			localtest.Must(t, err)
			staged := direct[*kmsg.TxnOffsetCommitResponse](c, alice, &kmsg.TxnOffsetCommitRequest{
				TransactionalID: "job", ProducerID: id, ProducerEpoch: epoch, Group: "a.g", Generation: -1,
				Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "a.1", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 1}}}},
			})
			localtest.Must(t, kerr.ErrorForCode(staged.Topics[0].Partitions[0].ErrorCode))
			c.user("change", "alice", "--groups", "other")
			commit := &kmsg.EndTxnRequest{TransactionalID: "job", ProducerID: id, ProducerEpoch: epoch, Commit: true}
			c.expect("alice commits", kerr.ErrorForCode(direct[*kmsg.EndTxnResponse](c, c.franzAs("alice"), commit).ErrorCode), kerr.ProducerFenced)
			c.holds("a.1=first")
			if offset, found := localtest.Get(kadm.NewClient(c.franzAs("admin")).FetchOffsets(c.ctx, "a.g"))(t).Lookup("a.1", 0); found {
				t.Errorf("the group is at %+v", offset)
			}
		})
	}
}
