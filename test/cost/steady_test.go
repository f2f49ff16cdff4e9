package cost

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/cover"

	_ "tideline/internal/tools/perf" // For Go's cache of results.
)

// work is what one append takes, over five replicas and all their clients.
type work struct{ statements, allocations, syncs float64 }

// budgets are a little above what was last counted. Raise one only for something that is worth what it costs every append.
var budgets = map[string]work{
	"crowd": {statements: 9_300, allocations: 18.5, syncs: 0.45},
	"small": {statements: 3_500, allocations: 2.9, syncs: 0.112},
	"lone":  {statements: 98_000, allocations: 246, syncs: 16.5}, // Each replica writes its log, a floor record and its anchor.
}

func TestAnAppendTakesNoMoreWorkThanItDid(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a program of its own, to which the race detector would add nothing")
	}
	t.Parallel()
	dependOn("steady", "../../internal/core")
	program := filepath.Join(t.TempDir(), "steady")
	goTool(t, "build", "-cover", "-covermode=atomic", "-coverpkg=tideline/internal/core/...,./steady", "-o", program, "./steady")
	for name, budget := range budgets {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, byPackage := countWork(t, program, filepath.Join("steady", name+".toml"))
			t.Logf("an append takes %.0f statements, %.2f allocations and %.3f syncs. Statements:%s",
				got.statements, got.allocations, got.syncs, byPackage)
			if got.statements > budget.statements || got.allocations > budget.allocations || got.syncs > budget.syncs {
				t.Errorf("that is over the budget of %+v", budget)
			}
		})
	}
}

// dependOn keeps Go from reusing a result once a file in these trees has changed. The linker drops the imported code that is not called.
func dependOn(trees ...string) {
	for _, tree := range trees {
		filepath.Walk(tree, func(string, os.FileInfo, error) error { return nil })
	}
}

func countWork(t *testing.T, program, workload string) (each work, byPackage string) {
	counters := t.TempDir()
	play := exec.CommandContext(t.Context(), program, workload, counters)
	play.Env, play.Stderr = append(play.Environ(), "GOCOVERDIR="+t.TempDir()), t.Output()
	output, err := play.Output()
	var total struct{ Appends, Allocations, Syncs float64 }
	if err != nil || json.Unmarshal(output, &total) != nil || total.Appends == 0 || total.Allocations == 0 || total.Syncs == 0 {
		t.Fatalf("%v: %s", err, output)
	}
	each = work{allocations: total.Allocations / total.Appends, syncs: total.Syncs / total.Appends}
	statements := countStatements(t, counters)
	for _, name := range slices.Sorted(maps.Keys(statements)) {
		count := statements[name] / total.Appends
		if each.statements += count; count >= 1 {
			byPackage += fmt.Sprintf(" %s %.0f", name, count)
		}
	}
	return each, byPackage
}

// countStatements is how many ran in each package.
func countStatements(t *testing.T, counters string) map[string]float64 {
	text := filepath.Join(t.TempDir(), "counters.txt")
	goTool(t, "tool", "covdata", "textfmt", "-i", counters, "-o", text)
	files, err := cover.ParseProfiles(text)
	if err != nil || len(files) == 0 {
		t.Fatalf("the counters cover %d files: %v", len(files), err)
	}
	statements := make(map[string]float64)
	for _, file := range files {
		for _, block := range file.Blocks {
			statements[path.Base(path.Dir(file.FileName))] += float64(block.NumStmt * block.Count)
		}
	}
	return statements
}

func goTool(t *testing.T, arguments ...string) {
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}
