package lint

import (
	"fmt"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const root = "../../.."

// finding is one broken rule.
type finding struct {
	at   token.Position
	rule string
}

func (f finding) String() string { return fmt.Sprintf("%v: %s", f.at, f.rule) }

// goFiles lists the repository's Go files, for every operating system. Walking the tree also tells `go test` that a
// new file makes its last result stale.
func goFiles(t *testing.T) (paths []string) {
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && path != root && (name[0] == '.' || name == "testdata" || name == "tideline-data") {
			return filepath.SkipDir
		}
		if strings.HasSuffix(name, ".go") {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d Go files: %v", len(paths), err)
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
