package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tideline/internal/check/powerloss"
	"tideline/internal/core/storage/store"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// A replica drops a segment on the strength of a Put, so that may be the only copy.
func TestAnObjectSurvivesAPowerLossOncePutReturns(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		archive, err := Open(config.Archive{Dir: m.Root}, disk.ObjectsBeside(m.Root, disk.Lane{}))
		if err != nil {
			t.Fatal(err)
		}
		// Another replica made this folder, and died before it could sync it.
		if err := os.Mkdir(filepath.Join(m.Root, "unsynced"), 0o700); err != nil {
			t.Fatal(err)
		}
		for i, name := range []string{"unsynced/object", "new/object", "new/second", "new/object", "a/b/object", "top"} {
			content := bytes.Repeat([]byte{'a' + byte(i)}, 200_000+i) // Several writes, and not of whole blocks.
			if err := archive.Put(name, content); err != nil {
				t.Fatal(err)
			}
			m.WantFile(name, content)
		}
		m.EachSyncMatters(func() error { return archive.Put("a/b/object", []byte("content")) })

		for _, name := range []string{"new", "new/object"} {
			if info, err := os.Stat(filepath.Join(m.Root, name)); err != nil || info.Mode().Perm()&0o007 != 0 {
				t.Errorf("%s is open to all users, or absent: %v", name, err)
			}
		}
	})
}

func TestAnObjectThatADeadReplicaLeftIsSyncedBeforeItCounts(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		archive, err := Open(config.Archive{Dir: m.Root}, disk.Objects{})
		if err != nil {
			t.Fatal(err)
		}
		content := []byte("content")
		m.FailSync(1) // The content is synced and renamed, and there the first replica ends.
		if archive.Put("folder/object", content) == nil {
			t.Fatal("the Put succeeded")
		}
		if err := store.PutVerified(archive, "folder/object", 1<<20, content); err != nil {
			t.Fatal(err)
		}
		m.WantFile("folder/object", content)
	})
}
