package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/knownbug"
	"tideline/internal/notice"
	"tideline/internal/wire"
)

// snapshot runs a script, and returns a function that reverts one machine, memory and all, to how that left it.
// The cluster is deterministic, so a second run of the script makes a perfect copy.
func (c *cluster) snapshot(script, name string) (revert func(clockLeaps bool)) {
	twin := &cluster{t: c.t}
	twin.run(script)
	c.run(script)
	return func(clockLeaps bool) {
		old := twin.machine(name)
		if !clockLeaps {
			old.startAt += c.now - twin.now - time.Microsecond // No real timer fires at the same nanosecond twice.
		}
		old.reverted, old.side = true, c.machine(name).side
		c.machines[old.id-1] = old
	}
}

func (c *cluster) requireRebuilt(name string) {
	c.t.Helper()
	if c.machine(name).Node != nil || !strings.Contains(c.output.String(), "n"+name+": "+string(notice.DiskRolledBack)) {
		c.t.Fatalf("%s\nthe reverted replica has not stopped", &c.output)
	}
}

func eachClock(t *testing.T, test func(t *testing.T, leaps bool)) {
	t.Run("its clock goes back", func(t *testing.T) { test(t, false) })
	t.Run("its clock leaps", func(t *testing.T) { test(t, true) })
}

// 1, 2 and 3 commit a frame that 4 and 5 miss. 3 forgets it, and would give 4 the vote of a Proven replica.
func TestARevertedFollowerElectsNobody(t *testing.T) {
	eachClock(t, func(t *testing.T, leaps bool) {
		c := &cluster{t: t}
		revert := c.snapshot("cluster 5 strict; elect 1; wait 100ms", "3")
		c.run("wait 200ms; partition 1 2 3; propose 1; kill 1 2 3; wait 1010ms")
		revert(leaps)
		c.run("wait 710ms; heal; wait 1s; stand 4; wait 2s")
		if c.machine("4").Accepting() {
			t.Fatalf("%s\na log without a committed frame was elected", &c.output)
		}
		c.requireRebuilt("3")
		c.run("start 1 2 3; wait 2s; stand 2; wait 2s")
		if !slices.ContainsFunc(c.machines, (*machine).Accepting) || c.machine("3").Standing() != wire.Proven {
			t.Errorf("%s\nthe reverted replica has not been rebuilt", &c.output)
		}
	})
}

// 2 has restarted since it last heard 1, and has only its saved sighting of 1's disk.
func TestARevertedLeaderIsGivenAwayByASighting(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("propose 1; wait 200ms; kill 1 3")
	saved := c.machine("2").Sightings()
	c.run("start 2")
	c.machine("2").sightings = saved
	revert(false)
	c.run("propose 1; wait 100ms")
	c.requireRebuilt("1")
}

// 1 is reverted to when it led, and seals another frame where it has sealed one before. 3 has neither.
func TestARevertedLeaderReusesNoMark(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("wait 200ms; partition 1 2; propose 1; wait 100ms; kill 1; wait 1s; heal")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour) // So that the frames differ.
	c.run("propose 1; wait 100ms")
	c.requireRebuilt("1")
	c.run("stand 2; wait 1s; start 1; wait 1s; propose 2; wait 1s")
	for _, m := range c.machines {
		if m.checked != len(c.committed) {
			t.Errorf("%s\nn%d has not caught up", &c.output, m.id)
		}
	}
}

// 4 and 5 have heard nothing from 3 since the snapshot, so to all three this is a pause and a partition.
func TestAMachineRevertedWithItsMemoryAndNoWitnessLosesNothing(t *testing.T) {
	bug := knownbug.Expect(t, "L13")
	c := &cluster{t: t, forked: true}
	revert := c.snapshot("cluster 5 strict; elect 1; wait 100ms; partition 1 2 3", "3")
	c.run("propose 1; wait 200ms; kill 1 2 3; wait 1s")
	saved := c.committed[1]
	revert(false)
	c.run("heal; wait 1s; stand 4; wait 1s")
	if n4 := c.machine("4"); n4.Accepting() && !n4.log.Passes(saved.Mark()) {
		bug.Errorf("the others resumed without a committed frame")
	}
}
