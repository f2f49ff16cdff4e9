package machine

import (
	"cmp"
	"slices"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// anchorFile is where a machine keeps its replica's anchor, apart from the disk.
type anchorFile struct {
	written, synced store.Anchor
	syncing         bool
	flushed         wire.LogID // By the present process.
	voted           wire.Term  // The same.
	used            []uint64   // The IDs of all that have been here, in the order in which they first came.
}

// Anchor is what a replica that started now would find.
func (m *Machine) Anchor() store.Anchor { return m.anchor.written }

// SyncedAnchor is what a power cut would leave.
func (m *Machine) SyncedAnchor() store.Anchor { return m.anchor.synced }

// holdAnchor is store.Devices.Anchor. The anchor has a device of its own, which none of the data disk's troubles reach.
func (m *Machine) holdAnchor(frame wire.LogID, voted wire.Term) (wait func() error) {
	file := &m.anchor
	if file.voted = cmp.Or(voted, file.voted); frame.Compare(file.flushed) > 0 {
		file.flushed = frame
	}
	file.written = file.written.Holding(frame).Voting(voted)
	sync := disk.Operation{Verb: disk.Sync, Name: "anchor"}
	syncedAt := m.site.Timeline.Now() + m.diskLatency(sync)
	return func() error {
		t := m.site.running
		t.device = anchorDisk
		if err := t.await(sync, max(syncedAt-m.site.Timeline.Now(), 0)); err != nil {
			return err
		}
		file.synced = file.synced.Holding(frame).Voting(voted)
		return nil
	}
}

// SetAnchor replaces the anchor, durably. The zero one is missing.
func (m *Machine) SetAnchor(anchor store.Anchor) {
	m.anchor.written, m.anchor.synced, m.anchor.flushed, m.anchor.voted = anchor, anchor, wire.LogID{}, 0
	if anchor.ID != 0 && !slices.Contains(m.anchor.used, anchor.ID) {
		m.anchor.used = append(m.anchor.used, anchor.ID)
	}
}

// HasFormerAnchor reports whether the anchor was put back from before the machine had another, so that it may be retired.
func (m *Machine) HasFormerAnchor() bool {
	return slices.Index(m.anchor.used, m.Anchor().ID) < len(m.anchor.used)-1
}

// writeAnchor writes at once and syncs as late as a host would. So a killed process leaves the anchor that is likeliest to
// accuse an intact disk, and a power cut the one that is likeliest to miss a rollback.
func (m *Machine) writeAnchor(anchor store.Anchor) {
	file := &m.anchor
	file.written = anchor.Holding(file.flushed).Voting(file.voted)
	if file.syncing || file.written == file.synced.Voting(file.voted) { // The seal syncs a vote.
		return
	}
	file.syncing = true
	m.site.Timeline.After(timing.AnchorSyncPause, func() {
		if !m.trouble.anchorHung {
			file.synced = file.written
		}
		file.syncing = false
	})
}

// seesAnchors reports whether the archive's copies of the anchors can be read and written promptly.
func (m *Machine) seesAnchors() bool {
	archive := m.site.Archive
	return m.site.Anchors != nil && !m.config.Node.IsRelay() && !m.trouble.unmounted &&
		archive.FailPercent == 0 && archive.WrongPercent == 0 && archive.Slowness == 0
}

// recallAnchor does what a host does at a start. Here a copy's ID stands in for its signature.
func (m *Machine) recallAnchor(found *store.Anchor) (other store.Anchor) {
	var copied store.Anchor
	if m.seesAnchors() {
		copied = m.site.Anchors[m.config.Node]
	}
	m.Recalled = copied
	if found.ID == 0 || found.ID != copied.ID {
		return copied
	}
	*found = found.Recalling(copied)
	return store.Anchor{}
}

// ownCopy is store.Devices.ArchivedAnchor.
func (m *Machine) ownCopy() (store.Anchor, error) {
	if copied := m.site.Anchors[m.config.Node]; m.seesAnchors() && copied.ID == m.Anchor().ID {
		return copied, nil
	}
	return store.Anchor{}, nil
}

// mirrorAnchor copies the anchor to the archive as often as a host does, if it has changed.
func (p *process) mirrorAnchor() {
	m := p.machine
	if m.site.Anchors == nil {
		return
	}
	m.site.Timeline.After(timing.AnchorArchivePause, func() {
		if p.dead {
			return
		}
		latest := m.Anchor()
		there, _ := m.ownCopy()
		if !p.frozen && m.seesAnchors() && latest.IsNewsTo(p.mirroring.Copied) && p.mirroring.MayReplace(there, latest) {
			m.site.Anchors[m.config.Node], p.mirroring.Copied = latest, latest
		}
		p.mirrorAnchor()
	})
}
