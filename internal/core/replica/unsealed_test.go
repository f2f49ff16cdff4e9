package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// Turning off strict recovery says that no machine was restored. It does not say that no unsealed frame was damaged.
func TestDisksThatAcknowledgedUnsealedFramesDoNotResumeByThemselves(t *testing.T) {
	t.Parallel()
	c := &tail{t: t, strict: true}
	c.begin([]wire.Write{lockstep.Append("", 0, "s", []byte("last"))})
	restartWithoutLeader := func() (leader wire.NodeID) {
		c.Members, c.strict = nil, false
		for id := range wire.NodeID(5) {
			if id+1 != c.leader {
				c.start(id + 1)
			}
		}
		check(t, c.Wait(10*time.Second))
		return c.Members[0].Status().Leader
	}
	if leader := restartWithoutLeader(); leader != 0 {
		t.Fatalf("replica %d was elected by disks that could have lost frames unnoticed", leader)
	}
	c.start(c.leader)
	c.write("every voter is back")
	check(t, c.Wait(time.Second))
	if restartWithoutLeader() == 0 {
		t.Error("they wait, though they have since been admitted without strict recovery")
	}
}
