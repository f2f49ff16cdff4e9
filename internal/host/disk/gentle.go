package disk

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"tideline/internal/wire"
)

// gentleBytes is how much is given to a device at once by anything but the log, whose next write may wait behind it.
const gentleBytes = 256 << 10

// WriteNew makes a durable file, bypassing the cache where it can. It yields to a log that may be on the same device.
func WriteNew(path string, data []byte) error {
	var f file
	if err := f.open(path, os.O_CREATE|os.O_EXCL, true); err != nil {
		return err
	}
	return errors.Join(f.writeGently(data), f.handle.Close())
}

func (f *file) writeGently(data []byte) error {
	at := int64(0)
	for step := range slices.Chunk(data, gentleBytes) {
		began := time.Now()
		if err := f.write(at, [][]byte{step, make([]byte, wire.WholeBlocks(len(step))-len(step))}); err != nil {
			return err
		}
		at += int64(len(step))
		rest(began)
	}
	if err := f.handle.Truncate(at); err != nil {
		return err
	}
	return f.sync()
}

// ReadPart reads from a file that is not open, bypassing the cache where it can. It is short at the end of the file.
func ReadPart(path string, offset int64, length int) ([]byte, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	f := file{handle: handle}
	_ = f.control("bypass the cache of", bypassCache) // Otherwise the read goes through it.
	return f.read(offset, length)
}

// rest leaves the device alone for about as long as a step has just kept it.
func rest(began time.Time) {
	span := syscall.NsecToTimespec(int64(min(time.Since(began)*restPercent/100, 2*time.Millisecond)))
	if span.Nsec > 0 {
		_ = syscall.Nanosleep(&span, nil)
	}
}

const restPercent = 100
