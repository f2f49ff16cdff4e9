package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// modelLeader is a coordinator and its log, whose writes wait until they are told to end.
type modelLeader struct {
	*Coordinator
	term    wire.Term
	clock   time.Duration
	roster  []byte
	writing []*wire.GroupRequest
}

func (r *modelLeader) elect() {
	if r.Coordinator != nil {
		r.Abandon()
	}
	r.term++
	r.Coordinator, r.writing = NewCoordinator(1), nil
	r.ConsumerSession = time.Hour
	r.Tick(r.clock)
	r.serve()
}

func (r *modelLeader) serve() {
	for messages := r.Flush(); len(messages) > 0; messages = r.Flush() {
		for _, message := range messages {
			switch request := message.(type) {
			case *wire.Ping:
				r.FromReplica(r.clock, &wire.Pong{ID: request.ID, Term: r.term, Leader: 1})
			case *wire.CatalogRequest:
				groups := []wire.GroupView{{Name: "g", Group: wire.Group{Roster: r.roster}}}
				r.FromReplica(r.clock, &wire.Catalog{ID: request.ID, Term: r.term, Leader: 1, Groups: groups})
			case *wire.ShardsRequest:
				r.FromReplica(r.clock, &wire.Result{ID: request.ID, Index: 1})
			case *wire.GroupRequest:
				r.writing = append(r.writing, request)
			}
		}
	}
}

func (r *modelLeader) endWrite(isSaved bool, code wire.Code) {
	if len(r.writing) == 0 {
		return
	}
	request := r.writing[0]
	if r.writing = r.writing[1:]; isSaved {
		r.roster = request.Roster
	}
	r.FromReplica(r.clock, &wire.Result{ID: request.ID, Code: code})
	r.serve()
}

type modelConsumer struct {
	id      string
	epoch   int32
	owned   []int32
	waiting bool
}

func (m *modelConsumer) beat(r *modelLeader, partitions uint32, hears bool) {
	if m.waiting {
		return
	}
	subscription := protocol.Subscription{Names: []string{"t"}}
	request := &protocol.ResolvedHeartbeat{Matches: []protocol.SizedTopic{{Name: "t", Partitions: partitions}}, Of: subscription}
	request.ConsumerGroupHeartbeatRequest = &kmsg.ConsumerGroupHeartbeatRequest{
		Group: "g", MemberID: m.id, MemberEpoch: m.epoch, SubscribedTopicNames: subscription.Names, RebalanceTimeoutMillis: 1 << 30,
		Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{{TopicID: protocol.TopicID("t", 0), Partitions: m.owned}},
	}
	m.waiting = true
	r.clock += 10 * time.Millisecond
	r.look() // As a driver's ticks would have it do.
	r.serve()
	r.FromClient(r.clock, Call{Request: protocol.Request{Body: request}, Answer: func(response kmsg.Response) {
		m.waiting, m.epoch = false, max(m.epoch, joins)
		if answer, ok := response.(*protocol.HeartbeatAnswer); ok && hears && answer.Assignment != nil {
			m.epoch, m.owned = answer.MemberEpoch, nil
			for _, topic := range answer.Assignment.Topics {
				m.owned = topic.Partitions
			}
		}
	}})
	r.serve()
}

func TestNoPartitionHasTwoConsumersAndAllAreSharedInTheEnd(t *testing.T) {
	for seed := range uint64(200) {
		random, r, partitions := rand.New(rand.NewPCG(seed, 0)), new(modelLeader), uint32(5)
		r.elect()
		members := make([]modelConsumer, 4)
		for i := range members {
			members[i].id = fmt.Sprint("m", i)
		}
		owned := func() (all []int32) {
			for _, m := range members {
				all = append(all, m.owned...)
			}
			if slices.Sort(all); len(slices.Compact(slices.Clone(all))) < len(all) {
				t.Fatalf("seed %d: a partition has two consumers: %+v", seed, members)
			}
			return all
		}
		for range 400 {
			switch m, roll := &members[random.IntN(len(members))], random.IntN(40); {
			case roll == 0:
				r.elect()
			case roll == 1:
				r.endWrite(random.IntN(2) == 0, wire.Unknown)
			case roll == 2:
				partitions++
			case roll < 6 && !m.waiting:
				m.epoch, m.owned = -1, nil
				m.beat(r, partitions, true)
			case roll < 20:
				r.endWrite(true, wire.OK)
			default:
				m.beat(r, partitions, random.IntN(5) > 0)
			}
			owned()
		}
		for i := range 10 * len(members) {
			for members[i%len(members)].beat(r, partitions, true); len(r.writing) > 0; {
				r.endWrite(true, wire.OK)
			}
		}
		isShort := func(m modelConsumer) bool { return len(m.owned) < int(partitions)/len(members) }
		if len(owned()) != int(partitions) || slices.ContainsFunc(members, isShort) || r.groups["g"].state() != "Stable" {
			t.Fatalf("seed %d: of %d partitions the members have %+v", seed, partitions, members)
		}
	}
}

