package disk

import (
	"os"
	"path/filepath"
	"testing"
)

// A full XFS refuses to allocate even a range that the file has. So does a handle that is read-only, and it needs no root.
func TestRoomThatAFileHasIsNotAskedForAgain(t *testing.T) {
	const size = 1 << 20
	for name, row := range map[string]struct {
		make  func(path string) error
		asked bool
	}{
		"written": {make: func(path string) error {
			var f file
			if err := f.open(path, os.O_RDWR, privateFile, false); err != nil {
				return err
			}
			defer f.handle.Close()
			return f.allocate(size)
		}},
		"with holes": {make: func(path string) error { return os.Truncate(path, size) }, asked: true},
	} {
		path := filepath.Join(t.TempDir(), "segment")
		var f file
		for _, err := range []error{os.WriteFile(path, nil, privateFile), row.make(path), f.open(path, os.O_RDONLY, 0, false)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if err := f.allocate(size); (err != nil) != row.asked {
			t.Errorf("%s: %v", name, err)
		}
		f.handle.Close()
	}
}
