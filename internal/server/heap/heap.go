// Package heap keeps the cost of Go's heap low and steady, with huge pages and by sizing it to the load.
//
// A log streams through its heap, so nearly every access is to a page that the processor has not seen lately, and under
// a hypervisor finding a small page is slow. Many systems give huge pages only on request, and Go does not ask.
package heap

import (
	"runtime"
	"strings"
	"unsafe"
)

// PreferHugePages covers the next bytes by which the heap grows. It uses no memory itself.
func PreferHugePages(bytes int) {
	// Unlike make, a Builder does not clear its buffer. If any page had been used before, make would touch them all.
	var room strings.Builder
	room.Grow(bytes)
	room.WriteByte(0)
	// The advice stays with the addresses, and the runtime reuses them before it takes any more.
	advise(unsafe.Slice(unsafe.StringData(room.String()), bytes))
	runtime.GC()
}
