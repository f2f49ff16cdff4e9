package disk

import (
	"errors"
	"os"
	"syscall"

	"tideline/internal/store"
	"tideline/internal/wire"
)

// Objects reads and writes whole files outside a replica's directory, bypassing the cache where it can.
type Objects struct {
	gently bool
}

// ObjectsIn is for files beneath root. They yield to the log if its directory is on the same device.
func ObjectsIn(root, logDirectory string) Objects {
	var ours, logs syscall.Stat_t
	return Objects{gently: syscall.Stat(root, &ours) == nil && syscall.Stat(logDirectory, &logs) == nil && ours.Dev == logs.Dev}
}

// Write makes a new file whose content is durable.
func (o Objects) Write(path string, data store.Parts) error {
	var f file
	if err := f.open(path, os.O_CREATE|os.O_EXCL, true); err != nil {
		return err
	}
	return errors.Join(o.fill(&f, data), f.handle.Close())
}

func (o Objects) fill(f *file, data store.Parts) error {
	at, steps := int64(0), o.stride(gentleWrites)
	for step := range data.Steps(steps.next) {
		size := step.Bytes()
		if err := f.write(at, append(step, make([]byte, wire.WholeBlocks(size)-size))); err != nil {
			return err
		}
		at += int64(size)
	}
	if err := f.handle.Truncate(at); err != nil {
		return err
	}
	return f.sync()
}

// Read is short at the end of the file.
func (o Objects) Read(path string, offset int64, length int) ([]byte, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	f := file{handle: handle}
	_ = f.control("bypass the cache of", bypassCache) // Otherwise the read goes through it.
	return f.read(offset, length, o.stride(gentleReads))
}

func (o Objects) stride(gentle stride) stride {
	if o.gently {
		return gentle
	}
	return stride{leastBytes: largeBytes}
}
