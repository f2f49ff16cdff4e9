package disk

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// openFiles is how many files are kept open. A log of 2 TB has 30,000, and the rows of 100 million streams take 250, all in use.
const openFiles = 512

// fileCache keeps recently used files open. Its mutex is never held during a system call, so that a slow open or
// close of an old segment cannot delay a write to the newest.
type fileCache struct {
	path   string
	direct bool
	access int // os.O_RDWR or os.O_RDONLY.

	mutex   sync.Mutex
	entries map[string]*entry // Nil once closed.
	clock   uint64
}

type entry struct {
	users    int
	lastUsed uint64
	dropped  bool // It has left the cache, and its last user closes it.

	opening sync.Mutex
	file    file // Its handle is nil until it has been opened.
}

func newFileCache(path string, direct bool, access int) *fileCache {
	return &fileCache{path: path, direct: direct, access: access, entries: map[string]*entry{}}
}

// use calls act with the file open. The flags matter only if it has to be opened.
func (c *fileCache) use(name string, flags int, act func(*file) error) error {
	return awaitDescriptor(func() error { return c.tryToUse(name, flags, act) })
}

// awaitDescriptor repeats a step for as long as the process or the system has no file descriptor to spare. That says
// nothing about the disk, and passes as connections close. Meanwhile the disk only seems slow.
func awaitDescriptor(step func() error) error {
	for {
		if err := step(); !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *fileCache) tryToUse(name string, flags int, act func(*file) error) error {
	held := c.hold(name)
	if held == nil {
		return os.ErrClosed
	}
	defer c.release(held)
	var err error
	held.opening.Lock()
	if held.file.handle == nil {
		err = held.file.open(filepath.Join(c.path, name), c.access|flags, privateFile, c.direct)
	}
	held.opening.Unlock()
	if err == nil {
		err = act(&held.file)
	}
	return Classify(err)
}

func (c *fileCache) hold(name string) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		return nil
	}
	held := c.entries[name]
	if held == nil {
		if len(c.entries) >= openFiles {
			c.evict()
		}
		held = new(entry)
		c.entries[name] = held
	}
	c.clock++
	held.users, held.lastUsed = held.users+1, c.clock
	return held
}

// evict drops the idle file that was used longest ago. One with unsynced writes stays: once nobody has a file open,
// the kernel may forget that writing it back failed.
func (c *fileCache) evict() {
	var oldest *entry
	var oldestName string
	for name, candidate := range c.entries {
		if candidate.users == 0 && !candidate.file.dirty.Load() && (oldest == nil || candidate.lastUsed < oldest.lastUsed) {
			oldest, oldestName = candidate, name
		}
	}
	if oldest != nil {
		delete(c.entries, oldestName)
		go oldest.file.handle.Close()
	}
}

func (c *fileCache) release(held *entry) {
	c.mutex.Lock()
	held.users--
	last := held.dropped && held.users == 0
	c.mutex.Unlock()
	if last {
		held.file.handle.Close()
	}
}

// forget closes a file as soon as nobody is using it. Only then does a removed file give back its room.
func (c *fileCache) forget(name string) {
	c.mutex.Lock()
	held := c.entries[name]
	if held != nil {
		delete(c.entries, name)
		held.users, held.dropped = held.users+1, true
	}
	c.mutex.Unlock()
	if held != nil {
		c.release(held)
	}
}

// close closes even the files that are in use, so that a long write stops at its next step. It does not wait for the step
// that is under way.
func (c *fileCache) close() {
	c.mutex.Lock()
	entries := c.entries
	c.entries = nil
	c.mutex.Unlock()
	for _, held := range entries {
		held.opening.Lock()
		held.file.handle.Close()
		held.opening.Unlock()
	}
}
