package test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline/client"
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

// expireAroundCursor has delete_old take an entry of "old" before the cursor "j" is set to 0, and one of "new" after.
// The stream "older" is trimmed whole before the cursor is set, and its index expires afterwards.
func expireAroundCursor(t *testing.T) cluster {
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
	localtest.Get(log.Append(patient(t), client.Record{Stream: "older"}))(t)
	localtest.Get(log.Trim(patient(t), "older", 1))(t)
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	appendAndExpire("new")
	appendDated(t, log, 1000, "old", "new")
	return c
}

func TestDeleteOldStopsAPrefixAtZeroOnlyForItsOwnEntries(t *testing.T) {
	c := expireAroundCursor(t)
	a := c.api()
	a.call(c.leader(), "GET /v1/read?cursor=j&prefix=old", "").is(200, `"offset":1`)
	a.call(c.leader(), "GET /v1/read?cursor=j&prefix=none", "").is(200)
	a.call(c.leader(), "GET /v1/read?cursor=j&prefix=ne", "").is(410)
}

func TestDeleteOldStopsAPrefixOfManyStreamsOnlyForItsOwnEntries(t *testing.T) {
	c := expireAroundCursor(t)
	records := make([]client.Record, 1024)
	for i := range records {
		records[i].Stream = fmt.Sprint("old/", i)
	}
	localtest.Get(c.client(client.Config{}).Append(patient(t), records...))(t)
	c.api().call(c.leader(), "GET /v1/read?cursor=j&prefix=old", "").is(200, `"offset":1`)
	c.api().call(c.leader(), "GET /v1/read?cursor=j&prefix=ne", "").is(410)
}

func TestDeleteOldStopsACursorAtZeroOnlyForItsOwnEntries(t *testing.T) {
	c := expireAroundCursor(t)
	a := c.api()
	a.call(c.leader(), "GET /v1/read?cursor=j&stream=old", "").is(200, `"offset":1`)
	a.call(c.leader(), "GET /v1/read?cursor=j&stream=new", "").is(410)
	a.call(c.leader(), "GET /v1/read?cursor=j", "").is(410)
}

func TestARefusedAppendBindsNoCursor(t *testing.T) {
	c := startCluster(t)
	a, node := c.api(), c.leader()
	a.call(node, "POST /v1/append/in", "x").is(200)
	a.call(node, "PUT /v1/cursors/j?position=0", "").is(200)
	const stale = `{"entries":[{"stream":"out","value":"y"}],"moves":[{"cursor":"j","generation":1,"from":1,"to":1,"selection":"1"}]}`
	a.call(node, "POST /v1/append", stale, "Content-Type", "application/json").is(412)
	var in, other struct{ Move json.RawMessage }
	a.call(node, "GET /v1/read?cursor=j&stream=in&limit=0", "").is(200).decode(&in)
	a.call(node, "GET /v1/read?cursor=j&stream=other", "").is(200).decode(&other)
	const output = `{"entries":[{"stream":"out","value":"y"}],"moves":[%s]}`
	a.call(node, "POST /v1/append", fmt.Sprintf(output, in.Move), "Content-Type", "application/json").is(200)
	a.call(node, "POST /v1/append", fmt.Sprintf(output, other.Move), "Content-Type", "application/json").is(400, "other streams")
	a.call(node, "GET /v1/read?cursor=j&stream=other", "").is(400, "other streams")
}

func TestToEraseWhatIsGoneStopsNoNewJob(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "s", "s", "s", "s", "s")
	localtest.Get(log.SetCursor(patient(t), "old", 0))(t)
	localtest.Get(log.Trim(patient(t), "s", 1))(t)
	a.call(node, "POST /v1/erase/s?from_offset=2&until_offset=3", "").is(200)
	localtest.Get(log.SetCursor(patient(t), "new", 0))(t)
	a.call(node, "POST /v1/erase/s?from_offset=2&until_offset=3", "").is(200)
	a.call(node, "POST /v1/erase/s?until_offset=1", "").is(200)
	for _, streams := range []string{"stream=s", "prefix=s"} {
		a.call(node, "GET /v1/read?cursor=new&"+streams, "").is(200, `"index":4,`)
		a.call(node, "GET /v1/read?cursor=old&limit=1&"+streams, "").is(410)
	}
	a.call(node, "POST /v1/erase/s?from_offset=2&until_offset=4", "").is(200)
	a.call(node, "GET /v1/read?cursor=new&stream=s", "").is(410)
}

