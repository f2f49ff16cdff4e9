package disk

import (
	"errors"
	"fmt"
	"strings"
)

// ErrDevice is what a broken device returns.
var ErrDevice = errors.New("input/output error")

// Verb is a method of store.Disk or store.Archive.
type Verb uint8

// The verbs. Those from Put on are the archive's.
const (
	Allocate Verb = iota
	Write
	Read
	Sync
	Remove
	Reuse
	Rename
	SyncDirectory
	List
	Identity
	Shrink
	Replace
	Put
	Get
	ListObjects
	RemoveObject
)

func (v Verb) String() string {
	return [...]string{
		"allocate", "write", "read", "sync", "remove", "reuse", "rename", "sync-directory", "list", "identity", "shrink", "replace",
		"put", "get", "list-objects", "remove-object",
	}[v]
}

// Operation describes one call.
type Operation struct {
	Verb   Verb
	Name   string
	Offset int64
	Length int
}

func (o Operation) String() string {
	if o.Length == 0 {
		return fmt.Sprintf("%v %s", o.Verb, o.Name)
	}
	return fmt.Sprintf("%v %s %d+%d", o.Verb, o.Name, o.Offset, o.Length)
}

// Is reports whether the operation, made by a kind of job, fits a pattern: the job's kind, the verb, or "job/verb".
func (o Operation) Is(job, pattern string) bool {
	if wanted, verb, both := strings.Cut(pattern, "/"); both {
		return job == wanted && o.Verb.String() == verb
	}
	return job == pattern || o.Verb.String() == pattern
}

// Hooks watch a device's operations. Any may be nil.
type Hooks struct {
	// Before runs before the operation has any effect. Its error fails the operation the way a real one fails: a write
	// may have stored its first blocks, a sync may have lost what it was to save, and a put may have succeeded anyway.
	// A panic leaves the device untouched.
	Before func(Operation) error
	// After runs once the operation has had its effect, even if it failed.
	After func(Operation)
	// Scratch is asked for the memory of each read. If it gives none, the memory is fresh.
	Scratch func() *Scratch
}

// Scratch is memory for reads whose results are soon thrown away. Using it again keeps it in the processor's cache.
type Scratch struct {
	memory []byte
	used   int
}

// Reset takes back all that has been read into it.
func (s *Scratch) Reset() { s.used = 0 }

// memory returns zeros to read into.
func (h *Hooks) memory(length int) []byte {
	const largestScratch = 4 << 20
	var s *Scratch
	if h.Scratch != nil {
		s = h.Scratch()
	}
	if s == nil || s.used+length > largestScratch {
		return make([]byte, length)
	}
	if s.used+length > len(s.memory) {
		s.memory, s.used = make([]byte, 2*len(s.memory)+length), 0
	}
	s.used += length
	data := s.memory[s.used-length : s.used : s.used]
	clear(data)
	return data
}

func (h *Hooks) before(operation Operation) error {
	if h.Before == nil {
		return nil
	}
	return h.Before(operation)
}

func (h *Hooks) after(operation Operation) {
	if h.After != nil {
		h.After(operation)
	}
}
