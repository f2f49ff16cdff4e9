package upkeep

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestFetchesGetLongerOnlyWhileFramesComeLate(t *testing.T) {
	const retry, usual = 200 * time.Millisecond, 800 * time.Millisecond
	u := assemble(Config{}, Parts{})
	patience := &u.repairer.patience
	expect := func(after string, want time.Duration) {
		t.Helper()
		if got := patience.limit(retry); got != want {
			t.Fatalf("after %s a fetch has %v, not %v", after, got, want)
		}
	}
	frames := &wire.Fetched{From: 7, Frames: make([]wire.Frame, 1)}

	u.repairer.receiveFetched(2, frames)
	expect("a duplicate", usual)
	patience.gaveUp(2, 7)
	expect("silence", usual)
	u.repairer.receiveFetched(2, &wire.Fetched{From: 7})
	expect("a late refusal", usual)
	u.repairer.receiveFetched(2, frames)
	u.repairer.receiveFetched(2, frames)
	expect("late frames, and their duplicate", 2*usual)
	for range 10 {
		patience.gaveUp(2, 7)
		u.repairer.receiveFetched(2, frames)
	}
	expect("many more", 16*usual)
	patience.answered(4*usual, retry)
	expect("a slow answer", 16*usual)
	for range 10 {
		patience.answered(time.Millisecond, retry)
	}
	expect("quick answers", usual)
}
