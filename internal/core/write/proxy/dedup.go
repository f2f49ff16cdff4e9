package proxy

import "tideline/internal/core/wire"

// Dedup is the receiving side's memory of the bundles that it has taken. A lane may repeat an envelope. If both copies
// were decided, a client could be told "refused" of one while the other is saved.
type Dedup struct {
	runs map[wire.NodeID][]seenRun // Each node's latest few, the newest last.
}

type seenRun struct {
	incarnation wire.Incarnation
	number      uint64
}

// runsPerNode is far more than a node can go through while an envelope of an earlier run is still on its way. The bound
// is for each node, so that no node can make the others be forgotten.
const runsPerNode = 64

// Admit reports whether a bundle is new, and remembers it. One that a later bundle has overtaken counts as lost.
func (d *Dedup) Admit(from Run, number uint64) bool {
	runs := d.runs[from.Node]
	for i := len(runs) - 1; i >= 0; i-- {
		if runs[i].incarnation == from.Incarnation {
			isNew := number > runs[i].number
			runs[i].number = max(runs[i].number, number)
			return isNew
		}
	}
	if d.runs == nil {
		d.runs = make(map[wire.NodeID][]seenRun)
	}
	if len(runs) == runsPerNode {
		runs = runs[1:]
	}
	d.runs[from.Node] = append(runs, seenRun{from.Incarnation, number})
	return true
}
