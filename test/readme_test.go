//go:build clients

// The tag tests the README's commands. It is off so that `go test ./...` needs only Go. `make clients` and `make test` set
// it. See journal/decisions/testing/the-whole-check.md.

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// shellPrelude stands in for the two tools that need the source tree. The program is already built, and a real
// `make test` would run this test again, so make only checks that it has the target.
const shellPrelude = `set -euo pipefail
make() { command make -n -C "$SOURCE" "$@" >/dev/null; }
says() {
	local said; said=$(cat)
	[[ $said == *"$1"* ]] || { echo "want \"$1\", got: $said"; return 1; }
}
`

// TestReadmeCommandsWork types the README's shell blocks into one shell, beside the dev command that it begins with.
// A command that ends in "# says: TEXT" must print that. Only the ports differ from what a reader would use.
func TestReadmeCommandsWork(t *testing.T) {
	w := newWorkshop(t)
	source, err := filepath.Abs("..")
	must(t, err)
	text, err := os.ReadFile(filepath.Join(source, "README.md"))
	must(t, err)
	var commands string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		commands += block[1]
	}
	first, commands, _ := strings.Cut(commands, "\n")
	if !strings.HasPrefix(first, "go run ./cmd/tideline dev --demo ") || !strings.Contains(commands, "# says: ") {
		t.Fatalf("the README should begin with the demo and then show some output, but has:\n%s\n%s", first, commands)
	}
	commands = regexp.MustCompile(`# says: (.*)`).ReplaceAllString(commands, `| says '$1'`)
	commands = regexp.MustCompile(`:9\d{3}\b`).ReplaceAllStringFunc(commands, func(port string) string {
		number, _ := strconv.Atoi(port[1:])
		return ":" + strconv.Itoa(number-local.DefaultPort+w.port)
	})

	home := w.dir
	must(t, os.Mkdir(filepath.Join(home, "bin"), 0o700))
	must(t, os.Symlink(localtest.Binary(t), filepath.Join(home, "bin", "tideline")))
	w.dir = filepath.Join(home, "tideline-data")
	w.dev("--demo")

	output, err := os.Create(filepath.Join(home, "output"))
	must(t, err)
	defer output.Close()
	shell := exec.CommandContext(patient(t), "bash", "-xc", shellPrelude+commands+"wait")
	shell.Dir, shell.Env = home, append(os.Environ(), "SOURCE="+source)
	shell.Stdout, shell.Stderr, shell.SysProcAttr = output, output, &syscall.SysProcAttr{Setpgid: true}
	must(t, shell.Start())
	if err := shell.Wait(); err != nil {
		syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The tour starts a replica in the background.
		printed, _ := os.ReadFile(output.Name())
		t.Fatalf("%v:\n%s", err, printed)
	}
}
