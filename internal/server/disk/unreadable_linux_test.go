package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline/internal/core/storage/store"
)

// No process maps address 0, so the kernel answers a read of it as it does a read of a bad sector.
func TestAnInputOutputErrorIsUnreadable(t *testing.T) {
	path := t.TempDir()
	if err := os.Symlink("/proc/self/mem", filepath.Join(path, "bad")); err != nil {
		t.Fatal(err)
	}
	d, err := Open(path, false)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if _, err := d.Read("bad", 0, 1); !errors.Is(err, store.ErrUnreadable) {
		t.Errorf("got %v", err)
	}
}

func TestEveryWayThatLinuxReportsABadSectorIsUnreadable(t *testing.T) {
	for number, want := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.ENODATA: true, syscall.EILSEQ: true, syscall.EBADMSG: true,
		syscall.ENOMEM: false, syscall.EINVAL: false,
	} {
		if err := ClassifyRead(&os.PathError{Op: "read", Err: errors.Join(number)}); errors.Is(err, store.ErrUnreadable) != want {
			t.Errorf("%v became %v", number, err)
		}
	}
}
