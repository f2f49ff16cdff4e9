package group

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// consumer is what a member of a KIP-848 group has beyond a classic one's. Its lists are in order, and are never changed in place.
type consumer struct {
	protocol.Subscription
	matches        []protocol.SizedTopic
	assignor, rack string

	epoch int32 // It rises whenever the member has gained or given up a partition.
	// unfencedFrom is the epoch in which it joined, or last gave one up. A commit under any since is for partitions that it still has.
	unfencedFrom       int32
	assigned, revoking []partition
	away               bool // It is a static member that has stopped, and its next process may take its place.

	// These are not logged.
	target    []partition
	unmatched []protocol.SizedTopic // Former matches, of which it has yet to be told to give up its partitions.
	revokeBy  time.Duration
	changedAt int // The group's version.
}

func (m *consumer) Fields(c *wire.Codec) {
	wire.Each(c, &m.Names, (*wire.Codec).Text)
	c.Text(&m.Pattern)
	wire.Each(c, &m.matches, func(c *wire.Codec, topic *protocol.SizedTopic) {
		c.Text(&topic.Name)
		// The rosters of earlier releases have no births. No match is without partitions, so a 0 in their place announces one.
		partitions := topic.Partitions
		if topic.Birth != 0 {
			partitions = 0
		}
		if wire.Uint(c, &partitions); partitions == 0 {
			wire.Uint(c, &topic.Birth)
			wire.Uint(c, &topic.Partitions)
		} else if c.Decoding() {
			topic.Partitions = partitions
		}
		c.Require(topic.Partitions <= wire.MaxPartitions)
	})
	c.Text(&m.assignor)
	c.Text(&m.rack)
	codeInt32(c, &m.epoch)
	codeInt32(c, &m.unfencedFrom)
	codePartitions(c, &m.assigned)
	codePartitions(c, &m.revoking)
	c.Bool(&m.away)
}

func codeInt32(c *wire.Codec, field *int32) {
	number := uint32(*field)
	if wire.Uint(c, &number); c.Decoding() {
		*field = int32(number)
	}
}

func codePartitions(c *wire.Codec, list *[]partition) {
	topics := classicTopics(*list)
	wire.Each(c, &topics, func(c *wire.Codec, topic *kmsg.ConsumerMemberAssignmentTopic) {
		c.Text(&topic.Topic)
		wire.Each(c, &topic.Partitions, codeInt32)
		for i := 0; c.Decoding() && i < len(topic.Partitions); i++ {
			*list = append(*list, partition{topic.Topic, topic.Partitions[i]})
		}
	})
}

// byTopic yields each topic of a sorted list, with its partitions' numbers.
func byTopic(list []partition) iter.Seq2[string, []int32] {
	return func(yield func(string, []int32) bool) {
		var numbers []int32
		for i, p := range list {
			if numbers = append(numbers, p.number); i+1 < len(list) && list[i+1].topic == p.topic {
				continue
			}
			if !yield(p.topic, numbers) {
				return
			}
			numbers = nil
		}
	}
}

func classicTopics(list []partition) (topics []kmsg.ConsumerMemberAssignmentTopic) {
	for topic, numbers := range byTopic(list) {
		topics = append(topics, kmsg.ConsumerMemberAssignmentTopic{Topic: topic, Partitions: numbers})
	}
	return topics
}

// holding is all that a member of either protocol may be working on, as a classic assignment.
func (m *member) holding() []byte {
	if m.consumer == nil {
		return m.assignment
	}
	held := slices.SortedFunc(slices.Values(slices.Concat(m.assigned, m.revoking)), partition.compare)
	return (&kmsg.ConsumerMemberAssignment{Topics: classicTopics(held)}).AppendTo(nil)
}

func findTopic(topics []protocol.SizedTopic, name string) (at int, found bool) {
	return slices.BinarySearchFunc(topics, name, func(t protocol.SizedTopic, name string) int { return strings.Compare(t.Name, name) })
}

func (m *consumer) subscribes(topic string) bool {
	_, found := findTopic(m.matches, topic)
	return found
}

