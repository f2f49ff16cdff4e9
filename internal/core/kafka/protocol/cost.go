package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

const (
	// maxItems bounds the topics, partitions, groups, members and tags of one request, together.
	maxItems = wire.MaxCatalogTopics
	// itemBytes is about what one of those takes once decoded, with its part of the response.
	itemBytes = 160
	// decodeFactor is about how many times its length a request of tiny items takes once decoded.
	decodeFactor = 16
)

// DecodeCost is about the most memory that decoding a request takes. It needs only the first PrefixBytes.
func DecodeCost(prefix []byte, length int) int {
	if IsProduce(prefix) {
		return length
	}
	return decodeFactor * length
}

// IsProduce needs only the first PrefixBytes of a request.
func IsProduce(prefix []byte) bool {
	return kmsg.Key(binary.BigEndian.Uint16(prefix[4:])) == kmsg.Produce
}

// heldBytes is about how much memory a request holds until it is answered. A produce's batches are left out, since
// they are charged as appends.
func heldBytes(request kmsg.Request, length, items int) int {
	switch request := request.(type) {
	case *kmsg.ProduceRequest:
		for _, topic := range request.Topics {
			for _, part := range topic.Partitions {
				length -= len(part.Records)
			}
		}
	case *kmsg.FetchRequest, *kmsg.JoinGroupRequest, *kmsg.SyncGroupRequest:
		// Thousands of these may wait at once, so all that they hold is counted as items, and nothing is guessed.
	default:
		length *= decodeFactor
	}
	return length + itemBytes*items
}

func sumOf[T any](list []T, inner func(*T) int) int {
	count := len(list)
	for i := range list {
		count += inner(&list[i])
	}
	return count
}

// countItems counts the elements of the lists that the door goes through.
func countItems(request kmsg.Request) int {
	switch r := request.(type) {
	case *kmsg.ProduceRequest:
		return sumOf(r.Topics, func(t *kmsg.ProduceRequestTopic) int { return len(t.Partitions) })
	case *kmsg.FetchRequest:
		return countFetchItems(r)
	case *kmsg.ListOffsetsRequest:
		return sumOf(r.Topics, func(t *kmsg.ListOffsetsRequestTopic) int { return len(t.Partitions) })
	case *kmsg.OffsetForLeaderEpochRequest:
		return sumOf(r.Topics, func(t *kmsg.OffsetForLeaderEpochRequestTopic) int { return len(t.Partitions) })
	case *kmsg.ElectLeadersRequest:
		return sumOf(r.Topics, func(t *kmsg.ElectLeadersRequestTopic) int { return len(t.Partitions) })
	case *kmsg.MetadataRequest:
		return len(r.Topics)
	case *kmsg.FindCoordinatorRequest:
		return len(r.CoordinatorKeys)
	case *kmsg.CreateTopicsRequest:
		return sumOf(r.Topics, func(t *kmsg.CreateTopicsRequestTopic) int { return len(t.Configs) + len(t.ReplicaAssignment) })
	case *kmsg.CreatePartitionsRequest:
		return sumOf(r.Topics, func(t *kmsg.CreatePartitionsRequestTopic) int { return len(t.Assignment) })
	case *kmsg.DescribeLogDirsRequest:
		return sumOf(r.Topics, func(t *kmsg.DescribeLogDirsRequestTopic) int { return len(t.Partitions) })
	case *kmsg.AlterConfigsRequest:
		return sumOf(r.Resources, func(t *kmsg.AlterConfigsRequestResource) int { return len(t.Configs) })
	case *kmsg.IncrementalAlterConfigsRequest:
		return sumOf(r.Resources, func(t *kmsg.IncrementalAlterConfigsRequestResource) int { return len(t.Configs) })
	case *kmsg.DeleteTopicsRequest:
		return len(r.Topics) + len(r.TopicNames)
	case *kmsg.DeleteRecordsRequest:
		return sumOf(r.Topics, func(t *kmsg.DeleteRecordsRequestTopic) int { return len(t.Partitions) })
	case *kmsg.DescribeConfigsRequest:
		const settings = 7 // Each resource is answered with about this many.
		return sumOf(r.Resources, func(t *kmsg.DescribeConfigsRequestResource) int { return max(len(t.ConfigNames), settings) })
	}
	return countGroupItems(request) + countUserItems(request)
}

