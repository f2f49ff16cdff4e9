package disk

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/blob"
)

// Disk is a simulated directory. It implements store.Disk.
type Disk struct {
	Hooks
	// Capacity is how many bytes the files may take in all; 0 is no limit.
	Capacity int64
	// Grudging has a full disk refuse to allocate even what a file has already, as XFS does.
	Grudging bool
	// Pool holds what is written. Disks that are given the same one share their memory.
	Pool *blob.Pool

	random   *rand.Rand
	files    directory // What the running process sees.
	durable  directory
	unsynced []link
	serial   uint64 // Numbers files and changes, so that a sync saves only what came before it was called.
}

// link is a creation, a removal or a new name that is not yet durable.
type link struct {
	serial   uint64
	name     string
	file     *file
	removed  bool
	formerly string // The name that the file loses by the same change.
	isRename bool   // It is a Rename's and not a Reuse's.
}

type file struct {
	identity   uint64
	visible    content
	durable    content
	earlier    content // What each durable block held before it was last written.
	unsynced   []write
	unreadable []int64 // Blocks, until they are written again.
	failed     bool    // A sync has failed in this process.
	ghosts     bool    // The cache shows writes that a failed sync gave up on.
	copy       *file   // Set only while AfterCrash runs.
}

// write is one that is not yet durable.
type write struct {
	serial uint64
	extent
}

// New returns an empty disk. The seed decides what its failures do.
func New(seed uint64) *Disk {
	return &Disk{Pool: new(blob.Pool), random: rand.New(rand.NewPCG(seed, 0))}
}

func (d *Disk) next() uint64 {
	d.serial++
	return d.serial
}

func (d *Disk) open(operation Operation) (*file, error) {
	if err := d.before(operation); err != nil {
		return nil, err
	}
	return d.find(operation.Name)
}

func (d *Disk) find(name string) (*file, error) {
	if f := d.files.get(name); f != nil {
		return f, nil
	}
	return nil, fmt.Errorf("%s: %w", name, store.ErrNotFound)
}

// Used is how many bytes the files take.
func (d *Disk) Used() (total int64) {
	for _, n := range d.files {
		total += n.file.visible.size
	}
	return total
}

// Free implements store.Disk. It takes no time, and meets no fault.
func (d *Disk) Free() int64 {
	if d.Capacity == 0 {
		return math.MaxInt64 / 2
	}
	return max(d.Capacity-d.Used(), 0)
}

func (d *Disk) makeRoom(name string, f *file, size int64) error {
	if more := size - f.visible.size; more > 0 && d.Capacity > 0 && d.Used()+more > d.Capacity {
		return fmt.Errorf("%s: %w", name, store.ErrNoSpace)
	}
	return nil
}

// Allocate implements store.Disk. When there is no room it leaves a new file behind, empty, as a real one may.
func (d *Disk) Allocate(name string, size int64) error {
	operation := Operation{Verb: Allocate, Name: name, Length: int(size)}
	if err := d.before(operation); err != nil {
		return err
	}
	defer d.after(operation)
	f := d.files.get(name)
	if f == nil {
		f = &file{identity: d.next()}
		d.files.set(name, f)
		d.unsynced = append(d.unsynced, link{serial: d.next(), name: name, file: f})
	}
	needed := size
	if d.Grudging {
		needed += f.visible.size
	}
	if err := d.makeRoom(name, f, needed); err != nil {
		return err
	}
	f.visible.size = max(f.visible.size, size)
	return nil
}

// Shrink implements store.Disk. It is durable at once, which is the worst case for what it cuts off.
func (d *Disk) Shrink(name string, size int64) error {
	operation := Operation{Verb: Shrink, Name: name, Offset: size}
	assert.That(size%blockBytes == 0, "a file is whole blocks")
	f, err := d.open(operation)
	defer d.after(operation)
	if err != nil {
		return err
	}
	for _, view := range []*content{&f.visible, &f.durable} {
		if view.size > size {
			view.set(extent{from: size, to: view.size})
			view.size = size
		}
	}
	f.unreadable = slices.DeleteFunc(f.unreadable, func(block int64) bool { return block >= size })
	return nil
}

