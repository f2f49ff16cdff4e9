package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"sync/atomic"
	"time"

	"tideline/internal/core/storage/store"
)

var errSync = errors.New("sync failed: injected input/output error")

// Disk subjects a disk to the injector's faults.
func (i *Injector) Disk(healthy store.Disk) store.Disk { return &disk{Disk: healthy, injector: i} }

type disk struct {
	store.Disk
	injector *Injector
	failed   atomic.Bool
	freed    atomic.Int64 // See Set.RemovalsFree.
}

func (d *disk) Allocate(name string, size int64) error {
	if err := d.checkRoom(name, size); err != nil {
		return err
	}
	return d.Disk.Allocate(name, size)
}

func (d *disk) Write(name string, offset int64, parts ...[]byte) error {
	if err := d.checkRoom(name, offset+int64(store.Parts(parts).Bytes())); err != nil {
		return err
	}
	return d.Disk.Write(name, offset, parts...)
}

func (d *disk) WriteSynced(name string, offset int64, parts ...[]byte) error {
	if err := d.checkRoom(name, offset+int64(store.Parts(parts).Bytes())); err != nil {
		return err
	}
	return d.spoil(d.Disk.WriteSynced(name, offset, parts...))
}

// checkRoom lets a full disk go on using the room that files already have.
func (d *disk) checkRoom(name string, size int64) error {
	if set, _ := d.injector.current(); !set.DiskFull || size == 0 || d.reaches(name, size-1) {
		return nil
	}
	if more := size - d.sizeOf(name); d.freed.Add(-more) < 0 {
		d.freed.Add(more)
		return fmt.Errorf("%s: %w (injected)", name, store.ErrNoSpace)
	}
	return nil
}

func (d *disk) Remove(name string) error {
	if set, _ := d.injector.current(); set.DiskFull && set.RemovalsFree {
		defer d.freed.Add(d.sizeOf(name))
	}
	return d.Disk.Remove(name)
}

func (d *disk) reaches(name string, offset int64) bool {
	found, _ := d.Read(name, offset, 1)
	return len(found) > 0
}

func (d *disk) sizeOf(name string) int64 {
	return int64(sort.Search(math.MaxInt32, func(offset int) bool { return !d.reaches(name, int64(offset)) }))
}

func (d *disk) Free() int64 {
	set, _ := d.injector.current()
	return cmp.Or(set.FreeBytes, d.Disk.Free())
}

func (d *disk) Sync(name string) error { return d.spoil(d.Disk.Sync(name)) }
func (d *disk) SyncDirectory() error   { return d.spoil(d.Disk.SyncDirectory()) }

func (d *disk) spoil(outcome error) error {
	set, _ := d.injector.current()
	time.Sleep(set.SyncDelay)
	if set.SyncFails {
		d.failed.Store(true)
	}
	if d.failed.Load() {
		return errSync
	}
	return outcome
}
