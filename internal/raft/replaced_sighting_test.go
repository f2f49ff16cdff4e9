package raft

import (
	"strings"
	"testing"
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
