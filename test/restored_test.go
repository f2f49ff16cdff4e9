package test

import (
	"os"
	"path/filepath"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// startRescuedCluster gives one that had three entries and a cursor at the second before its numbers leapt.
func startRescuedCluster(t *testing.T) cluster {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 3}), t}
	c.appendLines(1, 3).done()
	survivor := c.leader()
	c.api().call(survivor, "PUT /v1/cursors/billing?position=1", "").is(200)
	c.Kill()
	c.refound(c.salvage(survivor, "force-restart", risk), c.Nodes()...)
	return c
}

func TestACursorsLagLeavesOutALeapWhereverItIsShown(t *testing.T) {
	c := startRescuedCluster(t)
	c.appendLines(4, 5).done()
	a, leader := c.api(), c.leader()
	a.call(leader, "GET /v1/cursors/billing", "").is(200, `"lag":4`)
	a.call(leader, "GET /live/data/catalog", "").is(200, `"lag":4`)
	a.call(leader, "GET /metrics", "").is(200, `tideline_cursor_lag_entries{cursor="billing"} 4`+"\n")
}

func TestABenchPassesItsAuditOnARescuedCluster(t *testing.T) {
	c := startRescuedCluster(t)
	workload := filepath.Join(t.TempDir(), "workload.toml")
	must(t, os.WriteFile(workload, []byte(`about = "A trickle."
seconds = 1
warmup_seconds = 1
streams = {count = 2}
producers = [{count = 2, rate = 50}]
consumers = [{count = 2, streams = 1, linearizable_per_s = 5}, {count = 1, streams = "all", from = "start"}]
`), 0o600))
	c.command("", "bench", workload).done()
	run(t, "", "bench", workload, "--kafka", "--addr", c.leader().Config.Kafka).done()
}
