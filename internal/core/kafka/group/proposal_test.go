package group

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func assignmentOf(userData string, partitions ...int32) []byte {
	topics := []kmsg.ConsumerMemberAssignmentTopic{{Topic: "t", Partitions: partitions}}
	return (&kmsg.ConsumerMemberAssignment{Topics: topics, UserData: []byte(userData)}).AppendTo(nil)
}

func dealt(partitions ...int32) []byte { return assignmentOf("", partitions...) }

func offerOfTopic() []kmsg.JoinGroupRequestProtocol {
	return []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}).AppendTo(nil)}}
}

// electedOverAPair has just loaded a group in which "first" assigns and holds partitions 0 and 1, and "second" holds 2.
func electedOverAPair(kind string) *succession {
	saved := roster{generation: 1, kind: kind, strategy: "range", members: []*member{
		{id: "first", instance: "pod", sessionTimeout: defaultSession, strategies: offerOfTopic(), assignment: dealt(0, 1)},
		{id: "second", sessionTimeout: defaultSession, strategies: offerOfTopic(), assignment: dealt(2)},
	}}
	s := &succession{roster: wire.Marshal(nil, &saved)}
	s.changeLeader()
	return s
}

// rejoinFirst joins as the member that assigns. With no ID, that member has restarted.
func (s *succession) rejoinFirst(id string) *kmsg.JoinGroupResponse {
	request := &kmsg.JoinGroupRequest{
		Group: "g", MemberID: id, InstanceID: new("pod"), ProtocolType: s.groups["g"].kind, SessionTimeoutMillis: 45_000, Protocols: offerOfTopic(),
	}
	joined := new(kmsg.JoinGroupResponse)
	answer := func(response kmsg.Response) { *joined = *response.(*kmsg.JoinGroupResponse) }
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
	s.tick()
	return joined
}

type proposalCase struct {
	name          string
	first, second []byte
	rebalances    bool
}

func (s *succession) checkProposal(t *testing.T, joined *kmsg.JoinGroupResponse, test proposalCase) {
	t.Helper()
	if joined.Generation != 1 || s.heartbeat("second") != protocol.None {
		t.Errorf("%s: the join alone began a rebalance", test.name)
		return
	}
	request := &kmsg.SyncGroupRequest{Group: "g", MemberID: joined.MemberID, Generation: 1, GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{
		{MemberID: joined.MemberID, MemberAssignment: test.first}, {MemberID: "second", MemberAssignment: test.second},
	}}
	synced := &kmsg.SyncGroupResponse{ErrorCode: unanswered}
	answer := func(response kmsg.Response) { synced = response.(*kmsg.SyncGroupResponse) }
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
	want, kept := protocol.None, dealt(0, 1)
	if test.rebalances {
		want, kept = protocol.RebalanceInProgress, nil
	}
	if other := s.heartbeat("second"); synced.ErrorCode != want || other != want || !bytes.Equal(synced.MemberAssignment, kept) {
		t.Errorf("%s: the members got codes %d and %d, and should get %d. The first was given %v",
			test.name, synced.ErrorCode, other, want, synced.MemberAssignment)
	}
}

func TestARestartedMemberBeginsARebalanceOnlyForNewPartitions(t *testing.T) {
	for _, test := range []proposalCase{
		{"the same", dealt(0, 1), dealt(2), false},
		{"dealt in another way", dealt(2), dealt(1, 0), false},
		{"one held back", dealt(0), dealt(2), false},
		{"unreadable", []byte("?"), dealt(2), false},
		{"a new one for itself", dealt(0, 1, 3), dealt(2), true},
		{"a new one for the other", dealt(0, 1), dealt(2, 3), true},
	} {
		for _, electionBeforeSync := range []bool{false, true} {
			s := electedOverAPair("consumer")
			joined := s.rejoinFirst("")
			if electionBeforeSync {
				s.changeLeader()
			}
			s.checkProposal(t, joined, test)
		}
	}
}

func TestAJoinAfterAnElectionBeginsARebalanceOnlyForAChange(t *testing.T) {
	for _, test := range []proposalCase{
		{"the same", dealt(0, 1), dealt(2), false},
		{"listed in another order", dealt(1, 0), dealt(2), false},
		{"dealt in another way", dealt(0), dealt(1, 2), true},
		{"one more", dealt(0, 1), dealt(2, 3), true},
		{"one fewer", dealt(0, 1), nil, true},
		{"other user data", dealt(0, 1), assignmentOf("standby", 2), true},
		{"unreadable", []byte("?"), dealt(2), true},
	} {
		s := electedOverAPair("consumer")
		s.rejoinFirst("first") // This answer is lost.
		s.checkProposal(t, s.rejoinFirst("first"), test)
	}
}

