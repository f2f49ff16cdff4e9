package lint

import (
	"fmt"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// layers is the architecture, from the bottom up. A package may import only from earlier rows, and from its own
// entry. It belongs to the longest entry that names it or a folder above it.
var layers = [][]string{
	{"assert", "notice", "compression", "prefetch", "timing", "flow", "fair"},
	{"wire", "health"}, // So health cannot see a term, a vote or a log.
	{"index", "slotindex", "hashtree", "access", "caller"},
	{"raft", "state", "proxy", "compact"},
	{"store"},
	{"feed", "upkeep", "rescue"},
	{"kafka/protocol"},
	{"replica", "kafka/broker", "kafka/group"}, // This row and those before it are pure.
	{"audit", "config", "golden", "wiretest", "powerloss", "knownbug"},
	{"sim", "transport/poll"}, // So the simulator cannot reach a socket.
	{"transport/socket"},
	{"transport/queue", "transport/gate", "security"},
	{"transport/session"},
	{"monitor"},
	{"kafka", "web"},
	{"host", "client"},
	{"local", "demo", "verify"},
	{"bench", "assay"},
	{"sim/perf"}, // It shares the benchmark's workloads and reports.
	{"cmd", "test", "lint", "compare"},
}

// place finds a package's entry and row. The row is -1 if it has none.
func place(importPath string) (entry string, row int) {
	name := strings.TrimPrefix(strings.TrimPrefix(importPath, "tideline/"), "internal/")
	row = -1
	for i, layer := range layers {
		for _, candidate := range layer {
			if strings.HasPrefix(name+"/", candidate+"/") && len(candidate) > len(entry) {
				entry, row = candidate, i
			}
		}
	}
	return entry, row
}

func isPure(importPath string) bool {
	_, row := place(importPath)
	_, top := place("replica")
	return strings.HasPrefix(importPath, "tideline/") && row >= 0 && row <= top
}

func checkImport(from, to string) error {
	fromEntry, fromRow := place(from)
	toEntry, toRow := place(to)
	switch {
	case fromRow < 0:
		return fmt.Errorf("%s has no place in the layers in internal/lint: give it one", from)
	case strings.HasPrefix(to, "tideline/") && toEntry != fromEntry && toRow >= fromRow:
		return fmt.Errorf("%s may not import %s, which is not below it in the layers in internal/lint", from, to)
	}
	return nil
}

// packageOf is the import path of a file's package.
func packageOf(path string) string {
	return "tideline" + strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), root)
}

func TestImportsPointOneWay(t *testing.T) {
	var broken []string
	for _, path := range goFiles(t) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if err := checkImport(packageOf(path), imported); err != nil {
				broken = append(broken, err.Error())
			}
		}
	}
	slices.Sort(broken)
	for _, rule := range slices.Compact(broken) {
		t.Error(rule)
	}
}

func TestLayerRuleFires(t *testing.T) {
	for _, example := range []struct {
		from, to string
		allowed  bool
	}{
		{"internal/replica", "internal/wire", true},
		{"internal/host", "internal/host/disk", true},
		{"client", "internal/transport/socket", true},
		{"internal/wire", "internal/replica", false},
		{"internal/raft", "internal/state", false},
		{"client", "internal/host/disk", false},
		{"internal/sim/network", "internal/transport/socket", false},
		{"internal/wireless", "internal/assert", false},
	} {
		if err := checkImport("tideline/"+example.from, "tideline/"+example.to); (err == nil) != example.allowed {
			t.Errorf("%+v: got %v", example, err)
		}
	}
}
