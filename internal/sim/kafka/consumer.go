package kafka

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
)

const session = 1500 * time.Millisecond

// consumer is a member of the group. It does one thing at a time, and each step below names the next. Now and then it
// stalls for longer than its session, and then carries on as if it still owned its partitions.
type consumer struct {
	*client
	id               string
	instance         *string // Not nil if it is a static member, which now and then restarts.
	joining          bool    // It has yet to be given its partitions.
	generation       int32
	owned            []byte // Partitions.
	positions        [partitions]int64
	committedOffsets [partitions]int64 // What it knows to be committed.
	heartbeatAt      time.Duration
	source           place.Place // The follower that it was steered to, if any.
	appetite         int32       // The limit of a fetch. It stays until one brings something, since a real client's never grows.
	hops             bool        // It is no member of the group: see hopper.go.
}

// coordinate sends a request to the coordinator, and deals with the codes that every request about a group can get.
func coordinate[Response kmsg.Response](
	c *consumer,
	request kmsg.Request,
	timeout time.Duration,
	again func(),
	codeOf func(Response) protocol.Code,
	then func(Response),
) {
	c.withCoordinator(groupName, func() {
		send(c.client, c.coordinator, request, timeout, func(response kmsg.Response) {
			code := protocol.NotCoordinator
			if response != nil {
				code = codeOf(response.(Response))
			}
			switch code {
			case protocol.None:
				then(response.(Response))
			case protocol.NotCoordinator, protocol.CoordinatorNotAvailable, protocol.CoordinatorLoadInProgress:
				c.coordinator = 0
				c.later(again)
			case protocol.UnknownMemberID, protocol.FencedInstanceID: // A join that it gave up on can fence it.
				c.id = ""
				c.later(c.join)
			case protocol.RebalanceInProgress, protocol.IllegalGeneration, protocol.MemberIDRequired:
				c.later(c.join)
			default:
				c.wrong("%s got code %d to a %T", c.name, code, request)
			}
		})
	})
}

func (c *consumer) join() {
	c.joining = true
	request := &kmsg.JoinGroupRequest{
		Version: 5, Group: groupName, MemberID: c.id, InstanceID: c.instance, ProtocolType: "consumer",
		Protocols:            []kmsg.JoinGroupRequestProtocol{{Name: "deal", Metadata: new(kmsg.ConsumerMemberMetadata).AppendTo(nil)}},
		SessionTimeoutMillis: int32(session.Milliseconds()), RebalanceTimeoutMillis: int32(session.Milliseconds()),
	}
	// One that misses the answer may carry on with its old generation for a while, as a client's other threads do.
	timeout, again := chance.Pick(c.random, 2*session, 2*session, c.timeout()), chance.Pick(c.random, c.join, c.step)
	coordinate(c, request, timeout, again, func(response *kmsg.JoinGroupResponse) protocol.Code {
		if response.ErrorCode == protocol.MemberIDRequired {
			c.id = response.MemberID
		}
		return response.ErrorCode
	}, c.sync)
}

func (c *consumer) sync(joined *kmsg.JoinGroupResponse) {
	c.id, c.generation = joined.MemberID, joined.Generation
	request := &kmsg.SyncGroupRequest{Version: 3, Group: groupName, MemberID: c.id, Generation: c.generation}
	for _, member := range joined.Members {
		request.GroupAssignment = append(
			request.GroupAssignment,
			kmsg.SyncGroupRequestGroupAssignment{MemberID: member.MemberID},
		)
	}
	for partition := 0; partition < partitions && len(joined.Members) > 0; partition++ {
		share := &request.GroupAssignment[c.random.Below(len(joined.Members))].MemberAssignment
		*share = append(*share, byte(partition))
	}
	coordinate(
		c,
		request,
		2*session,
		c.join,
		func(response *kmsg.SyncGroupResponse) protocol.Code { return response.ErrorCode },
		func(response *kmsg.SyncGroupResponse) {
			c.owned, c.joining = response.MemberAssignment, false
			c.assigned(c)
			c.resume()
		},
	)
}

