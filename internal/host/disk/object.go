package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"tideline/internal/store"
	"tideline/internal/wire"
)

// Objects reads and writes whole files outside a replica's directory, bypassing the cache where it can.
type Objects struct {
	logDevice uint64
	turnstile *Turnstile
}

// ObjectsBeside is for files that yield to the log in a directory, if they turn out to be on its device. Their reads
// then also go through the turnstile, unless that is nil.
func ObjectsBeside(logDirectory string, turnstile *Turnstile) Objects {
	info, _ := os.Stat(logDirectory)
	return Objects{deviceOf(info), turnstile}
}

func deviceOf(info fs.FileInfo) uint64 {
	if info == nil {
		return 0
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev)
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
	at, steps := int64(0), o.stride(f, gentleWrites)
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
	steps := gentleReads
	if o.turnstile != nil {
		steps = o.turnstile.stride()
	}
	return f.read(offset, length, o.stride(&f, steps))
}

func (o Objects) stride(f *file, gentle stride) stride {
	if info, _ := f.handle.Stat(); deviceOf(info) == o.logDevice {
		return gentle
	}
	return fullSpeed
}
