package rowfile

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

func nameOf(number int) string { return fmt.Sprintf("s%04d", number) }

func fileOf(usualBytes int, rows map[string]string) (File, []byte) {
	w := NewWriter(usualBytes, 0)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		w.Add([]byte(name), []byte(rows[name]))
	}
	file, data := w.Finish()
	return File{RowFile: file}, data
}

func evenRows(count int) map[string]string {
	rows := map[string]string{}
	for i := range count {
		rows[nameOf(2*i)] = fmt.Sprint("value ", i)
	}
	return rows
}

func sourceOf(contents map[wire.Hash][]byte) Source {
	return func(file *File, at, length int) []byte { return contents[file.Hash][at:][:length] }
}

// Replicas of different releases must build the same bytes.
func TestTheFormatStandsStill(t *testing.T) {
	if file, _ := fileOf(32<<20, evenRows(5000)); Name(file.RowFileID) != "rows-0000000000-4edb515fe4d7a0c2" {
		t.Errorf("the file is now %s", Name(file.RowFileID))
	}
}

func TestNoDamagedByteGivesAWrongAnswerAndTwoDamagedCopiesMendEachOther(t *testing.T) {
	const count = 40
	rows := evenRows(count)
	file, data := fileOf(0, rows)
	runs := Runs{{Files: []File{file}}}
	for at := range data {
		damaged := bytes.Clone(data)
		damaged[at] ^= 1 << (at % 8)
		reader := Reader{Source: sourceOf(map[wire.Hash][]byte{file.Hash: damaged})}
		for i := range 2 * count {
			if value, isKnown := reader.Find(runs, nameOf(i)); isKnown && string(value) != rows[nameOf(i)] {
				t.Fatalf("with byte %d damaged, row %d is %q", at, i, value)
			}
		}
		if len(reader.Lacks) != 1 || IsSound(&file.RowFile, damaged) {
			t.Fatalf("damage to byte %d shows as %v", at, reader.Lacks)
		}
		lack, whole, other := reader.Lacks[0], make([]byte, len(data)), make([]byte, len(data))
		copy(other[lack.At:], lack.in(data, 0))
		if Mend(&file.RowFile, whole, damaged) {
			t.Fatalf("a copy with byte %d damaged is enough", at)
		}
		if Mend(&file.RowFile, whole, other); !Mend(&file.RowFile, whole, damaged) || !bytes.Equal(whole, data) {
			t.Fatalf("byte %d is not mended", at)
		}
	}
}

func TestRunsKeepTheNewestRowsAtEveryStepOfTheirMerges(t *testing.T) {
	const names, flushes, fileBytes = 600, 80, 600
	random, want, contents := rand.New(rand.NewPCG(1, 2)), map[string]string{}, map[wire.Hash][]byte{}
	var runs Runs
	var cache Cache
	keep := func(file wire.RowFile, data []byte) File {
		file.Number, contents[file.Hash] = random.Uint64(), data
		return File{RowFile: file}
	}
	for step := range 4 * flushes {
		reader := &Reader{Source: sourceOf(contents), Cache: cache}
		if at := slices.IndexFunc(runs, func(run Run) bool { return run.Absorbs > 0 }); step%4 == 0 {
			rows := map[string]string{}
			for range 30 {
				rows[nameOf(random.IntN(names))] = fmt.Sprint(step)
			}
			maps.Copy(want, rows)
			file, data := fileOf(fileBytes, rows)
			runs = slices.Insert(runs, 0, Run{Files: []File{keep(file.RowFile, data)}})
		} else if at >= 0 {
			w := NewWriter(fileBytes, 0)
			reader.Scan(runs.Inputs(at), runs[at].Beyond(), func(name, value []byte) bool {
				w.Add(name, value)
				return w.Bytes() < fileBytes
			})
			runs, _ = runs.WithMerged(at, keep(w.Finish()), 1)
		}
		runs, _ = runs.WithMerge(new(runs.NextMerge(uint64(len(want)))), 1)

		from := nameOf(random.IntN(names))
		rest := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(name string) bool { return name < from })
		reader.Scan(runs, from, func(name, value []byte) bool {
			if found, _ := reader.Find(runs, rest[0]); string(name) != rest[0] || string(value) != want[rest[0]] || !bytes.Equal(found, value) {
				t.Fatalf("step %d: a scan has %s=%s, a search %s, and the next row is %s=%s", step, name, value, found, rest[0], want[rest[0]])
			}
			rest = rest[1:]
			return true
		})
		if cache = cache.With(reader, 4000); len(rest) > 0 || len(runs) > 16 || cache.bytes > 4000 {
			t.Fatalf("step %d: a scan of %d runs missed %d rows, and the cache has %d bytes", step, len(runs), len(rest), cache.bytes)
		}
	}
}

func TestARowThatAMergeHasDroppedIsNotFoundInWhatIsLeftOfItsInputs(t *testing.T) {
	contents := map[wire.Hash][]byte{}
	keep := func(rows map[string]string) File {
		file, data := fileOf(0, rows)
		contents[file.Hash] = data
		return file
	}
	newer, older := keep(map[string]string{"a": "a tombstone", "b": "new"}), keep(map[string]string{"a": "hidden", "c": "old"})
	runs, passed := Runs{{Absorbs: 2}, {Files: []File{newer}}, {Files: []File{older}}}.WithMerged(0, keep(map[string]string{"b": "new"}), 1)
	reader, scanned := Reader{Source: sourceOf(contents)}, ""
	reader.Scan(runs, "", func(name, _ []byte) bool {
		scanned += string(name)
		return true
	})
	dropped, _ := reader.Find(runs, "a")
	if later, _ := reader.Find(runs, "c"); len(passed) != 1 || dropped != nil || string(later) != "old" || scanned != "bc" {
		t.Errorf("searches give %q and %q, and a scan %q", dropped, later, scanned)
	}
}
