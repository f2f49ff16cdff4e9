package store_test

import (
	"bytes"
	"errors"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The log never recorded the object, so nobody looked there before the frames were given up.
func TestAnUploadNeverReplacesFramesThatItHasGivenUp(t *testing.T) {
	first := wire.SealFrame(wire.FrameHeader{Cluster: 1, Term: 1}, nil)
	last := wire.SealFrame(wire.FrameHeader{Cluster: 1, Term: 1, After: first.LogID(), EndsSegment: true}, nil)
	for _, from := range []wire.Position{0, last.Start()} {
		archive, history := disk.NewArchive(1), wire.History{{Cluster: 1, Term: 1}}
		devices := store.Devices{Disk: disk.New(1), Archive: archive}
		upload := store.Upload{History: history, ChunkBytes: 1 << 20}
		if err := store.Fill(devices.Disk, 1, []wire.Frame{first, last}, 0); err != nil {
			t.Fatal(err)
		}
		if _, err := upload.RunUnidentified(devices); err != nil {
			t.Fatal(err)
		}
		upload.GivenUp = wire.Spans{{From: from, To: last.End()}}
		_, err := upload.RunUnidentified(devices)
		stored := archive.Stored(store.ArchiveName(history, 0), last.Address().Within(), len(last))
		if !errors.Is(err, store.ErrLastCopy) || !bytes.Equal(stored, last) {
			t.Errorf("with the log given up from %v, the upload gave %v, and left %d bytes of the last frame", from, err, len(stored))
		}
	}
}
