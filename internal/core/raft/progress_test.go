package raft

import (
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

// The window once lost count of the frames that left the cache, and so let the whole log through to a silent follower.
func TestWindowHoldsAfterItsFramesLeaveTheCache(t *testing.T) {
	c := &cluster{t: t, quiet: true}
	for _, words := range [][]string{{"cluster", "3"}, {"elect", "1"}, {"pause", "3"}} {
		c.command(words[0], words[1:])
		c.settle()
	}
	leader, silent := c.machines[0], c.machines[2]
	window := leader.config.WindowBytes
	for range 4 * window / wire.BlockBytes {
		leader.Propose(nil, 0)
		c.settle()
		leader.log.Evict(leader.log.Commit().End, 2*window)
	}
	sent := 0
	for _, envelope := range silent.inbox {
		if message, replicates := envelope.Body.(*wire.Replicate); replicates {
			sent += len(message.Frames) * wire.BlockBytes
		}
	}
	if sent != window {
		t.Fatalf("%d bytes were sent without an acknowledgement, and the window is %d", sent, window)
	}
}

func TestAFollowerIsStrainedOnlyWhileTheTailIsLate(t *testing.T) {
	c := &cluster{t: t}
	for _, step := range []struct {
		line     string
		strained bool
	}{
		{"cluster 3", false}, {"elect 1", false}, {"propose 1", false}, {"wait 200ms", false},
		{"lose Replicate", false}, {"propose 1", false}, {"wait 120ms", true}, {"lose", true}, {"wait 120ms", false},
	} {
		words := strings.Fields(step.line)
		c.command(words[0], words[1:])
		if c.settle(); c.machine("2").TailIsLate() != step.strained {
			t.Fatalf("after %q, strained is not %t", step.line, step.strained)
		}
	}
}
