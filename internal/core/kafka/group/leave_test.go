package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// leave returns where the answer will be. It holds nil until then.
func (s *succession) leave(id string) **kmsg.LeaveGroupResponse {
	answered := new(*kmsg.LeaveGroupResponse)
	answer := func(response kmsg.Response) { *answered = response.(*kmsg.LeaveGroupResponse) }
	request := &kmsg.LeaveGroupRequest{Group: "g", MemberID: id}
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
	return answered
}

func TestALeaveThatWasAnsweredSurvivesTheCoordinator(t *testing.T) {
	for _, members := range [][]string{{"leaver"}, {"leaver", "stayer"}} {
		s := newSuccession(members...)
		s.changeLeader()
		answer := s.leave("leaver")
		for *answer == nil {
			s.tick()
		}
		s.changeLeader() // Whatever the log had not yet saved is lost.
		if code := s.heartbeat("leaver"); code != protocol.UnknownMemberID {
			t.Errorf("of %v, the leaver is still a member: its heartbeat got code %d", members, code)
		}
		if code := s.heartbeat("stayer"); len(members) > 1 && code != protocol.RebalanceInProgress {
			t.Errorf("nobody is asked to take over the leaver's partitions: the stayer's heartbeat got code %d", code)
		}
	}
}

func TestALeaveThatWasNotSavedIsAnError(t *testing.T) {
	s := newSuccession("leaver", "stayer")
	s.changeLeader()
	answer := s.leave("leaver")
	for _, message := range s.Flush() {
		s.FromReplica(s.now, &wire.Result{ID: message.(*wire.GroupRequest).ID, Code: wire.Unknown})
	}
	if code := (*answer).ErrorCode; code != protocol.NotCoordinator {
		t.Errorf("the leaver got code %d, which does not send it to the next coordinator", code)
	}
}

func TestMembersThatLeaveTogetherShareAWrite(t *testing.T) {
	s := newSuccession("a", "b", "c", "d", "stayer")
	s.changeLeader()
	s.leave("a")
	s.leave("b")
	s.leave("c")
	last := s.leave("d")
	s.tick()
	if *last == nil || s.writes != 2 {
		t.Errorf("four leaves took %d writes, and the last was answered with %v", s.writes, *last)
	}
}
