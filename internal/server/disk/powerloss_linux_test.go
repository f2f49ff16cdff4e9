package disk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline/internal/check/powerloss"
	"tideline/internal/core/storage/store"
)

// onMachine runs a test with direct writes and with buffered ones, and through both ways into a directory.
func onMachine(t *testing.T, test func(*testing.T, *powerloss.Machine, store.Disk)) {
	for _, direct := range []bool{true, false} {
		for _, yields := range []bool{true, false} {
			t.Run(fmt.Sprintf("direct=%v,yields=%v", direct, yields), func(t *testing.T) {
				powerloss.Run(t, func(m *powerloss.Machine) {
					d := openDisk(t, filepath.Join(m.Root, "new", "data"), direct)
					if yields {
						test(t, m, d.Yielding(new(Scheduler).Lane(CatchUp)))
					} else {
						test(t, m, d)
					}
				})
			})
		}
	}
}

func blockOf(letter byte) []byte { return bytes.Repeat([]byte{letter}, block) }

func TestSyncedWritesSurviveAPowerLoss(t *testing.T) {
	onMachine(t, func(t *testing.T, m *powerloss.Machine, d store.Disk) {
		must(t, d.Allocate("file", 2*block))
		must(t, d.SyncDirectory())
		must(t, d.Sync("file"))
		want := make([]byte, 2*block)
		m.WantFile("new/data/file", want)
		// Later syncs matter as much as the first: of new blocks, of blocks that are written again, and of a longer file.
		for i, at := range []int{0, block, 0, 2 * block, 2 * block} {
			data := blockOf('a' + byte(i))
			must(t, d.Write("file", int64(at), data))
			m.WantFile("new/data/file", want)
			must(t, d.Sync("file"))
			want = slices.Concat(want[:at], data, want[min(len(want), at+block):])
			m.WantFile("new/data/file", want)
		}
	})
}

func TestEachSyncedWriteSurvivesAPowerLossByItself(t *testing.T) {
	onMachine(t, func(t *testing.T, m *powerloss.Machine, d store.Disk) {
		must(t, d.Allocate("file", 2*block))
		must(t, d.SyncDirectory())
		must(t, d.Sync("file"))
		want := make([]byte, 2*block)
		for i, at := range []int{block, 0, block, 2 * block} {
			data := blockOf('a' + byte(i))
			must(t, d.WriteSynced("file", int64(at), data[:100], data[100:]))
			want = slices.Concat(want[:at], data, want[min(len(want), at+block):])
			m.WantFile("new/data/file", want)
		}
	})
}

// Recovery syncs each file before it believes it, and relies on that covering what the crashed process left unsynced.
func TestASyncCoversTheWritesOfAnEarlierProcess(t *testing.T) {
	onMachine(t, func(t *testing.T, m *powerloss.Machine, d store.Disk) {
		must(t, os.WriteFile(filepath.Join(m.Root, "new/data/file"), blockOf('a'), 0o600))
		must(t, d.SyncDirectory())
		must(t, d.Sync("file"))
		m.WantFile("new/data/file", blockOf('a'))
	})
}

func TestSyncedNamesSurviveAPowerLoss(t *testing.T) {
	onMachine(t, func(t *testing.T, m *powerloss.Machine, d store.Disk) {
		wantAfterSync := func(want ...string) {
			t.Helper()
			must(t, d.SyncDirectory())
			got, err := openDisk(t, filepath.Join(m.AfterPowerLoss(), "new/data"), false).List()
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("after a power loss the files are %q, not %q: %v", got, want, err)
			}
		}
		must(t, d.Allocate("a", block))
		wantAfterSync("a")
		must(t, d.Allocate("b", block))
		wantAfterSync("a", "b")
		must(t, d.Reuse("a", "c"))
		wantAfterSync("b", "c")
		must(t, d.Remove("b"))
		wantAfterSync("c")
	})
}

func TestEveryFailedSyncIsReported(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		m.EachSyncMatters(func() error {
			d, err := Open(filepath.Join(t.TempDir(), "new", "data"), true)
			if err != nil {
				return err
			}
			defer d.Close()
			must(t, d.Allocate("file", block))
			if err := d.Sync("file"); err != nil {
				return err
			}
			return d.SyncDirectory()
		})
	})
}

// The benchmark takes its disk ceiling from this.
func TestABareWriteIsSynced(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		bare, err := CreateBare(filepath.Join(m.Root, "bare"), block)
		must(t, err)
		defer bare.Close()
		must(t, SyncPath(m.Root))
		buffer := borrow(block)
		defer buffer.giveBack()
		copy(buffer.bytes, blockOf('a'))
		must(t, bare.WriteAndSync(buffer.bytes[:block], 0))
		m.WantFile("bare", blockOf('a'))
	})
}

func TestAnAllocationThatFailsGivesItsRoomBack(t *testing.T) {
	onMachine(t, func(t *testing.T, m *powerloss.Machine, d store.Disk) {
		must(t, d.Allocate("file", block))
		must(t, d.Write("file", 0, blockOf('a')))
		m.FailAllocation()
		if err := d.Allocate("file", 100*block); !errors.Is(err, store.ErrNoSpace) {
			t.Fatalf("the allocation gave %v", err)
		}
		if got, err := d.Read("file", 0, 100*block); !bytes.Equal(got, blockOf('a')) {
			t.Errorf("the file has %d bytes: %v", len(got), err)
		}
	})
}
