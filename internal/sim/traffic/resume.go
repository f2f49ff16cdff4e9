package traffic

import (
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Resume gives the operator's word to each of the runs that it names.
func (t *Traffic) Resume(runs wire.Runs) {
	const patience = 3 * time.Second
	for _, run := range runs {
		call := &caller.Call{Request: &wire.ResumeRequest{Runs: runs}, Node: run.Node, Timeout: patience}
		t.operator.submit(call, handlers{done: func(*caller.Outcome) {}})
	}
}
