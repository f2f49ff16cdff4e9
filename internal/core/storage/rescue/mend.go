package rescue

import (
	"errors"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Mender mends the archive from the disk of a replica that has stopped, or been removed. It needs no word with the cluster,
// which no longer trusts a removed replica's key: what it writes must match the hashes in the log.
type Mender struct {
	devices  store.Devices
	self     wire.NodeID
	log      state.Summary
	first    wire.Segment
	holdings store.Holdings
}

// OpenMender reads what a directory knows to be committed.
func OpenMender(devices store.Devices) (*Mender, error) {
	survey, err := store.TakeSurvey(devices.Disk)
	if err != nil {
		return nil, err
	}
	if survey == nil {
		return nil, errors.New("the data directory has no manifest that can be read")
	}
	m := &survey.Manifest
	if m.Cluster.IsRehearsal() {
		return nil, errors.New("this is a rehearsal, which may not change the live cluster's archive")
	}
	log, err := checkpointed(survey)
	if err != nil {
		return nil, err
	}
	for _, frame := range survey.Frames {
		if frame.End() <= survey.Commit {
			log.Apply(frame, func(string) {})
		}
	}
	holdings := store.Holdings{History: log.History, Key: m.Key, Missing: m.Missing, Doubted: m.Doubted}
	return &Mender{devices: devices, self: m.Node, log: log.Summary, first: max(m.First, log.Deleted), holdings: holdings}, nil
}

// Owed lists the archived segments on the disk that, as far as it knows, the cluster has yet to find sound for its sake.
func (m *Mender) Owed() (segments []wire.Segment) {
	next, scrub := m.first, &m.log.Scrub
	if at := slices.IndexFunc(scrub.Disks, func(d wire.DiskRange) bool { return d.Node == m.self && d.Stage != wire.DiskInUse }); at >= 0 {
		if disk := scrub.Disks[at]; disk.Unread.Left() > 0 {
			next = disk.Unread.Next
		} else {
			next = disk.LeftAt
		}
	}
	for segment := m.first; segment < m.log.Archived; segment++ {
		if segment >= next || scrub.Damaged.Overlaps(segment.Start(), (segment+1).Start()) {
			segments = append(segments, segment)
		}
	}
	return segments
}

// Mend reads a segment back, and replaces it if it is damaged and has not been purged. Calls may run at the same time.
func (m *Mender) Mend(segment wire.Segment) (wasDamaged bool, err error) {
	if segment < m.first || segment >= m.log.LogID.End.Segment() {
		return false, errors.New("this disk does not have that segment")
	}
	if err := store.CheckIdentity(m.devices.Archive, m.log.ArchiveID); err != nil {
		return false, err
	}
	if err := store.CheckNotPurged(m.devices.Archive, m.log.History, segment); errors.Is(err, store.ErrPurged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	reader := store.ArchiveReader{History: m.log.History, Hashes: m.log.Hashes}
	damage, err := reader.FindDamage(m.devices.Archive, segment.Start(), m.log.GivenUp, chunkBytes)
	if err != nil || damage == (wire.Span{}) {
		return false, err
	}
	return true, reader.MendFrom(m.devices, m.holdings, segment, m.log.GivenUp, chunkBytes)
}
