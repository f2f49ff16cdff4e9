package archive

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/disk"
)

// These are variables so that a test can bring about a fault there.
var (
	syncFolder  = disk.SyncPath
	makeFolders = os.MkdirAll
)

// directory is an archive on a file system that all replicas share.
type directory struct {
	root    string
	objects disk.Objects
	// wasMarked says that a marker has been found there. A place that has none afterwards is the mount point.
	wasMarked *atomic.Bool
}

// checkMounted never creates the root. If it is missing then most likely the shared file system is not mounted, and a
// copy made in its place would be on this machine alone.
func (d directory) checkMounted() error {
	if _, err := os.Stat(d.root); err != nil {
		return fmt.Errorf("the archive's directory must be created or mounted: %v", err)
	}
	return nil
}

func isMarker(name string) bool { return strings.HasPrefix(name, store.MarkerFolder+"/") }

// found notes an object that is there. Whoever writes a log's bytes has first looked for a marker.
func (d directory) found(name string) {
	if d.wasMarked != nil && isMarker(name) {
		d.wasMarked.Store(true)
	}
}

// checkStillMarked keeps an object from being written beneath a mount point, where no erasure would find it.
func (d directory) checkStillMarked(name string) error {
	if d.wasMarked == nil || !d.wasMarked.Load() || isMarker(name) {
		return nil
	}
	_, err := os.Stat(filepath.Join(d.root, store.MarkerFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: it no longer has the folder %s, and may have been unmounted", store.ErrOtherArchive, store.MarkerFolder)
	}
	return err
}

// writePartial writes an object under a passing name. An open file stays on its file system, so the marker is looked for once more
// before the first byte. The file must still be there then, or it was opened during a short unmount.
func (d directory) writePartial(name, partial string, parts [][]byte, check func() error) error {
	if err := d.checkStillMarked(name); err != nil {
		return err
	}
	if err := makeFolders(filepath.Dir(partial), disk.SharedDirectory); err != nil {
		return err
	}
	return disk.Classify(d.objects.Write(partial, parts, func() error {
		if err := d.checkStillMarked(name); err != nil {
			return err
		}
		if _, err := os.Stat(partial); err != nil {
			return fmt.Errorf("was the archive mounted all the while? %v", err)
		}
		return check()
	}))
}

func (d directory) locate(name string) (string, error) {
	if !filepath.IsLocal(name) {
		return "", fmt.Errorf("%q is not a name within the archive", name)
	}
	return filepath.Join(d.root, name), nil
}

func unchecked() error { return nil }

func (d directory) Put(name string, parts ...[]byte) error {
	return d.PutChecked(name, unchecked, parts...)
}

// PutChecked has the partial file as its claim.
func (d directory) PutChecked(name string, check func() error, parts ...[]byte) error {
	target, err := d.locate(name)
	if err = cmp.Or(err, d.checkMounted()); err != nil {
		return err
	}
	partial := partialOf(target, rand.Text())
	defer os.Remove(partial)
	if err := d.writePartial(name, partial, parts, check); err != nil {
		return err
	}
	if err := os.WriteFile(doubtOf(target), nil, 0o660); err != nil {
		return disk.Classify(err)
	}
	if err := os.Rename(partial, target); err != nil {
		return err
	}
	if err := d.syncFolders(name); err != nil {
		return err
	}
	if err := os.Remove(doubtOf(target)); !errors.Is(err, fs.ErrNotExist) { // Another replica may have put it too.
		return err
	}
	return nil
}

// doubtOf names a file that exists from just before an object gets its name until that name is durable. A sync that has
// failed may succeed the next time and write nothing, so whoever finds this file must put the object again.
func doubtOf(target string) string {
	return partialOf(target, "unsynced")
}

// partialOf names a file after its object, so that a purge can remove it with that.
func partialOf(target, word string) string {
	return filepath.Join(filepath.Dir(target), store.PartialPrefix+filepath.Base(target)+"."+word)
}

// Sync need not sync the content, since an object gets its name only after that.
func (d directory) Sync(name string) error {
	target, err := d.locate(name)
	if err != nil {
		return err
	}
	if _, err := os.Stat(doubtOf(target)); err == nil {
		return fmt.Errorf("%w: the name of %s was never made durable", store.ErrDamaged, target)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.found(name)
	return d.syncFolders(name)
}

// syncFolders syncs all of them every time. Another replica may have made a parent and died before syncing it.
func (d directory) syncFolders(name string) (err error) {
	for name != "." && err == nil {
		name = filepath.Dir(name)
		err = syncFolder(filepath.Join(d.root, name))
	}
	return err
}

func (d directory) Get(name string, offset int64, length int) ([]byte, error) {
	target, err := d.locate(name)
	if err != nil {
		return nil, err
	}
	data, err := d.objects.Read(target, offset, length)
	if err != nil {
		err = cmp.Or(d.checkMounted(), err)
	} else {
		d.found(name)
	}
	return data, disk.Classify(disk.ClassifyRead(err))
}

func (d directory) List(prefix string) ([]string, error) { return d.ListAfter(prefix, "", everything) }

// visit goes through the objects that start with a prefix, in no order.
func (d directory) visit(prefix string, advanced func(), visit func(name string)) error {
	top := path.Dir(prefix + "x")
	_, err := d.locate(top)
	if err = cmp.Or(err, d.checkMounted()); err != nil {
		return err
	}
	return d.walk(prefix, top, func(name string) {
		advanced()
		if isListed(prefix, name) {
			visit(name)
		}
	})
}

// walk visits the files beneath a folder. Unlike fs.WalkDir it does so while it reads the folder, which may take minutes.
func (d directory) walk(prefix, folder string, visit func(name string)) error {
	const namesPerRead = 1024
	handle, err := os.Open(filepath.Join(d.root, folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer handle.Close()
	for {
		entries, err := handle.ReadDir(namesPerRead)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			name := path.Join(folder, entry.Name())
			if !entry.IsDir() {
				visit(name)
			} else if foreignFolder(prefix, name+"/") != "" {
				continue
			} else if err := d.walk(prefix, name, visit); err != nil {
				return err
			}
		}
	}
}
