package disk

import (
	"errors"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"tideline/internal/core/wire"
)

// getGeneration is FS_IOC_GETVERSION. Package unix lacks it, but it differs from FS_IOC_GETFLAGS only in its letter.
const getGeneration = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

func bypassCache(descriptor int) error {
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && (needsLargerBlocks(status) || isAlwaysCached(status)) {
		return errors.ErrUnsupported // The flag would be accepted, and every transfer refused or cached.
	}
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// needsLargerBlocks reports whether direct I/O must be aligned to more than the log's blocks, as on a device with 16 KiB sectors.
func needsLargerBlocks(status unix.Statx_t) bool {
	return status.Mask&unix.STATX_DIOALIGN != 0 && max(status.Dio_offset_align, status.Dio_mem_align) > wire.BlockBytes
}

// isAlwaysCached reports whether the file system ignores the flag for this file, as ext4 does when it journals data.
func isAlwaysCached(status unix.Statx_t) bool {
	return status.Mask&unix.STATX_DIOALIGN != 0 && status.Dio_offset_align == 0
}

// unshare gives a file blocks of its own in place of those that it shares with a reflink copy, since to write those takes room.
// Only a lack of room is an error. btrfs cannot do this at all, and unreadable blocks are for a read to report.
func unshare(descriptor int, size int64) error {
	if !sharesBlocks(descriptor) { // A full XFS would refuse even if there is nothing to do.
		return nil
	}
	err := unix.Fallocate(descriptor, unix.FALLOC_FL_UNSHARE_RANGE, 0, size)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.EINTR) {
		return err
	}
	return nil
}

// extentMap is struct fiemap of linux/fiemap.h, which package unix lacks.
type extentMap struct {
	start, length          uint64
	_, mapped, capacity, _ uint32
	extents                [64]struct {
		offset, _, length uint64
		_                 [2]uint64
		flags             uint32
		_                 [3]uint32
	}
}

func sharesBlocks(descriptor int) bool {
	const mapExtents, sharedExtent = 0xC020660B, 0x2000 // FS_IOC_FIEMAP and FIEMAP_EXTENT_SHARED.
	var page extentMap
	for {
		page.length, page.capacity = math.MaxUint64, uint32(len(page.extents))
		if _, _, failure := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), mapExtents, uintptr(unsafe.Pointer(&page))); failure != 0 {
			return false
		}
		for _, extent := range page.extents[:page.mapped] {
			if extent.flags&sharedExtent != 0 {
				return true
			}
			page.start = extent.offset + extent.length
		}
		if page.mapped < page.capacity {
			return false
		}
	}
}

func reserve(descriptor int, from, to int64) error {
	return unix.Fallocate(descriptor, 0, from, to-from)
}

func renameUnlessTaken(from, to string) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

func syncData(descriptor int) error { return unix.Fdatasync(descriptor) }

// writeThrough is a write and a sync of just those blocks. A device that can force one write to its medium flushes no cache for it.
func writeThrough(descriptor int, blocks []byte, offset int64) (int, error) {
	return unix.Pwritev2(descriptor, [][]byte{blocks}, offset, unix.RWF_DSYNC)
}

// DropCache makes later reads of a synced file come from the device.
func DropCache(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

func birthOf(descriptor int) (birth, error) {
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return birth{}, err
	}
	born := birth{inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		born.seconds, born.nanoseconds = status.Btime.Sec, int64(status.Btime.Nsec)
	}
	if generation, err := unix.IoctlGetUint32(descriptor, getGeneration); err == nil {
		born.generation = generation
	}
	return born, nil
}

func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
