package group

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAStreamsThreadsTransactionalIDIsKnownFromItsMember(t *testing.T) {
	data := []byte{0, 0, 0, 11, 0, 0, 0, 11, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 99}
	metadata := (&kmsg.ConsumerMemberMetadata{Topics: []string{"orders"}, UserData: data}).AppendTo(nil)
	r := roster{members: []*member{{client: "any-StreamThread-2-consumer", strategies: []kmsg.JoinGroupRequestProtocol{{Name: "stream", Metadata: metadata}}}}}
	if got := r.workers("payouts"); !slices.Equal(got, []string{"payouts-00010203-0405-0607-0809-0a0b0c0d0e0f-2"}) {
		t.Errorf("the workers are %q", got)
	}
	if r.members = append(r.members, new(member)); r.workers("payouts") != nil {
		t.Error("a member whose ID is not known would have its transaction aborted")
	}
}
