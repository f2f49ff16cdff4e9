package test

import (
	"errors"
	"fmt"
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
	c.start(replicas[1:]...)
	for _, node := range nodes {
		eventually(t, fmt.Sprint("node ", node.ID(), " answers again"), func() bool { return a.call(node, "GET /v1/read", "").status == 200 })
	}
}
