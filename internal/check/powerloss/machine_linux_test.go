package powerloss

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyWhatWasSyncedSurvives(t *testing.T) {
	Run(t, func(m *Machine) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		root, err := os.Open(m.Root)
		must(err)
		file, err := os.Create(filepath.Join(m.Root, "file"))
		must(err)
		_, err = file.WriteString("synced")
		must(err)
		must(file.Sync())
		if names, _ := os.ReadDir(m.AfterPowerLoss()); len(names) > 0 {
			t.Fatal("a name survived that was never synced")
		}
		must(root.Sync())

		_, err = file.WriteString(" and not")
		must(err)
		must(unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		must(os.Rename(file.Name(), filepath.Join(m.Root, "renamed")))
		m.FailSync(0)
		if file.Sync() == nil {
			t.Fatal("the sync did not fail")
		}
		m.WantFile("file", []byte("synced"))
	})
}
