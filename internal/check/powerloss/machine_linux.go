package powerloss

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// homeVariable tells the child process that it is one, and where its files are.
const homeVariable = "TIDELINE_POWERLOSS_HOME"

// The child gives the parent a command by writing it to the control file and syncing that.
const controlName, rootName = "control", "root"

// Machine is a directory whose power can be cut.
type Machine struct {
	// Root exists durably, and is empty at first.
	Root string

	t    *testing.T
	home string
}

// Run runs the body in a traced child process. It starts the calling test again there, so a test should do little
// besides calling it, and call it once.
func Run(t *testing.T, body func(*Machine)) {
	if home := os.Getenv(homeVariable); home != "" {
		body(&Machine{Root: filepath.Join(home, rootName), t: t, home: home})
		return
	}
	home := t.TempDir()
	if err := os.Mkdir(filepath.Join(home, rootName), 0o700); err != nil {
		t.Fatal(err)
	}
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	output, err := trace(home, "-test.v", "-test.run", strings.Join(pattern, "/"))
	if err != nil || !strings.Contains(output, "--- PASS: "+t.Name()) {
		t.Fatalf("the traced test did not pass (%v):\n%s", err, output)
	}
}

// AfterPowerLoss returns a new directory with what Root would hold if the power failed now. Root itself is unchanged.
func (m *Machine) AfterPowerLoss() string {
	image := m.t.TempDir()
	m.command("image", image)
	return image
}

// FailSync lets this many syncs succeed, and makes the next report an I/O error. A negative count cancels that.
func (m *Machine) FailSync(after int) { m.command("fail-sync", after) }

// SyncFailed reports whether the failure that FailSync last asked for has happened.
func (m *Machine) SyncFailed() bool {
	_, err := os.Stat(filepath.Join(m.home, syncFailedName))
	return err == nil
}

// FailAllocation makes the next fallocate report a full disk, and yet keep what it reserved.
func (m *Machine) FailAllocation() { m.command("fail-allocation", "") }

// EachSyncMatters calls the operation again and again. It fails the first sync in the first call, the second sync in
// the second, and so on until there are no more. Each such call must return an error.
func (m *Machine) EachSyncMatters(operation func() error) {
	m.t.Helper()
	for after := 0; ; after++ {
		m.FailSync(after)
		err := operation()
		failed := m.SyncFailed()
		m.FailSync(-1)
		if failed != (err != nil) || !failed && after == 0 {
			m.t.Fatalf("sync %d failed: %v, and the operation gave %v", after+1, failed, err)
		}
		if !failed {
			return
		}
	}
}

// WantFile requires that a file, named from Root, would have this content after a power loss.
func (m *Machine) WantFile(name string, want []byte) {
	m.t.Helper()
	got, err := os.ReadFile(filepath.Join(m.AfterPowerLoss(), name))
	if err != nil || string(got) != string(want) {
		m.t.Fatalf("after a power loss %s has %d bytes, which are not the %d expected: %v", name, len(got), len(want), err)
	}
}

func (m *Machine) command(verb string, argument any) {
	m.t.Helper()
	control, err := os.Create(filepath.Join(m.home, controlName))
	if err != nil {
		m.t.Fatal(err)
	}
	defer control.Close()
	if _, err := fmt.Fprint(control, verb, " ", argument); err != nil {
		m.t.Fatal(err)
	}
	if err := control.Sync(); err != nil {
		m.t.Fatal(err)
	}
}