// librdkafka reports what it owns only when that changes, so it would never say so again.
func TestAPartitionThatItsMemberNeverTookIsPassedOnAtOnce(t *testing.T) {
	r, slow, other := new(modelLeader), modelConsumer{id: "slow"}, modelConsumer{id: "other"}
	r.elect()
	beat := func(m *modelConsumer) {
		for m.beat(r, 2, true); len(r.writing) > 0; {
			r.endWrite(true, wire.OK)
		}
	}
	beat(&slow)
	beat(&other)
	slow.owned = nil
	beat(&slow)
	if beat(&other); len(slow.owned) != 1 || len(other.owned) != 1 {
		t.Errorf("the members have %v and %v", slow.owned, other.owned)
	}
}

func subscriberOf(topics ...protocol.SizedTopic) *member {
	return &member{consumer: &consumer{matches: topics}}
}

func TestANewcomerTakesItsShareAndNothingElseMoves(t *testing.T) {
	topics := []protocol.SizedTopic{{Name: "a", Partitions: 50}, {Name: "b", Partitions: 1}, {Name: "c", Partitions: 22}}
	var members []*member
	for range 40 {
		var before [][]partition
		for _, m := range members {
			before = append(before, m.target)
		}
		members = append(members, subscriberOf(topics...))
		setTargets(members, uniformAssignor)
		for i, m := range members {
			gained := i < len(before) && slices.ContainsFunc(m.target, func(p partition) bool { return !has(before[i], p) })
			if share := 73 / len(members); gained || len(m.target) < share || len(m.target) > share+1 {
				t.Fatalf("member %d of %d is to have %v", i, len(members), m.target)
			}
		}
	}
}

func TestAMemberIsGivenOnlyItsOwnTopics(t *testing.T) {
	a, b := protocol.SizedTopic{Name: "a", Partitions: 4}, protocol.SizedTopic{Name: "b", Partitions: 4}
	for assignor, want := range map[string]string{
		uniformAssignor: "[{b 0} {b 1} {b 2} {b 3}] [{a 0} {a 1} {a 2} {a 3}]",
		rangeAssignor:   "[{a 0} {a 1} {b 0} {b 1} {b 2} {b 3}] [{a 2} {a 3}]",
	} {
		members := []*member{subscriberOf(a, b), subscriberOf(a)}
		setTargets(members, assignor)
		if got := fmt.Sprint(members[0].target, members[1].target); got != want {
			t.Errorf("%s gives %s", assignor, got)
		}
	}
}

func TestAGroupWithoutARosterCountsFromTheBaseGeneration(t *testing.T) {
	const base = 1 << 24
	s := &succession{deal: wire.Coordinators{BaseGeneration: base}}
	s.changeLeader()
	for _, name := range []string{"g", "new"} {
		var epoch int32
		request := &protocol.ResolvedHeartbeat{ConsumerGroupHeartbeatRequest: &kmsg.ConsumerGroupHeartbeatRequest{Group: name, MemberID: "m"}}
		s.FromClient(s.now, Call{Request: protocol.Request{Body: request}, Answer: func(response kmsg.Response) {
			epoch = response.(*protocol.HeartbeatAnswer).MemberEpoch
		}})
		if s.tick(); epoch <= base {
			t.Errorf("the first member of %s has epoch %d", name, epoch)
		}
	}
}

func TestAMemberIsNotToldTheIDThatItChose(t *testing.T) {
	for version := range int16(2) {
		s := new(succession)
		s.changeLeader()
		var answer *protocol.HeartbeatAnswer
		request := &kmsg.ConsumerGroupHeartbeatRequest{Version: version, Group: "g", MemberID: "m"}
		s.FromClient(s.now, Call{
			Request: protocol.Request{Body: &protocol.ResolvedHeartbeat{ConsumerGroupHeartbeatRequest: request}},
			Answer:  func(response kmsg.Response) { answer = response.(*protocol.HeartbeatAnswer) },
		})
		if s.tick(); (answer.MemberID != nil) != (version == 0) {
			t.Errorf("version %d is told the ID %q", version, protocol.Text(answer.MemberID))
		}
	}
}

func TestARosterKeepsItsTopicsIDs(t *testing.T) {
	saved := &consumer{matches: []protocol.SizedTopic{{Name: "new", Partitions: 3, Birth: 9}, {Name: "old", Partitions: 2}}}
	loaded := new(consumer)
	if err := wire.Unmarshal(wire.Marshal(nil, saved), loaded); err != nil || !slices.Equal(loaded.matches, saved.matches) {
		t.Errorf("%v came back as %v: %v", saved.matches, loaded.matches, err)
	}
}