// Write implements store.Disk.
func (d *Disk) Write(name string, offset int64, parts ...[]byte) error {
	operation := Operation{Verb: Write, Name: name, Offset: offset}
	for _, part := range parts {
		operation.Length += len(part)
	}
	assert.That(offset >= 0 && offset%blockBytes == 0 && operation.Length%blockBytes == 0, "a write is whole blocks")
	failure := d.before(operation)
	defer d.after(operation)
	f, err := d.find(name)
	if err != nil {
		return err
	}
	if err := d.makeRoom(name, f, offset+int64(operation.Length)); err != nil {
		return err
	}
	written := extentOf(d.Pool, offset, parts...)
	if failure != nil {
		written = written.cut(offset, offset+blockBytes*int64(d.random.IntN(operation.Length/blockBytes+1)))
	}
	if written.to > offset {
		f.visible.set(written)
		f.unsynced = append(f.unsynced, write{d.next(), written})
	}
	return failure
}

// WriteSynced implements store.Disk. To the hooks it is a write and then a sync, but that saves no other write.
func (d *Disk) WriteSynced(name string, offset int64, parts ...[]byte) error {
	if err := d.Write(name, offset, parts...); err != nil {
		return err
	}
	end := offset + int64(store.Parts(parts).Bytes())
	return d.sync(name, 0, func(w write) bool { return w.from < end && offset < w.to })
}

// Read implements store.Disk.
func (d *Disk) Read(name string, offset int64, length int) ([]byte, error) {
	assert.That(offset >= 0 && length >= 0, "a read has no negative offset or length")
	operation := Operation{Verb: Read, Name: name, Offset: offset, Length: length}
	f, err := d.open(operation)
	defer d.after(operation)
	if err != nil {
		return nil, err
	}
	if f.faultIn(offset, offset+int64(length)) {
		return nil, fmt.Errorf("read %s: %w", name, store.ErrUnreadable)
	}
	data := d.memory(f.visible.readable(offset, length))
	f.visible.fill(data, offset)
	return data, nil
}

// Sync implements store.Disk. It saves nothing that was written while it waited in Before.
func (d *Disk) Sync(name string) error {
	return d.sync(name, d.Size(name), func(write) bool { return true })
}

// sync saves a size, and some of the writes that came before it.
func (d *Disk) sync(name string, size int64, covers func(write) bool) error {
	operation, called := Operation{Verb: Sync, Name: name}, d.next()
	failure := d.before(operation)
	defer d.after(operation)
	f, err := d.find(name)
	switch {
	case err != nil:
		return err
	case f.failed:
		return fmt.Errorf("sync %s: %w", name, ErrDevice)
	case failure != nil:
		// Linux marks the pages clean, so they can still be read but will never be written.
		d.settle(f, d.drawSeverity())
		f.failed, f.ghosts = true, true
		return failure
	}
	isSaved := func(w write) bool { return w.serial < called && covers(w) }
	for _, w := range f.unsynced {
		if isSaved(w) {
			f.save(w.extent)
		}
	}
	f.unsynced = slices.DeleteFunc(f.unsynced, isSaved)
	f.durable.size = max(f.durable.size, min(size, f.visible.size))
	if f.ghosts {
		f.dropCache()
	}
	return nil
}

func (f *file) save(written extent) {
	f.earlier.set(f.durable.cut(written.from, written.to))
	f.durable.set(written)
	f.unreadable = slices.DeleteFunc(f.unreadable, written.covers)
}

// dropCache leaves visible only what is durable or still on its way.
func (f *file) dropCache() {
	f.visible, f.ghosts = f.durable.clone(), false
	for _, waiting := range f.unsynced {
		f.visible.set(waiting.extent)
	}
}

// Remove implements store.Disk.
func (d *Disk) Remove(name string) error {
	operation := Operation{Verb: Remove, Name: name}
	if err := d.before(operation); err != nil {
		return err
	}
	defer d.after(operation)
	if f := d.files.get(name); f != nil {
		d.files.remove(name)
		d.unsynced = append(d.unsynced, link{serial: d.next(), name: name, file: f, removed: true})
	}
	return nil
}

// Reuse implements store.Disk.
func (d *Disk) Reuse(old, name string) error {
	operation := Operation{Verb: Reuse, Name: old}
	if err := d.before(operation); err != nil {
		return err
	}
	defer d.after(operation)
	if f := d.files.get(old); f != nil && d.files.get(name) == nil {
		d.files.remove(old)
		d.files.set(name, f)
		f.unreadable = nil // Faults are followed by name, so none is handed on.
		d.unsynced = append(d.unsynced, link{serial: d.next(), name: name, file: f, formerly: old})
	}
	return nil
}

