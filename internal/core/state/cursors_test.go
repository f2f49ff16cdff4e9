package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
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
					changed = p.Cursors(&wire.CursorRequest{Action: wire.ClaimShards, Cursor: claim}, now, true).Command != nil || changed
				}
			}
			held := map[string]int{}
			for _, name := range wire.ShardCursors("g", shards) {
				held[p.liveHolder(p.cursor(name), "", now)]++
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
	p := NewPlanner(s, 1, PlanLimits{Quotas: Quotas{Default: Quota{Offsets: 1}}}, new(notice.Board))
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
		decision := p.Cursors(&wire.CursorRequest{Action: step.action, Cursor: step.cursor, Owner: "u"}, 0, true)
		if decision.Result.Code != step.want {
			t.Fatalf("step %d got %+v", i, decision.Result)
		}
		if command, changes := decision.Command.(*wire.ChangeCursors); changes {
			s.changeCursors(command)
			p.Settle(command)
		}
	}
}
