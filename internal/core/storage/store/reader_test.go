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

func (b *blinking) PutChecked(name string, _ func() error, parts ...[]byte) error {
	return b.Put(name, parts...)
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

// distant is an archive that counts its round trips. Requests that are made together share one.
type distant struct {
	store.Archive
	trips, requests int
}

func (d *distant) Get(name string, offset int64, length int) ([]byte, error) {
	d.trips, d.requests = d.trips+1, d.requests+1
	return d.Archive.Get(name, offset, length)
}

func (d *distant) together(count int, call func(int)) {
	began, longest := d.trips, d.trips
	for i := range count {
		d.trips = began
		call(i)
		longest = max(longest, d.trips)
	}
	d.trips = longest
}

func TestBytesAreFetchedBesideTheirHashesAndStillChecked(t *testing.T) {
	r, objects := writeSlowly(t), disk.NewArchive(1)
	record, err := store.Upload{History: historyOf(r.log), ChunkBytes: segmentBytes}.RunUnidentified(store.Devices{Disk: r.disk, Archive: objects})
	r.must(err)
	archive := &distant{Archive: objects}
	read := func() ([][]byte, error) {
		reader := &store.Reader{
			Devices: store.Devices{Archive: archive, Together: archive.together},
			Archive: store.ArchiveReader{History: historyOf(r.log)}, First: 1, Archived: 1,
		}
		reader.Archive.Hashes.Add(0, record.Hash)
		return reader.Fetch([]index.Pointer{{At: r.log[1].Address(), Length: 100}}, func(index.Pointer, []byte) bool { return true })
	}
	if pieces, err := read(); err != nil || !bytes.Equal(pieces[0], r.log[1][:100]) || archive.trips != 1 || archive.requests != 2 {
		t.Errorf("%d requests in %d round trips gave %v", archive.requests, archive.trips, err)
	}
	objects.FlipBit(store.ArchiveName(historyOf(r.log), 0), r.log[1].Address().Within(), 0)
	if _, err := read(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("a read of an edited block gave %v", err)
	}
}
