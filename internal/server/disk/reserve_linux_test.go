package disk

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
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

// It needs TMPDIR on XFS.
func TestBlocksThatACopySharesDoNotCountAsRoom(t *testing.T) {
	const size = 1 << 20
	var system unix.Statfs_t
	if unix.Statfs(os.TempDir(), &system) != nil || system.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("only XFS can both share blocks and part them again")
	}
	var segment, backup file
	for _, f := range []*file{&segment, &backup} {
		must(t, f.open(filepath.Join(t.TempDir(), "segment"), os.O_RDWR|os.O_CREATE, privateFile, true))
		defer f.handle.Close()
	}
	must(t, segment.write(0, [][]byte{make([]byte, size)}))
	descriptor := int(segment.handle.Fd())
	must(t, unix.IoctlFileClone(int(backup.handle.Fd()), descriptor))
	before := sharesBlocks(descriptor)
	must(t, segment.allocate(size))
	if after := sharesBlocks(descriptor); !before || after {
		t.Errorf("that it shares blocks was %v, and is %v once it is allocated", before, after)
	}
}

func TestDirectTransfersAreNotTriedOnSectorsLargerThanABlock(t *testing.T) {
	for sectorBytes, want := range map[uint32]bool{512: false, 4 << 10: false, 16 << 10: true} {
		if needsLargerBlocks(unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_mem_align: 512, Dio_offset_align: sectorBytes}) != want {
			t.Errorf("sectors of %d bytes are misjudged", sectorBytes)
		}
	}
}
