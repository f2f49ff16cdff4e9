// Package disk is store.Disk on a real directory.
//
// It bypasses the page cache where it can. That is faster for a log, which writes each byte once into room that it
// has reserved, and it is safer: a cache can go on showing bytes that a failed sync never put on the device.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tideline/internal/core/storage/store"
)

// lockPatience covers a process that has just been killed, and is still giving back its memory.
const lockPatience = time.Second

// ErrInUse reports a directory that another process has open.
var ErrInUse = errors.New("another process is using this directory")

// Disk is a directory that this process alone has open.
type Disk struct {
	path      string
	directory *os.File
	files     *fileCache

	owning  sync.Mutex
	changes int // The calls under way that may change the directory or a file.
	closed  bool

	renaming         sync.RWMutex // Keeps a write from finding a file by a name that it is about to lose.
	syncingDirectory sync.Mutex
	// failure is the first failed sync. The kernel reports a lost write only once, so a retry would seem to succeed.
	failure atomic.Pointer[error]
}

var _ store.Disk = (*Disk)(nil)

// Open locks the directory, creating it if need be. Without direct, or where the file system cannot do it, reads and
// writes go through the page cache.
func Open(path string, direct bool) (*Disk, error) {
	if err := MakeDirectory(path); err != nil {
		return nil, err
	}
	return open(path, direct, os.O_RDWR)
}

// OpenToRead locks a directory that will not be changed, and may be on a read-only mount.
func OpenToRead(path string) (*Disk, error) { return open(path, true, os.O_RDONLY) }

func open(path string, direct bool, access int) (*Disk, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := lock(directory); err != nil {
		directory.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Disk{path: path, directory: directory, files: newFileCache(path, direct, access)}, nil
}

// lock locks the directory itself. A lock file could be deleted, replaced or copied from under its holder.
func lock(directory *os.File) error {
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(10 * time.Millisecond) {
		err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: stop that process, or give this one another data_dir", ErrInUse)
		}
	}
}

// Close gives up the directory. Calls that are under way may fail, and later ones do. It does not wait for a device that
// hangs, but the lock stays until the last change has ended, or that change could land among the next owner's.
func (d *Disk) Close() error {
	d.owning.Lock()
	isIdle := !d.closed && d.changes == 0
	d.closed = true
	d.owning.Unlock()
	d.files.close()
	if !isIdle {
		return nil
	}
	return d.directory.Close()
}

// change keeps the directory locked while act runs.
func (d *Disk) change(act func() error) error {
	d.owning.Lock()
	if d.closed {
		d.owning.Unlock()
		return os.ErrClosed
	}
	d.changes++
	d.owning.Unlock()

	err := act()

	d.owning.Lock()
	d.changes--
	isLast := d.closed && d.changes == 0
	d.owning.Unlock()
	if isLast {
		d.directory.Close()
	}
	return err
}

// Allocate implements store.Disk.
func (d *Disk) Allocate(name string, size int64) error {
	d.renaming.RLock()
	defer d.renaming.RUnlock()
	return d.change(func() error {
		return d.files.use(name, os.O_CREATE, func(f *file) error { return f.allocate(size) })
	})
}

// Shrink implements store.Disk.
func (d *Disk) Shrink(name string, size int64) error {
	d.renaming.RLock()
	defer d.renaming.RUnlock()
	return d.change(func() error {
		return d.files.use(name, 0, func(f *file) error { return f.shrink(size) })
	})
}

// Write implements store.Disk.
func (d *Disk) Write(name string, offset int64, parts ...[]byte) error {
	d.renaming.RLock()
	defer d.renaming.RUnlock()
	return d.change(func() error {
		return d.files.use(name, 0, func(f *file) error { return f.write(offset, parts) })
	})
}

// WriteSynced implements store.Disk. A direct write reports its own error, so it need not take turns as syncs do.
func (d *Disk) WriteSynced(name string, offset int64, parts ...[]byte) error {
	return d.change(func() error {
		return d.files.use(name, 0, func(f *file) error {
			if !f.isDirect {
				if err := f.write(offset, parts); err != nil {
					return err
				}
				return d.syncOnce(&f.syncing, f.sync)
			}
			err := f.writeSynced(offset, parts)
			if errors.Is(Classify(err), store.ErrNoSpace) { // No cache is left in doubt, so it can be written again.
				return err
			}
			return d.noteSync(err)
		})
	})
}

// Read implements store.Disk.
func (d *Disk) Read(name string, offset int64, length int) ([]byte, error) {
	return d.read(name, offset, length, Lane{})
}

func (d *Disk) read(name string, offset int64, length int, lane Lane) (data []byte, err error) {
	err = d.files.use(name, 0, func(f *file) error {
		data, err = f.read(offset, length, lane)
		return ClassifyRead(err)
	})
	return data, err
}

// Sync implements store.Disk. One failure fails every file, since it is the device that can no longer be trusted.
func (d *Disk) Sync(name string) error {
	return d.change(func() error {
		return d.files.use(name, 0, func(f *file) error { return d.syncOnce(&f.syncing, f.sync) })
	})
}

// SyncDirectory implements store.Disk.
func (d *Disk) SyncDirectory() error {
	return d.change(func() error { return d.syncOnce(&d.syncingDirectory, d.directory.Sync) })
}

