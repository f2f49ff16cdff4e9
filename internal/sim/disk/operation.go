package disk

import (
	"errors"
	"fmt"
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
	SyncDirectory
	List
	Identity
	Put
	Get
	ListObjects
)

func (v Verb) String() string {
	return [...]string{
		"allocate", "write", "read", "sync", "remove", "reuse", "sync-directory", "list", "identity",
		"put", "get", "list-objects",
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

// Hooks watch a device's operations. Either may be nil.
type Hooks struct {
	// Before runs before the operation has any effect. Its error fails the operation the way a real one fails: a write
	// may have stored its first blocks, a sync may have lost what it was to save, and a put may have succeeded anyway.
	// A panic leaves the device untouched.
	Before func(Operation) error
	// After runs once the operation has had its effect, even if it failed.
	After func(Operation)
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
