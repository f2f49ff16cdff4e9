package machine

import (
	"tideline/internal/store"
	"tideline/internal/timing"
	"tideline/internal/wire"
)

// anchorFile is where a machine keeps its replica's anchor, apart from the disk.
type anchorFile struct {
	written, synced store.Anchor
	syncing         bool
	flushed         wire.Mark // By the present process.
}

// Anchor is what a replica that started now would find.
func (m *Machine) Anchor() store.Anchor { return m.anchor.written }

// SyncedAnchor is what a power cut would leave.
func (m *Machine) SyncedAnchor() store.Anchor { return m.anchor.synced }

// holdAnchor is store.Devices.Anchor.
func (m *Machine) holdAnchor(frame wire.Mark) (wait func() error) {
	file := &m.anchor
	file.flushed, file.written = frame, file.written.Holding(frame)
	return func() error {
		file.synced = file.synced.Holding(frame)
		return nil
	}
}

// SetAnchor replaces the anchor, durably. The zero one is missing.
func (m *Machine) SetAnchor(anchor store.Anchor) {
	m.anchor.written, m.anchor.synced, m.anchor.flushed = anchor, anchor, wire.Mark{}
}

// writeAnchor writes at once and syncs as late as a host would. So a killed process leaves the anchor that is likeliest to
// accuse an intact disk, and a power cut the one that is likeliest to miss a rollback.
func (m *Machine) writeAnchor(anchor store.Anchor) {
	file := &m.anchor
	file.written = anchor.Holding(file.flushed)
	if file.syncing || file.written == file.synced {
		return
	}
	file.syncing = true
	m.site.Timeline.After(timing.AnchorSyncPause, func() {
		file.synced = file.written
		file.syncing = false
	})
}
