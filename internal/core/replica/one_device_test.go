package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// 1 and 2 save an entry. A snapshot of 2's device is put back, and the operator resumes with 2 and 3.
func TestAResumeLosesNothingThoughTheAnchorSharesItsDatasDevice(t *testing.T) {
	t.Parallel()
	loses := func(anchorIsApart bool) bool {
		s := newAnchoredSite(t, 1)
		second, third := s.Members[1], s.Members[2]
		image, anchor := s.disks[1].Image(), second.Anchor()
		s.Members = s.Members[:2]
		results, err := s.Write(lockstep.Append("", 0, "s", nil))
		if check(t, err); results[0].Code != wire.OK {
			t.Fatalf("the append got %+v", results[0])
		}
		if check(t, s.Wait(time.Second)); anchorIsApart {
			anchor = second.Anchor()
		}
		s.disks[1].RollBack(image)
		s.Members, s.Attended = nil, true
		for i, anchor := range []store.Anchor{anchor, third.Anchor()} {
			config := configFor(wire.NodeID(i + 2))
			config.Anchor, config.OneDevice = &anchor, !anchorIsApart
			check(t, s.Start(config, store.Devices{Disk: s.disks[i+1]}))
		}
		if check(t, s.Wait(10*time.Second)); s.Members[0].Status().Leader == 0 {
			return false
		}
		next, err := s.Write(lockstep.Append("", 0, "s", nil))
		check(t, err)
		return next[0].Code == wire.OK && next[0].Index == results[0].Index
	}
	if loses(true) {
		t.Fatal("the entry is lost even with an anchor apart")
	}
	if loses(false) {
		t.Errorf("an acknowledged entry's index was given to another")
	}
}
