package mark

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identifySystem names this boot of the kernel, and this process's view of the file system. The number of a mount namespace is
// used again once it has ended, so the root directory is part of the view.
func identifySystem() (bootID, mounts string, err error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, linkErr := os.Readlink("/proc/self/ns/mnt")
	var root unix.Stat_t
	err = errors.Join(err, linkErr, unix.Stat("/", &root))
	return string(id), fmt.Sprint(namespace, root.Dev, root.Ino), err
}

func isInMemory(file *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

func allocate(file *os.File, bytes int64) error {
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, 0, bytes); err != unix.EINTR {
			return err
		}
	}
}