func TestAnyOtherJoinOfTheMemberThatAssignsBeginsARebalance(t *testing.T) {
	s := electedOverAPair("consumer")
	s.checkProposal(t, s.rejoinFirst("first"), proposalCase{"the same", dealt(0, 1), dealt(2), false})
	if s.rejoinFirst("first"); s.heartbeat("second") != protocol.RebalanceInProgress {
		t.Error("a member that had found its coordinator could not ask for a rebalance")
	}
	s = electedOverAPair("connect")
	if s.rejoinFirst("first"); s.heartbeat("second") != protocol.RebalanceInProgress {
		t.Error("a member that is no consumer could not ask for a rebalance")
	}
}

// The member that restarts holds partition 2, and the other holds 0 and 1. Nobody holds 3.
func TestARestartEndsACooperativeRebalanceThatWasHalfDone(t *testing.T) {
	owning := func(version int16, partitions ...int32) []byte {
		owned := []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "t", Partitions: partitions}}
		return (&kmsg.ConsumerMemberMetadata{Version: version, Topics: []string{"t"}, UserData: []byte("u"), OwnedPartitions: owned}).AppendTo(nil)
	}
	for _, test := range []struct {
		name         string
		subscription []byte
		want         protocol.Code
	}{
		{"it was giving one up", owning(1, 2, 3), protocol.RebalanceInProgress},
		{"it was giving one up, in a later version", owning(3, 3), protocol.RebalanceInProgress},
		{"it kept what it had", owning(1, 2), protocol.None},
		{"it had nothing", owning(1), protocol.None},
		{"what it gave up has an owner", owning(1, 1, 2), protocol.None},
		{"its version lists none", owning(0), protocol.None},
		{"its list is cut short", bytes.TrimSuffix(owning(1, 2, 3), []byte{3}), protocol.None},
	} {
		offer := []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: test.subscription}}
		saved := roster{generation: 1, kind: "consumer", strategy: "range", members: []*member{
			{id: "assigner", sessionTimeout: defaultSession, strategies: offerOfTopic(), assignment: dealt(0, 1)},
			{id: "static", instance: "pod", sessionTimeout: defaultSession, strategies: offer, assignment: dealt(2)},
		}}
		s := &succession{roster: wire.Marshal(nil, &saved)}
		// An election makes the coordinator forget a rebalance that it has only begun. The member then joins again.
		for range 2 {
			s.changeLeader()
			s.rejoinFirst("")
			if code := s.heartbeat("assigner"); code != test.want {
				t.Errorf("%s: the other member got code %d, and should get %d", test.name, code, test.want)
			}
		}
	}
}

// kafkajs answers a refused heartbeat by joining again, and an assignor that deals at random then proposes a change.
func TestAGroupThatDealsAtRandomIsNotRebalancedWhenItsCoordinatorMoves(t *testing.T) {
	bug, s := knownbug.Expect(t, "H64"), electedOverAPair("consumer")
	s.rejoinFirst("first")
	request := &kmsg.SyncGroupRequest{Group: "g", MemberID: "first", Generation: 1, GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{
		{MemberID: "first", MemberAssignment: dealt(2)}, {MemberID: "second", MemberAssignment: dealt(0, 1)},
	}}
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: func(kmsg.Response) {}})
	if code := s.heartbeat("second"); code != protocol.None {
		bug.Errorf("the other member got code %d", code)
	}
}

func TestAnElectionIsHiddenFromAGroupThatStaysWhereItIs(t *testing.T) {
	for length, want := range map[time.Duration]protocol.Code{time.Second: protocol.None, 2 * loadPatience: protocol.NotCoordinator} {
		s := electedOverAPair("consumer")
		s.deal = wire.Coordinators{DealShards: wire.DealShards{Nodes: []wire.NodeID{1}}, Deals: 1}
		s.tick()
		s.leaderless = true
		s.tick()
		code, request := unanswered, &kmsg.HeartbeatRequest{Group: "g", MemberID: "first", Generation: 1}
		answer := func(response kmsg.Response) { code = response.(*kmsg.HeartbeatResponse).ErrorCode }
		s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
		for range length / TickEvery {
			s.tick()
		}
		s.leaderless = false
		s.term++
		if s.tick(); code != want {
			t.Errorf("in an election of %v a heartbeat got code %d", length, code)
		}
	}
}
