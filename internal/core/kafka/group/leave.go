package group

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

// A member is told that it has left only once the log has that. Otherwise the next coordinator would bring it back: its
// partitions would have no consumer until its session timed out, and its group could not be deleted.

// departure is a LeaveGroup request that waits for the log.
type departure struct {
	call     Call
	response *kmsg.LeaveGroupResponse
}

// departures are a group's waiting LeaveGroup requests. Each write holds the whole roster, so only one is in flight, and
// the members that leave meanwhile share the next.
type departures struct{ saving, next []departure }

func (c *Coordinator) leave(call Call, request *kmsg.LeaveGroupRequest) {
	response := request.ResponseKind().(*kmsg.LeaveGroupResponse)
	response.ErrorCode = c.readiness(request.Group)
	if response.ErrorCode != protocol.None {
		call.Answer(response)
		return
	}
	// A small request costs less than the member that it removes, so even a user who is at its quota may leave.
	affordable := c.reserve(call.User, max(call.Bytes-memberBytes, 0))
	if !affordable {
		response.ErrorCode = protocol.CoordinatorNotAvailable
		call.Answer(response)
		return
	}
	g, missing := c.find(request.Group, protocol.UnknownMemberID)
	leavers := request.Members
	if request.Version < 3 {
		leavers = []kmsg.LeaveGroupRequestMember{{MemberID: request.MemberID}}
	}
	codes := slices.Repeat([]protocol.Code{missing}, len(leavers))
	if g != nil {
		codes = g.leave(leavers)
	}
	if request.Version < 3 {
		response.ErrorCode = codes[0]
	}
	for i, m := range request.Members {
		response.Members = append(response.Members, kmsg.LeaveGroupResponseMember{
			MemberID: m.MemberID, InstanceID: m.InstanceID, ErrorCode: codes[i],
		})
	}
	someLeft := slices.Contains(codes, protocol.None)
	if !someLeft || g.logged.encoded == nil { // The log cannot bring back a member of a group that has no roster there.
		call.Answer(response)
		return
	}
	g.departures.next = append(g.departures.next, departure{call, response})
	g.saveDepartures()
}

func (g *group) saveDepartures() {
	d := &g.departures
	if len(d.saving) > 0 || len(d.next) == 0 {
		return
	}
	d.saving = d.next
	d.next = nil
	g.saveLogged(g.answerDepartures)
}

func (g *group) answerDepartures(code protocol.Code) {
	for _, waiting := range g.departures.saving {
		waiting.response.ErrorCode = code
		waiting.call.Answer(waiting.response)
	}
	g.departures.saving = nil
	g.saveDepartures()
}

// leave removes members, and returns a code for each. It finds them as identify does, but through maps, since both the
// group and the request may have thousands.
func (g *group) leave(leavers []kmsg.LeaveGroupRequestMember) []protocol.Code {
	byID, byInstance := make(map[string]*member, len(g.members)), make(map[string]*member)
	for _, m := range g.members {
		byID[m.id] = m
		if m.instance != "" {
			byInstance[m.instance] = m
		}
	}
	codes, leaving := make([]protocol.Code, len(leavers)), make(map[*member]bool)
	for i, leaver := range leavers {
		m := byID[leaver.MemberID]
		if instance := protocol.Text(leaver.InstanceID); instance != "" {
			m = byInstance[instance]
		}
		switch {
		case m == nil || leaving[m]:
			codes[i] = protocol.UnknownMemberID
		case leaver.MemberID != "" && leaver.MemberID != m.id:
			codes[i] = protocol.FencedInstanceID
		default:
			leaving[m] = true
			g.logged.noteDeparture(m.id)
		}
	}
	g.dismiss(protocol.UnknownMemberID, func(m *member) bool { return leaving[m] })
	return codes
}
