package disk

import (
	"errors"
	"os"
	"path/filepath"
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
