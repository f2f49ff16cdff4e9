package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const block = wire.BlockBytes

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDisk(t testing.TB, path string, direct bool) *Disk {
	d, err := Open(path, direct)
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func inBothModes(t *testing.T, test func(*testing.T, *Disk)) {
	for _, direct := range []bool{true, false} {
		t.Run(fmt.Sprint("direct=", direct), func(t *testing.T) {
			test(t, openDisk(t, filepath.Join(t.TempDir(), "not", "yet"), direct))
		})
	}
}

func TestReuseNeverTakesAFileThatIsInUse(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	for _, name := range []string{"dropped", "live", "backed-up"} {
		must(t, d.Allocate(name, block))
		must(t, d.Write(name, 0, bytes.Repeat([]byte(name[:1]), block)))
	}
	must(t, os.Link(filepath.Join(d.path, "backed-up"), filepath.Join(t.TempDir(), "backup")))
	must(t, d.Reuse("dropped", "live"))
	must(t, d.Reuse("backed-up", "next"))
	must(t, d.Reuse("absent", "next"))
	must(t, d.Reuse("dropped", "next"))
	if err := d.Write("dropped", 0, make([]byte, block)); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a write by the old name gave %v", err)
	}
	for name, want := range map[string]string{"live": "l", "backed-up": "b", "next": "d"} {
		if got, err := d.Read(name, 0, 1); string(got) != want {
			t.Errorf("%s holds %q, not %q: %v", name, got, want, err)
		}
	}
}

// Random calls, with sizes on both sides of each buffer's, must leave the file equal to a slice of bytes.
func TestFileActsLikeASlice(t *testing.T) {
	inBothModes(t, func(t *testing.T, d *Disk) {
		source := rand.NewChaCha8([32]byte{1})
		random := rand.New(source)
		size := func() int { return random.IntN([]int{3 * block, 2 * smallBytes, 2 * largeBytes}[random.IntN(3)]) }
		var model []byte
		grow := func(size int) { model = append(model, make([]byte, max(0, size-len(model)))...) }
		must(t, d.Allocate("f", 0))
		for range 60 {
			if wanted := size(); random.IntN(3) == 0 {
				must(t, d.Allocate("f", int64(wanted)))
				grow(wanted)
			} else {
				offset, data := size()/block*block, make([]byte, wire.WholeBlocks(wanted))
				source.Read(data)
				cut := random.IntN(len(data) + 1)
				must(t, d.Write("f", int64(offset), data[:cut], nil, data[cut:]))
				grow(offset + len(data))
				copy(model[offset:], data)
			}
			offset, length := size(), size()
			got, err := d.Read("f", int64(offset), length)
			if want := model[min(offset, len(model)):min(offset+length, len(model))]; err != nil || !bytes.Equal(got, want) {
				t.Fatalf("read %d at %d of %d: got %d bytes, %v", length, offset, len(model), len(got), err)
			}
		}
		must(t, d.Sync("f"))
		if got, err := d.Read("f", 0, math.MaxInt); err != nil || !bytes.Equal(got, model) {
			t.Fatalf("the whole file differs: %v", err)
		}
	})
}

func TestReservingWithZerosKeepsTheBytes(t *testing.T) {
	inBothModes(t, func(t *testing.T, d *Disk) {
		must(t, os.WriteFile(filepath.Join(d.path, "f"), []byte("kept"), 0o644))
		for _, size := range []int64{100, 3*block + 1, 5} {
			must(t, d.files.use("f", 0, func(f *file) error { return f.appendZeros(size) }))
		}
		got, err := d.Read("f", 0, 10*block)
		if want := append([]byte("kept"), make([]byte, 3*block-3)...); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
	})
}

