package group

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func streamsThread(number string) *member {
	data := []byte{0, 0, 0, 11, 0, 0, 0, 11, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 99}
	metadata := (&kmsg.ConsumerMemberMetadata{Topics: []string{"orders"}, UserData: data}).AppendTo(nil)
	return &member{client: "any-StreamThread-" + number + "-consumer", strategies: []kmsg.JoinGroupRequestProtocol{{Name: "stream", Metadata: metadata}}}
}

func TestAStreamsThreadsTransactionalIDIsKnownFromItsMember(t *testing.T) {
	r := roster{members: []*member{streamsThread("2"), streamsThread("x"), new(member)}}
	if got := r.workers("payouts"); !slices.Equal(got, []string{"payouts-00010203-0405-0607-0809-0a0b0c0d0e0f-2"}) {
		t.Errorf("the workers are %q", got)
	}
}

func TestARosterNamesOnlyTheThreadsThatHaveLeft(t *testing.T) {
	const process = "g-00010203-0405-0607-0809-0a0b0c0d0e0f-"
	first, second := streamsThread("1"), streamsThread("2")
	first.sessionTimeout = defaultSession
	s := &succession{roster: wire.Marshal(nil, &roster{members: []*member{first}})}
	s.changeLeader()
	for _, step := range []struct {
		what    string
		members []*member
		former  []string
	}{
		{"a loaded thread is replaced", []*member{second}, []string{process + "1"}},
		{"that save is lost", []*member{second}, []string{process + "1"}},
		{"it comes back", []*member{first}, []string{process + "2"}},
		{"all leave", nil, []string{process + "1", process + "2"}},
	} {
		s.groups["g"].members = step.members
		s.groups["g"].saveRoster(func(protocol.Code) {})
		if got := s.Flush()[0].(*wire.GroupRequest).Txn; got == nil || !slices.Equal(got.FormerWorkers, step.former) {
			t.Errorf("when %s, the roster goes with %+v", step.what, got)
		}
	}
}
