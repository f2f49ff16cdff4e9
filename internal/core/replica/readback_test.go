package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// H55: the door fails a batch for good if its read back is unavailable, and has it sent again if that is busy.
func TestAReplicaThatHasYetToCatchUpPutsOffAReadBack(t *testing.T) {
	t.Parallel()
	var c lockstep.Cluster
	devices, config := store.Devices{Disk: disk.New(1)}, configFor(1)
	check(t, replica.Found(devices.Disk, config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
	check(t, c.Start(config, devices)) // The others never start, so nobody admits it.
	c.Members[0].Tell(&wire.ReadRequest{ID: 1, ReadBack: &wire.ReadBack{Producer: 1, Stream: "t"}, Credit: 1})
	check(t, c.Wait(10*time.Millisecond))
	if results := c.Members[0].Results(); len(results) != 1 || results[0].Code != wire.Busy {
		t.Errorf("the read back was not answered as busy: %+v", results)
	}
}