// resume finds where the group had got to.
func (c *consumer) resume() {
	request, judge := c.askCommittedOffsets()
	codeOf := func(response *kmsg.OffsetFetchResponse) protocol.Code { return response.ErrorCode }
	coordinate(c, request, c.timeout(), c.resume, codeOf, func(response *kmsg.OffsetFetchResponse) {
		judge(response)
		for _, part := range response.Topics[0].Partitions {
			c.positions[part.Partition] = max(0, part.Offset)
		}
		c.committedOffsets = c.positions
		c.step()
	})
}

// watchCommittedOffsets asks any broker, as a monitor with an old idea of the coordinator would.
func (c *consumer) watchCommittedOffsets() {
	request, judge := c.askCommittedOffsets()
	send(c.client, c.anyBroker(), request, c.readTimeout(), func(response *kmsg.OffsetFetchResponse) {
		if c.later(c.step); response != nil && response.ErrorCode == protocol.None {
			judge(response)
		}
	})
}

func (c *consumer) askCommittedOffsets() (request *kmsg.OffsetFetchRequest, judge func(*kmsg.OffsetFetchResponse)) {
	asked, began := kmsg.OffsetFetchRequestTopic{Topic: topic}, c.now()
	for partition := range int32(partitions) {
		asked.Partitions = append(asked.Partitions, partition)
	}
	request = &kmsg.OffsetFetchRequest{Version: 5, Group: groupName, Topics: []kmsg.OffsetFetchRequestTopic{asked}}
	return request, func(response *kmsg.OffsetFetchResponse) {
		for _, part := range response.Topics[0].Partitions {
			c.fetchedCommit(int(part.Partition), protocol.Text(part.Metadata), part.Offset, began)
		}
	}
}

func (c *consumer) step() {
	if len(c.owned) > 1 {
		c.owned = append(c.owned[1:], c.owned[0]) // Clients take turns, since the first of a fetch is served first.
	}
	switch {
	case c.hops:
		c.hop()
	case c.joining && c.random.OneIn(4):
		c.join()
	case c.instance != nil && c.random.OneIn(50) && !c.Paused():
		c.id, c.owned = "", nil
		c.join()
	case c.random.OneIn(100) && !c.Paused():
		c.Timeline.After(2*session, c.wake)
	case len(c.owned) == 0 || c.now() >= c.heartbeatAt:
		c.heartbeatAt = c.now() + session/4
		request := &kmsg.HeartbeatRequest{Version: 3, Group: groupName, MemberID: c.id, Generation: c.generation}
		coordinate(
			c,
			request,
			c.timeout(),
			c.step,
			func(response *kmsg.HeartbeatResponse) protocol.Code { return response.ErrorCode },
			func(*kmsg.HeartbeatResponse) { c.later(c.step) },
		)
	case c.random.OneIn(3) && c.positions[c.owned[0]] > c.committedOffsets[c.owned[0]]:
		c.withCoordinator(groupName, func() { c.commit(int(c.owned[0])) })
	case c.random.OneIn(8):
		c.listOffset(c.random.Below(partitions), -1, func(int64) {})
	case c.random.OneIn(12):
		c.watchCommittedOffsets()
	default:
		c.withLeader(c.fetch)
	}
}

// wake ends a stall. Once the clients have fallen quiet, any member but the first may turn out to have died instead.
// No return of its own then makes the group share out its partitions.
func (c *consumer) wake() {
	if !c.Paused() || c == c.consumers[0] || c.random.OneIn(2) {
		c.step()
	}
}

// readTimeout keeps a dead broker from costing the member its session. A real one has a thread for its heartbeats.
func (c *consumer) readTimeout() time.Duration { return min(c.timeout(), session/4) }

func (c *consumer) commit(partition int) {
	sent := c.committing(c, partition)
	request := &kmsg.OffsetCommitRequest{Version: 7, Group: groupName, MemberID: c.id, Generation: c.generation}
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{
		Partition: int32(partition), Offset: sent.offset, Metadata: &sent.note,
	}}}}
	coordinate(c, request, c.timeout(), c.step, func(response *kmsg.OffsetCommitResponse) protocol.Code {
		code := response.Topics[0].Partitions[0].ErrorCode
		c.committed(sent, code)
		return code
	}, func(*kmsg.OffsetCommitResponse) {
		c.committedOffsets[partition] = sent.offset
		c.later(c.step)
	})
}

