package group

import (
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// protocolName is Kafka's.
func (g *group) protocolName() string {
	if g.isReconciled {
		return "consumer"
	}
	return "classic"
}

// filter passes what a list has, in any case, or everything if that is empty.
func filter(wanted []string) (passes func(string) bool) {
	set := make(map[string]bool, len(wanted))
	for _, value := range wanted {
		set[strings.ToLower(value)] = true
	}
	return func(value string) bool { return len(set) == 0 || set[strings.ToLower(value)] }
}

func (c *Coordinator) describe(call Call, request *kmsg.DescribeGroupsRequest) {
	response := request.ResponseKind().(*kmsg.DescribeGroupsResponse)
	described := make(map[string]bool) // Or a small request could ask for one large group without end.
	for _, name := range request.Groups {
		if described[name] {
			continue
		}
		described[name] = true
		answer := kmsg.NewDescribeGroupsResponseGroup()
		g, code := c.find(name, protocol.None)
		answer.Group, answer.ErrorCode, answer.State = name, code, "Dead"
		if g != nil {
			answer.State, answer.ProtocolType, answer.Protocol = g.phase.String(), g.kind, g.strategy
			for _, m := range g.members {
				subscription, _ := m.subscription(g.strategy)
				answer.Members = append(answer.Members, kmsg.DescribeGroupsResponseGroupMember{
					MemberID: m.id, InstanceID: protocol.Nullable(m.instance), ClientID: m.client, ClientHost: m.host,
					ProtocolMetadata: subscription, MemberAssignment: m.holding(),
				})
			}
		}
		response.Groups = append(response.Groups, answer)
	}
	call.Answer(response)
}

// listOnceCurrent first confirms the deal. A listing is sent to every broker that is up, and the client adds up the answers. So it
// would silently lack the groups of a shard whose new coordinator had not yet heard of it.
func (c *Coordinator) listOnceCurrent(call Call) {
	c.consult(&wire.CatalogRequest{Linearizable: true}, func(catalog *wire.Catalog) {
		if catalog == nil {
			call.Answer(&kmsg.ListGroupsResponse{Version: call.Body.GetVersion(), ErrorCode: protocol.CoordinatorLoadInProgress})
		} else if c.follow(catalog); !c.mustWait(call) {
			c.serve(call)
		}
	})
}

func (c *Coordinator) list(call Call, request *kmsg.ListGroupsRequest) {
	response := request.ResponseKind().(*kmsg.ListGroupsResponse)
	if c.leader == 0 || c.missing() != 0 || c.leader == c.node && c.dealer.hasOrphans {
		response.ErrorCode = protocol.CoordinatorLoadInProgress
		call.Answer(response)
		return
	}
	passesState, passesType := filter(request.StatesFilter), filter(request.TypesFilter)
	for _, g := range c.sorted() {
		if state := g.state(); passesState(state) && passesType(g.protocolName()) {
			response.Groups = append(response.Groups, kmsg.ListGroupsResponseGroup{
				Group: g.name, ProtocolType: g.kind, GroupState: state, GroupType: g.protocolName(),
			})
		}
	}
	call.Answer(response)
}

func (c *Coordinator) deleteGroups(call Call, request *kmsg.DeleteGroupsRequest) {
	response := request.ResponseKind().(*kmsg.DeleteGroupsResponse)
	names := slices.Compact(slices.Sorted(slices.Values(request.Groups))) // Each name is a write.
	response.Groups = make([]kmsg.DeleteGroupsResponseGroup, len(names))
	left := len(names)
	if left == 0 {
		call.Answer(response)
	}
	for i, name := range names {
		finish := func(code protocol.Code) {
			response.Groups[i].Group, response.Groups[i].ErrorCode = name, code
			if left--; left == 0 {
				call.Answer(response)
			}
		}
		switch g, code := c.find(name, protocol.GroupIDNotFound); {
		case g == nil:
			finish(code)
		case g.phase != empty || len(g.departures.next) > 0: // A departure that was written later would revive the group.
			finish(protocol.NonEmptyGroup)
		default:
			g.delete(call.Origin, finish)
		}
	}
}
