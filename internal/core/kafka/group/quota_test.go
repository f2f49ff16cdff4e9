package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const unanswered protocol.Code = -99

func leadingCoordinator() *Coordinator {
	c := NewCoordinator(1)
	c.leader, c.dealt, c.loaded = 1, wire.AllShards, wire.AllShards
	c.Flush()
	return c
}

// joinAs returns where the code of the answer will be.
func joinAs(c *Coordinator, user, group string, offers ...kmsg.JoinGroupRequestProtocol) *protocol.Code {
	code := new(unanswered)
	body := &kmsg.JoinGroupRequest{Group: group, SessionTimeoutMillis: 60_000, ProtocolType: "consumer", Protocols: offers}
	c.FromClient(c.now, Call{
		Request: protocol.Request{Body: body, Bytes: len(body.AppendTo(nil))}, User: user,
		Answer: func(response kmsg.Response) { *code = response.(*kmsg.JoinGroupResponse).ErrorCode },
	})
	return code
}

func TestMembersMemoryIsChargedToTheirUserUntilTheyTimeOut(t *testing.T) {
	c := leadingCoordinator()
	c.UserBytes = 10 << 20
	large := kmsg.JoinGroupRequestProtocol{Name: "range", Metadata: make([]byte, 1<<20)}
	admitted := 0
	for i := range 50 {
		if *joinAs(c, "mallory", fmt.Sprint("m", i), large) != protocol.GroupMaxSizeReached {
			admitted++
		}
		c.Tick(c.now + 100*time.Millisecond)
	}
	if admitted != 9 {
		t.Errorf("%d members of 1 MiB were admitted under a quota of 10", admitted)
	}
	if code := *joinAs(c, "alice", "a", large); code != unanswered {
		t.Errorf("another user got %d", code)
	}
	c.Tick(c.now + 2*time.Minute)
	if code := *joinAs(c, "mallory", "again", large); code != unanswered {
		t.Errorf("once her members had timed out, she got %d", code)
	}
}

func TestAMemberOffersFewStrategiesAndAGroupFitsInTheLog(t *testing.T) {
	c := leadingCoordinator()
	many := slices.Repeat([]kmsg.JoinGroupRequestProtocol{{Name: "range"}}, maxStrategies+1)
	if code := *joinAs(c, "", "g", many...); code != protocol.InconsistentGroupProtocol {
		t.Errorf("too many strategies got %d", code)
	}
	third := kmsg.JoinGroupRequestProtocol{Name: "range", Metadata: make([]byte, wire.MaxGroupBytes/3+1)}
	codes := []protocol.Code{*joinAs(c, "", "g", third), *joinAs(c, "", "g", third), *joinAs(c, "", "g", third)}
	if !slices.Equal(codes, []protocol.Code{unanswered, unanswered, protocol.GroupMaxSizeReached}) {
		t.Errorf("three members of over a third of the limit got %v", codes)
	}
}

func TestAGroupIsDeletedOnceHoweverOftenItIsNamed(t *testing.T) {
	c := leadingCoordinator()
	c.create("g")
	request := &kmsg.DeleteGroupsRequest{Groups: slices.Repeat([]string{"g"}, 1000)}
	c.FromClient(0, Call{Request: protocol.Request{Body: request}, Answer: func(kmsg.Response) {}})
	if writes := len(c.Flush()); writes != 1 {
		t.Errorf("it took %d writes", writes)
	}
}

func TestAnAbandonedCoordinatorAnswersEveryCall(t *testing.T) {
	c := leadingCoordinator()
	c.Tick(0)
	c.create("old")
	joined, deleted := joinAs(c, "", "g", kmsg.JoinGroupRequestProtocol{Name: "range"}), unanswered
	c.FromClient(0, Call{
		Request: protocol.Request{Body: &kmsg.DeleteGroupsRequest{Groups: []string{"old"}}},
		Answer:  func(response kmsg.Response) { deleted = response.(*kmsg.DeleteGroupsResponse).Groups[0].ErrorCode },
	})
	c.Abandon()
	if *joined != protocol.NotCoordinator || deleted != protocol.NotCoordinator {
		t.Errorf("the join got %d, and the deletion %d", *joined, deleted)
	}
}
