package packs

import (
	"testing"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

type directories map[wire.Position][]byte

func (d directories) Fetch(pointers []index.Pointer, _ index.Check) ([][]byte, error) {
	return [][]byte{d[pointers[0].At]}, nil
}

// Each directory may take a round trip to the archive, and a reader would give up before the first entry that is left.
func TestTheOldestEntryIsFoundWithoutReadingDeletedPacks(t *testing.T) {
	const entries, oldest, bytesEach = 2000, 1501, 100
	batch := wire.NewBatch(wire.Record{})
	writer := Writer{PackBytes: 2 * len(batch)}
	for at := range wire.Index(entries) {
		writer.Add(ItemOf(index.Pointer{At: wire.Position(at * bytesEach), Count: 1, End: index.Place{Index: at + 1, Offset: 1}}), batch)
	}
	writer.Flush(nil)
	view, source := View{Floor: oldest * bytesEach}, directories{}
	for i, pack := range writer.Ready {
		var d directory
		at, data := wire.Position((entries+i)*bytesEach), pack.Data[:pack.DirectoryBytes]
		if err := wire.Unmarshal(data, &d); err != nil {
			t.Fatal(err)
		}
		source[at] = data
		view.Base.AddPointer(index.Pointer{At: at, Length: uint32(len(data)), Digest: wire.Checksum(data), Count: 1, End: d.end})
	}

	walker, first := Walker{Source: source, SkipsDeleted: true}, Item{}
	err := walker.Walk(&view, func(index.Place) bool { return true }, func(item Item) bool {
		first = item
		return item.Cause == wire.CauseDeleted
	})
	if err != nil || first.First != oldest || walker.Directories != 1 {
		t.Fatalf("found index %d after %d directories: %v", first.First, walker.Directories, err)
	}
}
