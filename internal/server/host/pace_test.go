package host

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/peer"
)

func TestTheLoadIsHeavyOnlyWhileAppendsComeFast(t *testing.T) {
	request := new(wire.AppendRequest)
	request.AddBatch(wire.Address{Name: "s"}, wire.NewBatch(make([]wire.Record, 1000)...))
	events := []replica.Event{replica.FromDoor{Bundle: wire.BundleOf(1, request)}}
	var subject load
	var now time.Duration
	for _, spacing := range []time.Duration{time.Millisecond, 10 * time.Microsecond, time.Second, 100 * time.Microsecond} {
		for end := now + 3*loadWindow; now < end; {
			now += spacing
			subject.observe(now, events)
		}
		if subject.isHeavy != (spacing < heavySpacing) {
			t.Errorf("with an append every %v, that the load is heavy is %v", spacing, subject.isHeavy)
		}
	}
}

func TestPacedTurnsAreLeftToTheLoop(t *testing.T) {
	subject := &turns{bell: queue.NewBell(), turn: func() (peer.Unflushed, bool) {
		t.Error("the caller took a turn")
		return nil, false
	}}
	subject.paced.Store(true)
	if subject.attend(); len(subject.bell) == 0 {
		t.Error("a loop that has just stopped pacing would miss the event")
	}
}
