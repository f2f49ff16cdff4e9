package explore

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline/internal/sim/mutants/bugs"
)

// The unchanged code passes within each of these bounds: see TestSmallBoundsAreCoveredAndSafe.
var planted = []struct {
	bug    string
	bounds Bounds
	rule   string
}{
	{"ack-before-sync", Bounds{Entries: 1}, "not synced on a majority"},
	{"early-self-ack", Bounds{Entries: 1}, "not synced on a majority"},
	{"vote-cleared", Bounds{Elections: 2}, "again and again"},
	{"vote-by-length", Bounds{Elections: 2, Entries: 1}, "without a committed frame"},
	{"commit-beyond-match", Bounds{Elections: 1, Entries: 1}, "would commit a wrong frame"},
	{"transfer-skips-log-check", Bounds{Elections: 1, Entries: 1}, "without a committed frame"},
	{"old-leader-frames", Bounds{Elections: 1, Entries: 1}, "again and again"},
	{"all-but-one", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"unproven-commits", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"admit-without-frame", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"admit-before-commit", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
}

func TestPlantedBugsAreFound(t *testing.T) {
	all, err := bugs.Load()
	if err != nil {
		t.Fatal(err)
	}
	for _, hunt := range planted {
		t.Run(hunt.bug, func(t *testing.T) {
			t.Parallel()
			at := slices.IndexFunc(all, func(bug bugs.Bug) bool { return bug.Name == hunt.bug })
			if at < 0 {
				t.Fatal("there is no such bug")
			}
			report := runWith(t, slices.Concat(all[at].Edits, all[at].Unmask), hunt.bounds)
			if report.Broken == "" || !strings.Contains(report.Broken, hunt.rule) || len(report.Story) == 0 {
				t.Errorf("%+v", report)
			}
			t.Logf("%s, after:\n%s", report.Broken, strings.Join(report.Story, "\n"))
		})
	}
}

func runWith(t *testing.T, edits []bugs.Edit, bounds Bounds) (report Report) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	overlay, err := bugs.Overlay(root, t.TempDir(), edits)
	if err != nil {
		t.Fatal(err)
	}
	input, _ := json.Marshal(bounds) // It is only numbers.
	probe := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay, "./testdata/probe")
	probe.Stdin, probe.Stderr = bytes.NewReader(input), os.Stderr
	output, err := probe.Output()
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}
