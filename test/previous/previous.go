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
)

// Program builds it. No release that rolls has been pinned yet, so it is this source, held to the older format.
func Program(t testing.TB) string {
	t.Helper()
	must := func(content []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	module := must(exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output())
	root, dir := strings.TrimSpace(string(module)), t.TempDir()
	formats := filepath.Join(root, "internal/core/wire/format.go")
	older := regexp.MustCompile(`NewestFormat Format = \d+`).ReplaceAll(must(os.ReadFile(formats)),
		fmt.Append(nil, "NewestFormat Format = ", wire.OldestFormat))
	write := func(name string, content []byte) string {
		must(nil, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		return filepath.Join(dir, name)
	}
	overlay := must(json.Marshal(map[string]map[string]string{"Replace": {
		formats: write("format.go", older), filepath.Join(root, "cmd/tideline/VERSION"): write("VERSION", []byte("before")),
	}}))
	program := filepath.Join(dir, "tideline")
	build := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-overlay", write("overlay.json", overlay), "-o", program, "./cmd/tideline")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the release before: %v\n%s", err, output)
	}
	return program
}
