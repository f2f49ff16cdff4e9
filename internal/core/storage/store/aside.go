package store

import (
	"fmt"
	"strings"

	"tideline/internal/core/wire"
)

// SetAsideSuffix ends the name of a file of frames that were set aside. The file holds one slot after another, as a
// segment does, but with blank stamps. The replica never reads it or deletes it: it is for the operator.
const SetAsideSuffix = ".set-aside"

// setAsideName is unique to the frames, so writing the file again after a crash changes nothing.
func setAsideName(frames []wire.Frame) string {
	first, last := frames[0], frames[len(frames)-1]
	return fmt.Sprintf("index-%d-%08x-%08x%s", first.FirstIndex(), first.Checksum(), last.Checksum(), SetAsideSuffix)
}

// SetAside queues a copy of frames that are about to leave the log. The queue is ordered, so the copy is durable before
// the truncation that follows it.
func (s *Store) SetAside(frames []wire.Frame) (name string) {
	s.changes = append(s.changes, change{aside: frames, after: s.end.bytes, isBarrier: true})
	return setAsideName(frames)
}

func writeSetAside(disk Disk, frames []wire.Frame) error {
	name := setAsideName(frames)
	parts := slotParts(frames, unsigned)
	if err := disk.Allocate(name, int64(Parts(parts).Bytes())); err != nil {
		return err
	}
	if err := disk.Write(name, 0, parts...); err != nil {
		return err
	}
	if err := disk.Sync(name); err != nil {
		return err
	}
	return disk.SyncDirectory()
}

// ListSetAside names the files of frames that were set aside.
func ListSetAside(disk Disk) (names []string, err error) {
	all, err := disk.List()
	for _, name := range all {
		if strings.HasSuffix(name, SetAsideSuffix) {
			names = append(names, name)
		}
	}
	return names, err
}

// ParseSetAside returns the frames in such a file. With ErrDamaged it still returns those before the damage.
func ParseSetAside(data []byte) (frames []wire.Frame, err error) {
	for at := 0; at < len(data); {
		frame, err := wire.ParseFrame(data[min(len(data), at+wire.StampBytes):])
		if err != nil {
			return frames, fmt.Errorf("%w at byte %d", ErrDamaged, at)
		}
		frames = append(frames, frame)
		at += frame.SlotBytes()
	}
	return frames, nil
}