// Free implements store.Disk.
func (d *Disk) Free() int64 {
	var status syscall.Statfs_t
	if syscall.Statfs(d.path, &status) != nil {
		return 0
	}
	return int64(status.Bavail) * int64(status.Bsize)
}

// syncOnce takes turns, because of two syncs that overlap only one would hear of an error that concerns both.
func (d *Disk) syncOnce(turn *sync.Mutex, sync func() error) error {
	turn.Lock()
	defer turn.Unlock()
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	if err := sync(); !d.hasNothingToSync(err) {
		return d.noteSync(err)
	}
	return d.noteSync(nil)
}

// noteSync takes the outcome of a sync, and returns the first failure of any.
func (d *Disk) noteSync(err error) error {
	if err != nil {
		// The cause is not wrapped. Even if it was a lack of space, more space would not undo it.
		failure := fmt.Errorf("a sync in %s failed, so written data may be lost: %v", d.path, err)
		d.failure.CompareAndSwap(nil, &failure)
	}
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// hasNothingToSync recognises how a file system that cannot be written refuses a sync.
func (d *Disk) hasNothingToSync(err error) bool {
	return d.files.access == os.O_RDONLY && (errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL))
}

// Remove implements store.Disk.
func (d *Disk) Remove(name string) error {
	return d.change(func() error { return d.remove(name) })
}

func (d *Disk) remove(name string) error {
	path := filepath.Join(d.path, name)
	held, _ := os.OpenFile(path, os.O_WRONLY, 0) // Without it the file is just freed all at once.
	err := os.Remove(path)
	d.files.forget(name)
	if held != nil {
		defer held.Close()
		if err == nil {
			freeGently(held)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Reuse implements store.Disk.
func (d *Disk) Reuse(old, name string) error {
	from := filepath.Join(d.path, old)
	if info, err := os.Stat(from); err != nil || links(info) != 1 { // Somebody's backup may be a hard link.
		return nil
	}
	d.renaming.Lock()
	defer d.renaming.Unlock()
	return d.change(func() error {
		// It fails if the name is taken or the file system cannot tell. A broken device will fail the next call too.
		if renameUnlessTaken(from, filepath.Join(d.path, name)) == nil {
			d.files.forget(old)
		}
		return nil
	})
}

// Rename implements store.Disk.
func (d *Disk) Rename(old, name string) error {
	return d.change(func() error {
		defer d.files.forget(old)
		return Classify(syscall.Rename(filepath.Join(d.path, old), filepath.Join(d.path, name)))
	})
}

// Replace implements store.Disk.
func (d *Disk) Replace(old, name string) error {
	d.renaming.Lock()
	defer d.renaming.Unlock()
	return d.change(func() error {
		path := filepath.Join(d.path, name)
		replaced, err := os.Open(path) // Its blocks are freed as the last handle closes, which no write should wait for.
		if err != nil {
			return Classify(err)
		}
		defer func() { go replaced.Close() }()
		defer d.files.forget(name)
		defer d.files.forget(old)
		return Classify(syscall.Rename(filepath.Join(d.path, old), path))
	})
}

func links(info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Nlink) }

// List implements store.Disk. It leaves out directories, such as the lost+found of a disk's root.
func (d *Disk) List() ([]string, error) {
	var entries []fs.DirEntry
	err := awaitDescriptor(func() (err error) {
		entries, err = os.ReadDir(d.path)
		return err
	})
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Identity implements store.Disk. It leaves out the device's number, which can change from one boot to the next.
func (d *Disk) Identity(name string) (identity uint64, err error) {
	err = d.files.use(name, 0, func(f *file) error {
		identity, err = f.identity()
		return err
	})
	return identity, err
}

// Classify wraps an error of the operating system in the store's name for it, if the store has one.
func Classify(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %w", store.ErrNotFound, err)
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EFBIG):
		return fmt.Errorf("%w: %w", store.ErrNoSpace, err)
	}
	return err
}

// ClassifyRead wraps an error in store.ErrUnreadable if it shows that the bytes are lost. Through the page cache a bad sector is EIO.
// Direct I/O passes on the block layer's own verdict: ENODATA for a medium error, and EILSEQ for a failed integrity check.
// EBADMSG is a file system's failed checksum.
func ClassifyRead(err error) error {
	for _, lost := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		if errors.Is(err, lost) {
			return fmt.Errorf("%w: %w", store.ErrUnreadable, err)
		}
	}
	return err
}

// MakeDirectory creates a directory and any missing parents, durably.
func MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, privateDirectory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncPath(parent)
}

// SyncData makes what was written within a file durable.
func SyncData(file *os.File) error { return syncData(int(file.Fd())) }

// SyncPath syncs a directory that is not open.
func SyncPath(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// freeGently shortens a file that has no name left, a step at a time. A file system that tells its device of freed
// blocks can otherwise hold up every sync for tens of milliseconds.
func freeGently(file *os.File) {
	info, err := file.Stat()
	if err != nil || links(info) > 0 { // Somebody's backup may be a hard link.
		return
	}
	const stepBytes = 2 << 20
	for size := info.Size() - stepBytes; size > 0; size -= stepBytes {
		began := time.Now()
		if file.Truncate(size) != nil {
			return
		}
		time.Sleep(min(time.Since(began), 2*time.Millisecond))
	}
}
