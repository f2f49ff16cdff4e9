package main

import (
	"testing"

	"tideline/client"
)

func TestARollingRestartWaitsForAReplicaThatIsNotYetFilled(t *testing.T) {
	for _, missing := range []uint64{0, 1} {
		members := []client.Member{{ID: 1}, {ID: 2}}
		status := client.Status{Leader: 1, Nodes: []client.Node{
			{Member: members[0], Status: &client.ReplicaStatus{Leader: 1, Standing: "proven", Members: members}},
			{Member: members[1], Status: &client.ReplicaStatus{Leader: 1, Standing: "proven", MissingBytes: missing}},
		}}
		if err := checkHealth(status, nil, new(uint64)); (err == nil) != (missing == 0) {
			t.Errorf("with %d bytes to fill in: %v", missing, err)
		}
	}
}
