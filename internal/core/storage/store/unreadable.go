package store

import (
	"errors"
	"fmt"
	"time"

	"tideline/internal/core/wire"
)

// readUpToFault is Disk.Read, except that with an unreadable block it also returns all that lies before that block.
// The error is then ErrDamaged too.
func readUpToFault(disk Disk, name string, offset int64, length int) ([]byte, error) {
	data, err := disk.Read(name, offset, length)
	if !errors.Is(err, ErrUnreadable) {
		return data, err
	}
	for data = nil; len(data) < length; {
		at := offset + int64(len(data))
		wanted := min(length-len(data), wire.BlockBytes-int(at%wire.BlockBytes))
		block, err := disk.Read(name, at, wanted)
		if errors.Is(err, ErrUnreadable) {
			return data, fmt.Errorf("%w in %s at byte %d: %w", ErrDamaged, name, at, err)
		} else if err != nil {
			return nil, err
		}
		if data = append(data, block...); len(block) < wanted {
			break
		}
	}
	return data, nil
}

// provisionalFor is how long a replica runs on a provisional verdict before it exits, to be started and read again.
const provisionalFor = 10 * time.Second

// provisional holds back the manifest that calls a disk Lost for a block which could not be read. The fault may pass,
// and on shared storage it may be every replica's at once. So the disk gives up its standing only once the others have
// shown, by holding an election or having a leader, that they can do without it. Until then nothing is written.
type provisional struct{ doubt error }

// Provisional reports whether the verdict on the disk is still held back.
func (s *Store) Provisional() bool { return s.doubt != nil }

// AcceptVerdict lets a provisional verdict be saved.
func (s *Store) AcceptVerdict() {
	if s.Provisional() {
		s.doubt, s.awaited = nil, s.manifest.Generation
	}
}

func (s *Store) awaitVerdict(now time.Duration) {
	if now >= provisionalFor {
		s.failure = fmt.Errorf("%w. No leader has come forward to repair it, so the directory is unchanged; "+
			"starting again will read it again", s.doubt)
	}
}
