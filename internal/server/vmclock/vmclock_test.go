package vmclock

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// sound is a page of version 1 with the flag of the counter, by the offsets of Linux's header.
func sound() []byte {
	data := make([]byte, 4096)
	copy(data, "VCLK\x00\x10\x00\x00\x01\x00")
	data[25] = 1
	return data
}

func open(t *testing.T, data []byte) (*Counter, *os.File, error) {
	file, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	file.Write(data)
	counter, err := Open(file.Name())
	return counter, file, err
}

func TestOnlyASnapshotChangesTheGeneration(t *testing.T) {
	counter, file, err := open(t, sound())
	if err != nil {
		t.Fatal(err)
	}
	defer counter.Close()
	first := counter.Read()
	file.WriteAt([]byte{2, 0, 0, 0, 1}, 12) // A live migration: seq_count and disruption_marker.
	if first == 0 || counter.Read() != first {
		t.Fatalf("it was %d, and is %d", first, counter.Read())
	}
	if file.WriteAt([]byte{1}, 104); counter.Read() == first {
		t.Error("the new counter was missed")
	}
}

func TestAPageWithoutTheCounterIsNotUsed(t *testing.T) {
	pages := map[string][]byte{"empty": nil}
	for field, at := range map[string]int{"magic": 0, "size": 5, "version": 8, "flag": 25} {
		pages[field] = sound()
		pages[field][at] = 0
	}
	for name, data := range pages {
		if counter, _, err := open(t, data); !errors.Is(err, errors.ErrUnsupported) || counter.Read() != 0 {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := Open(filepath.Join(t.TempDir(), "missing")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}
