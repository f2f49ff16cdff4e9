package host

import (
	"time"

	"tideline/internal/core/replica"
)

// A turn costs some 50 µs however little it has to do, mostly in fetching the replica from whichever core ran the last one. So
// under load turns come at a steady pace, on one goroutine, and nobody pays to wake that. See journal/paced-turns.md.
const (
	// The load is heavy while appends come more often than this. With fewer, so few are in flight that each pause lowers their rate.
	heavySpacing = 25 * time.Microsecond
	loadWindow   = 10 * time.Millisecond
)

// load measures how fast this node's own clients append.
type load struct {
	isHeavy  bool
	appends  int
	windowAt time.Duration
}

func (l *load) observe(now time.Duration, events []replica.Event) {
	for _, event := range events {
		if door, isBundle := event.(replica.FromDoor); isBundle {
			l.appends += door.Bundle.Len()
		}
	}
	if elapsed := now - l.windowAt; elapsed >= loadWindow {
		*l = load{isHeavy: time.Duration(l.appends)*heavySpacing >= elapsed, windowAt: now}
	}
}
