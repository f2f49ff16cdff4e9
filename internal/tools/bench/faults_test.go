package bench

import (
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestANodeThatAnotherFaultHasKilledIsNotSlowed(t *testing.T) {
	cluster := localtest.Get(local.Open(local.Options{Binary: localtest.Binary(t), Dir: t.TempDir(), Faults: true}))(t)
	defer cluster.Close()
	in := &injector{run: &run{processes: cluster}}
	for _, slow := range []workload.Fault{{Do: workload.SlowDisk}, {Do: workload.SlowNetwork}, {Do: workload.SlowCPU}} {
		f := &fault{Fault: &slow, targets: []wire.NodeID{1}}
		localtest.Must(t, in.eachInTurn(f, in.do))
		localtest.Must(t, in.eachInTurn(f, undo))
	}
}
