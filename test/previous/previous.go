// Package previous gives tests the release before this one, which an upgrade must roll from.
package previous

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

// Program builds it. No release that rolls has been pinned yet, so it is this source, held to the older format.
func Program(t *testing.T) string {
	t.Helper()
	module := localtest.Get(exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output())(t)
	root, dir := strings.TrimSpace(string(module)), t.TempDir()
	formats := filepath.Join(root, "internal/core/wire/format.go")
	older := regexp.MustCompile(`NewestFormat Format = \d+`).ReplaceAll(localtest.Get(os.ReadFile(formats))(t),
		fmt.Append(nil, "NewestFormat Format = ", wire.OldestFormat))
	write := func(name string, content []byte) string {
		localtest.Must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		return filepath.Join(dir, name)
	}
	overlay := localtest.Get(json.Marshal(map[string]map[string]string{"Replace": {
		formats: write("format.go", older), filepath.Join(root, "cmd/tideline/VERSION"): write("VERSION", []byte("before")),
	}}))(t)
	program := filepath.Join(dir, "tideline")
	build := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-overlay", write("overlay.json", overlay), "-o", program, "./cmd/tideline")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the release before: %v\n%s", err, output)
	}
	return program
}
