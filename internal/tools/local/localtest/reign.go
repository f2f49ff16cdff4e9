package localtest

import (
	"context"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
)

// Reign is one leader's term. A busy machine can end it at any moment, with no fault staged. So a test that talks to the
// leader alone asks whether it is over, and only then excuses a refusal and begins again.
type Reign struct {
	Leader *local.Node

	term    wire.Term
	t       *testing.T
	cluster *local.Cluster
}

// CurrentReign waits until the cluster has settled.
func CurrentReign(t *testing.T, cluster *local.Cluster) Reign {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	for {
		leader := Get(cluster.Settle(ctx))(t)
		if status, err := leader.Status(ctx); err == nil && status.Role == wire.Leader {
			return Reign{Leader: leader, term: status.Term, t: t, cluster: cluster}
		}
	}
}

// IsOver waits out an election, if there is one.
func (r Reign) IsOver() bool { return CurrentReign(r.t, r.cluster).term != r.term }

// InOneReign runs a step, and runs it again if it failed while the leader changed. Any other failure ends the test.
func InOneReign(t *testing.T, cluster *local.Cluster, step func(Reign) error) {
	t.Helper()
	const maxElections = 5
	for elections := 0; ; elections++ {
		reign := CurrentReign(t, cluster)
		err := step(reign)
		if err == nil {
			return
		}
		if elections == maxElections || !reign.IsOver() {
			t.Fatal(err)
		}
		t.Log("beginning again after an election:", err)
	}
}
