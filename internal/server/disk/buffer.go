package disk

import (
	"sync"
	"unsafe"

	"tideline/internal/core/wire"
)

// The sizes of buffer. Most reads are of one batch, and a transfer beyond the largest is made in pieces.
const (
	smallBytes  = 64 << 10
	mediumBytes = 512 << 10
	largeBytes  = 4 << 20
)

var smallBuffers, mediumBuffers, largeBuffers sync.Pool

// buffer is memory that starts on a block boundary, as direct I/O demands.
type buffer struct {
	bytes []byte
	home  *sync.Pool
}

// borrow returns a buffer of at least this size, or else the largest that there is.
func borrow(size int) *buffer {
	home, capacity := &smallBuffers, smallBytes
	if size > mediumBytes {
		home, capacity = &largeBuffers, largeBytes
	} else if size > smallBytes {
		home, capacity = &mediumBuffers, mediumBytes
	}
	if used, ok := home.Get().(*buffer); ok {
		return used
	}
	memory := make([]byte, capacity+wire.BlockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % wire.BlockBytes)
	return &buffer{bytes: memory[start : start+capacity], home: home}
}

func (b *buffer) giveBack() { b.home.Put(b) }
