// Package localtest gives tests the tideline program, and clusters of it that clean up after themselves.
package localtest

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
)

// Patience bounds a wait for something that has no promised deadline. It is only there to end a test that hangs.
const Patience = 2 * time.Minute

// Binary is the path of the tideline program, built from this source once for all tests in the process. It has the
// race detector if they do.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := Build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Build is Binary for a TestMain, which has no test to fail.
// TIDELINE_PROGRAM names one to test instead, such as a package has installed.
var Build = sync.OnceValues(func() (string, error) {
	if installed := os.Getenv("TIDELINE_PROGRAM"); installed != "" {
		return installed, nil
	}
	module, err := exec.Command("go", "list", "-f", "{{.Module.Dir}}", "tideline/client").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	root := strings.TrimSpace(string(module))
	dependOnSource(root)

	// The path is the same for each run from one checkout, so that runs share the work and leave only one file behind.
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("tideline-test-%d-%08x", os.Getuid(), wire.Checksum([]byte(root))))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	race := fmt.Sprintf("-race=%t", hasRaceDetector())
	path := filepath.Join(dir, "tideline"+race)
	build := exec.Command("go", "build", race, "-pgo=off", "-buildvcs=false", "-o", path, "./cmd/tideline")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tideline: %w\n%s", err, output)
	}
	return path, nil
})

// dependOnSource looks at every Go file. That is how `go test` learns not to reuse a result after one has changed.
func dependOnSource(root string) {
	for _, tree := range []string{"cmd", "client", "internal"} {
		filepath.WalkDir(filepath.Join(root, tree), func(path string, _ fs.DirEntry, _ error) error {
			if strings.HasSuffix(path, ".go") {
				os.Stat(path)
			}
			return nil
		})
	}
}

func hasRaceDetector() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Start founds and starts a cluster, with fault hooks, and waits until it has settled. When the test ends the cluster
// is killed and deleted. A panic or a data race in a replica fails the test, and a failed test shows the logs.
func Start(t testing.TB, options local.Options) *local.Cluster {
	t.Helper()
	options.Binary, options.Dir, options.Faults = cmp.Or(options.Binary, Binary(t)), t.TempDir(), true
	cluster, err := local.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Close()
		CheckLogs(t, cluster)
	})
	if err := cluster.Start(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	if _, err := cluster.Settle(ctx); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// CheckLogs fails the test if a replica crashed or raced, and shows the end of each log if the test has failed.
func CheckLogs(t testing.TB, cluster *local.Cluster) {
	const shownBytes = 6 << 10
	for _, node := range cluster.Everyone() {
		log := node.Log()
		for _, sign := range []string{"panic: ", "fatal error: ", "WARNING: DATA RACE"} {
			if at := strings.Index(log, sign); at >= 0 {
				t.Errorf("%v: %s", node, log[at:min(len(log), at+shownBytes)])
			}
		}
	}
	if t.Failed() {
		for _, node := range cluster.Everyone() {
			log := node.Log()
			t.Logf("the end of the log of %v:\n%s", node, log[max(0, len(log)-shownBytes):])
		}
	}
}
