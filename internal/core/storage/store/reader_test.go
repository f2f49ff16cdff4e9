package store_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// The first reader has no hash for the segment, so it must not use the archive. But nor may the read just fail: a long
// one would be tried again, and fail again, for as long as the archive was catching up.
func TestAReadFindsASegmentThatWasDroppedAfterItBegan(t *testing.T) {
	r := writeSlowly(t)
	devices, frame := store.Devices{Disk: r.disk, Archive: disk.NewArchive(1)}, r.log[0]
	reader := &store.Reader{Devices: devices, Archive: store.ArchiveReader{History: historyOf(r.log)}}
	id, err := store.MarkArchive(devices.Archive, 1)
	r.must(err)
	record, err := store.Upload{ID: id, History: historyOf(r.log), ChunkBytes: segmentBytes}.Run(devices)
	r.must(err)
	r.must(r.disk.Remove(store.SegmentName(0)))
	pointer := index.Pointer{At: frame.Address(), Length: uint32(len(frame)), Digest: frame.Checksum()}
	if _, err := reader.Fetch([]index.Pointer{pointer}, index.IsFrame); !errors.Is(err, store.ErrTryArchive) {
		t.Fatalf("the first reader gave %v", err)
	}
	reader.First, reader.Archived = 1, 1
	reader.Archive.Hashes.Add(0, record.Hash)
	if pieces, err := reader.Fetch([]index.Pointer{pointer}, index.IsFrame); err != nil || !bytes.Equal(pieces[0], frame) {
		t.Errorf("got %d pieces and %v", len(pieces), err)
	}
}

func TestAFrameThatChangedInMemoryIsNotArchived(t *testing.T) {
	r, archive := writeSlowly(t), disk.NewArchive(1)
	changed := bytes.Clone(r.log[2])
	changed[len(changed)-1] ^= 1
	id, err := store.MarkArchive(archive, 1)
	r.must(err)
	upload := store.Upload{ID: id, History: historyOf(r.log), Cached: []wire.Frame{changed}, ChunkBytes: segmentBytes}
	_, err = upload.Run(store.Devices{Disk: r.disk, Archive: archive})
	if err == nil || !slices.Equal(archive.Names(), []string{store.MarkerName(id)}) {
		t.Errorf("the archive has %q, and the upload gave %v", archive.Names(), err)
	}
}

// blinking is an archive that is unmounted from the first write until the marker is next looked for.
type blinking struct {
	store.Archive
	mounted, beneath store.Archive
}

func (b *blinking) Put(name string, parts ...[]byte) error {
	b.Archive = b.beneath
	return b.Archive.Put(name, parts...)
}

func (b *blinking) Get(name string, offset int64, length int) ([]byte, error) {
	if strings.HasPrefix(name, store.MarkerFolder) {
		b.Archive = b.mounted
	}
	return b.Archive.Get(name, offset, length)
}

func TestAnUploadWithinAShortUnmountIsNotVerified(t *testing.T) {
	r, mounted := writeSlowly(t), disk.NewArchive(1)
	id, err := store.MarkArchive(mounted, 1)
	r.must(err)
	devices := store.Devices{Disk: r.disk, Archive: &blinking{mounted, mounted, disk.NewBareArchive(2)}}
	if _, err := (store.Upload{ID: id, History: historyOf(r.log), ChunkBytes: segmentBytes}).Run(devices); err == nil {
		t.Errorf("the upload is verified, and the archive has %q", mounted.Names())
	}
}

// fibbing is an archive that gets its next few reads wrong.
type fibbing struct {
	store.Archive
	fibs int
}

func (f *fibbing) Get(name string, offset int64, length int) ([]byte, error) {
	data, err := f.Archive.Get(name, offset, length)
	if f.fibs > 0 && err == nil {
		f.fibs--
		data = bytes.Clone(data)
		data[0] ^= 1
	}
	return data, err
}

func TestAReadAsksAgainWhenTheArchiveGivesWrongBytes(t *testing.T) {
	r, archive := writeSlowly(t), &fibbing{Archive: disk.NewArchive(1)}
	devices, frame := store.Devices{Disk: r.disk, Archive: archive}, r.log[0]
	id, err := store.MarkArchive(archive, 1)
	r.must(err)
	record, err := store.Upload{ID: id, History: historyOf(r.log), ChunkBytes: segmentBytes}.Run(devices)
	r.must(err)
	reader := &store.Reader{Devices: devices, Archive: store.ArchiveReader{History: historyOf(r.log)}, First: 1, Archived: 1}
	reader.Archive.Hashes.Add(0, record.Hash)

	archive.fibs = 2
	pointer := index.Pointer{At: frame.Address(), Length: uint32(len(frame)), Digest: frame.Checksum()}
	pieces, err := reader.Fetch([]index.Pointer{pointer}, index.IsFrame)
	if err != nil || !bytes.Equal(pieces[0], frame) || len(reader.ArchiveDamaged) > 0 {
		t.Errorf("got %d pieces and %v, and took %v for damaged", len(pieces), err, reader.ArchiveDamaged)
	}
}

// An editor can mend a CRC, so here the pointers' own check passes anything.
func TestAReadOfTheArchiveChecksTheHashOfEveryBlockThatItUses(t *testing.T) {
	r, archive := writeSlowly(t), disk.NewArchive(1)
	devices := store.Devices{Disk: r.disk, Archive: archive}
	record, err := store.Upload{History: historyOf(r.log), ChunkBytes: segmentBytes}.RunUnidentified(devices)
	r.must(err)
	const block = wire.BlockBytes
	pointers := []index.Pointer{{At: 10, Length: 10}, {At: 30, Length: 10}, {At: 3*block - 5, Length: 10}}
	for edited, isUsed := range []bool{true, false, true, true} {
		reader := &store.Reader{Devices: devices, Archive: store.ArchiveReader{History: historyOf(r.log)}, First: 1, Archived: 1}
		reader.Archive.Hashes.Add(0, record.Hash)
		flip := func() { archive.FlipBit(store.ArchiveName(historyOf(r.log), 0), int64(edited*block), 0) }
		flip()
		if _, err := reader.Fetch(pointers, func(index.Pointer, []byte) bool { return true }); errors.Is(err, store.ErrDamaged) != isUsed {
			t.Errorf("with block %d edited, the read gave %v", edited, err)
		}
		flip()
	}
}
