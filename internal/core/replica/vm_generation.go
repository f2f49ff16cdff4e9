package replica

import (
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
)

// VMGeneration changes whenever the hypervisor loads the machine from a snapshot of its memory. It is 0 where there is no such sign.
//
// It does not say whether that snapshot was old, or the machine was only saved and resumed. A reboot leaves the same doubt, so it
// counts as one. A volume can be restored with no change to it, so an equal one proves nothing.
type VMGeneration uint64

func (g VMGeneration) differsFrom(other VMGeneration) bool { return g != other && g != 0 && other != 0 }

// checkVMGeneration ends a run whose machine may have been reverted under it. From then on it sends nothing, not even to clients: it may
// refuse an append that it had passed on in the life that it has forgotten.
func checkVMGeneration(r *Replica, now VMGeneration) {
	if !now.differsFrom(r.config.VMGeneration) || r.isReverted {
		return
	}
	r.isReverted = true
	r.board.Warn(notice.DiskRolledBack, "the hypervisor says that this machine was loaded from a snapshot of its memory. It will stop")
	if r.config.Node.IsRelay() { // Nothing rests on its disk.
		r.halt = ErrLoaded
	} else {
		r.store.NoteLoaded()
		r.node.StopAsLoaded()
	}
}

// isFromSnapshot reports whether the machine has been loaded from one since the mark was recorded.
func (m *MemoryMark) isFromSnapshot(now VMGeneration) bool {
	return m != nil && m.VMGeneration.differsFrom(now)
}

// noteIfLoaded is for a machine that was loaded while no process ran, or whose process ended before it had saved that.
func (m *MemoryMark) noteIfLoaded(now VMGeneration, manifest *store.Manifest, board *notice.Board) {
	if m.isFromSnapshot(now) {
		board.Warn(notice.DiskRolledBack, "the hypervisor says that this machine was loaded from a snapshot of its memory, "+
			"which may have been old; that counts as a reboot")
		manifest.WasLoaded = true
	}
}
