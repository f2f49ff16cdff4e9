package state

import (
	"testing"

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
		{change(wire.Grants, "new"), change(wire.AnyAspect, "new"), false},
		{on(wire.Grants, 7), on(wire.Revocations, 8), false},
		{on(wire.Grants, 7, 8), on(wire.Revocations, 8, 9), true},
		{on(wire.Grants, 7), on(wire.Revocations), true},
		{on(wire.Revocations), on(wire.Grants, 7), true},
	} {
		log := New(wire.Membership{})
		log.Users.All = []*wire.User{{Name: "a"}, {Name: "b"}}
		overtaking := NewPlanner(log, 1, roomyLimits(), nil).Tickets().Overtaking()
		overtaking.Record(story.later, new(Decision), wire.LogID{}, true)
		story.late.Ticket.Origin = &wire.CallOrigin{Connection: 1}
		if got := overtaking.Check(story.late); (got != nil) != story.isOvertaken {
			t.Errorf("%+v, after %+v, got %+v", story.late, story.later, got)
		}
	}
}

func TestAnOutsidersChangeOfOffsetsUndoesNoLaterOneOfItsPartitions(t *testing.T) {
	commit := func(connection uint64, partitions ...uint32) *wire.GroupRequest {
		request := &wire.GroupRequest{Origin: wire.CallOrigin{Connection: connection}, ChangeGroup: wire.ChangeGroup{Name: "g", Delete: partitions == nil}}
		for _, partition := range partitions {
			request.CommittedOffsets = append(request.CommittedOffsets, wire.CommittedOffset{Topic: "t", Partition: partition})
		}
		return request
	}
	roster := &wire.GroupRequest{ChangeGroup: wire.ChangeGroup{Name: "g", Group: wire.Group{Roster: []byte("members")}}}
	for i, story := range []struct {
		late, later *wire.GroupRequest
		isOvertaken bool
	}{
		{commit(1, 0, 1), commit(3, 1), true}, {commit(1, 0), commit(3), true}, {commit(1), commit(3, 1), true}, {commit(1, 0), roster, true},
		{commit(1, 0), commit(3, 1), false}, {commit(1, 0), commit(1, 0), false}, {commit(0, 0), commit(3, 0), false},
	} {
		overtaking := NewPlanner(New(wire.Membership{}), 1, roomyLimits(), nil).Tickets().Overtaking()
		overtaking.Record(story.later, new(Decision), wire.LogID{}, true)
		if got := overtaking.Check(story.late); (got != nil) != story.isOvertaken {
			t.Errorf("story %d got %+v", i, got)
		}
	}
}
