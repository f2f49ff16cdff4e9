package anchor

import (
	"io"
	"slices"
	"syscall"
	"testing"

	"tideline/internal/core/wire"
)

type badSectors struct {
	io.ReaderAt
	blocks []int64
}

func (b badSectors) ReadAt(data []byte, offset int64) (int, error) {
	if slices.Contains(b.blocks, offset/wire.BlockBytes) {
		return 0, syscall.EIO
	}
	return b.ReaderAt.ReadAt(data, offset)
}

func TestAnAnchorOutlivesBadSectorsWhileOneRecordIsLeft(t *testing.T) {
	for _, bad := range [][]int64{{0}, {1}, {quickBlock}, {0, 1}, {0, 1, quickBlock}} {
		settings := settingsIn(t)
		f := open(t, settings)
		must(t, f.Save(at(1)))
		must(t, f.Save(at(2)))
		must(t, f.writeQuickly())
		f.latest = record{owner: f.latest.owner}
		data, err := f.salvage(badSectors{f.file, bad})
		f.parse(data)
		if allAreBad := len(bad) == 3; allAreBad != (err != nil) || !allAreBad && f.Found != at(2) {
			t.Errorf("with blocks %v bad it found %+v: %v", bad, f.Found, err)
		}
		f.Close()
		if found := open(t, settings).Found; found != at(2) {
			t.Errorf("after blocks %v were bad the file has %+v", bad, found)
		}
	}
}
