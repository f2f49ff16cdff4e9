package archive

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/disk"
)

// A second sync may succeed and write nothing, so the retry, by any replica, must give the object its name again.
func TestAFailedSyncOfTheFolderIsNotForgotten(t *testing.T) {
	const name = "cluster/object"
	root, content := t.TempDir(), []byte("entries")
	t.Cleanup(func() { syncFolder = disk.SyncPath })
	syncFolder = func(string) error { return syscall.EIO }
	if err := store.PutVerified(directory{root: root}, name, 4096, content); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the first upload gave %v", err)
	}
	first, err := os.Stat(filepath.Join(root, name))
	must(t, err)

	syncFolder = disk.SyncPath
	must(t, store.PutVerified(directory{root: root}, name, 4096, content))
	second, err := os.Stat(filepath.Join(root, name))
	must(t, err)
	if os.SameFile(first, second) {
		t.Error("the retry believed the name that was never made durable")
	}
	must(t, directory{root: root}.Sync(name))
}

func TestABadSectorIsUnreadableAndNotAnOutage(t *testing.T) {
	root := t.TempDir()
	// Reading the start of a process's memory fails with EIO, as a bad sector does.
	if _, err := os.Stat("/proc/self/mem"); err != nil {
		t.Skip("this system has no /proc/self/mem to get EIO from")
	}
	must(t, os.Symlink("/proc/self/mem", filepath.Join(root, "object")))
	if _, err := (directory{root: root}).Get("object", 0, 1); !errors.Is(err, store.ErrUnreadable) {
		t.Errorf("the read gave %v", err)
	}
}
