package store_test

import (
	"bytes"
	"testing"

	"tideline/internal/index"
	"tideline/internal/sim/disk"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// A long read that failed here would be tried again, and fail again, for as long as the archive was catching up.
func TestAReadFindsASegmentThatWasDroppedAfterItBegan(t *testing.T) {
	r := writeSlowly(t)
	devices, frame := store.Devices{Disk: r.disk, Archive: disk.NewArchive(1)}, r.log[0]
	reader := &store.Reader{Devices: devices, History: historyOf(r.log)}
	r.must(store.Upload(devices, reader.History, 0, nil, segmentBytes))
	r.must(r.disk.Remove(store.SegmentName(0)))
	pointer := index.Pointer{At: frame.Address(), Length: uint32(len(frame)), Digest: frame.Digest()}
	if pieces, err := reader.Fetch([]index.Pointer{pointer}, index.IsFrame); err != nil || !bytes.Equal(pieces[0], frame) {
		t.Errorf("got %d pieces and %v", len(pieces), err)
	}
}

func TestAFrameThatChangedInMemoryIsNotArchived(t *testing.T) {
	r, archive := writeSlowly(t), disk.NewArchive(1)
	changed := bytes.Clone(r.log[2])
	changed[len(changed)-1] ^= 1
	err := store.Upload(store.Devices{Disk: r.disk, Archive: archive}, historyOf(r.log), 0, []wire.Frame{changed}, segmentBytes)
	if err == nil || len(archive.Names()) > 0 {
		t.Errorf("the archive has %q, and the upload gave %v", archive.Names(), err)
	}
}
