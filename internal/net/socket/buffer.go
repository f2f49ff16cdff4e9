package socket

import (
	"math/bits"
	"strings"
	"sync"
	"unsafe"
)

// Buffer is memory that is used for a moment and given back. Whoever borrows next then gets memory that is still in the
// processor's cache, and the collector has nothing to do.
type Buffer struct{ Bytes []byte }

// spareBuffers holds capacities by their power of two. Larger buffers are too rare to keep.
var spareBuffers [25]sync.Pool

// Borrow returns an empty buffer with at least this capacity.
func Borrow(capacity int) *Buffer {
	power := powerFor(capacity)
	if power >= len(spareBuffers) {
		return &Buffer{make([]byte, 0, capacity)}
	}
	if spare, ok := spareBuffers[power].Get().(*Buffer); ok {
		return spare
	}
	return &Buffer{make([]byte, 0, 1<<power)}
}

// Grow returns a buffer with the same bytes and room for more, in exchange for this one, which may be nil.
func (b *Buffer) Grow(more int) *Buffer {
	if b == nil {
		return Borrow(more)
	}
	if len(b.Bytes)+more <= cap(b.Bytes) {
		return b
	}
	grown := Borrow(max(len(b.Bytes)+more, 2*len(b.Bytes)))
	grown.Bytes = append(grown.Bytes, b.Bytes...)
	b.Return()
	return grown
}

// Return gives back a buffer, which may be nil. Nothing may use its bytes afterwards.
func (b *Buffer) Return() {
	if b == nil {
		return
	}
	if power := bits.Len(uint(cap(b.Bytes))) - 1; power < len(spareBuffers) {
		b.Bytes = b.Bytes[:0]
		spareBuffers[power].Put(b)
	}
}

// uncleared is memory that the caller must fill before anything reads it. To clear it first, as make does, costs as much as the filling.
func uncleared(size int) []byte {
	var room strings.Builder
	room.Grow(size)
	room.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(room.String()), size)
}
