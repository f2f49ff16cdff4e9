// Package prefetch asks the processor to start loading memory that will soon be needed. It changes nothing but speed.
//
// The replica's thread handles requests that other processors wrote, and frames that came from a socket. Each first look
// at one waits for main memory, which under a hypervisor takes longer than all that is then done with it. Asking a few
// requests ahead lets those waits overlap.
package prefetch

import "unsafe"

// Value is for all of what a pointer leads to.
func Value[T any](pointer *T) { lines(unsafe.Pointer(pointer), int(unsafe.Sizeof(*pointer))) }

// Bytes is for the start of a slice, at most length bytes of it.
func Bytes(data []byte, length int) {
	lines(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), length))
}

// Slice is for the first elements of a slice, at most count of them.
func Slice[T any](slice []T, count int) {
	lines(unsafe.Pointer(unsafe.SliceData(slice)), min(len(slice), count)*int(unsafe.Sizeof(slice[0])))
}

// Text is for a name, or the start of a list of them.
func Text(text string) { lines(unsafe.Pointer(unsafe.StringData(text)), min(len(text), 256)) }

// Line is for the start of what a pointer leads to. The pointer may be nil.
func Line[T any](pointer *T) { lines(unsafe.Pointer(pointer), 1) }

// Spare is for the element that an append to a slice would write.
func Spare[T any](slice []T) {
	if len(slice) < cap(slice) {
		Value(&slice[:len(slice)+1][len(slice)])
	}
}
