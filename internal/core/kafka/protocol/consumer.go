package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// The codes that only the consumer protocol of KIP-848 has.
const (
	FencedMemberEpoch        Code = 110
	UnreleasedInstanceID     Code = 111
	UnsupportedAssignor      Code = 112
	StaleMemberEpoch         Code = 113
	InvalidRegularExpression Code = 128
)

// TopicID tells a topic from an earlier one of that name. Its first half depends on the name alone: see NameInID.
func TopicID(name string, birth wire.Birth) (id [16]byte) {
	hash := wire.HashOf([]byte(name))
	copy(id[:], hash[:])
	id[0] &= 0x7f // Tools print an ID in base 64, and one that began with a dash would pass for a flag.
	binary.LittleEndian.PutUint64(id[8:], binary.LittleEndian.Uint64(id[8:])^uint64(birth))
	return id
}

// BirthInID undoes TopicID, given the name.
func BirthInID(name string, id [16]byte) wire.Birth {
	first := TopicID(name, 0)
	return wire.Birth(binary.LittleEndian.Uint64(id[8:]) ^ binary.LittleEndian.Uint64(first[8:]))
}

// NameInID is the part of an ID that all topics of one name share.
func NameInID(id [16]byte) [8]byte { return [8]byte(id[:8]) }

// Subscription is what a consumer has asked for.
type Subscription struct {
	Names   []string // In order.
	Pattern string   // A regular expression, or empty.
}

// Equals compares two subscriptions.
func (s Subscription) Equals(other Subscription) bool {
	return s.Pattern == other.Pattern && slices.Equal(s.Names, other.Names)
}

// SizedTopic is a topic and its number of partitions.
type SizedTopic struct {
	Name       string
	Partitions uint32
	Birth      wire.Birth
}

// ResolvedHeartbeat is a heartbeat as the coordinator gets it. The member's own connection looks up its topics, so that its user's
// rights apply, and its user pays.
type ResolvedHeartbeat struct {
	*kmsg.ConsumerGroupHeartbeatRequest
	// Matches is the topics that the subscription now stands for, in order. It is nil if they have not been looked up.
	Matches []SizedTopic
	Of      Subscription
}

// HeartbeatAnswer also tells the connection the subscription, which a client does not repeat.
type HeartbeatAnswer struct {
	*kmsg.ConsumerGroupHeartbeatResponse
	Subscription
}

func countHeartbeatItems(r *kmsg.ConsumerGroupHeartbeatRequest) int {
	return len(r.SubscribedTopicNames) + sumOf(r.Topics, func(t *kmsg.ConsumerGroupHeartbeatRequestTopic) int { return len(t.Partitions) })
}
