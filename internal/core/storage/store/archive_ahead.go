package store

import (
	"fmt"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Uploads arrive in any order, so a crash leaves holes near the archive's end. A restore must tell those from objects that
// were lost. An upload begins only once all but the UploadsAhead-1 segments before its own are archived, unless it first leaves
// a note whose name says how many were not. So every object proves that some earlier ones were there.
const (
	// UploadsAhead is how many segments may be on their way to the archive at once without a note.
	UploadsAhead = 3
	// MostUploadsAhead is how many may be with one. It covers eight segments a second, and the wait of one that finishes a
	// page of hashes. It is less than a page.
	MostUploadsAhead = 48
)

const (
	aheadInfix = ".ahead-"
	aheadText  = "Tideline began to upload this segment while earlier ones were on their way. Only this object's name counts.\n"
)

// AheadPrefix begins the names of the notes of a segment's uploads.
func AheadPrefix(history wire.History, segment wire.Segment) string {
	return strings.TrimSuffix(ArchiveName(history, segment), segmentSuffix) + aheadInfix
}

// ArchivedBefore is how far the log had been archived when a segment's upload began, given the names of its notes.
func ArchivedBefore(segment wire.Segment, notes []string) wire.Segment {
	unarchived := uint64(UploadsAhead - 1)
	for _, name := range notes {
		_, digits, _ := strings.Cut(name, aheadInfix)
		if count, err := strconv.ParseUint(digits, 10, 32); err == nil && count < MostUploadsAhead {
			unarchived = max(unarchived, count)
		}
	}
	return segment - min(segment, wire.Segment(unarchived))
}

func (u Upload) noteAhead(archive Archive) error {
	name := fmt.Sprintf("%s%02d", AheadPrefix(u.History, u.Segment), u.Ahead)
	if u.Ahead < UploadsAhead || !mayWrite(archive, name) {
		return nil
	}
	return PutVerified(archive, name, u.ChunkBytes, []byte(aheadText))
}
