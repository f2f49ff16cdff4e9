package sim

import (
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
)

// These checks look inside a node, for mistakes that a client would meet only by asking the right thing in the right instant.

// checkRows compares a node's rows with the log as each generation begins, which is when a stale one would come into view.
func checkRows(w *world, n *node) {
	applied := n.State()
	if applied.Cold.Generation == n.generation || applied.IsHalfApplied() || applied.IsLent() || w.ledger.Forked() {
		return
	}
	n.generation = applied.Cold.Generation
	if err := ledger.ImpliesRows(w.ledger, applied); err != nil {
		failure.Raise(failure.StreamsHold, "node %v: %v", n.Place, err)
	}
}

// checkWriteOrder sees that no flush overtakes the manifest that was queued ahead of it. A term stands for all that frames must wait
// for, since it shows in the frame.
func (n *node) checkWriteOrder(job string, write disk.Operation) {
	if write.Verb != disk.Write || job != store.JobFlush.String() || n.ID().IsRelay() || !n.Listening() {
		return
	}
	segment, _ := ledger.SegmentOf(write.Name)
	start := segment.Start() + wire.Position(write.Offset)
	header := wire.Frame(n.Disk.Visible(write.Name, write.Offset+wire.StampBytes, wire.FrameHeaderBytes))
	frame := n.Log().FrameAt(start)
	if frame == nil || string(frame[:wire.FrameHeaderBytes]) != string(header) {
		return // The write failed, or its frame has left the log's memory.
	}
	if saved := n.MemoryMark().Term; frame.Term() > saved {
		failure.Raise(failure.WrittenInOrder, "replica %v has written the frame %v, and saved only term %d", n.Place, frame.LogID(), saved)
	}
}
