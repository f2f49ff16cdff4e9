package test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
)

// Patient appends fill the user's request memory for as long as the disks are slow. One that waits behind them has sent nothing.
func TestAnHTTPAppendThatWaitsForRoomKeepsItsTimeout(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.Quotas.RequestMemoryMB = 1 })
	api, leader := c.api(), c.leader()
	slowDisks := func(delay time.Duration) {
		for _, node := range c.Nodes() {
			must(t, node.SlowDisk(delay))
		}
	}
	slowDisks(200 * time.Millisecond)
	const ahead = 100
	body, answered := strings.Repeat("x", 600<<10), make(chan answer, ahead)
	var crowd sync.WaitGroup
	for range ahead {
		crowd.Go(func() { answered <- api.call(leader, "POST /v1/append/patient?timeout=1m", body) })
	}
	for range 6 {
		<-answered
	}
	began := time.Now()
	hasty := api.call(leader, "POST /v1/append/hasty?timeout=500ms", body)
	took := time.Since(began)
	slowDisks(0)
	crowd.Wait()
	if t.Logf("%d after %v: %s", hasty.status, took, hasty.body); took > 5*time.Second {
		t.Error("the append outlasted its timeout")
	}
	end, err := c.client(client.Config{}).End(patient(t), "hasty")
	if must(t, err); hasty.status == http.StatusServiceUnavailable && end.Offsets[0] != 0 {
		t.Error("it was refused, and is in the log")
	}
}
