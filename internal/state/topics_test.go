package state

import (
	"strconv"
	"testing"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

func TestAllPartitionsTogetherAreBounded(t *testing.T) {
	planner := NewPlanner(New(wire.Membership{}), 1, PlanLimits{}, new(notice.Board))
	decide := func(action wire.TopicAction, name string, want wire.Code) {
		t.Helper()
		request := &wire.TopicRequest{Action: action, Name: name, Partitions: wire.MaxPartitions}
		if got := planner.Topic(request, true).Result; got.Code != want {
			t.Fatalf("%+v gave %+v", request, got)
		}
	}
	for number := range wire.MaxAllPartitions / wire.MaxPartitions {
		decide(wire.CreateTopic, strconv.Itoa(number), wire.OK)
	}
	decide(wire.CreateTopic, "more", wire.Invalid)
	decide(wire.DeleteTopic, "0", wire.OK)
	decide(wire.CreateTopic, "more", wire.OK)
}
