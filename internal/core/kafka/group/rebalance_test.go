package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

// joinAs returns a response that is filled in when the coordinator answers.
func (s *succession) joinAs(id, instance string, patience time.Duration) *kmsg.JoinGroupResponse {
	request := &kmsg.JoinGroupRequest{
		Group: "g", MemberID: id, InstanceID: protocol.Nullable(instance), ProtocolType: "consumer",
		SessionTimeoutMillis: 45_000, RebalanceTimeoutMillis: int32(patience.Milliseconds()),
		Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
	}
	joined := new(kmsg.JoinGroupResponse)
	answer := func(response kmsg.Response) { *joined = *response.(*kmsg.JoinGroupResponse) }
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request, Client: "a-client"}, Answer: answer})
	s.tick()
	return joined
}

func (s *succession) syncAs(joined *kmsg.JoinGroupResponse, instance string) (code protocol.Code) {
	request := &kmsg.SyncGroupRequest{Group: "g", MemberID: joined.MemberID, InstanceID: protocol.Nullable(instance), Generation: joined.Generation}
	answer := func(response kmsg.Response) { code = response.(*kmsg.SyncGroupResponse).ErrorCode }
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
	s.tick()
	return code
}

func TestAStaticMemberIsFencedOnlyByALaterOne(t *testing.T) {
	for name, loseMemory := range map[string]func(*succession){
		"a new leader":      (*succession).changeLeader,
		"a new coordinator": func(s *succession) { s.term--; s.changeLeader() },
	} {
		s := newSuccession()
		s.changeLeader()
		first := s.joinAs("", "pod", time.Minute)
		if code := s.syncAs(first, "pod"); code != protocol.None {
			t.Fatal("the first process got code", code)
		}

		// The restart begins a generation, whose roster has not been saved when the coordinator goes.
		second := s.joinAs("", "pod", time.Minute)
		loseMemory(s)
		if code := s.syncAs(second, "pod"); code != protocol.RebalanceInProgress {
			t.Errorf("after %s, the only process got code %d", name, code)
		}
		if code := s.joinAs(second.MemberID, "pod", time.Minute).ErrorCode; code != protocol.UnknownMemberID {
			t.Errorf("after %s, its join under the same ID got code %d", name, code)
		}
		third := s.joinAs("", "pod", time.Minute)
		if code := s.syncAs(third, "pod"); code != protocol.None {
			t.Errorf("after %s, it joined again and got code %d", name, code)
		}
		for _, zombie := range []*kmsg.JoinGroupResponse{first, second} {
			if code := s.syncAs(zombie, "pod"); code != protocol.FencedInstanceID {
				t.Errorf("after %s, %s got code %d beside %s", name, zombie.MemberID, code, third.MemberID)
			}
		}
	}
}

func TestARebalanceWaitsAsLongAsALiveMemberAskedFor(t *testing.T) {
	s := newSuccession()
	s.changeLeader()
	slow := s.joinAs("", "", 2*time.Hour)
	s.syncAs(slow, "")
	newcomer, began := s.joinAs("", "", time.Minute), s.now
	for newcomer.MemberID == "" && s.now < 3*time.Hour {
		request := &kmsg.HeartbeatRequest{Group: "g", MemberID: slow.MemberID, Generation: slow.Generation}
		s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: func(kmsg.Response) {}})
		s.now += defaultHeartbeat
		s.tick()
	}
	if waited := (s.now - began).Round(time.Minute); waited != 2*time.Hour {
		t.Errorf("the rebalance went on without the slow member after %v", waited)
	}
}

func TestAMoveBetweenAJoinAndItsSyncOnlyAsksForAnotherJoin(t *testing.T) {
	s := newSuccession("known-1-5")
	s.changeLeader()
	s.changeLeader()
	for _, test := range []struct {
		id         string
		generation int32
		want       protocol.Code
	}{
		{"known-1-5", 2, protocol.RebalanceInProgress},
		{"joiner-1-6", 2, protocol.RebalanceInProgress},
		{"known-1-5", 0, protocol.IllegalGeneration},
		{"evicted-1-4", 1, protocol.UnknownMemberID},
		{"stranger", 2, protocol.UnknownMemberID},
	} {
		code, request := unanswered, &kmsg.SyncGroupRequest{Group: "g", MemberID: test.id, Generation: test.generation}
		answer := func(response kmsg.Response) { code = response.(*kmsg.SyncGroupResponse).ErrorCode }
		if s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer}); code != test.want {
			t.Errorf("%s got code %d in generation %d, and not %d", test.id, code, test.generation, test.want)
		}
	}
}
