package test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
)

func TestAnOldCopyPassesForWholeOnlyIfTheReadAsksForIt(t *testing.T) {
	c := startCluster(t)
	replicas, a := c.roles(), c.api()
	nodes := []*local.Node{replicas[0], c.addRelays(1)[0], c.addEdge()}
	a.call(replicas[0], "POST /v1/append/s", "old").is(200)
	for _, node := range nodes {
		a.call(node, "GET /v1/read?linearizable=true", "").is(200, `"old"`)
	}
	c.crash(replicas[1:]...)
	for _, node := range nodes {
		eventually(t, fmt.Sprint("node ", node.ID(), " refuses"), func() bool { return a.call(node, "GET /v1/read?timeout=500ms", "").status == 503 })
	}
	log := c.client(client.Config{Timeout: time.Second})
	if got, err := readIndexes(t, log, client.Query{}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a plain read gave %v: %v", got, err)
	}
	for _, node := range nodes[:2] {
		a.call(node, "GET /v1/read?stale=true", "").is(200, `"old"`)
	}
	log = c.client(client.Config{})
	for _, query := range []client.Query{{Stale: true}, {Node: int(replicas[0].ID())}} {
		if got, err := readIndexes(t, log, query); err != nil || len(got) != 1 {
			t.Errorf("%+v gave %v: %v", query, got, err)
		}
	}
	for _, flags := range [][]string{{"--stale"}, {"--stale", "--stream", "s"}, {"--node", fmt.Sprint(replicas[0].ID()), "--topic", "s"}} {
		if said := c.command("", append([]string{"read", "--last", "1"}, flags...)...).done(); said != "old\n" {
			t.Errorf("--last with %v gave %q", flags, said)
		}
	}
	c.start(replicas[1:]...)
	for _, node := range nodes {
		eventually(t, fmt.Sprint("node ", node.ID(), " answers again"), func() bool { return a.call(node, "GET /v1/read", "").status == 200 })
	}
}

// What queued for it meanwhile names a leader, though the first of those messages are as old as the pause.
func TestANodeThatWakesFromAPauseDoesNotPassItsCopyForWhole(t *testing.T) {
	c := startCluster(t)
	replicas, a := c.roles(), c.api()
	leader, sleepers := replicas[0], []*local.Node{replicas[1], c.addRelays(1)[0]}
	for _, node := range sleepers {
		a.call(node, "GET /v1/read?linearizable=true", "").is(200)
		must(t, node.Pause())
	}
	time.Sleep(4 * time.Second)
	a.call(leader, "POST /v1/append/s", "new").is(200)
	var reading sync.WaitGroup
	for _, node := range slices.Repeat(sleepers, 8) {
		reading.Go(func() {
			if got := a.call(node, "GET /v1/read?text=true", ""); got.status == 200 && got.body != "new\n" {
				t.Errorf("node %d gave %q for the whole log", node.ID(), got.body)
			}
		})
	}
	time.Sleep(300 * time.Millisecond) // So that the reads are waiting when they wake.
	for _, node := range sleepers {
		must(t, node.Resume())
	}
	reading.Wait()
}
