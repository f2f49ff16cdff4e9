package disk_test

import (
	"bytes"
	"errors"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

var (
	_ store.Disk    = (*disk.Disk)(nil)
	_ store.Archive = (*disk.Archive)(nil)
)

func filled(value byte) []byte { return bytes.Repeat([]byte{value}, wire.BlockBytes) }

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// oneSyncedBlock returns a disk whose file "f" durably holds a block of ones.
func oneSyncedBlock(t *testing.T, seed uint64) *disk.Disk {
	d := disk.New(seed)
	must(t, d.Allocate("f", 0), d.Write("f", 0, filled(1)), d.Sync("f"), d.SyncDirectory())
	return d
}

func holds(d *disk.Disk, offset int64, want []byte) bool {
	got, err := d.Read("f", offset, len(want))
	return err == nil && bytes.Equal(got, want)
}

func TestPowerLossSparesSyncedBlocksAndDoesEverythingToTheRest(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(200) {
		d := oneSyncedBlock(t, seed)
		must(t, d.Write("f", wire.BlockBytes, filled(2)[:100], filled(2)[100:]), d.Allocate("g", 0))
		d.PowerLoss()
		switch {
		case !holds(d, 0, filled(1)):
			t.Fatalf("seed %d harmed a synced block", seed)
		case holds(d, wire.BlockBytes, filled(2)):
			outcomes["kept"]++
		case len(d.Written("f")) == 1:
			outcomes["dropped"]++
		default:
			outcomes["torn"]++
		}
		if len(d.Names()) == 1 {
			outcomes["creation undone"]++
		}
	}
	if len(outcomes) != 4 {
		t.Fatalf("only saw %v", outcomes)
	}
}

func TestCrashKeepsTheCacheWithoutMakingItDurable(t *testing.T) {
	d := oneSyncedBlock(t, 1)
	must(t, d.Write("f", 0, filled(2)))
	if d.Crash(); !holds(d, 0, filled(2)) {
		t.Fatal("a crash lost the cache")
	}
	if d.LoseUnsynced(); !holds(d, 0, filled(1)) {
		t.Fatal("a crash made a write durable")
	}
}

func TestSyncSavesNothingWrittenAfterItWasCalled(t *testing.T) {
	d := oneSyncedBlock(t, 1)
	d.Before = func(disk.Operation) error {
		d.Before = nil
		return d.Write("f", 0, filled(2))
	}
	must(t, d.Sync("f"))
	if !bytes.Equal(d.Durable("f", 0, wire.BlockBytes), filled(1)) {
		t.Fatal("the late write is durable")
	}
}

func TestFailedSyncSticksUntilTheProcessEnds(t *testing.T) {
	for seed := range uint64(20) {
		d := oneSyncedBlock(t, seed)
		must(t, d.Write("f", 0, filled(2)))
		d.Before = func(disk.Operation) error { return disk.ErrDevice }
		first := d.Sync("f")
		if d.Before = nil; first == nil || d.Sync("f") == nil || !holds(d, 0, filled(2)) {
			t.Fatal("want two failures, and the write still in the cache")
		}
		d.Crash()
		if must(t, d.Sync("f")); !holds(d, 0, d.Durable("f", 0, wire.BlockBytes)) {
			t.Fatal("after a good sync, a read shows bytes that are not durable")
		}
	}
}

func TestOnlyACopyChangesIdentity(t *testing.T) {
	d := oneSyncedBlock(t, 1)
	image := d.Image()
	original, _ := d.Identity("f")
	must(t, d.Write("f", 0, filled(2)), d.Sync("f"))
	d.RollBack(image)
	if same, _ := d.Identity("f"); same != original || !holds(d, 0, filled(1)) {
		t.Fatal("a rollback must restore the bytes and the identity")
	}
	d.CopyFrom(image)
	if copied, _ := d.Identity("f"); copied == original || !holds(d, 0, filled(1)) {
		t.Fatal("a copy must have the same bytes and another identity")
	}
}

func TestFullDiskTakesWritesOnlyIntoReservedRoom(t *testing.T) {
	d := oneSyncedBlock(t, 1)
	d.Capacity = d.Used()
	must(t, d.Write("f", 0, filled(2)))
	if err := d.Write("f", wire.BlockBytes, filled(2)); !errors.Is(err, store.ErrNoSpace) {
		t.Fatalf("a write past the end gave %v", err)
	}
	must(t, d.Remove("f"), d.Allocate("g", wire.BlockBytes))
}