// Rename implements store.Disk.
func (d *Disk) Rename(old, name string) error {
	operation := Operation{Verb: Rename, Name: old}
	f, err := d.open(operation)
	defer d.after(operation)
	if err != nil {
		return err
	}
	assert.That(d.files.get(name) == nil, "a file is renamed to a free name")
	d.files.remove(old)
	d.files.set(name, f)
	d.unsynced = append(d.unsynced, link{serial: d.next(), name: name, file: f, formerly: old, isRename: true})
	return nil
}

// Replace implements store.Disk. The operation has the name that stays.
func (d *Disk) Replace(old, name string) error {
	operation := Operation{Verb: Replace, Name: name}
	_, err := d.open(operation)
	defer d.after(operation)
	f := d.files.get(old)
	if err != nil || f == nil {
		return cmp.Or(err, store.ErrNotFound)
	}
	d.files.remove(old)
	d.files.set(name, f)
	d.unsynced = append(d.unsynced, link{serial: d.next(), name: name, file: f, formerly: old})
	return nil
}

// Outcomes is what a power loss could leave in a part of a file, if that has no unsynced write, and last what a read gives now.
func (d *Disk) Outcomes(name string, offset int64, length int) (outcomes [3][]byte) {
	if f := d.durable.get(name); f != nil {
		outcomes[0] = f.durable.read(offset, length)
	}
	if f := d.files.get(name); f != nil {
		outcomes[1], outcomes[2] = f.durable.read(offset, length), f.visible.read(offset, length)
	}
	return outcomes
}

// SyncDirectory implements store.Disk. It saves nothing that changed while it waited in Before.
func (d *Disk) SyncDirectory() error {
	operation, called := Operation{Verb: SyncDirectory}, d.next()
	if err := d.before(operation); err != nil {
		return err
	}
	defer d.after(operation)
	saved := 0
	for ; saved < len(d.unsynced) && d.unsynced[saved].serial < called; saved++ {
		d.durable.apply(d.unsynced[saved])
	}
	d.unsynced = slices.Delete(d.unsynced, 0, saved)
	return nil
}

// List implements store.Disk.
func (d *Disk) List() ([]string, error) {
	operation := Operation{Verb: List}
	if err := d.before(operation); err != nil {
		return nil, err
	}
	defer d.after(operation)
	return d.Names(), nil
}

// Identity implements store.Disk.
func (d *Disk) Identity(name string) (uint64, error) {
	operation := Operation{Verb: Identity, Name: name}
	f, err := d.open(operation)
	defer d.after(operation)
	if err != nil {
		return 0, err
	}
	return f.identity, nil
}

// Names is List without the hooks.
func (d *Disk) Names() []string { return d.files.names() }

// Size is the file's length, or 0 if there is no such file.
func (d *Disk) Size(name string) int64 {
	if f := d.files.get(name); f != nil {
		return f.visible.size
	}
	return 0
}

// Visible is Read without the hooks.
func (d *Disk) Visible(name string, offset int64, length int) []byte {
	if f := d.files.get(name); f != nil {
		return f.visible.read(offset, length)
	}
	return nil
}

// Durable reads what has been synced, of a file whose name has been synced. It calls no hook.
func (d *Disk) Durable(name string, offset int64, length int) []byte {
	if f := d.files.get(name); f != nil && d.durable.get(name) == f {
		return f.durable.read(offset, length)
	}
	return nil
}

// Holds reports whether Durable would return the start of a blob, and whether Visible would too.
func (d *Disk) Holds(name string, offset int64, length int, want blob.Blob) (durable, visible bool) {
	f := d.files.get(name)
	durable = f != nil && d.durable.get(name) == f && f.durable.holds(offset, length, want)
	return durable, durable && (len(f.unsynced) == 0 && !f.ghosts || f.visible.holds(offset, length, want))
}

// Unsynced is how many bytes have been written to a file and are not yet durable.
func (d *Disk) Unsynced(name string) (total int64) {
	if f := d.files.get(name); f != nil {
		for _, waiting := range f.unsynced {
			total += waiting.to - waiting.from
		}
	}
	return total
}

func sortedKeys[V any](table map[string]V) []string {
	keys := slices.AppendSeq(make([]string, 0, len(table)), maps.Keys(table))
	slices.Sort(keys)
	return keys
}
