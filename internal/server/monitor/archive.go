package monitor

import "tideline/internal/core/wire"

func (s sink) archive(status *wire.Status) {
	scrub := &status.Archive.Scrub
	var unread, kept uint64
	for _, disk := range scrub.Disks {
		unread = max(unread, uint64(disk.Unread.Left()))
	}
	for _, id := range status.Archive.Removed {
		kept += oneIf(!status.IsDisposable(id))
	}
	if status.Role == wire.Leader {
		s.gauge("archive_lag_seconds", "Only at the leader: at least how old the oldest change is that a restore would lose.", status.Archive.LagSeconds, nil)
	}
	s.gauge("archive_stalled", "1 if the replica's last try to upload to the archive or to read it back failed.",
		oneIf(status.Archive.Stall != ""), nil)
	s.gauge("archive_damaged_segments", "Segments that are damaged in the archive and not yet mended.", uint64(len(scrub.Damaged)), nil)
	s.gauge("scrub_pass_remaining_segments", "Segments that the scrubber's routine pass has yet to read.", uint64(scrub.Unpatrolled()), nil)
	s.gauge("scrub_urgent_segments", "Segments to be read back for a disk that is leaving, or was emptied.", unread, nil)
	s.gauge("removed_disks_to_keep", "Removed replicas whose disks the cluster may still need.", kept, nil)
}
