package group

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	defaultSession   = 45 * time.Second
	defaultHeartbeat = 3 * time.Second
)

// succession is one group's log, and a coordinator for each term in turn, in virtual time.
type succession struct {
	*Coordinator
	now    time.Duration
	term   wire.Term
	roster []byte
	writes int
	grants wire.Index
	deal   wire.Coordinators

	leaderless bool
	lags       bool // Its replica finishes no linearizable read.
}

func newSuccession(ids ...string) *succession {
	saved := roster{generation: 1, kind: "consumer", strategy: "range"}
	for _, id := range ids {
		saved.members = append(saved.members, &member{
			id: id, sessionTimeout: defaultSession, rebalanceTimeout: 5 * time.Minute,
			strategies: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		})
	}
	return &succession{roster: wire.Marshal(nil, &saved)}
}

func (s *succession) changeLeader() {
	s.term++
	s.Coordinator = NewCoordinator(1)
	s.tick()
}

func (s *succession) tick() {
	s.now += TickEvery
	s.Tick(s.now)
	for requests := s.Flush(); len(requests) > 0; requests = s.Flush() {
		for _, message := range requests {
			switch request := message.(type) {
			case *wire.Ping:
				pong := &wire.Pong{ID: request.ID, Term: s.term, Leader: 1}
				if s.leaderless {
					pong.Leader = 0
				}
				s.FromReplica(s.now, pong)
			case *wire.CatalogRequest:
				if s.lags && request.Linearizable {
					s.FromReplica(s.now, &wire.Result{ID: request.ID, Code: wire.Unavailable})
					continue
				}
				groups := []wire.GroupView{{Name: "g", Group: wire.Group{Roster: s.roster}}}
				s.FromReplica(s.now, &wire.Catalog{ID: request.ID, Term: s.term, Leader: 1, Groups: groups, Coordinators: s.deal})
			case *wire.ShardsRequest:
				s.grants++
				s.FromReplica(s.now, &wire.Result{ID: request.ID, Index: s.grants})
			case *wire.GroupRequest:
				s.roster = request.Roster
				s.writes++
				s.FromReplica(s.now, &wire.Result{ID: request.ID})
			}
		}
	}
}

func (s *succession) heartbeat(id string) (code protocol.Code) {
	request := &kmsg.HeartbeatRequest{Group: "g", MemberID: id, Generation: 1}
	answer := func(response kmsg.Response) { code = response.(*kmsg.HeartbeatResponse).ErrorCode }
	s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
	return code
}

// run changes the leader at a steady pace, and returns the first code that the member "alive" gets to a heartbeat, if any.
func (s *succession) run(span, termLength time.Duration) protocol.Code {
	var termEnds, heartbeatAt time.Duration
	for until := s.now + span; s.now < until; s.tick() {
		if s.now >= termEnds {
			s.changeLeader()
			termEnds = s.now + termLength
		}
		if s.now < heartbeatAt {
			continue
		}
		heartbeatAt = s.now + defaultHeartbeat
		if code := s.heartbeat("alive"); code != protocol.None {
			return code
		}
	}
	return protocol.None
}

func TestChangesOfLeaderDoNotKeepADeadMemberInItsGroup(t *testing.T) {
	for termLength, within := range map[time.Duration]time.Duration{
		5 * time.Second:  90 * time.Second,
		10 * time.Second: 60 * time.Second,
		30 * time.Second: 52 * time.Second,
	} {
		s := newSuccession("alive", "dead")
		if code := s.run(within, termLength); code != protocol.RebalanceInProgress || s.now < defaultSession {
			t.Errorf("with terms of %v, the living member had code %d after %v", termLength, code, s.now)
		}
	}
}

func TestARebalanceDoesNotWaitForADeadMemberInEveryTerm(t *testing.T) {
	s := newSuccession("dead")
	joined := false
	for s.now < 52*time.Second && !joined {
		s.changeLeader()
		request := &kmsg.JoinGroupRequest{
			Group: "g", SessionTimeoutMillis: 45_000, RebalanceTimeoutMillis: 300_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		}
		answer := func(response kmsg.Response) { joined = response.(*kmsg.JoinGroupResponse).ErrorCode == protocol.None }
		s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: answer})
		for termEnds := s.now + 26*time.Second; s.now < termEnds && !joined; {
			s.tick()
		}
	}
	if !joined {
		t.Fatalf("the new member was still waiting after %v", s.now)
	}
}

func TestLivingMembersCostNoWrites(t *testing.T) {
	s := newSuccession("alive")
	if code := s.run(10*time.Minute, 10*time.Second); code != protocol.None || s.writes != 0 {
		t.Fatalf("the member got code %d, and the log %d writes", code, s.writes)
	}
}

func TestAMemberThatSpeaksAgainIsNoLongerSuspected(t *testing.T) {
	s := newSuccession("alive", "late")
	for range 5 {
		code := s.run(35*time.Second, 10*time.Second)
		if late := s.heartbeat("late"); code != protocol.None || late != protocol.None {
			t.Fatalf("after %v the members got codes %d and %d", s.now, code, late)
		}
		for range time.Second / TickEvery {
			s.tick()
		}
	}
}

func TestACoordinatorThatWasFrozenConfirmsNoMemberUntilItHasSeenTheDeal(t *testing.T) {
	s := newSuccession("alive")
	s.changeLeader()
	s.now += minSession
	before := s.heartbeat("alive")
	s.tick()
	if after := s.heartbeat("alive"); before != protocol.NotCoordinator || after != protocol.None {
		t.Errorf("the heartbeats got codes %d and %d", before, after)
	}
}

func TestAFrozenCoordinatorConfirmsNoSuspectWhoseSessionASuccessorMayHaveEnded(t *testing.T) {
	s := newSuccession("suspect")
	s.changeLeader()
	s.groups["g"].logged.silences["suspect"] = defaultSession - dealLife/4
	s.now += dealLife / 2
	if code := s.heartbeat("suspect"); code != protocol.NotCoordinator {
		t.Errorf("the heartbeat got code %d", code)
	}
}

func TestALaggingCoordinatorConfirmsNoMemberUntilItHasCaughtUp(t *testing.T) {
	for lag, want := range map[time.Duration]protocol.Code{2 * time.Second: protocol.None, 10 * time.Second: protocol.NotCoordinator} {
		s := newSuccession("alive")
		s.changeLeader()
		var got []protocol.Code
		answer := func(response kmsg.Response) { got = append(got, response.(*kmsg.HeartbeatResponse).ErrorCode) }
		for s.lags = true; s.now < lag; s.tick() {
			if s.now == minSession+TickEvery {
				s.FromClient(s.now, Call{Request: protocol.Request{Body: &kmsg.HeartbeatRequest{Group: "g", MemberID: "alive", Generation: 1}}, Answer: answer})
			}
		}
		if s.lags = false; slices.Contains(got, protocol.None) {
			t.Error("a member was confirmed by a deal that was a whole session old")
		}
		if s.tick(); !slices.Equal(got, []protocol.Code{want}) {
			t.Errorf("after a lag of %v the heartbeat got the codes %v", lag, got)
		}
	}
}
