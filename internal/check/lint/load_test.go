package lint

import (
	"fmt"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/tools/go/packages"
)

const root = "../../.."

// notSource names the folders that hold data, or what was built or installed.
var notSource = []string{"testdata", "tideline-data", "node_modules", "bin", "dist"}

// finding is one broken rule.
type finding struct {
	at   token.Position
	rule string
}

func (f finding) String() string { return fmt.Sprintf("%v: %s", f.at, f.rule) }

// goFiles lists the repository's Go files, for every operating system.
func goFiles(t *testing.T) []string { return filesWith(t, ".go") }

// filesWith lists the repository's files that have one of these extensions. Walking the tree also tells `go test` that a
// new file makes its last result stale.
func filesWith(t *testing.T, extensions ...string) (paths []string) {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && path != root && (name[0] == '.' || slices.Contains(notSource, name)) {
			return filepath.SkipDir
		}
		if slices.Contains(extensions, filepath.Ext(name)) {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files: %v", len(paths), err)
	}
	return paths
}

// load type-checks packages, without their tests.
func load(t *testing.T, patterns ...string) []*packages.Package {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: root}, patterns...)
	if err != nil || len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("cannot load %v: %v", patterns, err)
	}
	return loaded
}
