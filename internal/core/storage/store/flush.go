package store

import (
	"errors"

	"tideline/internal/core/wire"
)

// flush is the job that makes queued operations durable, in order.
type flush struct {
	operations   []operation
	salt         uint64
	key          Key
	generation   uint64 // Of the manifest on disk.
	named        naming
	prepared     segments
	segmentBytes int
	written      *Manifest // The last that this flush has written.
}

// run returns how many operations are durable.
func (f *flush) run(devices Devices) (done int, err error) {
	done, err = f.writeAll(devices)
	if err != nil && !errors.Is(err, ErrNoSpace) {
		return done, err
	}
	// A flush that ran out of room may have saved a vote, which is sent all the same.
	anchored := f.anchor(devices) // It syncs while the directory does.
	if failure := errors.Join(f.saveName(devices.Disk), anchored()); failure != nil {
		return 0, failure
	}
	return done, err
}

// anchor moves the anchor over the frames and the vote that this flush will let the replica tell of. Until that is durable, the disk could
// be rolled back over them unnoticed. It begins only now, since an anchor that is ahead of an intact disk would accuse it.
//
// No commit rests on a Lost disk, or on the acknowledgement of a frame of an earlier term.
func (f *flush) anchor(devices Devices) (wait func() error) {
	m := f.written
	if devices.Anchor == nil || m == nil || m.countsForNothing() {
		return func() error { return nil }
	}
	var frame wire.Mark
	if m.Floor.Term == m.Hard.Term {
		frame = m.Floor
	}
	var voted wire.Term
	if m.Hard.Vote != 0 {
		voted = m.Hard.Term
	}
	return devices.Anchor(frame, voted)
}

// saveName gives the generation file the name of the manifest on disk, durably.
func (f *flush) saveName(disk Disk) error {
	if f.written == nil {
		return nil
	}
	return f.named.follow(disk, f.written)
}

// writeManifest takes a copy, since only the flush knows which generation file there is.
func (f *flush) writeManifest(disk Disk, m Manifest) error {
	if err := f.named.ensureFile(disk); err != nil {
		return err
	}
	f.named.recordIn(&m)
	if err := m.write(disk); err != nil {
		return err
	}
	f.generation, f.written = m.Generation, &m
	return nil
}

func (f *flush) writeAll(devices Devices) (done int, err error) {
	for done < len(f.operations) {
		if m := f.operations[done].manifest; m != nil {
			if err := f.writeManifest(devices.Disk, *m); err != nil {
				return done, err
			}
			done++
			continue
		}
		if aside := f.operations[done].aside; aside != nil {
			if err := writeSetAside(devices.Disk, aside); err != nil {
				return done, err
			}
			done++
			continue
		}
		if erased := f.operations[done].erased; erased != nil {
			if err := erase(devices.Disk, erased); err != nil {
				return done, err
			}
			done++
			continue
		}
		frames := leadingRun(f.operations[done:])
		if err := f.write(devices.Disk, frames); err != nil {
			return done, err
		}
		done += len(frames)
	}
	return done, nil
}

// erase clears the first block of each frame.
func erase(disk Disk, frames []wire.Frame) error {
	for i, frame := range frames {
		segment := frame.Start().Segment()
		if err := disk.Write(SegmentName(segment), frame.Start().Within(), make([]byte, wire.BlockBytes)); err != nil {
			return err
		}
		if i+1 < len(frames) && frames[i+1].Start().Segment() == segment {
			continue
		}
		if err := disk.Sync(SegmentName(segment)); err != nil {
			return err
		}
	}
	return nil
}

// leadingRun is the first frames that can share one write and one sync.
func leadingRun(operations []operation) (frames []wire.Frame) {
	segment := operations[0].frame.Start().Segment()
	for _, next := range operations {
		if next.frame == nil || next.frame.Start().Segment() != segment {
			break
		}
		frames = append(frames, next.frame)
	}
	return frames
}

func (f *flush) write(disk Disk, frames []wire.Frame) error {
	start := frames[0].Start()
	if !f.prepared.holds(start.Segment()) {
		if err := prepare(disk, start.Segment(), f.segmentBytes); err != nil {
			return err
		}
	}
	name := SegmentName(start.Segment())
	signed := stamp{f.generation, start} // The queue is in order, so all that came before is durable.
	parts := slotParts(frames, func(slot []byte, frame wire.Frame) {
		signed.put(slot, f.salt, frame.Start())
		f.key.seal(slot, frame)
	})
	if err := disk.Write(name, start.Within(), parts...); err != nil {
		return err
	}
	return disk.Sync(name)
}
