// Package golden runs tests that are written as scripts. A script holds both its commands and what they must print, so
// it passes if playing it gives the same text back. After an intended change, this shows the difference as a diff:
//
//	go test ./internal/core/raft -run TestScripts -rewrite && git diff
package golden

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// rewrite saves editing by hand. It is off because the tests then accept any output. Use it after an intended change, and
// read the difference.
var rewrite = flag.Bool("rewrite", false, "rewrite the expected output of the scripts in testdata")

// Run plays each testdata/*.txt as a subtest.
func Run(t *testing.T, play func(t *testing.T, script string) string) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(want))
			if *rewrite {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the script went differently (-rewrite shows how, as a diff):\n%s", got)
			}
		})
	}
}
