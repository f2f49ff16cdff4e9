package group

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
)

func TestAGroupsNameMayHaveTheStatedLength(t *testing.T) {
	bug := knownbug.Expect(t, "kafka-9")
	join := func(nameBytes int) protocol.Code {
		return answerOfAStableGroup(&kmsg.JoinGroupRequest{
			Version: 5, Group: strings.Repeat("g", nameBytes), SessionTimeoutMillis: 10_000, RebalanceTimeoutMillis: 10_000,
			ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		}).(*kmsg.JoinGroupResponse).ErrorCode
	}
	if code := join(255); code != protocol.MemberIDRequired {
		t.Fatalf("a name of 255 bytes got code %d", code)
	}
	if code := join(300); code != protocol.MemberIDRequired {
		bug.Errorf("a name of 300 bytes got code %d", code)
	}
}
