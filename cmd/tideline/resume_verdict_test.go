package main

import (
	"context"
	"slices"
	"testing"
	"time"

	"tideline/client"
)

func TestResumeLetsAReplicaThatHasJustStartedBeHeard(t *testing.T) {
	waitingFor := func(ids ...int) client.Status {
		nodes := []client.Node{{Member: client.Member{ID: 2}, Status: new(client.ReplicaStatus)}, {Member: client.Member{ID: 3}}}
		return client.Status{Nodes: nodes, Wait: &client.Wait{For: ids}}
	}
	for _, story := range []struct {
		patience time.Duration
		want     []int
	}{{time.Hour, []int{3}}, {0, []int{2, 3}}} {
		next := waitingFor(2, 3)
		ask := func(context.Context) (status client.Status, _ error) {
			status, next = next, waitingFor(3)
			return status, nil
		}
		if status, err := awaitVerdict(t.Context(), ask, story.patience); err != nil || !slices.Equal(status.Wait.For, story.want) {
			t.Errorf("with a patience of %v the wait is for %v, want %v: %v", story.patience, status.Wait.For, story.want, err)
		}
	}
}
