package anchor

import "golang.org/x/sys/unix"

func isFleeting(path string) bool {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil {
		return true
	}
	kind := uint32(status.Type)
	return kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC || kind == unix.OVERLAYFS_SUPER_MAGIC
}
