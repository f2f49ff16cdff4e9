package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

func TestStagedOffsetsAreCheckedAgainstTheGroupIfTheyNameAnyPartOfAMember(t *testing.T) {
	for _, sender := range []struct {
		what, group, id, instance string
		generation                int32
		want                      protocol.Code
	}{
		{"a member", "g", "holder", "", 1, protocol.None},
		{"a client that names nobody", "g", "", "", -1, protocol.None},
		{"an instance that assigns its own partitions", "unjoined", "", "host-1", -1, protocol.None},
		{"an evicted member that has cleared its ID", "g", "", "", 1, protocol.UnknownMemberID},
		{"the same, once its group is gone", "unjoined", "", "", 1, protocol.UnknownMemberID},
		{"an evicted instance", "g", "", "host-1", -1, protocol.UnknownMemberID},
	} {
		s := newSuccession("holder")
		s.changeLeader()
		request := &kmsg.TxnOffsetCommitRequest{
			TransactionalID: "worker", Group: sender.group, MemberID: sender.id, InstanceID: protocol.Nullable(sender.instance), Generation: sender.generation,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "t", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 10}}}},
		}
		got := protocol.RequestTimedOut
		s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: func(response kmsg.Response) {
			got = response.(*kmsg.TxnOffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
		}})
		if s.tick(); got != sender.want {
			t.Errorf("%s got code %d, and not %d", sender.what, got, sender.want)
		}
	}
}
