package group

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

func TestAGroupsNameMayHaveTheStatedLength(t *testing.T) {
	join := func(nameBytes int) protocol.Code {
		return answerOfAStableGroup(&kmsg.JoinGroupRequest{
			Version: 5, Group: strings.Repeat("g", nameBytes), SessionTimeoutMillis: 10_000, RebalanceTimeoutMillis: 10_000,
			ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		}).(*kmsg.JoinGroupResponse).ErrorCode
	}
	if code := join(301); code != protocol.InvalidGroupID {
		t.Fatalf("a name of 301 bytes got code %d", code)
	}
	if code := join(300); code != protocol.MemberIDRequired {
		t.Errorf("a name of 300 bytes got code %d", code)
	}
}
