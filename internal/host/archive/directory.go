package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tideline/internal/host/disk"
)

// partialPrefix starts the name of an object that is still being written, or whose writer died.
const partialPrefix = ".partial-"

// directory is an archive on a file system that all replicas share.
type directory struct{ root string }

// locate never creates the root. If it is missing then most likely the shared file system is not mounted, and a copy
// made in its place would be on this machine alone.
func (d directory) locate(name string) (string, error) {
	if _, err := os.Stat(d.root); err != nil {
		return "", fmt.Errorf("the archive's directory must be created or mounted: %v", err)
	}
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("%q is not a name within the archive", name)
	}
	return filepath.Join(d.root, name), nil
}

func (d directory) Put(name string, data []byte) error {
	target, err := d.locate(name)
	if err != nil {
		return err
	}
	parent := filepath.Dir(target)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	partial := filepath.Join(parent, partialPrefix+rand.Text())
	defer os.Remove(partial)
	if err := writeDurably(partial, data); err != nil {
		return disk.Classify(err)
	}
	if err := os.Rename(partial, target); err != nil {
		return err
	}
	// Another replica may have made a parent and died before syncing it, so all of them are synced every time.
	for name != "." && err == nil {
		name = filepath.Dir(name)
		err = disk.SyncPath(filepath.Join(d.root, name))
	}
	return err
}

func writeDurably(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	// In steps, since the log may be on the same device. Dropping each from the cache lets the next reuse its pages.
	for step := range slices.Chunk(data, disk.GentleBytes) {
		_, err = file.Write(step)
		if err = errors.Join(err, file.Sync(), disk.DropCache(file)); err != nil {
			break
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (d directory) Get(name string, offset int64, length int) ([]byte, error) {
	target, err := d.locate(name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(target)
	if err != nil {
		return nil, disk.Classify(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(int64(length), max(info.Size()-offset, 0)))
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:count], nil
}

func (d directory) List(prefix string) ([]string, error) {
	top := path.Dir(prefix + "x")
	if _, err := d.locate(top); err != nil {
		return nil, err
	}
	var names []string
	err := fs.WalkDir(os.DirFS(d.root), top, func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !entry.IsDir() && strings.HasPrefix(name, prefix) &&
			!strings.HasPrefix(entry.Name(), partialPrefix) {
			names = append(names, name)
		}
		return err
	})
	slices.Sort(names)
	return names, err
}
