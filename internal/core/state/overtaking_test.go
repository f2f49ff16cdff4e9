package state

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestChangesOfUsersOvertakeOnlyThoseThatTheyUndo(t *testing.T) {
	change := func(aspect wire.Aspect, names ...string) *wire.UsersRequest {
		return &wire.UsersRequest{Aspect: aspect, Change: wire.ChangeUsers{Remove: names}}
	}
	on := func(aspect wire.Aspect, resources ...uint32) *wire.UsersRequest {
		request := change(aspect, "a")
		request.Resources = resources
		return request
	}
	for _, story := range []struct {
		late, later *wire.UsersRequest
		isOvertaken bool
	}{
		{change(wire.Grants, "a"), change(wire.Revocations, "a"), true},
		{change(wire.Grants, "a"), change(wire.Revocations), true},
		{change(wire.Grants, "a"), change(wire.AnyAspect, "a"), true},
		{change(wire.Passwords, "a"), change(wire.Passwords, "a"), true},
		{change(wire.Grants, "a"), change(wire.Grants, "a"), false},
		{change(wire.Grants, "a"), change(wire.Passwords, "a"), false},
		{change(wire.Grants, "a"), change(wire.Revocations, "b"), false},
		{on(wire.Grants, 7), on(wire.Revocations, 8), false},
		{on(wire.Grants, 7, 8), on(wire.Revocations, 8, 9), true},
		{on(wire.Grants, 7), on(wire.Revocations), true},
		{on(wire.Revocations), on(wire.Grants, 7), true},
	} {
		tickets := NewPlanner(New(wire.Membership{}), 1, roomyLimits(), nil).Tickets()
		story.later.Ticket = *tickets.Issue(story.later, 2*time.Second).Ticket
		tickets.Use(story.later, &story.later.Ticket, 2*time.Second, 2*time.Second)
		tickets.Conclude(story.later, &story.later.Ticket, new(Decision))
		story.late.Ticket = *tickets.Issue(story.late, 3*time.Second).Ticket
		story.late.Ticket.Date(2*time.Second, wire.TicketID{})
		if got := tickets.Use(story.late, &story.late.Ticket, 3*time.Second, 3*time.Second); (got != nil) != story.isOvertaken {
			t.Errorf("%+v, after %+v, got %+v", story.late, story.later, got)
		}
	}
}
