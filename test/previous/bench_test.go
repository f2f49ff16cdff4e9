package previous_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
	"tideline/test/previous"
)

var workload = flag.String("workload", "../../workloads/harrowgate.toml", "the load during BenchmarkRoll, which must outlast the roll")

// BenchmarkRoll takes five replicas with 2 ms syncs forward, back and forward again, and finalizes, under an audited load from the
// release before's clients. No append should wait for more than 150 ms.
//
//	TMPDIR=/dev/shm go test ./test/previous -run - -bench Roll -benchtime 1x
func BenchmarkRoll(b *testing.B) {
	const warmUp = 10 * time.Second
	before, after := previous.Program(b), localtest.Binary(b)
	c := localtest.Start(b, local.Options{Binary: before, RetainMB: 2000, Configure: func(settings *config.Config) { settings.Testing.SyncMS = 2 }})
	addrs, figures := strings.Join(c.Addrs(), ","), filepath.Join(b.TempDir(), "figures.json")
	startAt := time.Now().Add(warmUp)
	load := exec.CommandContext(b.Context(), before, "bench", *workload, "--addr", addrs, "--json", figures, "--start-at", fmt.Sprint(startAt.Unix()))
	var printed bytes.Buffer
	load.Stdout, load.Stderr = &printed, &printed
	must(b, load.Start())
	time.Sleep(time.Until(startAt) + time.Second)
	for _, program := range []string{after, before, after} {
		roll(b, c, program)
	}
	if output, err := exec.Command(after, "upgrade", "finalize", "--addr", addrs).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	rolled := time.Since(startAt)
	if err := load.Wait(); err != nil {
		b.Fatalf("%v: %s", err, &printed)
	}
	var result struct {
		Seconds float64
		Append  struct {
			P99   float64 `json:"p99_ms"`
			Worst float64 `json:"worst_ms"`
		}
	}
	encoded, err := os.ReadFile(figures)
	must(b, err)
	must(b, json.Unmarshal(encoded, &result))
	if rolled.Seconds() > result.Seconds {
		b.Fatalf("the roll took %v, and outlasted the load", rolled)
	}
	b.ReportMetric(rolled.Seconds(), "s-to-roll")
	b.ReportMetric(result.Append.P99, "p99-ms")
	b.ReportMetric(result.Append.Worst, "worst-ms")
}

// roll goes as `tideline restart` does: the leader last, and each only once the one before has caught up.
func roll(b *testing.B, c *local.Cluster, program string) {
	for left := c.Nodes(); len(left) > 0; {
		leader, err := c.Settle(b.Context())
		must(b, err)
		next := max(0, slices.IndexFunc(left, func(node *local.Node) bool { return node != leader }))
		node := left[next]
		left = slices.Delete(left, next, next+1)
		must(b, node.Stop())
		node.Binary = program
		must(b, node.Start())
		_, err = c.Settle(b.Context())
		for must(b, err); ; time.Sleep(50 * time.Millisecond) {
			status, err := node.Status(b.Context())
			if must(b, err); status.MissingBytes == 0 {
				break
			}
		}
	}
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
