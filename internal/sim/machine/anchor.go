package machine

import (
	"tideline/internal/store"
	"tideline/internal/timing"
)

// anchorFile is where a machine keeps its replica's anchor, apart from the disk.
type anchorFile struct {
	written, synced store.Anchor
	syncing         bool
}

// Anchor is what a replica that started now would find.
func (m *Machine) Anchor() store.Anchor { return m.anchor.written }

// SetAnchor replaces the anchor, durably. The zero one is missing.
func (m *Machine) SetAnchor(anchor store.Anchor) {
	m.anchor.written, m.anchor.synced = anchor, anchor
}

// writeAnchor writes at once and syncs as late as a host would. So a killed process leaves the anchor that is likeliest to
// accuse an intact disk, and a power cut the one that is likeliest to miss a rollback.
func (m *Machine) writeAnchor(anchor store.Anchor) {
	file := &m.anchor
	file.written = anchor
	if file.syncing || file.written == file.synced {
		return
	}
	file.syncing = true
	m.site.Timeline.After(timing.AnchorSyncPause, func() {
		file.synced = file.written
		file.syncing = false
	})
}
