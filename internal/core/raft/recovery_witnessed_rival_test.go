package raft

import (
	"slices"
	"testing"
	"time"
)

// A relay alone knows that a frame is committed. 2 has that frame, and is cut off. 1 sealed it, and is reverted with its memory.
func TestAWitnessKeepsARivalOutWhileTheHolderIsCutOff(t *testing.T) {
	isReplaced := func(sealsRival bool) bool {
		c := &cluster{t: t}
		revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
		at := len(c.committed)
		c.run("partition 1 2; stall 1; propose 1; kill 2 3; unstall 1; relay-copies 1; kill 1; partition 2")
		if len(c.committed) != at+1 || c.witnessed.Commit() != c.committed[at].Tip().LogID {
			t.Fatalf("%s\nthe relay has no proof of the new frame", &c.output)
		}
		revert(false)
		if c.machine("1").Conditions.Wall = int64(time.Hour); sealsRival {
			c.run("propose 1")
		}
		c.forked = true // So that the script does not end at the loss.
		c.run("start 1 2 3; partition 1 3; relay-visits 1; relay-visits 3; wait 5s; stand 1; wait 1s; stand 3; wait 1s")
		return slices.ContainsFunc(c.machines, func(m *machine) bool {
			return m.checked > at && !slices.Equal(m.disk.asked.frames[at], c.committed[at])
		})
	}
	if isReplaced(false) {
		t.Fatal("the witness is not heeded even without a rival")
	}
	if isReplaced(true) {
		t.Errorf("both voters had heard the witness, and committed another frame in the place of the one that it proved")
	}
}
