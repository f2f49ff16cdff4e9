package disk

import (
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// file is one open file. Every transfer is of whole blocks through aligned memory, whether or not it is direct.
type file struct {
	handle   *os.File
	dirty    atomic.Bool
	isDirect bool

	growing sync.RWMutex // Keeps writes away while room is being reserved.

	syncing sync.Mutex
	// suspect says that the page cache may hold bytes which an earlier process wrote and the device lost.
	suspect bool
}

// Only the replica's own user may read its directory. The archive's group may read that too, since relays and backups
// may run as other users.
const (
	privateFile      = 0o600
	privateDirectory = 0o700
	sharedFile       = 0o640
	// SharedDirectory is the mode of a folder in the archive.
	SharedDirectory = 0o750
)

func (f *file) open(path string, flags int, mode os.FileMode, direct bool) (err error) {
	if f.handle, err = os.OpenFile(path, flags, mode); err != nil {
		return err
	}
	f.isDirect = direct && f.control("bypass the cache of", bypassCache) == nil
	f.suspect = !f.isDirect
	return nil
}

// control makes a system call that package os lacks.
func (f *file) control(action string, call func(descriptor int) error) error {
	raw, err := f.handle.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(descriptor uintptr) {
		for err = call(int(descriptor)); errors.Is(err, syscall.EINTR); {
			err = call(int(descriptor))
		}
	})
	if err = errors.Join(closed, err); err != nil {
		return &os.PathError{Op: action, Path: f.handle.Name(), Err: err}
	}
	return nil
}

// allocate is all or nothing. A file system such as ext4 keeps what it could reserve before it ran out, which would leave
// no room at all for the checkpoint that lets old segments be dropped.
func (f *file) allocate(size int64) error {
	info, err := f.handle.Stat()
	if err != nil || size <= 0 {
		return err
	}
	if info.Size() >= size {
		return f.reserve(info, size) // It will not grow, so writes may go on. But a copy of a file can have holes.
	}
	f.growing.Lock()
	defer f.growing.Unlock()
	before, err := f.handle.Stat() // A write may have lengthened it meanwhile.
	if err != nil {
		return err
	}
	if err := f.reserve(before, size); err != nil {
		return errors.Join(err, f.handle.Truncate(before.Size()))
	}
	return nil
}

func (f *file) shrink(size int64) error {
	f.growing.Lock()
	defer f.growing.Unlock()
	info, err := f.handle.Stat()
	if err != nil || info.Size() <= size {
		return err
	}
	return f.handle.Truncate(size)
}

