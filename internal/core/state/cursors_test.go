package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/removals"
	"tideline/internal/core/wire"
)

func TestClaimsSettleOnEvenSharesAfterWorkersComeAndGo(t *testing.T) {
	const lease = time.Second
	for _, shards := range []int{1, 2, 7, wire.MaxShards} {
		p, now := NewPlanner(New(wire.Membership{}), 1, PlanLimits{}, new(notice.Board)), time.Duration(0)
		for _, workers := range []int{1, 3, 70, 5, 2, 1} {
			changed := false
			for range 12 {
				now, changed = now+lease/4, false
				for worker := range workers {
					claim := wire.Cursor{Name: "g", Shards: uint8(shards), Worker: fmt.Sprint(worker), Lease: lease}
					changed = p.Decide(&wire.CursorRequest{Action: wire.ClaimShards, Cursor: claim}, now, true).Command != nil || changed
				}
			}
			held := map[string]int{}
			for _, name := range wire.ShardCursors("g", shards) {
				held[p.cursors.LiveHolder(p.cursors.Cursor(name), "", now)]++
			}
			counts := slices.Collect(maps.Values(held))
			if changed || held[""] > 0 || len(held) != min(workers, shards) || slices.Max(counts) > slices.Min(counts)+1 {
				t.Errorf("%d workers hold %d shards as %v, and are still changing that: %v", workers, shards, held, changed)
			}
		}
	}
}

func TestCursorsCountTowardTheQuotaOfOffsets(t *testing.T) {
	s := New(wire.Membership{})
	p := NewPlanner(s, 1, PlanLimits{Quotas: quota.Quotas{Default: quota.Quota{Offsets: 1}}}, new(notice.Board))
	for i, step := range []struct {
		action wire.CursorAction
		cursor wire.Cursor
		want   wire.Code
	}{
		{wire.SetCursor, wire.Cursor{Name: "a"}, wire.OK},
		{wire.SetCursor, wire.Cursor{Name: "b"}, wire.OverQuota},
		{wire.SetCursor, wire.Cursor{Name: "a", Generation: 1}, wire.OK},
		{wire.DeleteCursor, wire.Cursor{Name: "a", Generation: 1}, wire.CursorChanged},
		{wire.DeleteCursor, wire.Cursor{Name: "a", Generation: 2}, wire.OK},
		{wire.ClaimShards, wire.Cursor{Name: "g", Shards: 2, Worker: "w", Lease: time.Second}, wire.OverQuota},
		{wire.SetCursor, wire.Cursor{Name: "b"}, wire.OK},
	} {
		decision := p.Decide(&wire.CursorRequest{Action: step.action, Cursor: step.cursor, Owner: "u"}, 0, true)
		if decision.Result.Code != step.want {
			t.Fatalf("step %d got %+v", i, decision.Result)
		}
		if command, changes := decision.Command.(*wire.ChangeCursors); changes {
			s.applyHousekeeping(nil, command)
			p.Settle(command)
		}
	}
}

func TestOneAppendBindsAGroupsShardsToTheSameStreams(t *testing.T) {
	p := NewPlanner(New(wire.Membership{}), 1, PlanLimits{}, new(notice.Board))
	for _, group := range []string{"g", "h"} {
		p.Decide(&wire.CursorRequest{Action: wire.ClaimShards, Cursor: wire.Cursor{Name: group, Shards: 2, Worker: "w", Lease: time.Second}}, 0, true)
	}
	move := func(name string, selection wire.Selection) wire.Move {
		return wire.Move{Cursor: name, Generation: p.cursors.Cursor(name).Generation, Selection: selection}
	}
	for second, isRefused := range map[wire.Move]bool{
		move("g#1", 2): true, move("g#1", 1): false, move("g#1", 0): true, move("g#1", wire.AnySelection): false, move("h#1", 2): false,
	} {
		if refusal := p.cursors.CheckMoves([]wire.Move{move("g#0", 1), second}); (refusal != nil) != isRefused {
			t.Errorf("%+v got %v", second, refusal)
		}
	}
}

func TestARestartedNodeKnowsThatARepeatedErasureTookNothing(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	var scattered wire.OffsetRanges
	for i := range wire.Offset(2 * wire.MaxErasedRanges) {
		if l.expect(wire.OK, appendTo("s", "writer", wire.Sequence(i+1), wire.Record{})); i%2 == 0 {
			scattered = append(scattered, wire.OffsetRange{From: i, Until: i + 1})
		}
	}
	l.expect(wire.OK, &wire.CursorRequest{Action: wire.SetCursor, Cursor: wire.Cursor{Name: "older"}})
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: scattered})
	l.commit()
	since := l.state.LogID.End
	for offset, isNew := range []bool{false, true} {
		one := wire.OffsetRange{From: wire.Offset(offset), Until: wire.Offset(offset + 1)}
		l.expect(wire.OK, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{one}})
		l.commit()
		l.state.Removals = removals.History{Lasting: l.state.Removals.Lasting} // As after a restart.
		l.state.link()
		if l.state.Removals.MayBeSince(&wire.Removal{Stream: "s", Cause: wire.CauseErased, Offsets: one}, since) != isNew {
			t.Errorf("the erasure of offset %d counts as new: %v", offset, !isNew)
		}
	}
}

func TestALogHasAnOutsetBeforeItsFirstErasure(t *testing.T) {
	p := NewPlanner(New(wire.Membership{}), 1, PlanLimits{}, new(notice.Board))
	if FirstOutset(p) != nil {
		t.Error("a log with no removals has one")
	}
	p.Topic(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", DryRun: true}, true)
	if FirstOutset(p) == nil {
		t.Error("it has none, though an erasure has asked what to wait for")
	}
}

func TestCursorsThatAnEarlierReleaseLeftAtZeroGetASince(t *testing.T) {
	s := New(wire.Membership{})
	const count = 5 * wire.MaxShards
	for i := range count {
		s.applyHousekeeping(nil, &wire.ChangeCursors{Cursors: []wire.Cursor{{Name: fmt.Sprint(i), Generation: 7, Position: wire.Index(i % 2)}}})
	}
	p := NewPlanner(s, 1, PlanLimits{}, new(notice.Board))
	for command := p.cursors.DateOld(); command != nil; command = p.cursors.DateOld() {
		s.applyHousekeeping(nil, command.(*wire.ChangeCursors))
	}
	for i := range count {
		if got := s.Cursors.Get(fmt.Sprint(i)); got.Generation != 7 || got.Position != wire.Index(i%2) || (got.Since != 0) != (i%2 == 0) {
			t.Fatalf("a cursor became %+v", got)
		}
	}
}
