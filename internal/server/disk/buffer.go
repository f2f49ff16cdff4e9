package disk

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"tideline/internal/core/wire"
)

// The sizes of buffer. Most reads are of one batch, and a transfer beyond the largest is made in pieces.
const (
	smallBytes  = 64 << 10
	mediumBytes = 512 << 10
	largeBytes  = 4 << 20

	hugePageBytes = 2 << 20
)

// Each keeps enough for the log's flushes and the scheduler's widest window.
var (
	smallBuffers  = bufferPool{size: smallBytes, kept: 32}
	mediumBuffers = bufferPool{size: mediumBytes, kept: 16}
	largeBuffers  = bufferPool{size: largeBytes, kept: 4}
)

// bufferPool lends buffers of one size. Those that it keeps lie in huge pages. A device is handed a transfer as a list of
// physically contiguous pieces, and a virtual one works for each piece. See journal/measurements/what-the-disk-rewards.md.
type bufferPool struct {
	size, kept int

	mapping sync.Once
	mutex   sync.Mutex
	free    []*buffer // A stack, so that the buffers which are never needed are never touched.

	overflow sync.Pool // From the heap, for a crowd.
}

// buffer is memory that starts on a block boundary, as direct I/O demands.
type buffer struct {
	bytes  []byte
	home   *bufferPool
	isKept bool
}

// borrow returns a buffer of at least this size, or else the largest that there is.
func borrow(size int) *buffer {
	switch {
	case size > mediumBytes:
		return largeBuffers.borrow()
	case size > smallBytes:
		return mediumBuffers.borrow()
	}
	return smallBuffers.borrow()
}

func (p *bufferPool) borrow() *buffer {
	p.mapping.Do(p.mapKept)
	if kept := p.pop(); kept != nil {
		return kept
	}
	if used, ok := p.overflow.Get().(*buffer); ok {
		return used
	}
	return &buffer{bytes: aligned(make([]byte, p.size+wire.BlockBytes), wire.BlockBytes)[:p.size], home: p}
}

func (p *bufferPool) mapKept() {
	memory, _, _ := MapBuffer(p.kept * p.size) // If that fails, the pool keeps none.
	for end := len(memory); end > 0; end -= p.size {
		p.free = append(p.free, &buffer{bytes: memory[end-p.size : end : end], home: p, isKept: true})
	}
}

func (p *bufferPool) pop() (top *buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		top, p.free = p.free[last], p.free[:last]
	}
	return top
}

func (b *buffer) giveBack() {
	if !b.isKept {
		b.home.overflow.Put(b)
		return
	}
	b.home.mutex.Lock()
	defer b.home.mutex.Unlock()
	b.home.free = append(b.home.free, b)
}

// MapBuffer returns memory for direct I/O, outside the heap, and in huge pages if the kernel has them.
func MapBuffer(size int) (memory []byte, unmap func(), err error) {
	mapped, err := unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, nil, err
	}
	memory = aligned(mapped, hugePageBytes)[:size]
	adviseHugePages(memory)
	return memory, func() { _ = unix.Munmap(mapped) }, nil
}

// aligned skips to the first address that is a multiple of the boundary.
func aligned(memory []byte, boundary uintptr) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%boundary:]
}
