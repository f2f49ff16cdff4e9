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
	{"core/base"},
	{"core/wire", "core/raft/health", "core/write/flow"}, // So health cannot see a term, a vote or a log.
	{"core/storage/index", "core/storage/hashtree", "core/storage/outlook", "core/access", "core/topicconfig", "core/erasure", "core/lookback", "core/caller", "core/relay", "core/strain"},
	{"core/storage/packs", "core/trail", "core/storage/rowfile"},
	{"core/state/table", "core/state/quota", "core/state/logclock", "core/state/removals", "core/state/segments"},
	{"core/state/parts", "core/state/spending"},
	{"core/state/clients", "core/state/cursors", "core/state/topics"},
	{"core/state/groups", "core/state/producers", "core/state/fences", "core/state/streams"},
	{"core/state/txns", "core/state/blocks"},
	{"core/state/shelf"},
	{"core/raft", "core/state", "core/write/proxy", "core/write/frameref"},
	{"core/storage/store"},
	{"core/storage/scrub", "core/storage/coldrows"},
	{"core/feed", "core/cleaner", "core/retention", "core/storage/upkeep", "core/storage/rescue"},
	{"core/edge", "core/kafka/protocol", "core/kafka/quotavalue"},
	{"core/kafka/quirks", "core/kafka/useradmin"},
	{"core/replica", "core/kafka/broker", "core/kafka/group"},
	{"check"},
	{"sim", "net"}, // So the simulator cannot reach a socket.
	{"input"},
	{"server/config"},
	{"server/security", "server/traffic"},
	{"server/session"},
	{"server/monitor"},
	{"server/api/native", "server/api/kafka", "server/api/web"},
	{"server", "client"},
	{"tools/local", "tools/demo", "tools/verify", "tools/kafkacheck"},
	{"tools/bench", "client/clienttest"},
	{"tools/perf"},
	{"cmd", "test", "compare", "examples"},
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
	return strings.HasPrefix(importPath, "tideline/internal/core/")
}

func checkImport(from, to string) error {
	fromEntry, fromRow := place(from)
	toEntry, toRow := place(to)
	switch {
	case fromRow < 0:
		return fmt.Errorf("%s has no place in the layers in internal/check/lint: give it one", from)
	case strings.HasPrefix(to, "tideline/") && toEntry != fromEntry && toRow >= fromRow:
		return fmt.Errorf("%s may not import %s, which is not below it in the layers in internal/check/lint", from, to)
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
		{"internal/core/replica", "internal/core/wire", true},
		{"internal/server/host", "internal/server/disk", true},
		{"client", "internal/net/socket", true},
		{"internal/core/wire", "internal/core/replica", false},
		{"internal/core/raft", "internal/core/state", false},
		{"client", "internal/server/disk", false},
		{"internal/sim/network", "internal/net/socket", false},
		{"internal/wireless", "internal/core/base/assert", false},
	} {
		if err := checkImport("tideline/"+example.from, "tideline/"+example.to); (err == nil) != example.allowed {
			t.Errorf("%+v: got %v", example, err)
		}
	}
}
