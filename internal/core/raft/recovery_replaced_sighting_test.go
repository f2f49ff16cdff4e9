package raft

import (
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

// W49: the first that the old machine hears is a sighting of its successor's acknowledgement, which a revert would explain too.
func TestAReplacedMachineIsNotToldOnlyThatItWasReverted(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms; partition 1 2; rebuild 3; partition 1 2 3; wait 300ms; propose 1; wait 2s")
	c.run("partition 1 2 old3 | 3; start 1; start 2; wait 2s")
	if !strings.Contains(c.accusation, "reverted") || !strings.Contains(c.accusation, "another process has been admitted") {
		t.Errorf("the old machine does not name both causes: %q", c.accusation)
	}
}

// The old 3 is told that it was replaced, and stops. A reboot starts it again, while the address leads to it.
func TestAReplacedMachineThatRebootsDoesNotDisplaceItsSuccessor(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms; partition 1 2; replace 3; partition 1 2 3; wait 300ms; propose 1; wait 100ms")
	c.run("partition 1 2 old3 | 3; wait 1s")
	if c.machine("old3").disk.saved.hard.Standing != wire.Lost || c.machine("3").disk.saved.hard.Standing != wire.Proven {
		t.Fatalf("the new machine has not replaced the old one:\n%s", &c.output)
	}
	c.run("start old3; wait 1s; partition 1 2 3 | old3; propose 1; wait 1s")
	if c.machine("3").disk.saved.hard.Standing != wire.Proven {
		t.Errorf("the new machine was displaced, and its sound disk counts as lost")
	}
}
