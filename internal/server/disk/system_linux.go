package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// getGeneration is FS_IOC_GETVERSION. Package unix lacks it, but it differs from FS_IOC_GETFLAGS only in its letter.
const getGeneration = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

func bypassCache(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return err
}

func reserve(descriptor int, from, to int64) error {
	return unix.Fallocate(descriptor, 0, from, to-from)
}

func renameUnlessTaken(from, to string) error {
	return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
}

func syncData(descriptor int) error { return unix.Fdatasync(descriptor) }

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