func TestToTrimWhatIsErasedStopsNoNewJob(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "s", "s", "s", "s")
	localtest.Get(log.SetCursor(patient(t), "old", 0))(t)
	a.call(node, "POST /v1/erase/s?from_offset=1&until_offset=2", "").is(200)
	localtest.Get(log.Trim(patient(t), "s", 1))(t)
	localtest.Get(log.SetCursor(patient(t), "new", 0))(t)
	localtest.Get(log.Trim(patient(t), "s", 2))(t)
	for _, streams := range []string{"stream=s", "prefix=s"} {
		a.call(node, "GET /v1/read?cursor=new&"+streams, "").is(200, `"index":2,`)
		a.call(node, "GET /v1/read?cursor=old&"+streams, "").is(410)
	}
	localtest.Get(log.Trim(patient(t), "s", 3))(t)
	a.call(node, "GET /v1/read?cursor=new&stream=s", "").is(410)
}

func TestATrimBesideAnErasedEntryStillStopsAJobOnceBothAreCollected(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	erase := func(stream string) {
		var erasure struct{ Erasure uint64 }
		a.call(node, "POST /v1/erase/"+stream+"?from_offset=1&until_offset=2", "").is(200).decode(&erasure)
		localtest.Must(t, log.AwaitErasure(patient(t), erasure.Erasure, nil))
	}
	for _, stream := range []string{"s", "other"} {
		localtest.Get(log.Append(patient(t), slices.Repeat([]client.Record{{Stream: stream}}, 3)...))(t)
	}
	erase("s")
	localtest.Get(log.SetCursor(patient(t), "old", 0))(t)
	localtest.Get(log.Trim(patient(t), "s", 1))(t)
	localtest.Get(log.SetCursor(patient(t), "new", 0))(t)
	erase("other")
	a.call(node, "GET /v1/read?cursor=old&stream=s", "").is(410)
	a.call(node, "GET /v1/read?cursor=new&stream=s", "").is(200, `"offset":2`)
}

func TestACursorIsStoppedOnlyByItsOwnLossAmongThoseOfVeryManyStreams(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	name := func(customer int, kind string) string { return fmt.Sprintf("customer/%04d/%s", customer, kind) }
	carts := make([]client.Record, 1500) // With names so long, they are too many for a pack.
	for i := range carts {
		carts[i].Stream = name(i, strings.Repeat("cart", 50))
	}
	for part := range slices.Chunk(carts, 500) {
		localtest.Get(log.Append(patient(t), part...))(t)
	}
	appendDated(t, log, 1000, name(7, "cartoons"), name(8, "cartoons"), "erased", name(7, "cartoons"), name(8, "cartoons"))
	var trims sync.WaitGroup
	for part := range slices.Chunk(carts, 50) {
		trims.Go(func() {
			for _, cart := range part {
				if _, err := log.Trim(patient(t), cart.Stream, 1); err != nil {
					t.Error(err)
				}
			}
		})
	}
	trims.Wait()
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	localtest.Get(log.Trim(patient(t), name(8, "cartoons"), 1))(t)
	c.command("", "erase", "erased", "--all").done()
	a.call(node, "GET /v1/read?cursor=j&prefix=customer/0007/", "").is(200, `"index":1500,`, `"index":1503,`)
	if body := a.call(node, "GET /v1/read?cursor=j&prefix=customer/0008/", "").is(410).body; strings.Contains(body, "unsure") {
		t.Errorf("it has lost an entry, and was told %s", body)
	}
}
