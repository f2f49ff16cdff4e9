package timeline_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/sim/chance"
	"tideline/internal/sim/timeline"
)

func TestOrderIsByTimeAndThenByScheduling(t *testing.T) {
	var line timeline.Timeline
	var kept [][2]int
	random := chance.New(1, "test", 0)
	for serial := range 1000 {
		line.At(time.Duration(random.Below(50)), func() { kept = append(kept, [2]int{int(line.Now()), serial}) })
	}
	for line.Step() {
	}
	if len(kept) != 1000 || !slices.IsSortedFunc(kept, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) }) {
		t.Fatalf("the order was %v", kept)
	}
}

func TestAlarmRingsOnceAtItsLastSetting(t *testing.T) {
	var line timeline.Timeline
	var rang []time.Duration
	alarm := line.NewAlarm(func() { rang = append(rang, line.Now()) })
	for _, due := range []time.Duration{5, 2, 9, 7} {
		alarm.Set(due)
	}
	for line.Step() {
	}
	if !slices.Equal(rang, []time.Duration{7}) {
		t.Fatalf("it rang at %v", rang)
	}
}

func TestCoroutinePanicsInWhoeverResumedIt(t *testing.T) {
	var pool timeline.Coroutines
	defer pool.Close()
	var c *timeline.Coroutine
	c = pool.New(func() {
		c.Suspend()
		panic("trouble")
	})
	if c.Resume() {
		t.Fatal("it ended without suspending")
	}
	defer func() {
		if caught, ok := recover().(*timeline.Panic); !ok || caught.Value != "trouble" {
			t.Fatalf("caught %v", caught)
		}
	}()
	c.Resume()
}
