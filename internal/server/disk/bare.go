package disk

import "os"

// Bare is a preallocated file with nothing between it and the device, for measuring what the device can do.
// Writes must be of whole blocks from aligned memory.
type Bare struct{ file }

// CreateBare makes a new file of this size.
func CreateBare(path string, size int64) (*Bare, error) {
	b := new(Bare)
	if err := b.open(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, privateFile, true); err != nil {
		return nil, err
	}
	if err := b.allocate(size); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Direct reports whether the file system lets writes bypass its cache.
func (b *Bare) Direct() bool { return !b.suspect }

// WriteAndSync returns once the bytes are durable.
func (b *Bare) WriteAndSync(data []byte, offset int64) error {
	if _, err := b.handle.WriteAt(data, offset); err != nil {
		return err
	}
	return b.control("sync", syncData)
}

// Close closes the file, which stays on the disk.
func (b *Bare) Close() { _ = b.handle.Close() }