// known is a topic as the member was last told of it.
func (m *consumer) known(name string) protocol.SizedTopic {
	for _, topics := range [...][]protocol.SizedTopic{m.matches, m.unmatched} {
		if at, found := findTopic(topics, name); found {
			return topics[at]
		}
	}
	return protocol.SizedTopic{Name: name}
}

func (m *consumer) topicID(name string) [16]byte { return protocol.TopicID(name, m.known(name).Birth) }

func (m *consumer) setMatches(matches []protocol.SizedTopic) {
	var unmatched []protocol.SizedTopic
	for name := range byTopic(m.assigned) {
		if _, found := findTopic(matches, name); !found {
			unmatched = append(unmatched, m.known(name))
		}
	}
	m.matches, m.unmatched = matches, unmatched
}

func (m *consumer) isSettled() bool {
	return len(m.revoking) == 0 && slices.Equal(m.assigned, m.target)
}

// hasRevoked reports whether what a member says that it owns has none of what it was told to give up. Nil says nothing.
func (m *consumer) hasRevoked(owned []kmsg.ConsumerGroupHeartbeatRequestTopic) bool {
	names := make(map[[8]byte]string)
	for topic := range byTopic(m.revoking) {
		names[protocol.NameInID(protocol.TopicID(topic, 0))] = topic
	}
	return owned != nil && !slices.ContainsFunc(owned, func(topic kmsg.ConsumerGroupHeartbeatRequestTopic) bool {
		return slices.ContainsFunc(topic.Partitions, func(number int32) bool {
			return has(m.revoking, partition{names[protocol.NameInID(topic.TopicID)], number})
		})
	})
}

// subscriptionBytes is about what a subscription takes, in memory or in a roster.
func subscriptionBytes(s protocol.Subscription, matches []protocol.SizedTopic) int {
	const bytesEach = 24
	bytes := len(s.Pattern)
	for _, name := range s.Names {
		bytes += bytesEach + len(name)
	}
	for _, topic := range matches {
		bytes += bytesEach + len(topic.Name)
	}
	return bytes
}

// partitionBytes is about what a partition takes in its member's lists and its group's map.
const partitionBytes = 96

func (c *Coordinator) describeConsumers(call Call, request *kmsg.ConsumerGroupDescribeRequest) {
	response := request.ResponseKind().(*kmsg.ConsumerGroupDescribeResponse)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Groups))) {
		answer := kmsg.NewConsumerGroupDescribeResponseGroup()
		g, code := c.find(name, protocol.GroupIDNotFound)
		switch answer.Group, answer.ErrorCode = name, code; {
		case g != nil && g.isReconciled:
			answer.State, answer.Epoch, answer.AssignmentEpoch, answer.AssignorName = g.state(), int32(g.generation), int32(g.generation), g.strategy
			for _, m := range g.members {
				answer.Members = append(answer.Members, m.describe())
			}
		case g != nil: // Tools then ask with DescribeGroups.
			answer.ErrorCode, answer.ErrorMessage = protocol.GroupIDNotFound, new("this group has the classic protocol")
		}
		response.Groups = append(response.Groups, answer)
	}
	call.Answer(response)
}

func (m *member) describe() kmsg.ConsumerGroupDescribeResponseGroupMember {
	const hasConsumerProtocol = 1
	describe := func(list []partition) (described kmsg.Assignment) {
		for topic, numbers := range byTopic(list) {
			described.TopicPartitions = append(described.TopicPartitions,
				kmsg.AssignmentTopicPartition{TopicID: m.topicID(topic), Topic: topic, Partitions: numbers})
		}
		return described
	}
	return kmsg.ConsumerGroupDescribeResponseGroupMember{
		MemberID: m.id, InstanceID: protocol.Nullable(m.instance), RackID: protocol.Nullable(m.rack), MemberEpoch: m.epoch,
		ClientID: m.client, ClientHost: m.host, SubscribedTopics: m.Names, SubscribedTopicRegex: protocol.Nullable(m.Pattern),
		Assignment: describe(m.assigned), TargetAssignment: describe(m.target), MemberType: hasConsumerProtocol,
	}
}
