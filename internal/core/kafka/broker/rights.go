package broker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// absent is the code for a topic or partition that a catalog does not show.
func absent(view *wire.TopicView) protocol.Code {
	if view.Denied {
		return protocol.TopicAuthorizationFailed
	}
	return protocol.UnknownTopicOrPartition
}

// groupDesk is the part of a conversation that serves requests about groups.
type groupDesk struct {
	*Conn
	subscriber subscriber
}

// coordinate passes on a request about groups, or as much of it as the user has a right to. These are the only
// requests that do not reach the replica through the user's session, so they are judged here.
func (c *groupDesk) coordinate(x *exchange) {
	barred := c.barred
	if _, isListing := x.Body.(*kmsg.ListGroupsRequest); isListing { // To leave a group out is no denial.
		barred = func(group string) bool { return c.denies(c.config.Rights.Groups.CoverGroup(group)) }
	}
	if c.screen(x, barred) {
		x.awaited++
		x.deadline, c.effects.ToCoordinator = Never, &x.Request
	}
}

// denies is !hasRight. The right may be too new for this node, and clients take a denial as final, so then it hangs up first.
func (c *Conn) denies(hasRight bool) bool {
	if !hasRight && c.config.MayDeny != nil && !c.config.MayDeny() {
		c.hangUp(fmt.Errorf("%w: %s", ErrUnavailable, access.Unsure.Detail))
	}
	return !hasRight
}

func (c *Conn) barred(group string) bool {
	isBarred := c.denies(c.config.Rights.Groups.CoverGroup(group))
	if isBarred && c.config.DeniedGroup != nil && c.config.MayDeny() {
		c.config.DeniedGroup(group)
	}
	return isBarred
}

func (c *Conn) hidden(topic string) bool {
	return !c.config.Rights.SeesTopic(topic)
}

// censorMembers leaves out the subscription and assignment of each member that has a topic which the user may not see.
// A user who may see the whole log is also shown those that cannot be read as a consumer's.
func (c *groupDesk) censorMembers(groups []kmsg.DescribeGroupsResponseGroup) {
	if !c.hidden(wire.WholeLogTopic) {
		return
	}
	for _, group := range groups {
		for i := range group.Members {
			member := &group.Members[i]
			if c.namesHiddenTopic(member.ProtocolMetadata, false) || c.namesHiddenTopic(member.MemberAssignment, true) {
				member.ProtocolMetadata, member.MemberAssignment = []byte{}, []byte{}
			}
		}
	}
}

// namesHiddenTopic reads the topics with which a subscription or an assignment begins. The latter gives each one's partitions.
func (c *groupDesk) namesHiddenTopic(encoded []byte, withPartitions bool) bool {
	reader := kbin.Reader{Src: encoded}
	reader.Int16() // The version.
	for count := reader.ArrayLen(); count > 0 && reader.Ok(); count-- {
		if c.hidden(reader.UnsafeString()) {
			return true
		}
		if withPartitions {
			reader.Span(4 * max(int(reader.ArrayLen()), 0))
		}
	}
	return len(encoded) > 0 && !reader.Ok()
}

// screen reports whether anything is left for the coordinator. If not, it has made the response a refusal.
func (c *groupDesk) screen(x *exchange, barred func(group string) bool) bool {
	const refusal = protocol.GroupAuthorizationFailed
	switch request := x.Body.(type) {
	case *kmsg.JoinGroupRequest:
		x.response.(*kmsg.JoinGroupResponse).ErrorCode = refusal
		return !barred(request.Group)
	case *kmsg.SyncGroupRequest:
		x.response.(*kmsg.SyncGroupResponse).ErrorCode = refusal
		return !barred(request.Group)
	case *kmsg.HeartbeatRequest:
		x.response.(*kmsg.HeartbeatResponse).ErrorCode = refusal
		return !barred(request.Group)
	case *kmsg.LeaveGroupRequest:
		x.response.(*kmsg.LeaveGroupResponse).ErrorCode = refusal
		return !barred(request.Group)
	case *kmsg.OffsetDeleteRequest:
		x.response.(*kmsg.OffsetDeleteResponse).ErrorCode = refusal
		return !barred(request.Group)
	case *kmsg.OffsetCommitRequest, *kmsg.TxnOffsetCommitRequest: // Its partitions have been screened.
	case *protocol.ResolvedHeartbeat: // So has this.
	case *kmsg.ConsumerGroupDescribeRequest:
		addRefusals := withhold(&request.Groups, barred, func(name string) {
			response, group := x.response.(*kmsg.ConsumerGroupDescribeResponse), kmsg.NewConsumerGroupDescribeResponseGroup()
			group.Group, group.ErrorCode = name, refusal
			response.Groups = append(response.Groups, group)
		})
		x.amend = func() {
			groups := x.response.(*kmsg.ConsumerGroupDescribeResponse).Groups
			c.censorConsumers(groups)
			for i := 0; request.IncludeAuthorizedOperations && i < len(groups); i++ {
				groups[i].AuthorizedOperations = groupOperations(c.config.Rights, groups[i].Group)
			}
			addRefusals()
		}
	case *kmsg.ListGroupsRequest:
		x.amend = func() {
			groups := &x.response.(*kmsg.ListGroupsResponse).Groups
			*groups = slices.DeleteFunc(*groups, func(group kmsg.ListGroupsResponseGroup) bool { return barred(group.Group) })
		}
	case *kmsg.DescribeGroupsRequest:
		addRefusals := withhold(&request.Groups, barred, func(name string) {
			response, group := x.response.(*kmsg.DescribeGroupsResponse), kmsg.NewDescribeGroupsResponseGroup()
			group.Group, group.ErrorCode = name, refusal
			response.Groups = append(response.Groups, group)
		})
		x.amend = func() {
			groups := x.response.(*kmsg.DescribeGroupsResponse).Groups
			c.censorMembers(groups)
			for i := range groups {
				if request.IncludeAuthorizedOperations {
					groups[i].AuthorizedOperations = groupOperations(c.config.Rights, groups[i].Group)
				}
			}
			addRefusals()
		}
	case *kmsg.DeleteGroupsRequest:
		x.amend = withhold(&request.Groups, barred, func(name string) {
			response := x.response.(*kmsg.DeleteGroupsResponse)
			response.Groups = append(response.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: refusal})
		})
	default:
		c.hangUp(errors.New("no rule says who may send a " + kmsg.NameForKey(x.Body.Key())))
		return false
	}
	return true
}

// withhold takes the barred groups out of a request, and returns what will add their refusals to its response.
func withhold(groups *[]string, barred func(string) bool, refuse func(name string)) (amend func()) {
	var allowed, withheld []string
	for _, name := range *groups {
		if barred(name) {
			withheld = append(withheld, name)
		} else {
			allowed = append(allowed, name)
		}
	}
	*groups = allowed
	return func() {
		for _, name := range withheld {
			refuse(name)
		}
	}
}
