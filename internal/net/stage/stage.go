// Package stage adds up how long each stage of this process is busy. A stage that runs on one thread at a time and is
// busy for nearly all of each second is the bottleneck, however idle the machine looks.
//
// It is wall time, so it includes any wait for a core in the middle of the work. A stage times a whole round, never a
// single append:
//
//	var apply = stage.Named("apply")
//	...
//	defer apply.Since(stage.Now())
package stage

import (
	"sync"
	"sync/atomic"
	"time"
)

// Stage may be timed from several goroutines at once, and their times add up.
type Stage struct {
	busy atomic.Int64
	_    [56]byte // Stages run on different cores, so each has its own cache line.
}

var (
	stages  sync.Map // Of each name's *Stage.
	started = time.Now()
)

// Named returns the process's stage of this name.
func Named(name string) *Stage {
	found, ok := stages.Load(name)
	if !ok {
		found, _ = stages.LoadOrStore(name, new(Stage))
	}
	return found.(*Stage)
}

// Now reads the monotonic clock alone, which costs half of what time.Now does.
func Now() time.Duration { return time.Since(started) }

// Since counts the stage as busy from a time that Now gave, and returns how long that is.
func (s *Stage) Since(began time.Duration) time.Duration {
	took := Now() - began
	s.busy.Add(int64(took))
	return took
}

// Busy is how long each stage has been busy so far.
func Busy() map[string]time.Duration {
	all := make(map[string]time.Duration)
	for name, s := range stages.Range {
		all[name.(string)] = time.Duration(s.(*Stage).busy.Load())
	}
	return all
}
