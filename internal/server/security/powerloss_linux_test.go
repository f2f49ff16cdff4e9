package security

import (
	"path/filepath"
	"testing"

	"tideline/internal/check/powerloss"
)

func TestASecretSurvivesAPowerLossOnceWritten(t *testing.T) {
	powerloss.Run(t, func(m *powerloss.Machine) {
		path := filepath.Join(m.Root, "users.toml")
		for _, content := range []string{"first", "second"} {
			if err := WriteSecret(path, []byte(content)); err != nil {
				t.Fatal(err)
			}
			m.WantFile("users.toml", []byte(content))
		}
		m.EachSyncMatters(func() error { return WriteSecret(path, nil) })
	})
}
