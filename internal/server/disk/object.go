package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Objects reads and writes whole files outside a replica's directory, bypassing the cache where it can.
type Objects struct {
	logDevice uint64
	lane      Lane
}

// ObjectsBeside is for files that yield to the log in a directory, if they turn out to be on its device. They then
// move in small steps, each through the lane.
func ObjectsBeside(logDirectory string, lane Lane) Objects {
	info, _ := os.Stat(logDirectory)
	return Objects{deviceOf(info), lane}
}

func deviceOf(info fs.FileInfo) uint64 {
	if info == nil {
		return 0
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev)
}

// Write makes a new file whose content is durable. It leaves that empty unless a check passes once it is open.
func (o Objects) Write(path string, data store.Parts, check func() error) error {
	var f file
	if err := f.open(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, sharedFile, true); err != nil {
		return err
	}
	err := check()
	if err == nil {
		err = o.fill(&f, data)
	}
	return errors.Join(err, f.handle.Close())
}

func (o Objects) fill(f *file, data store.Parts) error {
	at, lane := int64(0), o.laneFor(f)
	for step := range data.Steps(lane.stepBytes) {
		size := step.Bytes()
		padded := append(step, make([]byte, wire.WholeBlocks(size)-size))
		if err := lane.pass(size, func() error { return f.write(at, padded) }); err != nil {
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
	return f.read(offset, length, o.laneFor(&f))
}

func (o Objects) laneFor(f *file) Lane {
	if info, _ := f.handle.Stat(); deviceOf(info) == o.logDevice {
		return o.lane
	}
	return Lane{}
}
