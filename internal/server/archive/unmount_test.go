package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

func TestNothingIsWrittenBeneathAMountPointOnceTheMarkerWasFound(t *testing.T) {
	t.Cleanup(func() { makeFolders = os.MkdirAll })
	const name, id = "cluster/object", 7
	for how, look := range map[string]func(store.Archive) error{
		"by its name":  func(archive store.Archive) error { return store.CheckIdentity(archive, id) },
		"by a listing": func(archive store.Archive) error { _, err := store.FindMarker(archive); return err },
	} {
		for _, isDuringTheWrite := range []bool{false, true} {
			makeFolders = os.MkdirAll
			root := filepath.Join(t.TempDir(), "archive")
			must(t, os.Mkdir(root, 0o700))
			archive, err := Open(config.Archive{Dir: root}, disk.Objects{})
			must(t, err)
			must(t, archive.Put(store.MarkerName(id)))
			must(t, look(archive))
			unmount := func() error { return errors.Join(os.Rename(root, root+".away"), os.Mkdir(root, 0o700)) }
			for _, write := range []func() error{
				func() error { return archive.Create(name, []byte("secret")) },
				func() error { return archive.Put(name, []byte("secret")) },
			} {
				if isDuringTheWrite {
					makeFolders = func(path string, mode fs.FileMode) error { return errors.Join(unmount(), os.MkdirAll(path, mode)) }
				} else {
					must(t, unmount())
				}
				err := write()
				if left, _ := filepath.Glob(filepath.Join(root, "*", "*")); !errors.Is(err, store.ErrOtherArchive) || len(left) > 0 {
					t.Errorf("found %s, and unmounted (during the write: %t), it gave %v and left %q", how, isDuringTheWrite, err, left)
				}
				makeFolders = os.MkdirAll
				must(t, errors.Join(os.RemoveAll(root), os.Rename(root+".away", root)))
				must(t, write())
			}
		}
	}
}
