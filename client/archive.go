package client

import (
	"encoding/json"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// ArchiveStatus is what a replica knows of the archive's health.
type ArchiveStatus struct {
	// Stall is why the replica cannot upload to the archive or read it back, if its last try failed.
	Stall string `json:"stall,omitempty"`
	// LagSeconds is the age of the oldest change that a restore would lose, if LagIsKnown, and otherwise the least that it can be.
	// Only a leader knows it, and not for changes from before it started. In JSON an unknown lag is null.
	LagSeconds uint64 `json:"lag_seconds"`
	LagIsKnown bool   `json:"-"`
	// Segments is how many the archive holds, and Unscrubbed how many of them the scrubber's present pass has yet to read.
	Segments   uint64 `json:"segments"`
	Unscrubbed uint64 `json:"unscrubbed_segments"`
	// Damaged lists up to 64 segments that are damaged there, and have not been mended yet.
	Damaged []uint64 `json:"damaged_segments"`
	// Disks has every removed replica, and each member whose disk must not be emptied now.
	Disks []DiskVerdict `json:"disks"`

	damage wire.Spans
}

// MarshalJSON gives an unknown lag as null.
func (a ArchiveStatus) MarshalJSON() ([]byte, error) {
	type fields ArchiveStatus
	shown := struct {
		Lag *uint64 `json:"lag_seconds"`
		fields
	}{fields: fields(a)}
	if a.LagIsKnown {
		shown.Lag = &a.LagSeconds
	}
	return json.Marshal(shown)
}

// DiskVerdict says whether the cluster may still need a replica's disk.
type DiskVerdict struct {
	ID      int  `json:"id"`
	Removed bool `json:"removed"`
	// Disposable says that the replica was removed, and that all that it had has since been read from the archive or from
	// another disk, and was sound.
	Disposable bool `json:"disposable"`
	// Unread is how many segments are known to await that, and Damaged those of which the disk may have the last good copy.
	Unread  uint64   `json:"unread_segments"`
	Damaged []uint64 `json:"damaged_segments"`
	// Checking says that a replica which stays is still reading or repairing its copy of what is not archived.
	Checking bool `json:"checking,omitempty"`
}

// String is the verdict as a sentence for an operator.
func (d DiskVerdict) String() string {
	switch keep := fmt.Sprintf("keep the disk of replica %d: ", d.ID); {
	case d.Disposable:
		return fmt.Sprintf("the disk of replica %d may go", d.ID)
	case len(d.Damaged) > 0:
		return keep + fmt.Sprintf("it may have the last good copy of segments %v", d.Damaged)
	case d.Unread > 0:
		return keep + fmt.Sprintf("%d segments have yet to be read back from the archive", d.Unread)
	case d.Checking:
		return keep + "no other copy of what is not archived has been found sound yet"
	default:
		return keep + "the log has yet to record that the other copies are sound"
	}
}

func archiveStatusOf(s *wire.Status) ArchiveStatus {
	scrub := &s.Archive.Scrub
	status := ArchiveStatus{
		Stall: s.Archive.Stall, LagSeconds: s.Archive.LagSeconds, LagIsKnown: s.Archive.LagIsKnown,
		Segments:   uint64(wire.Sweep{Next: s.Archive.Deleted, To: s.Archived}.Left()),
		Unscrubbed: uint64(scrub.Unpatrolled()), Damaged: damagedFrom(scrub, 0), Disks: []DiskVerdict{}, damage: scrub.Damaged,
	}
	for _, id := range s.Archive.Removed {
		verdict := DiskVerdict{ID: int(id), Removed: true, Disposable: s.IsDisposable(id), Damaged: []uint64{}}
		verdict.Checking = !verdict.Disposable && s.DiskCheck == wire.DiskChecking
		if at := slices.IndexFunc(scrub.Disks, func(disk wire.DiskRange) bool { return disk.Node == id }); at >= 0 {
			verdict.Unread, verdict.Damaged = uint64(scrub.Disks[at].Unread.Left()), damagedFrom(scrub, scrub.Disks[at].Oldest)
		}
		status.Disks = append(status.Disks, verdict)
	}
	for _, disk := range scrub.Disks {
		// What is being read back for another disk's sake may turn out to need this one.
		verdict := DiskVerdict{ID: int(disk.Node), Damaged: damagedFrom(scrub, disk.Oldest)}
		for _, other := range scrub.Disks {
			verdict.Unread = max(verdict.Unread, uint64(wire.Sweep{Next: max(other.Unread.Next, disk.Oldest), To: other.Unread.To}.Left()))
		}
		if (verdict.Unread > 0 || len(verdict.Damaged) > 0) && !slices.Contains(s.Archive.Removed, disk.Node) {
			status.Disks = append(status.Disks, verdict)
		}
	}
	return status
}

func damagedFrom(scrub *wire.Scrub, oldest wire.Segment) []uint64 {
	segments := []uint64{}
	for _, span := range scrub.Damaged {
		if span.From.Segment() >= oldest {
			segments = append(segments, uint64(span.From.Segment()))
		}
	}
	return segments
}
