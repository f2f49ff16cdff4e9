package test

import (
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func appendMegabytes(t *testing.T, log *client.Client, count int) {
	for range 4 * count {
		localtest.Get(log.Append(patient(t), client.Record{Stream: "filler", Value: make([]byte, 256<<10)}))(t)
	}
}

func TestARestartedNodeStopsACursorAtOnlyWhatItLost(t *testing.T) {
	c := startCluster(t)
	log, a := c.client(client.Config{}), c.api()
	appendDated(t, log, 1000, "old", "old", "new", "new")
	localtest.Get(log.Trim(patient(t), "old", 1))(t)
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	localtest.Get(log.Trim(patient(t), "new", 1))(t)
	appendMegabytes(t, log, 12)
	time.Sleep(12 * time.Second) // For a checkpoint, or the trims would be replayed.
	nodes := c.roles()
	c.crash(nodes...)
	c.start(nodes...)
	node := c.leader()
	a.call(node, "GET /v1/read?cursor=j&stream=old", "").is(200, `"index":1,`)
	a.call(node, "GET /v1/read?cursor=j&stream=new", "").is(410)
}

func TestDeleteOldStopsACursorAtZeroOnlyForItsOwnEntries(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) {
		settings.SegmentMB, settings.RetainMB, settings.DeleteOld, settings.Archive = 1, 8, true, config.Archive{}
	})
	log, a := c.client(client.Config{}), c.api()
	appendAndExpire := func(stream string) {
		index := localtest.Get(log.Append(patient(t), client.Record{Stream: stream}))(t).Index
		appendMegabytes(t, log, 24)
		for _, node := range c.roles() {
			eventually(t, "the entry is deleted", func() bool {
				var page struct{ Entries []struct{ Index uint64 } }
				a.call(node, "GET /v1/read?limit=1&skip_removed=true", "").is(200).decode(&page)
				return page.Entries[0].Index > index
			})
		}
	}
	appendAndExpire("old")
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	appendAndExpire("new")
	appendDated(t, log, 1000, "old", "new")
	a.call(c.leader(), "GET /v1/read?cursor=j&stream=old", "").is(200, `"offset":1`)
	a.call(c.leader(), "GET /v1/read?cursor=j&stream=new", "").is(410)
	a.call(c.leader(), "GET /v1/read?cursor=j", "").is(410)
}

func TestARefusedAppendBindsNoCursor(t *testing.T) {
	bug, c := knownbug.Expect(t, "t-go-8"), startCluster(t)
	a, node := c.api(), c.leader()
	a.call(node, "POST /v1/append/in", "x").is(200)
	a.call(node, "PUT /v1/cursors/j?position=0", "").is(200)
	const stale = `{"entries":[{"stream":"out","value":"y"}],"moves":[{"cursor":"j","generation":1,"from":1,"to":1,"selection":"1"}]}`
	a.call(node, "POST /v1/append", stale, "Content-Type", "application/json").is(412)
	var answer struct{ Outcome, Detail string }
	if a.call(node, "GET /v1/read?cursor=j&stream=in", "").decode(&answer); answer.Outcome == "refused" {
		bug.Errorf("%s", answer.Detail)
	}
}
