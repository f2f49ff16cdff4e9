// Package previous gives tests the release before this one, which an upgrade must roll from.
//
// Its source is kept here, since a checkout may have no history. The script `pin` replaces it.
package previous

import (
	"bytes"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tideline/internal/core/wire"
)

//go:embed source.tar.gz
var packed []byte

// Source unpacks it, and returns the folder.
func Source(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	unpack := exec.Command("tar", "-xzf", "-", "-C", dir)
	unpack.Stdin = bytes.NewReader(packed)
	run(t, unpack)
	return dir
}

// Program builds it. That takes a minute of one core, until Go's cache has it.
func Program(t testing.TB) string {
	t.Helper()
	dir := Source(t)
	program := filepath.Join(dir, "tideline")
	build := exec.Command("go", "build", "-C", dir, "-trimpath", "-pgo=off", "-buildvcs=false", "-o", program, "./cmd/tideline")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	run(t, build)
	if version := run(t, exec.Command(program, "version")); !bytes.Contains(version, fmt.Appendf(nil, " %d, protocol", wire.OldestFormat)) {
		t.Fatalf("wire.OldestFormat is %d, and must be the newest format of %s", wire.OldestFormat, version)
	}
	return program
}

func run(t testing.TB, command *exec.Cmd) []byte {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return output
}
