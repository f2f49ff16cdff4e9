package state

import (
	"strconv"
	"testing"

	"tideline/internal/core/wire"
)

func TestAllPartitionsTogetherAreBounded(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	decide := func(action wire.TopicAction, name string, want wire.Code) {
		t.Helper()
		l.expect(want, &wire.TopicRequest{Action: action, Name: name, Partitions: wire.MaxPartitions})
	}
	for number := range wire.MaxAllPartitions / wire.MaxPartitions {
		decide(wire.CreateTopic, strconv.Itoa(number), wire.OK)
	}
	decide(wire.CreateTopic, "more", wire.Invalid)
	decide(wire.DeleteTopic, "0", wire.OK)
	l.commit()
	decide(wire.CreateTopic, "more", wire.OK)
}
