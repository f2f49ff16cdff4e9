package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestARewindPastAStreamsDeletionIsKept(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("s", "writer", 1, wire.Record{}))
	l.commit()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: "s", Before: 1})
	l.expect(wire.OK, appendTo("s", "writer", 2, wire.Record{}))
	for _, offset := range []int64{0, 2, 0} {
		l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "s", Offset: offset}))
		l.requireOffset("s", offset)
	}
}

func TestARewindPastAStreamsDeletionIsReadBackAsItWasSent(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("s", "writer", 1, wire.Record{}))
	l.commit()
	for end := range wire.Offset(2) {
		l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: "s", Before: end + 1})
		l.expect(wire.OK, appendTo("s", "writer", wire.Sequence(end+2), wire.Record{}))
		l.requireOffset("s", wire.NoOffset)
		l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "s"}))
		l.requireOffset("s", 0)
		if view, _ := l.state.GroupAt(0); view.CommittedOffsets[0] != (wire.CommittedOffset{Topic: "s"}) {
			t.Errorf("0 is listed as %v", view.CommittedOffsets)
		}
		stored, loaded := l.state.Groups.Get("g").Whole(), new(wire.Group)
		if err := wire.Unmarshal(wire.Marshal(nil, &stored), loaded); err != nil || loaded.CommittedOffsets[0] != stored.CommittedOffsets[0] {
			t.Errorf("%v is loaded as %v: %v", stored, loaded, err)
		}
	}
}

func TestATopicsDeletionStopsNoStreamThatWasNotItsPartition(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("o", 2)
	l.deleteTopic("o")
	l.expect(wire.OK, appendTo("o#2", "neighbour", 1, wire.Record{}))
	l.expect(wire.NoTopic, appendTo("o#1", "producer", 1, wire.Record{}))
}

func TestAnAppendBringsBackNoOffsetOfAStreamThatAnEarlierReleaseDeleted(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("s", "writer", 1, wire.Record{}))
	l.expect(wire.OK, appendTo("s", "writer", 2, wire.Record{}))
	l.commit()
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "s", Offset: 1}))
	l.requireOffset("s", 1)
	l.commands = append(l.commands, &wire.Trim{Stream: "s", Before: 2, Deletes: true}) // As 0.1.0 logged it, with no Birth.
	l.restart()
	l.requireOffset("s", wire.NoOffset)
	l.expect(wire.Busy, appendTo("s", "writer", 3, wire.Record{}))
	l.commands, _ = l.planner.Cold().DropHiddenOffsets(1 << 20)
	l.expect(wire.OK, appendTo("s", "writer", 3, wire.Record{}))
	if l.commit(); len(l.state.CommittedOffsets("g")) > 0 {
		t.Errorf("the new stream has the offsets %v", l.state.CommittedOffsets("g"))
	}
}

func TestAGrowthBringsBackNoOffsetOfAPartitionThatAnEarlierReleaseDeleted(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("o", 2)
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "o"}, wire.CommittedOffset{Topic: "o", Partition: 1}))
	l.commit()
	l.commands = append(l.commands, &wire.SetTopic{Name: "o", Topic: wire.Topic{Partitions: 1, Starts: make([]wire.Offset, 2)}}) // As 0.1.0 left it.
	l.restart()
	l.expect(wire.Busy, &wire.TopicRequest{Action: wire.GrowTopic, Name: "o", Partitions: 2})
	l.commands, _ = l.planner.Cold().DropHiddenOffsets(1 << 20)
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.GrowTopic, Name: "o", Partitions: 2})
	if l.commit(); len(l.state.CommittedOffsets("g")) != 1 || l.state.CommittedOffsets("g")[0].Partition != 0 {
		t.Errorf("the group has the offsets %v", l.state.CommittedOffsets("g"))
	}
}
