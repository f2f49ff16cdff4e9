package state

import (
	"bytes"
	"fmt"
	"testing"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/shelf"
	"tideline/internal/core/wire"
)

func (l *leader) deleteTopic(name string) {
	l.t.Helper()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteTopic, Name: name})
}

func TestATopicsOffsetsGoWithIt(t *testing.T) {
	c := withStagedOffset(t)
	c.createTopic("other", 1)
	c.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 3}, wire.CommittedOffset{Topic: "other", Offset: 7}))
	c.stageOffset("in", 10)
	c.restart()
	c.deleteTopic("in")
	c.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Partition: 1, Offset: 4})) // Its door saw the topic.
	c.step(wire.OK, wire.CommitTxn)
	if c.commit(); c.state.accounts.Total[quota.OffsetCount] != 1 {
		t.Errorf("%d offsets are charged", c.state.accounts.Total[quota.OffsetCount])
	}
	c.createTopic("in", 1)
	c.requireOffset("in", wire.NoOffset)
	c.requireOffset("other", 7)
}

func TestATopicsOffsetsLeaveTheShelfToo(t *testing.T) {
	limits := roomyLimits()
	limits.GenerationBytes, limits.IssuedClients = 1<<20, 0
	l := newLeader(t, New(wire.Membership{}), limits)
	shelve := func() {
		l.restart()
		l.state.clock.Age += limits.ClientIdleMillis
		l.commands = append(l.commands, l.planner.shelf.Shelve(1<<20))
	}
	l.createTopic("in", 1)
	l.createTopic("other", 1)
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 3}, wire.CommittedOffset{Topic: "other", Offset: 7}))
	shelve()
	l.deleteTopic("in")
	l.createTopic("in", 1)
	l.restart()
	l.requireOffset("in", wire.NoOffset)
	l.requireOffset("other", 7)

	l.planner.Cold().Load([]string{shelf.GroupPrefix + "g"})
	l.commands = append(l.commands, l.planner.Cold().Loads(1<<20))
	if l.requireOffset("in", wire.NoOffset); l.state.accounts.Total[quota.OffsetCount] != 1 {
		t.Errorf("%d offsets are charged", l.state.accounts.Total[quota.OffsetCount])
	}
	l.deleteTopic("other")
	l.createTopic("other", 1)
	l.requireOffset("other", wire.NoOffset)
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "in", Offset: 5}))
	shelve()
	l.requireOffset("in", 5)
}

func TestATransactionThatLostRecordsWithTheirTopicCanOnlyAbort(t *testing.T) {
	limits := roomyLimits()
	l := newLeader(t, New(wire.Membership{}), limits)
	l.createTopic("out", 2)
	c := l.initTxn("writer")
	c.stage(wire.OK, "out#1", 0, "of the deleted topic")
	l.deleteTopic("out")
	l.createTopic("out", 2)
	c.step(wire.NoTopic, wire.CommitTxn)
	if l.restart(); bytes.Contains(l.state.Freeze().Encode(), []byte("of the deleted topic")) {
		t.Error("a checkpoint still has the record")
	}
	c.step(wire.NoTopic, wire.CommitTxn)
	c.step(wire.OK, wire.AbortTxn)
	c.stage(wire.SequenceGap, "out#1", 0, "of the deleted topic") // A late copy.
	c.stage(wire.OK, "out#1", 1, "of its successor")
	c.step(wire.Busy, wire.CommitTxn)
	if l.commit(); !l.state.Txns.Get("writer").Publishing {
		t.Error("the next transaction has not been decided")
	}
}

// BenchmarkATopicsDeletion is beside groups and open transactions that have nothing to do with the topic.
func BenchmarkATopicsDeletion(b *testing.B) {
	l := newLeader(b, New(wire.Membership{}), roomyLimits())
	l.createTopic("other", 1)
	for i := range 10_000 {
		l.expect(wire.OK, commitAs("", fmt.Sprint("group-", i), wire.CommittedOffset{Topic: "other"}))
	}
	for i := range 1000 {
		l.initTxn(fmt.Sprint("writer-", i)).stage(wire.OK, "other", 0, "record")
	}
	l.commit()
	for b.Loop() {
		l.createTopic("brief", 1)
		l.deleteTopic("brief")
		l.commit()
	}
}

func TestAWriterDoesNotBringBackADeletedTopic(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.createTopic("orders", 4)
	l.expect(wire.OK, appendTo("orders", "writer", 1, wire.Record{}))
	l.commit()
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "orders"})
	l.commit()
	l.decide(appendTo("orders", "writer", 2, wire.Record{}))
	l.commit()
	if result := l.decide(&wire.TopicRequest{Action: wire.CreateTopic, Name: "orders", Partitions: 4}); result.Code != wire.OK {
		t.Errorf("after its writer's next append, to create the deleted topic got %v", result.Code)
	}
}