func TestMissingFilesAndMisuse(t *testing.T) {
	inBothModes(t, func(t *testing.T, d *Disk) {
		must(t, os.Mkdir(filepath.Join(d.path, "lost+found"), 0o755))
		must(t, errors.Join(d.Allocate("c", 1), d.Allocate("b", 1), d.Allocate("a", 1), d.Remove("b"), d.Remove("b")))
		must(t, d.SyncDirectory())
		_, readErr := d.Read("b", 0, 1)
		_, identityErr := d.Identity("b")
		for _, err := range []error{readErr, identityErr, d.Write("b", 0, make([]byte, block)), d.Sync("b")} {
			if !errors.Is(err, store.ErrNotFound) {
				t.Errorf("got %v for a removed file", err)
			}
		}
		if names, err := d.List(); err != nil || !slices.Equal(names, []string{"a", "c"}) {
			t.Errorf("listed %v, %v", names, err)
		}
		if d.Write("a", 1, make([]byte, block)) == nil || d.Write("a", 0, make([]byte, 1)) == nil {
			t.Error("a write of part of a block was accepted")
		}
		must(t, d.Sync("a"))
	})
}

func TestFailedSyncFailsForEver(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	must(t, errors.Join(d.Allocate("a", 1), d.Allocate("b", 1)))
	d.files.entries["a"].file.handle.Close()
	if d.Sync("a") == nil {
		t.Fatal("a sync of a closed file succeeded")
	}
	d.files.forget("a")
	if d.Sync("a") == nil || d.Sync("b") == nil || d.SyncDirectory() == nil {
		t.Error("a later sync succeeded")
	}
}

func TestIdentitySurvivesAllButCopying(t *testing.T) {
	path := t.TempDir()
	identify := func() uint64 {
		d := openDisk(t, path, true)
		defer d.Close()
		must(t, errors.Join(d.Allocate("f", block), d.Write("f", 0, make([]byte, block)), d.Sync("f")))
		identity, err := d.Identity("f")
		must(t, err)
		return identity
	}
	original := identify()
	if identify() != original {
		t.Error("the identity changed when the file was written")
	}
	// Removing the original first lets the copy have its inode number.
	must(t, os.Remove(filepath.Join(path, "f")))
	must(t, os.WriteFile(filepath.Join(path, "f"), make([]byte, block), 0o644))
	if identify() == original {
		t.Error("a copy has the original's identity")
	}
}

func TestOneHolderAtATime(t *testing.T) {
	path := t.TempDir()
	first := openDisk(t, path, true)
	if _, err := Open(path, true); !errors.Is(err, ErrInUse) {
		t.Fatalf("the second holder got %v", err)
	}
	must(t, first.Close())
	if first.Allocate("late", 1) == nil {
		t.Error("a closed disk made a file")
	}
	openDisk(t, path, true)
}

func TestManyFilesKeepFewOpen(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	must(t, errors.Join(d.Allocate("unsynced", block), d.Write("unsynced", 0, make([]byte, block))))
	var group sync.WaitGroup
	for worker := range 8 {
		group.Go(func() {
			for i := range 2 * openFiles {
				name := fmt.Sprint((i + worker) % (2 * openFiles))
				err := d.Allocate(name, 1)
				if data, readErr := d.Read(name, 0, 9); err != nil || readErr != nil || len(data) != 1 {
					t.Errorf("%s: %v, %v, %v", name, data, err, readErr)
				}
			}
		})
	}
	group.Wait()
	if len(d.files.entries) > openFiles || d.files.entries["unsynced"] == nil {
		t.Errorf("%d files are open, and the unsynced one is %v", len(d.files.entries), d.files.entries["unsynced"])
	}
}

// Each write goes to fresh room, as a log's does.
func BenchmarkWriteAndSync(b *testing.B) {
	for _, size := range []int{block, 256 << 10} {
		for _, direct := range []bool{true, false} {
			b.Run(fmt.Sprintf("%d bytes, direct=%t", size, direct), func(b *testing.B) {
				d, data := openDisk(b, b.TempDir(), direct), bytes.Repeat([]byte{1}, size)
				must(b, d.Allocate("f", int64(b.N*size)))
				b.SetBytes(int64(size))
				b.ResetTimer()
				for i := range b.N {
					must(b, errors.Join(d.Write("f", int64(i*size), data), d.Sync("f")))
				}
			})
		}
	}
}

