package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// kafkajs does not look for a group's coordinator again. In virtual time no machine is starved, so no move is excused.
func TestTheFirstGroupsStayWhereTheirClientsWereSent(t *testing.T) {
	t.Parallel()
	for _, transit := range []time.Duration{0, 10 * time.Millisecond, 40 * time.Millisecond} {
		for _, lastStartsAfter := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprintf("%v apart, the last starts after %v", transit, lastStartsAfter), func(t *testing.T) {
				s := newGroupSite(t, transit, lastStartsAfter)
				told := map[string]wire.NodeID{}
				for round := range 3 {
					for _, letter := range "abcdefghijkl" {
						name := string(letter)
						if round == 0 {
							told[name] = s.findCoordinator(name)
						} else {
							s.wait(300 * time.Millisecond)
						}
						if code := s.commitOffset(told[name], name); code != protocol.None {
							t.Fatalf("at %v, group %s got code %d from node %d", s.Now(), name, code, told[name])
						}
					}
				}
				if deals := s.Members[0].State().Coordinators.Deals; deals != 2 {
					t.Errorf("there have been %d deals, and not just an empty one and one that names the nodes", deals)
				}
			})
		}
	}
}

// groupSite is replicas that each have a coordinator, and one connection at the first one's door.
type groupSite struct {
	lockstep.Cluster
	t            *testing.T
	coordinators []*group.Coordinator
	door         *broker.Conn
	answer       kmsg.Response // The latest, of the door or a coordinator.
}

// doorsIDs is added to the IDs of the door's requests, since it shares its replica's one connection with a coordinator.
const doorsIDs = 1 << 40

func newGroupSite(t *testing.T, transit, lastStartsAfter time.Duration) *groupSite {
	s := &groupSite{t: t, door: broker.New(broker.Config{Node: 1})}
	s.Transit = transit
	s.door.Flush(0) // Its greeting.
	members := []wire.Member{{ID: 1, Kafka: "a:1"}, {ID: 2, Kafka: "b:1"}, {ID: 3, Kafka: "c:1"}}
	disks := []*disk.Disk{disk.New(1), disk.New(2), disk.New(3)}
	start := func(at int) {
		config := configFor(members[at].ID)
		config.Self = members[at]
		check(t, s.Start(config, store.Devices{Disk: disks[at]}))
	}
	for at, member := range members {
		check(t, replica.Found(disks[at], forkedCluster, member.ID, members))
		start(at)
		s.coordinators = append(s.coordinators, group.NewCoordinator(member.ID))
		s.coordinators[at].Flush() // Its greeting.
	}
	_, err := s.Write(&wire.TopicRequest{Name: "t", Partitions: 1})
	check(t, err)
	if lastStartsAfter > 0 {
		s.Members = s.Members[:2]
		s.wait(lastStartsAfter)
		start(2)
	}
	s.wait(2 * time.Second)
	return s
}

func (s *groupSite) wait(length time.Duration) {
	end := s.Now() + length
	s.until(func() bool { return s.Now() >= end })
}

func (s *groupSite) until(met func() bool) {
	check(s.t, s.Until(func() bool {
		for at, m := range s.Members {
			s.driveCoordinator(m, s.coordinators[at])
		}
		effects := s.door.Flush(s.Now())
		check(s.t, effects.HangUp)
		for _, request := range effects.ToReplica {
			*idOfCall(request) += doorsIDs
			s.Members[0].Tell(request)
		}
		for _, response := range effects.ToClient {
			s.answer = response.Body
		}
		return met()
	}))
}

func (s *groupSite) driveCoordinator(m *lockstep.Member, c *group.Coordinator) {
	for _, reply := range m.Replies() {
		if id := idOfCall(reply); *id >= doorsIDs {
			*id -= doorsIDs
			s.door.FromReplica(s.Now(), reply)
		} else {
			c.FromReplica(s.Now(), reply)
		}
	}
	if s.Now()%group.TickEvery == 0 {
		c.Tick(s.Now())
	}
	for _, request := range c.Flush() {
		m.Tell(request)
	}
}

// idOfCall gives a spare ID for a message that is no part of the door's search for a coordinator.
func idOfCall(message wire.Message) *wire.RequestID {
	switch message := message.(type) {
	case wire.Write:
		return &message.Routing().ID
	case *wire.Result:
		return &message.ID
	case *wire.CatalogRequest:
		return &message.ID
	case *wire.Catalog:
		return &message.ID
	case *wire.Ping:
		return &message.ID
	case *wire.Pong:
		return &message.ID
	}
	return new(wire.RequestID)
}

func (s *groupSite) awaitAnswer() (answer kmsg.Response) {
	s.until(func() bool { return s.answer != nil })
	answer, s.answer = s.answer, nil
	return answer
}

func (s *groupSite) findCoordinator(name string) wire.NodeID {
	const doorsPatience = 800 * time.Millisecond
	began := s.Now()
	s.door.FromClient(s.Now(), protocol.Request{Body: &kmsg.FindCoordinatorRequest{CoordinatorKey: name}})
	named := s.awaitAnswer().(*kmsg.FindCoordinatorResponse).NodeID
	if s.Now()-began >= doorsPatience {
		s.t.Errorf("the door gave up waiting for the first deal, and named node %d for group %s", named, name)
	}
	return wire.NodeID(named)
}

func (s *groupSite) commitOffset(to wire.NodeID, name string) protocol.Code {
	request := &kmsg.OffsetCommitRequest{Version: 7, Group: name, Generation: -1,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{}}}}}
	s.coordinators[to-1].FromClient(s.Now(), group.Call{
		Request: protocol.Request{Body: request}, Answer: func(response kmsg.Response) { s.answer = response },
	})
	return s.awaitAnswer().(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode
}
