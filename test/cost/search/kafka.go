package main

import (
	"log"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/server/session"
)

// groupMembers is how many members crowdedGroup is given, for the requests that go to the coordinator.
const groupMembers = 1024

type kafkaDoor struct{}

func servedAPIs() []kmsg.ApiVersionsResponseApiKey {
	return protocol.Versions(new(kmsg.ApiVersionsRequest)).(*kmsg.ApiVersionsResponse).ApiKeys
}

func (kafkaDoor) kinds() (names []string) {
	for _, api := range servedAPIs() {
		names = append(names, kmsg.NameForKey(api.ApiKey))
	}
	return names
}

func (kafkaDoor) prepare(r *rig, c shape) func() traffic {
	b := &builder{shape: c}
	var requests [][]byte
	sent := b.requests(func(int) {
		for _, api := range servedAPIs() {
			if kmsg.NameForKey(api.ApiKey) == c.Kind {
				request := kmsg.RequestForKey(api.ApiKey)
				request.SetVersion(max(api.MinVersion, api.MaxVersion-int16(c.Version)))
				b.fill(request)
				requests = append(requests, new(kmsg.RequestFormatter).AppendRequest(nil, request, 1))
			}
		}
	})
	k := &kafkaRig{rig: r, coordinator: group.NewCoordinator(1), groups: r.hub.OpenInternal("coordinator")}
	r.settle(k.coordinate)
	switch c.Kind {
	case "JoinGroup", "SyncGroup", "Heartbeat", "LeaveGroup", "DescribeGroups", "OffsetDelete":
		k.crowdGroup()
	}
	return func() traffic {
		for _, data := range requests {
			sent.bytes += len(data) + k.exchange(data)
		}
		return sent
	}
}

// kafkaRig is the coordinator, and one connection at a time.
type kafkaRig struct {
	*rig
	coordinator *group.Coordinator
	groups      *session.Session
	ticked      bool
}

// coordinate lets the coordinator hear from the replica. It ticks only once, which has the coordinator load its groups.
func (k *kafkaRig) coordinate() (busy bool) {
	if !k.ticked {
		k.ticked = true
		k.coordinator.Tick(k.now)
	}
	replies, _ := k.groups.Collect(nil)
	for _, reply := range replies {
		k.coordinator.FromReplica(k.now, reply)
	}
	k.groups.Submit(k.coordinator.Flush()...)
	return len(replies) > 0
}

func (k *kafkaRig) crowdGroup() {
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{"a", "b", "c", "d"}}).AppendTo(nil)
	joined := 0
	for range groupMembers {
		k.coordinator.FromClient(k.now, group.Call{
			Request: protocol.Request{Body: &kmsg.JoinGroupRequest{
				Group: crowdedGroup, SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
				Protocols: []kmsg.JoinGroupRequestProtocol{{Name: wideTopic, Metadata: subscription}},
			}},
			Answer: func(response kmsg.Response) {
				if response.(*kmsg.JoinGroupResponse).ErrorCode == protocol.None {
					joined++
				}
			},
		})
	}
	k.coordinator.Tick(k.now + time.Second)
	if joined != groupMembers {
		log.Fatalf("only %d members joined", joined)
	}
}

// exchange sends one request on a connection of its own, and returns the size of the response.
func (k *kafkaRig) exchange(data []byte) (responseBytes int) {
	if _, err := protocol.RequestLength(data); err != nil {
		return 0
	}
	request, err := protocol.Decode(data)
	if err != nil {
		return 0
	}
	s := k.open()
	conversation := broker.New(broker.Config{
		Node: 1, CreateTopics: true, NextTurn: func() int { return 0 },
		LatestFrame: func() wire.LogID { return k.latestFrame },
	})
	conversation.FromClient(k.now, request)
	k.settle(func() bool {
		replies, _ := s.Borrow(nil, 1<<30)
		for _, reply := range replies {
			conversation.FromReplica(k.now, reply)
		}
		effects := conversation.Flush(k.now)
		s.Submit(effects.ToReplica...)
		for _, response := range effects.ToClient {
			responseBytes += len(protocol.Encode(nil, response))
		}
		if call := effects.ToCoordinator; call != nil {
			k.coordinator.FromClient(k.now, group.Call{Request: *call, Answer: conversation.FromCoordinator})
		}
		return k.coordinate() || len(replies) > 0
	})
	s.Close()
	k.settle(k.coordinate)
	return responseBytes
}
