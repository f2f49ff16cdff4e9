package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// A segment that has erased records is written anew beside itself, and takes the old file's name once it is durable. Every replica does
// that at about the same time, so a write in place would let one power cut tear all the copies of a frame.
const rewrittenName, blankedPrefix = "rewritten", "blanked-"

// BlankSegment is the job of ridding a sealed, committed segment's file of some records, and of all that is no frame of the log.
type BlankSegment struct {
	Segment    wire.Segment
	History    wire.History
	GivenUp    wire.Spans
	Blanks     packs.Blanks
	ChunkBytes int

	// Reached is where a run has stopped. With ErrDamaged, that is where the damage begins.
	Reached wire.Position
	size    int64 // Up to the end of the last frame, as Check found.
}

// Check reads every frame, since a write that the disk misdirected can have left the records in any. It reports whether Rewrite must follow.
// Otherwise it cuts off what lies behind the last frame: older segments, if the file was reused, and frames that were never committed.
func (b *BlankSegment) Check(disk Disk) (mustRewrite bool, err error) {
	name := SegmentName(b.Segment)
	if err := SyncIfPresent(disk, name); err != nil {
		return false, err
	}
	if err := b.scan(disk, func(frame, blanked wire.Frame, _ []byte) error {
		mustRewrite = mustRewrite || blanked.IsBlanked() && !bytes.Equal(frame, blanked)
		b.size = frame.Start().Within() + int64(frame.SlotBytes())
		return nil
	}); err != nil || mustRewrite {
		return mustRewrite, err
	}
	if b.GivenUp.Overlaps(b.Segment.Start(), (b.Segment + 1).Start()) {
		return b.size > 0, nil
	}
	if beyond, err := disk.Read(name, b.size, 1); len(beyond) == 0 && err == nil {
		return false, nil
	}
	if err := ShrinkTo(disk, b.Segment, b.size); err != nil {
		return false, err
	}
	return false, disk.Sync(name)
}

// Rewrite follows Check, and keeps each frame's stamp. Only one may run at a time.
func (b *BlankSegment) Rewrite(disk Disk) error {
	err := disk.Remove(rewrittenName)
	if err == nil { // A power loss must not bring that name back for a file that has since become a segment.
		err = disk.SyncDirectory()
	}
	if err == nil { // Only this creates the copy. So if a Wipe removes it meanwhile, all fails, and no part of it can pass for the whole.
		err = disk.Allocate(rewrittenName, b.size)
	}
	if err == nil {
		err = b.copyBlanked(disk)
	}
	if err == nil { // Nor may it keep the change of name, and then create the file.
		err = disk.SyncDirectory()
	}
	if err == nil {
		err = disk.Replace(rewrittenName, SegmentName(b.Segment))
	}
	if err != nil {
		return errors.Join(err, disk.Remove(rewrittenName))
	}
	return disk.SyncDirectory()
}

// copyBlanked syncs as it goes, so that the live log's syncs never wait behind a whole segment.
func (b *BlankSegment) copyBlanked(disk Disk) error {
	var held Parts
	var from, to int64
	flush := func() error {
		parts := held
		if held = nil; len(parts) == 0 {
			return nil
		}
		if err := disk.Write(rewrittenName, from, parts...); err != nil {
			return err
		}
		return disk.Sync(rewrittenName)
	}
	if err := b.scan(disk, func(_, blanked wire.Frame, stamp []byte) (err error) {
		if start := blanked.Start().Within(); start != to || to-from >= int64(b.ChunkBytes) {
			err = flush()
			from, to = start, start
		}
		held = append(held, slotParts([]wire.Frame{blanked}, func(slot []byte, _ wire.Frame) { copy(slot, stamp) })...)
		to += int64(blanked.SlotBytes())
		return err
	}); err != nil {
		return err
	}
	return flush()
}

func (b *BlankSegment) scan(disk Disk, visit func(frame, blanked wire.Frame, stamp []byte) error) error {
	rest := WholeSegment(b.Segment)
	for rest.From = b.GivenUp.Skip(rest.From); rest.From < rest.To; rest.From = b.GivenUp.Skip(b.Reached) {
		var err, trouble error
		b.Reached, err = OnDisk(disk).Scan(rest, b.ChunkBytes, func(frame wire.Frame, slot []byte) bool {
			if !b.History.Holds(frame) {
				return false
			}
			var blanked wire.Frame
			if blanked, trouble = b.Blanks.Apply(frame); trouble == nil {
				trouble = visit(frame, blanked, slot[:wire.StampBytes])
			}
			return trouble == nil
		})
		if trouble != nil {
			return trouble
		} else if err != nil && !b.GivenUp.Overlaps(b.Reached, b.Reached+1) {
			return fmt.Errorf("%w: %w", ErrOwnCopy, err)
		}
	}
	return nil
}

// RecallBlanked is how many erasures NoteBlanked has recorded for a cluster.
func RecallBlanked(disk Disk, cluster wire.ClusterID) (count uint64, err error) {
	names, err := disk.List()
	for _, name := range names {
		if digits, isNote := strings.CutPrefix(name, blankedPrefix+cluster.String()+"-"); isNote {
			noted, _ := strconv.ParseUint(digits, 10, 64)
			count = max(count, noted)
		}
	}
	return count, err
}

// NoteBlanked records that the directory is rid of so many erasures, in an empty file's name. That spares the next start a read of the log.
func NoteBlanked(disk Disk, cluster wire.ClusterID, count uint64) error {
	names, err := disk.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, blankedPrefix) }) {
		err = errors.Join(err, disk.Remove(name))
	}
	if err == nil && count > 0 {
		err = disk.Allocate(fmt.Sprint(blankedPrefix, cluster, "-", count), 0)
	}
	if err != nil {
		return err
	}
	return disk.SyncDirectory()
}