func TestYieldingWritesAndReadsTheSameBytes(t *testing.T) {
	directory, err := Open(t.TempDir(), true)
	must(t, err)
	defer directory.Close()
	scheduler := new(Scheduler)
	patient, want := directory.Yielding(scheduler.Lane(CatchUp)), make([]byte, 3*stepBytes+wire.BlockBytes)
	rand.NewChaCha8([32]byte{}).Read(want)
	must(t, patient.Allocate("file", 0))
	must(t, patient.Write("file", wire.BlockBytes, want[:24], nil, want[24:stepBytes], want[stepBytes:]))
	got, err := patient.Read("file", wire.BlockBytes+1, 2*len(want))
	if must(t, err); !bytes.Equal(got, want[1:]) {
		t.Errorf("%d bytes came back of %d, or not the same", len(got), len(want)-1)
	}

	// The log itself waits for no turn, and nor does the renaming that it might queue behind.
	for range quietWindow / stepBytes {
		<-scheduler.join(Replay, stepBytes)
	}
	waiting := make(chan error)
	go func() { waiting <- patient.Write("file", 0, want) }()
	must(t, directory.Allocate("old", wire.BlockBytes))
	must(t, directory.Reuse("old", "new"))
	must(t, directory.ForLog(scheduler).WriteSynced("file", 0, want))
	select {
	case <-waiting:
		t.Fatal("a write did not wait its turn")
	default:
		scheduler.leave(quietWindow)
		must(t, <-waiting)
	}
}

func TestOnlyTheOwnerCanReadTheDirectory(t *testing.T) {
	inBothModes(t, func(t *testing.T, d *Disk) {
		must(t, d.Allocate("file", block))
		for _, path := range []string{d.path, filepath.Join(d.path, "file")} {
			info, err := os.Stat(path)
			must(t, err)
			if info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
		}
	})
}

// A device that hangs keeps a write under way for as long as it likes. It must not land among another process's.
func TestTheDirectoryStaysLockedUntilItsLastWriteHasEnded(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	must(t, d.Allocate("log", block))
	held := d.files.hold("log")
	held.file.growing.Lock() // This stands for the device.
	ended := make(chan error)
	go func() { ended <- d.Write("log", 0, make([]byte, block)) }()
	for users := 0; users < 2; runtime.Gosched() {
		d.files.mutex.Lock()
		users = held.users
		d.files.mutex.Unlock()
	}

	must(t, d.Close())
	if _, err := Open(d.path, true); !errors.Is(err, ErrInUse) {
		t.Errorf("with a write under way, opening the directory again gave %v", err)
	}
	held.file.growing.Unlock()
	<-ended
	openDisk(t, d.path, true)
	if err := d.Remove("log"); !errors.Is(err, os.ErrClosed) {
		t.Errorf("removing a file of the next owner gave %v", err)
	}
}

func TestReplaceReachesAFileThatIsOpenAndBringsNoneBack(t *testing.T) {
	d := openDisk(t, t.TempDir(), true)
	for _, name := range []string{"old", "new"} {
		must(t, d.Allocate(name, block))
		must(t, d.Write(name, 0, bytes.Repeat([]byte(name[:1]), block)))
	}
	if err := d.Replace("new", "dropped"); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("replacing nothing gave %v", err)
	}
	must(t, d.Replace("new", "old"))
	names, _ := d.List()
	if got, err := d.Read("old", 0, 1); string(got) != "n" || !slices.Equal(names, []string{"old"}) {
		t.Errorf("the files are %q, with %q: %v", names, got, err)
	}
}
