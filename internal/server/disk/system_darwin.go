package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func bypassCache(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_NOCACHE, 1)
	return err
}

func reserve(int, int64, int64) error { return errors.ErrUnsupported }

func unshare(int, int64) error { return nil }

func renameUnlessTaken(from, to string) error { return unix.RenamexNp(from, to, unix.RENAME_EXCL) }

// syncData does not use fsync, which on macOS leaves the data in the drive's cache.
func syncData(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_FULLFSYNC, 0)
	return err
}

func writeThrough(descriptor int, blocks []byte, offset int64) (int, error) {
	count, err := unix.Pwrite(descriptor, blocks, offset)
	if err != nil {
		return 0, err
	}
	return count, syncData(descriptor)
}

// DropCache does nothing, for want of a call that would. That is one reason why macOS is only for development.
func DropCache(*os.File) error { return nil }

func birthOf(descriptor int) (birth, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return birth{inode: status.Ino, seconds: status.Btim.Sec, nanoseconds: status.Btim.Nsec}, err
}

func adviseHugePages([]byte) {}