// reserve does not ask for room that the file has. XFS wants the whole range to be free, so a full disk would refuse.
func (f *file) reserve(info os.FileInfo, size int64) error {
	const statBlockBytes = 512
	if err := f.control("unshare", func(descriptor int) error { return unshare(descriptor, info.Size()) }); err != nil {
		return err
	}
	var from int64
	if status, known := info.Sys().(*syscall.Stat_t); known && status.Blocks*statBlockBytes >= info.Size() {
		from = info.Size() // It has no holes.
	}
	if from >= size {
		return nil
	}
	err := f.control("allocate", func(descriptor int) error { return reserve(descriptor, from, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.appendZeros(size)
	}
	return err
}

// appendZeros reserves room the slow way, on a file system that has no other. No write may run while the file grows.
func (f *file) appendZeros(size int64) error {
	info, err := f.handle.Stat()
	if err != nil || info.Size() >= size {
		return err
	}
	buffer := borrow(int(size - info.Size()))
	defer buffer.giveBack()
	clear(buffer.bytes)
	f.dirty.Store(true)
	for at := wire.WholeBlocks(int(info.Size())); at < int(size); at += len(buffer.bytes) {
		zeros := buffer.bytes[:min(len(buffer.bytes), wire.WholeBlocks(int(size)-at))]
		if _, err := f.handle.WriteAt(zeros, int64(at)); err != nil {
			return err
		}
	}
	return f.handle.Truncate(size)
}

func (f *file) write(offset int64, parts store.Parts) error {
	defer f.dirty.Store(true) // Afterwards, so that a sync which overlaps this write does not clear it.
	return f.gather(offset, parts, func(blocks []byte, at int64) error {
		_, err := f.handle.WriteAt(blocks, at)
		return err
	})
}

// writeSynced blocks its thread. So the directory's lock outlasts it, even in a process that is killed.
func (f *file) writeSynced(offset int64, parts store.Parts) error {
	return f.gather(offset, parts, func(blocks []byte, at int64) error {
		return f.control("write", func(descriptor int) error {
			for len(blocks) > 0 {
				count, err := writeThrough(descriptor, blocks, at)
				if err != nil {
					return err
				}
				blocks, at = blocks[count:], at+int64(count)
			}
			return nil
		})
	})
}

// gather copies the parts into aligned memory, and has that written.
func (f *file) gather(offset int64, parts store.Parts, write func(blocks []byte, at int64) error) error {
	total := parts.Bytes()
	if offset%wire.BlockBytes != 0 || total%wire.BlockBytes != 0 {
		return fmt.Errorf("%s: a write of %d bytes at %d is not of whole blocks", f.handle.Name(), total, offset)
	}
	f.growing.RLock()
	defer f.growing.RUnlock()
	buffer := borrow(total)
	defer buffer.giveBack()
	filled := 0
	for _, part := range parts {
		for len(part) > 0 {
			copied := copy(buffer.bytes[filled:], part)
			part, filled, total = part[copied:], filled+copied, total-copied
			if filled < len(buffer.bytes) && total > 0 {
				continue
			}
			if err := write(buffer.bytes[:filled], offset); err != nil {
				return err
			}
			offset, filled = offset+int64(filled), 0
		}
	}
	return nil
}

func (f *file) read(offset int64, length int, lane Lane) ([]byte, error) {
	skip := int(offset % wire.BlockBytes)
	at := offset - int64(skip)
	data := recycled(length)
	if length > lane.stepBytes() { // It takes many reads, and growing would copy it several times.
		if info, err := f.handle.Stat(); err == nil {
			data = make([]byte, 0, min(int64(length), max(0, info.Size()-offset)))
		}
	}
	for len(data) < length {
		size := min(largeBytes, wire.WholeBlocks(skip+min(length-len(data), lane.stepBytes())))
		var count int
		err := lane.pass(size, func() error {
			buffer := borrow(size) // Only now, since many reads may be waiting for their turns.
			defer buffer.giveBack()
			blocks := buffer.bytes[:size]
			// File.ReadAt would follow a short read with another, at an offset that direct I/O may reject.
			err := f.control("read", func(descriptor int) (err error) {
				count, err = syscall.Pread(descriptor, blocks, at)
				return err
			})
			if err == nil && count > skip {
				data = append(data, blocks[skip:skip+min(count-skip, length-len(data))]...)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if count == 0 || count%wire.BlockBytes != 0 {
			break
		}
		at, skip = at+int64(count), 0
	}
	return data, nil
}

func (f *file) sync() error {
	f.dirty.Store(false)
	if err := f.control("sync", syncData); err != nil {
		return err
	}
	if f.suspect {
		// After a failed sync the kernel marks the pages clean and keeps them, even once the process has gone.
		if err := DropCache(f.handle); err != nil {
			return err
		}
		f.suspect = false
	}
	return nil
}

// birth is what a copy of a file cannot share with it. A file system may leave any part zero.
type birth struct {
	inode       uint64
	generation  uint32 // Tells apart the files that have had one inode number.
	seconds     int64
	nanoseconds int64
}

func (f *file) identity() (uint64, error) {
	var born birth
	err := f.control("identify", func(descriptor int) (err error) {
		born, err = birthOf(descriptor)
		return err
	})
	hash := fnv.New64a()
	fmt.Fprintln(hash, born.inode, born.generation, born.seconds, born.nanoseconds)
	return hash.Sum64(), err
}
