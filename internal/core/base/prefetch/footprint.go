package prefetch

import "unsafe"

// Footprint is the scattered memory that some piece of work always touches. To find it by its pointers would be to wait
// for each part in turn. A stale one does no harm, but keeps that memory in use.
type Footprint struct {
	count  int
	sizes  [footprintParts]uint16
	starts [footprintParts]unsafe.Pointer
}

const footprintParts, longestPart = 24, 2 << 10

// Include adds what a pointer leads to, unless that is nil or the footprint is full.
func Include[T any](f *Footprint, pointer *T) {
	f.IncludeBytes(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
}

// IncludeBytes is Include for memory whose type cannot be named.
func (f *Footprint) IncludeBytes(start unsafe.Pointer, size uintptr) {
	if start != nil && f.count < footprintParts {
		f.starts[f.count], f.sizes[f.count] = start, uint16(min(size, longestPart))
		f.count++
	}
}

// IncludeFirst adds the memory of a slice's first element, even if the slice is empty.
func IncludeFirst[T any](f *Footprint, slice []T) {
	if cap(slice) > 0 {
		Include(f, unsafe.SliceData(slice))
	}
}

// Len is how many parts it has.
func (f *Footprint) Len() int { return f.count }

// Truncate keeps only the first parts.
func (f *Footprint) Truncate(parts int) {
	clear(f.starts[parts:f.count])
	f.count = parts
}

// Load asks for all of it.
func (f *Footprint) Load() {
	for i, start := range f.starts[:f.count] {
		lines(start, int(f.sizes[i]))
	}
}