func countUserItems(request kmsg.Request) int {
	switch r := request.(type) {
	case *kmsg.CreateACLsRequest:
		return len(r.Creations)
	case *kmsg.DeleteACLsRequest:
		return len(r.Filters)
	case *kmsg.DescribeClientQuotasRequest:
		return len(r.Components)
	case *kmsg.AlterClientQuotasRequest:
		return sumOf(r.Entries, func(e *kmsg.AlterClientQuotasRequestEntry) int { return len(e.Entity) + len(e.Ops) })
	case *kmsg.DescribeUserSCRAMCredentialsRequest:
		return len(r.Users)
	case *kmsg.AlterUserSCRAMCredentialsRequest:
		return len(r.Deletions) + len(r.Upsertions)
	}
	return 0
}

func countFetchItems(r *kmsg.FetchRequest) int {
	count := r.UnknownTags.Len() + r.ReplicaState.UnknownTags.Len()
	count += sumOf(r.Topics, func(t *kmsg.FetchRequestTopic) int {
		return t.UnknownTags.Len() + sumOf(t.Partitions, func(p *kmsg.FetchRequestTopicPartition) int { return p.UnknownTags.Len() })
	})
	count += sumOf(r.ForgottenTopics, func(t *kmsg.FetchRequestForgottenTopic) int { return t.UnknownTags.Len() })
	return count
}

func countGroupItems(request kmsg.Request) int {
	switch r := request.(type) {
	case *kmsg.JoinGroupRequest:
		return r.UnknownTags.Len() + sumOf(r.Protocols, func(p *kmsg.JoinGroupRequestProtocol) int { return p.UnknownTags.Len() })
	case *kmsg.SyncGroupRequest:
		return r.UnknownTags.Len() +
			sumOf(r.GroupAssignment, func(a *kmsg.SyncGroupRequestGroupAssignment) int { return a.UnknownTags.Len() })
	case *kmsg.LeaveGroupRequest:
		return len(r.Members)
	case *kmsg.DescribeGroupsRequest:
		return len(r.Groups)
	case *kmsg.ConsumerGroupHeartbeatRequest:
		return countHeartbeatItems(r)
	case *kmsg.ConsumerGroupDescribeRequest:
		return len(r.Groups)
	case *kmsg.DeleteGroupsRequest:
		return len(r.Groups)
	case *kmsg.ListGroupsRequest:
		return len(r.StatesFilter) + len(r.TypesFilter)
	case *kmsg.OffsetCommitRequest:
		return sumOf(r.Topics, func(t *kmsg.OffsetCommitRequestTopic) int { return len(t.Partitions) })
	case *kmsg.OffsetDeleteRequest:
		return sumOf(r.Topics, func(t *kmsg.OffsetDeleteRequestTopic) int { return len(t.Partitions) })
	case *kmsg.OffsetFetchRequest:
		inGroups := sumOf(r.Groups, func(g *kmsg.OffsetFetchRequestGroup) int {
			return sumOf(g.Topics, func(t *kmsg.OffsetFetchRequestGroupTopic) int { return len(t.Partitions) })
		})
		return inGroups + sumOf(r.Topics, func(t *kmsg.OffsetFetchRequestTopic) int { return len(t.Partitions) })
	}
	return countTxnItems(request)
}

// GroupResponseBytes is about the size of a coordinator's response, where that can be far more than its request's.
func GroupResponseBytes(response kmsg.Response) (bytes int) {
	switch r := response.(type) {
	case *kmsg.JoinGroupResponse:
		for _, member := range r.Members {
			bytes += itemBytes + len(member.ProtocolMetadata) + len(Text(member.InstanceID))
		}
	case *kmsg.SyncGroupResponse:
		bytes = len(r.MemberAssignment)
	case *HeartbeatAnswer:
		for i := 0; r.Assignment != nil && i < len(r.Assignment.Topics); i++ {
			bytes += itemBytes + 8*len(r.Assignment.Topics[i].Partitions)
		}
	case *kmsg.ConsumerGroupDescribeResponse:
		for _, group := range r.Groups {
			for _, m := range group.Members {
				bytes += itemBytes*(1+len(m.SubscribedTopics)) + len(m.ClientID)
				for _, topic := range slices.Concat(m.Assignment.TopicPartitions, m.TargetAssignment.TopicPartitions) {
					bytes += itemBytes + 8*len(topic.Partitions)
				}
			}
		}
	case *kmsg.ListGroupsResponse:
		for _, group := range r.Groups {
			bytes += itemBytes + len(group.Group) + len(group.ProtocolType)
		}
	case *kmsg.DescribeGroupsResponse:
		for _, group := range r.Groups {
			for _, m := range group.Members {
				bytes += itemBytes + len(m.ProtocolMetadata) + len(m.MemberAssignment) + len(m.ClientID) + len(Text(m.InstanceID))
			}
		}
	}
	return bytes
}
