package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// The new 3 is admitted with 4's help, and commits with 1 and 2. The old one never hears of it, and restarts beside 4 and 5.
func TestAReplacedMachineThatRestartsGetsNoBenefitOfTheDoubt(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; partition 1 2 4; replace 3; partition 1 2 3 4; wait 300ms; partition 1 2 3; propose 1")
	c.run("partition 1 2 3 | old3 4 5; start old3 4 5")
	if c.resumes("4", "5") {
		t.Errorf("%s\nthe old machine has made a second majority", &c.output)
	}
}

func TestARetiredDiskAbstainsInAnElectionByAllAndIsThenStopped(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; partition 1 2; replace 3; partition 1 2 3; wait 300ms; propose 1; wait 100ms")
	c.run("kill 3; partition 1 2 old3; start 1 2 old3")
	if !c.resumes("1") || c.machine("old3").Node != nil {
		t.Errorf("%s\n1 and 2 should lead on without the old machine", &c.output)
	}
}

func TestOnlyTheLatestRetiredDisksAreRemembered(t *testing.T) {
	var disks wire.Disks
	const last = 3 * wire.MaxRetiredDisks
	for disk := wire.DiskID(1); disk <= last; disk++ {
		disks = disks.With(3, disk).With(3, disk)
	}
	for disk := wire.DiskID(1); disk <= last; disk++ {
		if want := disk >= last-wire.MaxRetiredDisks && disk != last; disks.Retires(3, disk) != want || disks.Retires(2, disk) {
			t.Errorf("disk %d of %d: %+v", disk, last, disks)
		}
	}
}
