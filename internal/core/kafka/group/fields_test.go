package group

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

// answerOfAStableGroup asks a group whose one member is "a".
func answerOfAStableGroup(request kmsg.Request) (response kmsg.Response) {
	s := newSuccession("a")
	s.changeLeader()
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: func(answer kmsg.Response) { response = answer }})
	s.tick()
	return response
}

func TestASyncThatNamesAnotherProtocolIsRefused(t *testing.T) {
	for claimed, want := range map[[2]string]protocol.Code{
		{"consumer", "range"}:  protocol.None,
		{"consumer", "sticky"}: protocol.InconsistentGroupProtocol,
		{"connect", "range"}:   protocol.InconsistentGroupProtocol,
	} {
		request := &kmsg.SyncGroupRequest{Version: 5, Group: "g", MemberID: "a", Generation: 1, ProtocolType: &claimed[0], Protocol: &claimed[1]}
		if code := answerOfAStableGroup(request).(*kmsg.SyncGroupResponse).ErrorCode; code != want {
			t.Errorf("%v got code %d", claimed, code)
		}
	}
}

func TestAnUnknownInstanceIsNoMemberWhateverItsID(t *testing.T) {
	beat := &kmsg.HeartbeatRequest{Version: 3, Group: "g", MemberID: "a", Generation: 1, InstanceID: new("pod")}
	if code := answerOfAStableGroup(beat).(*kmsg.HeartbeatResponse).ErrorCode; code != protocol.UnknownMemberID {
		t.Errorf("its heartbeat got code %d", code)
	}
	leave := &kmsg.LeaveGroupRequest{Version: 3, Group: "g", Members: []kmsg.LeaveGroupRequestMember{{MemberID: "a", InstanceID: new("pod")}}}
	if code := answerOfAStableGroup(leave).(*kmsg.LeaveGroupResponse).Members[0].ErrorCode; code != protocol.UnknownMemberID {
		t.Errorf("its leave got code %d", code)
	}
}

func TestANoteIsBoundedInCharacters(t *testing.T) {
	for length, want := range map[int]protocol.Code{4096: protocol.None, 4097: protocol.OffsetMetadataTooLarge} {
		request := &kmsg.OffsetCommitRequest{Group: "g", MemberID: "a", Generation: 1, Topics: []kmsg.OffsetCommitRequestTopic{{
			Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Metadata: new(strings.Repeat("é", length))}},
		}}}
		if code := answerOfAStableGroup(request).(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode; code != want {
			t.Errorf("%d characters got code %d", length, code)
		}
	}
}

func TestTheMembersVoteForTheirAssignor(t *testing.T) {
	for offers, want := range map[string]string{
		"range sticky,sticky range,own sticky range": "sticky",
		"range sticky,sticky range":                  "range",
		"sticky range,sticky range,range":            "range",
	} {
		g := new(group)
		for offer := range strings.SplitSeq(offers, ",") {
			m := new(member)
			for name := range strings.FieldsSeq(offer) {
				m.strategies = append(m.strategies, kmsg.JoinGroupRequestProtocol{Name: name})
			}
			g.members = append(g.members, m)
		}
		if got := g.electStrategy(); got != want {
			t.Errorf("%q elect %q", offers, got)
		}
	}
}
