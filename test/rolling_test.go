package test

import "testing"

// Each replica is stopped with SIGTERM and started again, as an upgrade would. Whoever leads goes first, which is the
// worst order: the leadership moves at nearly every step.
func TestRollingRestartFailsNoAppend(t *testing.T) {
	load := startCluster(t).startLoad()
	restarted := map[string]bool{}
	for range load.Nodes() {
		for _, node := range load.roles() {
			if !restarted[node.String()] {
				restarted[node.String()] = true
				must(t, node.Stop())
				load.flows()
				load.start(node)
				break
			}
		}
	}
	load.flows()
	if verdict := load.audit(); verdict.Refused > 0 || verdict.Unknown > 0 {
		t.Errorf("%d appends were refused, and %d ended unknown", verdict.Refused, verdict.Unknown)
	}
}