// listOffset asks any broker for the latest offset, which is -1, or the earliest, which is -2.
func (c *consumer) listOffset(partition int, which int64, then func(int64)) {
	least := c.savedEnds[partition]
	request := &kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{{
		Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: int32(partition), Timestamp: which}},
	}}}
	send(c.client, c.anyBroker(), request, c.readTimeout(), func(response *kmsg.ListOffsetsResponse) {
		if c.later(c.step); response == nil || response.Topics[0].Partitions[0].ErrorCode != protocol.None {
			return
		}
		offset := response.Topics[0].Partitions[0].Offset
		if which == -1 && offset < least || offset > c.end(partition) || which == -2 && offset > c.oldest(partition) {
			c.wrong(
				"%s asked for offset %d of partition %d and was told %d; %d were acknowledged",
				c.name,
				which,
				partition,
				offset,
				least,
			)
		}
		then(offset)
	})
}

// settled reports whether this is a member of the group, and the faults are over.
func (c *consumer) settled() bool { return c.Paused() && !c.hops }

// drawAppetite is mostly a few bytes, to try the limits of a fetch, and so slower than the producers. A settled
// consumer's is steady, so that the time which the group takes is the cluster's and not the model's.
func (c *consumer) drawAppetite() int32 {
	const most = 64 << 10
	if c.settled() {
		return most
	}
	return int32(chance.Scale(c.random, 1, most))
}

func (c *consumer) fetch() {
	if c.appetite == 0 {
		c.appetite = c.drawAppetite()
	}
	request := &kmsg.FetchRequest{Version: 11, Rack: "any", MaxWaitMillis: 100, MinBytes: 1, MaxBytes: c.appetite}
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic}}
	if c.instance != nil { // Some consumers are newer than others.
		request.Version, request.Topics[0] = protocol.FirstFetchByID, kmsg.FetchRequestTopic{TopicID: c.topicID}
	}
	for _, partition := range c.owned {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{
			Partition: int32(partition), FetchOffset: c.positions[partition],
			PartitionMaxBytes: c.drawAppetite(),
		})
	}
	// A consumer's idea of the leader can be so old that it names a replica that is far behind. A settled consumer
	// keeps to one, as real ones do, since each move throws away what the last had read ahead.
	from := c.source
	if !c.settled() && c.random.OneIn(4) {
		from = c.anyBroker()
	}
	if from == 0 {
		from = c.leader
	}
	send(c.client, from, request, c.readTimeout()+100*time.Millisecond, func(response *kmsg.FetchResponse) {
		if response != nil && c.withinLimits(request, response) > 0 {
			c.appetite = 0
		}
		if response == nil {
			c.source, c.leader = 0, 0
		} else if at := slices.IndexFunc(response.Topics[0].Partitions, c.receive); at >= 0 {
			partition := int(response.Topics[0].Partitions[at].Partition)
			c.listOffset(partition, -2, func(offset int64) { c.positions[partition] = max(offset, c.positions[partition]) })
			return
		}
		c.Timeline.After(chance.Scale(c.random, time.Millisecond, 50*time.Millisecond), c.step)
	})
}

// receive takes in one partition's part of a fetch, and reports whether the consumer must reset its position.
func (c *consumer) receive(part kmsg.FetchResponseTopicPartition) (reset bool) {
	position := &c.positions[part.Partition]
	switch part.ErrorCode {
	case protocol.None:
		if *position = c.fetched(int(part.Partition), *position, part.RecordBatches); part.PreferredReadReplica > 0 {
			c.source = place.Of(wire.NodeID(part.PreferredReadReplica))
		}
		if !c.hops {
			c.delivered[part.Partition] = max(c.delivered[part.Partition], *position)
		}
		if len(part.RecordBatches) > 0 && part.HighWatermark < *position || part.HighWatermark > c.end(int(part.Partition)) {
			c.wrong("%s has read partition %d to %d, and is told that it ends at %d", c.name, part.Partition, *position,
				part.HighWatermark)
		}
	case protocol.NotLeaderOrFollower:
		c.source, c.leader = 0, 0
	case protocol.OffsetOutOfRange:
		if *position >= c.oldest(int(part.Partition)) {
			c.wrong("%s was told that offset %d of partition %d is out of range", c.name, *position, part.Partition)
		}
		return true
	default:
		c.wrong("%s got code %d to a fetch", c.name, part.ErrorCode)
	}
	return false
}
