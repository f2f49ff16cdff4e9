package powerloss

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// durable is what has been synced, by inode number.
type durable struct {
	inodes map[uint64]inode
	// pinned holds each inode open, so that its number is not given to another file.
	pinned map[uint64]*os.File
}

// inode is the content of a file, or the entries of a directory.
type inode struct {
	number  uint64
	content []byte
	entries map[string]entry
}

// with is the file with some bytes written over it. It may use the same memory.
func (i inode) with(written []byte, offset int64) inode {
	i.content = append(i.content, make([]byte, max(0, int(offset)+len(written)-len(i.content)))...)
	copy(i.content[offset:], written)
	return i
}

type entry struct {
	number      uint64
	isDirectory bool
}

func (d *durable) pin(path string) (entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return entry{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return entry{}, errors.Join(err, file.Close())
	}
	found := entry{number: info.Sys().(*syscall.Stat_t).Ino, isDirectory: info.IsDir()}
	if d.pinned[found.number] != nil {
		return found, file.Close()
	}
	d.pinned[found.number] = file
	return found, nil
}

// read returns what a sync that begins now would save.
func (d *durable) read(path string) (inode, error) {
	self, err := d.pin(path)
	if err != nil {
		return inode{}, err
	}
	saved := inode{number: self.number, entries: map[string]entry{}}
	if !self.isDirectory {
		saved.content, err = os.ReadFile(path)
		return saved, err
	}
	listing, err := os.ReadDir(path)
	for _, item := range listing {
		found, err := d.pin(filepath.Join(path, item.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue // Another thread has just removed it.
		} else if err != nil {
			return saved, err
		}
		saved.entries[item.Name()] = found
	}
	return saved, err
}

// writeImage copies the durable content of a directory into an empty one.
func (d *durable) writeImage(directory uint64, target string) error {
	for name, found := range d.inodes[directory].entries {
		path := filepath.Join(target, name)
		var err error
		if found.isDirectory {
			err = errors.Join(os.Mkdir(path, 0o700), d.writeImage(found.number, path))
		} else {
			err = os.WriteFile(path, d.inodes[found.number].content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *durable) close() {
	for _, file := range d.pinned {
		file.Close()
	}
}
