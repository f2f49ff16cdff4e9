package store

import (
	"bytes"

	"tideline/internal/core/wire"
)

// Fill makes consecutive committed frames of one segment durable at their positions. It writes only those that the
// disk lacks, because a power loss during a needless write would destroy a good copy.
func Fill(disk Disk, key Key, frames []wire.Frame, segmentBytes int) error {
	start, last := frames[0].Start(), frames[len(frames)-1]
	name := SegmentName(start.Segment())
	if err := prepare(disk, start.Segment(), segmentBytes); err != nil {
		return err
	}
	// Whatever is found there must be durable before it is relied on. A read that fails finds nothing.
	if err := disk.Sync(name); err != nil {
		return err
	}
	old, trouble := OnDisk(disk)(start, int(last.Start()-start)+last.SlotBytes())
	present := func(frame wire.Frame) bool {
		slot := old[min(len(old), int(frame.Start()-start)):]
		if trouble != nil && len(slot) < frame.SlotBytes() { // What lies behind an unreadable block may be whole.
			slot, _ = OnDisk(disk)(frame.Start(), frame.SlotBytes())
		}
		// One that bears another key's seal would be taken for a forgery, were it ever listed as missing again.
		return isSameFrame(slot[min(len(slot), wire.StampBytes):], frame) && key.sealed(slot, frame)
	}
	for from := 0; from < len(frames); from++ {
		to := from
		for to < len(frames) && !present(frames[to]) {
			to++
		}
		if to > from {
			if err := disk.Write(name, frames[from].Start().Within(), slotParts(frames[from:to], key.seal)...); err != nil {
				return err
			}
		}
		from = to
	}
	return disk.Sync(name)
}

// isSameFrame does not mind which of the two is blanked further. BlankSegment sees to that.
func isSameFrame(data []byte, frame wire.Frame) bool {
	if bytes.HasPrefix(data, frame) {
		return true
	}
	found, err := wire.ParseFrame(data)
	return err == nil && (found.IsBlanked() || frame.IsBlanked()) && found.Digest() == frame.Digest()
}

// Confirm checks how much of the start of a range the disk already holds, and makes that much durable. If a frame that
// is in doubt comes next, it says which.
func Confirm(disk Disk, holdings Holdings, within Range, maxBytes int) (reached wire.Position, doubted wire.Tip, err error) {
	if err := SyncIfPresent(disk, SegmentName(within.From.Segment())); err != nil {
		return within.From, doubted, err
	}
	frames, doubted, _ := holdings.Frames(disk, within, maxBytes) // Trouble just means that the disk holds no more.
	if len(frames) == 0 {
		return within.From, doubted, nil
	}
	return frames[len(frames)-1].End(), doubted, disk.SyncDirectory()
}
