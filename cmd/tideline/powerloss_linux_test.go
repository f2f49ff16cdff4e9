package main

import (
	"io"
	"path/filepath"
	"testing"

	"tideline/internal/check/powerloss"
)

// The operator goes on to found a new cluster over the only other copy of the entries that were set aside.
func TestASeedOrSetAsideFileSurvivesAPowerLossOnceWritten(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		write := func(out io.Writer) error {
			_, err := io.WriteString(out, "entries")
			return err
		}
		if err := writeNew(filepath.Join(m.Root, "aside"), write); err != nil {
			t.Fatal(err)
		}
		m.WantFile("aside", []byte("entries"))
		m.EachSyncMatters(func() error { return writeNew(filepath.Join(t.TempDir(), "aside"), write) })
	})
}
