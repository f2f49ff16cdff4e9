// Package vmclock reads the counter that a hypervisor changes whenever it loads this machine from a snapshot of its memory.
// The hypervisor writes it before any processor resumes, into a page that Linux 7.0 and later let a process map.
package vmclock

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tideline/internal/core/replica"
)

// Device is where Linux offers the page.
const Device = "/dev/vmclock0"

// page is the part of struct vmclock_abi, in Linux's include/uapi/linux/vmclock-abi.h, that is needed here. It is little-endian,
// as are the machines that have the device.
type page struct {
	magic      uint32
	size       uint32
	version    uint16
	_          [14]byte
	flags      uint64
	_          [72]byte
	generation atomic.Uint64 // vm_generation_counter. It is read whole and by itself, so the page's sequence lock is not needed.
}

const (
	magic             = 0x4b4c4356
	version           = 1
	flagHasGeneration = 1 << 8
	pageBytes         = int(unsafe.Sizeof(page{}))
)

// Counter is the mapped page. The nil one stands for a hypervisor that gives no sign.
type Counter struct {
	mapped []byte
}

// Open maps a device, or a file that stands in for one. The error is fs.ErrNotExist if there is none, and errors.ErrUnsupported
// if it has no such counter.
func Open(path string) (*Counter, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if status, err := file.Stat(); err == nil && status.Mode().IsRegular() && status.Size() < int64(pageBytes) {
		return nil, fmt.Errorf("%s is too short: %w", path, errors.ErrUnsupported)
	}
	// The driver maps exactly one page, and only for reading.
	mapped, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	c := &Counter{mapped}
	if p := c.page(); p.magic != magic || p.version != version || int(p.size) < pageBytes || p.flags&flagHasGeneration == 0 {
		c.Close()
		return nil, fmt.Errorf("%s has no generation counter: %w", path, errors.ErrUnsupported)
	}
	return c, nil
}

func (c *Counter) page() *page { return (*page)(unsafe.Pointer(&c.mapped[0])) }

// Read takes no system call.
func (c *Counter) Read() replica.VMGeneration {
	if c == nil {
		return 0
	}
	return replica.VMGeneration(c.page().generation.Load() + 1)
}

// Close unmaps the page. Read must not be called again.
func (c *Counter) Close() error { return unix.Munmap(c.mapped) }
