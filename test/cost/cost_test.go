package cost

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	// Go caches a test's result until something that it imports or reads has changed, and cannot see into the program.
	_ "tideline/internal/server/api/kafka"
	_ "tideline/internal/server/api/web"
)

func TestNoRequestCostsFarMoreThanItsBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a program of its own, to which the race detector would add nothing")
	}
	os.ReadDir("search") // For the cache again.
	dir := t.TempDir()
	program := filepath.Join(dir, "search")
	t.Parallel()
	goTool(t, "build", "-cover", "-covermode=atomic", "-coverpkg=tideline/...", "-o", program, "./search")
	for _, door := range []string{"native", "kafka", "http"} {
		t.Run(door, func(t *testing.T) {
			t.Parallel()
			search := exec.CommandContext(t.Context(), program, "-door", door)
			search.Env = append(search.Environ(), "GOCOVERDIR="+dir)
			output, err := search.CombinedOutput()
			t.Logf("%s", output)
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
