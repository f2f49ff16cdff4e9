package state

import (
	"cmp"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// drawnTerm is a first term such as a new log has. See wire.History.MayBeUpgraded.
const drawnTerm = 1 << 20

// leader is a planner and its state, for tests that tell a story. What it decides waits until commit is called.
type leader struct {
	t       testing.TB
	state   *State
	planner *Planner
	date    int64

	commands []wire.Command
	entries  int
}

func roomyLimits() PlanLimits {
	return PlanLimits{IndexFanout: 128, LoosePointers: 1 << 20, IssuedClients: 1 << 20, ClientIdleMillis: 1 << 40}
}

func newLeader(t testing.TB, s *State, limits PlanLimits) *leader {
	return &leader{t: t, state: s, planner: NewPlanner(s, 1, limits, new(notice.Board)), date: s.clock.Date}
}

// decide returns what the client would be told. A retry must be of something that is committed.
func (l *leader) decide(write wire.Write) wire.Result {
	var decision Decision
	switch request := write.(type) {
	case *wire.AppendRequest:
		if refusal := request.Check(); refusal != nil {
			return *refusal
		}
		decision = l.planner.Append(request, true)
		if decision.Retry {
			return l.state.AnswerRetry(&request.Append)
		}
	case *wire.ClientRequest:
		decision = l.planner.Decide(request, 0, true)
	case *wire.TopicRequest:
		decision = l.planner.Topic(request, true)
	case *wire.TxnRequest:
		decision = l.planner.Decide(request, 0, true)
	case *wire.CursorRequest:
		decision = l.planner.Decide(request, 0, true)
	case *wire.GroupRequest:
		request.Term = 1
		decision = l.planner.Group(request, true)
	}
	if decision.Command != nil {
		l.commands = append(l.commands, decision.Command)
		l.entries += decision.Entries
	}
	return decision.Result
}

func (l *leader) expect(want wire.Code, write wire.Write) wire.Result {
	l.t.Helper()
	result := l.decide(write)
	if result.Code != want {
		l.t.Fatalf("got %v (%s), want %v, for %.300v", result.Code, result.Detail, want, write)
	}
	return result
}

func (l *leader) commit() wire.Frame {
	term := cmp.Or(l.state.LogID.Term, drawnTerm)
	header := wire.FrameHeader{Term: term, After: l.state.LogID, FirstIndex: l.state.Entries(), Entries: l.entries, Time: l.date}
	frame := wire.SealFrame(header, l.commands)
	l.state.Apply(frame, func(string) {})
	for _, command := range l.commands {
		l.planner.Settle(command)
	}
	l.commands, l.entries = nil, 0
	return frame
}

func appendTo(stream, client string, sequence wire.Sequence, record wire.Record) *wire.AppendRequest {
	batches := []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(record)}}
	return &wire.AppendRequest{Append: wire.Append{Client: client, Sequence: sequence, Batches: batches}}
}

func produceTo(stream, owner string, mark wire.Producer, record wire.Record) *wire.AppendRequest {
	request := appendTo(stream, "", 0, record)
	request.ToTopic, request.Owner = true, owner
	request.Batches[0].Batch.Mark(mark)
	return request
}

// reloaded is the state as a replica has it after a restart.
func reloaded(t testing.TB, s *State) *State {
	t.Helper()
	again, err := Decode(s.Freeze().Encode())
	if err != nil {
		t.Fatal(err)
	}
	return again
}
