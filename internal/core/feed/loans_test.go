package feed_test

import (
	"testing"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// lateStage is a fan-out stage that takes its orders, and is heard by the replica, only when the test says so.
type lateStage struct {
	*rig
	stage *fanout.Stage
}

func newLateStage(t *testing.T) lateStage {
	config := replica.Config{Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(), DrivesFanout: true}
	return lateStage{newRigWith(t, config), replica.NewFanout(config)}
}

// serve returns the report, which it keeps from the replica.
func (s lateStage) serve() *fanout.Report {
	for _, orders := range s.orders {
		s.stage.Step(s.now, orders)
	}
	s.orders = nil
	effects := s.stage.Flush(s.now)
	for _, sent := range effects.Messages {
		c := s.clients[sent.Connection-1]
		c.replies = append(c.replies, sent.Message)
	}
	return effects.Report
}

func TestAppendsAreAnsweredWhileTheStageStandsStill(t *testing.T) {
	s := newLateStage(t)
	reader := s.connect()
	reader.ask(&wire.ReadRequest{ID: 1, Streams: []string{"s"}, Until: wire.Forever, Credit: 1 << 20})
	s.appendTo("s", "other", "s")
	if len(reader.replies) > 0 {
		t.Fatalf("the replica itself sent %+v", reader.replies[0])
	}
	s.serve()
	if entries := reader.take(1)[0].(*wire.Entries); entries.From != 0 || entries.Next != 3 || entries.LentBatches() != 2 {
		t.Errorf("it was sent %+v", entries)
	}
}

func TestAReadUnderACancelledReadsIDWaitsUntilTheStageHasDoneWithThat(t *testing.T) {
	s := newLateStage(t)
	reader := s.connect()
	reader.ask(&wire.ReadRequest{ID: 1, Streams: []string{"old"}, Until: wire.Forever, Credit: 1 << 20})
	s.appendTo("old", "new")
	reader.send(&wire.Cancel{ID: 1})
	reader.send(&wire.ReadRequest{ID: 1, Streams: []string{"new"}, Until: wire.Forever, Credit: 1 << 20})
	for range 10 {
		s.turn()
	}
	if len(reader.replies) > 0 {
		t.Fatalf("it was sent %+v, which the old read's entries could still follow", reader.replies[0])
	}
	s.inbox = append(s.inbox, replica.FromFanout{Report: s.serve()})
	if sent := reader.take(1)[0].(*wire.Entries).Lent(); len(sent) != 1 || sent[0].Stream != "new" {
		t.Errorf("it was sent %+v", sent)
	}
}

func TestAnIDIsFreeOnceItsReadHasEndedThoughTheReplicaHasNotHeard(t *testing.T) {
	s := newLateStage(t)
	reader := s.connect()
	reader.ask(&wire.ReadRequest{ID: 1, Until: 1, Credit: 1 << 20})
	s.appendTo("s")
	report := s.serve()
	if !reader.take(1)[0].(*wire.Entries).Done() {
		t.Fatal("the stage did not end the read")
	}
	reader.send(&wire.ReadRequest{ID: 1, Credit: 1 << 20})
	s.turn()
	s.inbox = append(s.inbox, replica.FromFanout{Report: report})
	if entries, ok := reader.take(1)[0].(*wire.Entries); !ok || entries.Next != 1 {
		t.Errorf("the second read got %+v", entries)
	}
}
