package main

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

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

// slowToHandOver is two healthy replicas. The first leads until it is asked for the handover that moves the lead.
type slowToHandOver struct {
	movesAt, asked int
	failure        error // Of each handover before that.
	outcome        error // Of that one.
}

func (s *slowToHandOver) leader() int {
	if s.asked >= s.movesAt {
		return 2
	}
	return 1
}

func (s *slowToHandOver) Status(context.Context) (client.Status, error) {
	status, members := client.Status{Leader: s.leader()}, []client.Member{{ID: 1}, {ID: 2}}
	for _, member := range members {
		report := &client.ReplicaStatus{Leader: s.leader(), Standing: "proven", Members: members}
		status.Nodes = append(status.Nodes, client.Node{Member: member, Status: report})
	}
	return status, nil
}

func (s *slowToHandOver) Handover(context.Context, int) (int, error) {
	if s.asked++; s.asked < s.movesAt {
		return 0, s.failure
	}
	return s.leader(), s.outcome
}

func TestARollingRestartOutlastsAHandoverThatFails(t *testing.T) {
	for name, c := range map[string]struct {
		cluster slowToHandOver
		asks    int
		want    error
	}{
		"refused twice":          {slowToHandOver{movesAt: 3, failure: client.ErrRefused}, 3, nil},
		"unknown, and not moved": {slowToHandOver{movesAt: 2, failure: client.ErrUnknown}, 2, nil},
		"unknown, but moved":     {slowToHandOver{movesAt: 1, outcome: client.ErrUnknown}, 1, nil},
		"always refused":         {slowToHandOver{movesAt: 100, failure: client.ErrRefused}, 10, client.ErrRefused},
		"denied":                 {slowToHandOver{movesAt: 100, failure: client.ErrDenied}, 1, client.ErrDenied},
	} {
		synctest.Test(t, func(t *testing.T) {
			restart := rollingRestart{log: &c.cluster, wait: time.Minute, progress: io.Discard}
			status, _ := c.cluster.Status(t.Context())
			if err := restart.handOver(t.Context(), status.Nodes[0], status); err != c.want || c.cluster.asked != c.asks {
				t.Errorf("%s: it gave %v after %d handovers", name, err, c.cluster.asked)
			}
		})
	}
}
