package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/lockstep"
)

// That alarm sends the operator to resume, while the holders may only be down.
func TestAnEmptiedReplicaThatHearsNobodyCallsNoEntriesForgotten(t *testing.T) {
	c := newAnchored(t)
	_, err := c.Write(lockstep.Append("", 0, "first", nil))
	check(t, err)
	check(t, c.Wait(100*time.Millisecond))
	c.restart()

	c.disks[2].Wipe()
	config := configFor(2)
	config.StrictRecovery, config.Anchor = true, &c.anchors[2]
	check(t, c.Start(config, store.Devices{Disk: c.disks[2]}))
	check(t, c.Wait(5*time.Second))
	if c.Members[0].Posted[notice.FramesForgotten] {
		t.Error("it says that no intact replica has its entries, and two do")
	}
}
