package broker

import (
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// absent is the code for a topic or partition that a catalog does not show.
func absent(view *wire.TopicView) protocol.Code {
	if view.Denied {
		return protocol.TopicAuthorizationFailed
	}
	return protocol.UnknownTopicOrPartition
}

// coordinate passes on a request about groups, or as much of it as the user has a right to. These are the only
// requests that do not reach the replica through the user's session, so the session is asked about them.
func (c *Conversation) coordinate(x *exchange) {
	if c.screen(x, c.barred) {
		x.awaited++
		x.deadline, c.effects.ToCoordinator = Never, &x.Request
	}
}

func (c *Conversation) barred(group string) bool {
	return c.config.MayUseGroup != nil && !c.config.MayUseGroup(group)
}

// screen reports whether anything is left for the coordinator. If not, it has made the response a refusal.
func (c *Conversation) screen(x *exchange, barred func(group string) bool) bool {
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
	case *kmsg.OffsetCommitRequest: // Its partitions have been screened.
	case *kmsg.ListGroupsRequest:
		x.amend = func() {
			groups := &x.response.(*kmsg.ListGroupsResponse).Groups
			*groups = slices.DeleteFunc(*groups, func(group kmsg.ListGroupsResponseGroup) bool { return barred(group.Group) })
		}
	case *kmsg.DescribeGroupsRequest:
		x.amend = withhold(&request.Groups, barred, func(name string) {
			response, group := x.response.(*kmsg.DescribeGroupsResponse), kmsg.NewDescribeGroupsResponseGroup()
			group.Group, group.ErrorCode = name, refusal
			response.Groups = append(response.Groups, group)
		})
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
	asked := *groups
	*groups = slices.DeleteFunc(slices.Clone(asked), barred)
	return func() {
		for _, name := range asked {
			if barred(name) {
				refuse(name)
			}
		}
	}
}
