//go:build clients

package languages

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestEachLanguagesExampleInTheManualRuns(t *testing.T) {
	manual, err := os.ReadFile("../../docs/clients.md")
	must(t, err)
	for _, example := range []struct{ language, fence, file string }{
		{"python", "python", "orders.py"}, {"typescript", "ts", "orders.mjs"}, {"java", "java", "Orders.java"},
	} {
		t.Run(example.language, func(t *testing.T) {
			cluster, folder := localtest.Start(t, local.Options{Replicas: 1}), t.TempDir()
			source := regexp.MustCompile("(?s)```" + example.fence + "\n(.*?)```").FindSubmatch(manual)[1]
			source = []byte(strings.ReplaceAll(string(source), "http://127.0.0.1:9112", urlOf(cluster.Node(1))))
			must(t, os.WriteFile(filepath.Join(folder, example.file), source, 0o600))
			must(t, os.Symlink(installed+"/node/node_modules", filepath.Join(folder, "node_modules")))
			said, err := program(t, example.language, filepath.Join(folder, example.file)).Output()
			if must(t, err); string(said) != "orders two crates\nstock -2\n" {
				t.Errorf("it printed %q", said)
			}
		})
	}
}
