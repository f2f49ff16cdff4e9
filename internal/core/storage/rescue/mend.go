package rescue

import (
	"errors"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Mender mends the archive from the disk of a replica that has stopped, or been removed. It needs no word with the cluster,
// which no longer trusts a removed replica's key: what it writes is read only if it matches the hashes in the log.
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
	checked := store.ArchiveReader{History: m.log.History, Hashes: m.log.Hashes}
	reader, lost, err := checked.ForSearch(m.devices.Archive, segment)
	if lost != nil {
		if err = m.putBackAbsent(reader, lost.Node); err == nil {
			reader, _, err = checked.ForSearch(m.devices.Archive, segment)
		}
	}
	if err != nil {
		return false, err
	}
	return reader.MendFrom(m.devices, m.holdings, segment, m.log.GivenUp, chunkBytes)
}

// putBackAbsent uploads the segments without which a lost page cannot be computed. That page then checks them.
func (m *Mender) putBackAbsent(reader *store.ArchiveReader, page hashtree.Node) error {
	for segment := max(m.first, page.FirstSegment()); segment <= page.LastSegment(); segment++ {
		start, err := reader.Medium(m.devices.Archive)(segment.Start(), 1)
		if len(start) == 0 && (err == nil || errors.Is(err, store.ErrDamaged)) {
			_, err = reader.MendFrom(m.devices, m.holdings, segment, m.log.GivenUp, chunkBytes)
		}
		if err != nil && !errors.Is(err, store.ErrNoCopy) { // Another disk may have that one.
			return err
		}
	}
	return nil
}
