package state

import (
	"testing"

	"tideline/internal/check/knownbug"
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
		l.requireOffset("s", max(offset, 1))
	}
}

func TestARewindPastAStreamsDeletionIsReadBackAsItWasSent(t *testing.T) {
	bug, l := knownbug.Expect(t, "t-go-6"), newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, appendTo("s", "writer", 1, wire.Record{}))
	l.commit()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteStream, Name: "s", Before: 1})
	l.expect(wire.OK, appendTo("s", "writer", 2, wire.Record{}))
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "s"}))
	l.commit()
	if got := l.state.CommittedOffsets("g")[0].Offset; got != 0 {
		bug.Errorf("0 was read back as %d", got)
	}
}

func TestATopicsDeletionStopsNoStreamThatWasNotItsPartition(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("o", 2)
	l.deleteTopic("o")
	l.expect(wire.OK, appendTo("o#2", "neighbour", 1, wire.Record{}))
	l.expect(wire.NoTopic, appendTo("o#1", "producer", 1, wire.Record{}))
}
