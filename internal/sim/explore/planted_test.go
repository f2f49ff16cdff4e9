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
	"tideline/internal/sim/mutants/planted"
)

// The unchanged code passes within each of these bounds: see explore_test.go.
var hunts = []struct {
	bug    string
	bounds Bounds
	rule   string
}{
	{"ack-before-sync", Bounds{Entries: 1}, "not synced on a majority"},
	{"early-self-ack", Bounds{Entries: 1}, "not synced on a majority"},
	{"all-but-one-written", Bounds{Entries: 1, Anchors: true}, "nor written on all"},
	{"written-acknowledged-as-durable", Bounds{Entries: 1, Anchors: true}, "nor written on all"},
	{"written-before-its-sync", Bounds{Entries: 1, Anchors: true}, "a frame that replica 1 committed is"},
	{"vote-cleared", Bounds{Elections: 2}, "again and again"},
	{"vote-by-length", Bounds{Elections: 2, Entries: 1}, "without a committed frame"},
	{"commit-beyond-match", Bounds{Elections: 1, Entries: 1}, "would commit a wrong frame"},
	{"transfer-skips-log-check", Bounds{Elections: 1, Entries: 1}, "without a committed frame"},
	{"old-leader-frames", Bounds{Elections: 1, Entries: 1}, "again and again"},
	{"proof-of-the-whole-log", Bounds{Elections: 1, Entries: 1, Proofs: true}, "neither made nor heard of"},
	{"vote-tells-of-the-whole-log", Bounds{Elections: 1, Entries: 1}, "neither made nor heard of"},
	{"all-but-one", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"unproven-commits", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"admit-without-frame", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
	{"admit-before-commit", Bounds{Elections: 1, Entries: 1, Rollbacks: 1}, "without a committed frame"},
}

// falseTipInAVote is not in the catalogue. The simulator sees only the harm, which needs two frames under one mark.
var falseTipInAVote = bugs.Bug{Name: "vote-tells-of-the-whole-log", Edits: []bugs.Edit{{
	In: "core/raft", Old: "Trial: request.Trial, Committed: e.Evidence.FurthestTip(),", New: "Trial: request.Trial, Committed: e.log.LastTip(),",
}}}

func TestPlantedBugsAreFound(t *testing.T) {
	probe := buildProbe(t)
	for _, hunt := range hunts {
		t.Run(hunt.bug, func(t *testing.T) {
			t.Parallel()
			report := runWith(t, probe, hunt.bug, hunt.bounds)
			if report.Broken == "" || !strings.Contains(report.Broken, hunt.rule) || len(report.Story) == 0 {
				t.Errorf("%+v", report)
			}
			t.Logf("%s, after:\n%s", report.Broken, strings.Join(report.Story, "\n"))
		})
	}
}

// buildProbe returns a program in which any one of the hunted bugs can be switched on.
func buildProbe(t *testing.T) string {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	all, err := bugs.Load()
	if err != nil {
		t.Fatal(err)
	}
	all = append(all, falseTipInAVote)
	schema := bugs.NewSchema(root)
	for _, hunt := range hunts {
		at := slices.IndexFunc(all, func(bug bugs.Bug) bool { return bug.Name == hunt.bug })
		if at < 0 {
			t.Fatalf("there is no bug %s", hunt.bug)
		}
		if err := schema.Add(hunt.bug, slices.Concat(all[at].Edits, all[at].Unmask)); !schema.Has(hunt.bug) {
			t.Fatalf("%s does not fit in a schema: %v", hunt.bug, err)
		}
	}
	overlay, err := bugs.Overlay(t.TempDir(), schema.Files())
	if err != nil {
		t.Fatal(err)
	}
	probe := filepath.Join(t.TempDir(), "probe")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", probe, "./testdata/probe").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return probe
}

func runWith(t *testing.T, program, bug string, bounds Bounds) (report Report) {
	input, _ := json.Marshal(bounds) // It is only numbers.
	probe := exec.CommandContext(t.Context(), program)
	probe.Env, probe.Stdin, probe.Stderr = append(os.Environ(), planted.Variable+"="+bug), bytes.NewReader(input), os.Stderr
	output, err := probe.Output()
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}
