package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

// appendDated saves each entry by an append of its own.
func appendDated(t *testing.T, log *client.Client, milliseconds int64, streams ...string) {
	for _, stream := range streams {
		localtest.Get(log.Append(patient(t), client.Record{Stream: stream, Time: time.UnixMilli(milliseconds)}))(t)
	}
}

var errStopped = errors.New("the handler stopped the job")

// runUntilItHasACursor runs a job that has nothing to handle.
func runUntilItHasACursor(t *testing.T, log *client.Client, job client.Job) {
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- log.Process(ctx, job, func(context.Context, []client.Entry) ([]client.Record, error) { return nil, errStopped })
	}()
	eventually(t, "the job has a cursor", func() bool {
		_, err := log.Cursor(patient(t), job.Name)
		return err == nil
	})
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Fatalf("the job ended with %v", err)
	}
}

// firstHandled runs a job up to its first entry, and saves nothing.
func firstHandled(t *testing.T, log *client.Client, job client.Job) (index uint64, err error) {
	err = log.Process(patient(t), job, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
		index = entries[0].Index
		return nil, errStopped
	})
	return index, err
}

func TestAJobFromNowHandlesWhatCameWhileItWasDown(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	for name, query := range map[string]client.Query{"s": {Streams: []string{"s"}}, "new": {Topics: []string{"new"}}} {
		appendDated(t, log, 1000, "s")
		job := client.Job{Name: name, Query: query}
		job.Query.From = client.AtTime(time.Now())
		runUntilItHasACursor(t, log, job)
		if query.Topics != nil {
			must(t, log.CreateTopic(patient(t), name, 1, nil))
		}
		want, now := localtest.Get(log.End(patient(t)))(t).Index, time.Now().UnixMilli()
		appendDated(t, log, now, name)
		appendDated(t, log, now+1, name)
		job.Query.From = client.AtTime(time.UnixMilli(now + 1))
		if got, err := firstHandled(t, log, job); got != want || err != errStopped {
			t.Errorf("the job of %q began at %d, not %d: %v", name, got, want, err)
		}
	}
}

func TestAReadFromATimeInACollectedGapIsToldOfAllThatItLost(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "p/1")
	appendDated(t, log, 2000, "p/2", "p/2", "other", "p/1", "erased")
	localtest.Get(log.Trim(patient(t), "p/2", 2))(t)
	localtest.Get(log.Trim(patient(t), "other", 1))(t)
	c.command("", "erase", "erased", "--all").done()
	const read = "GET /v1/read?linearizable=true&from_time=1500&until=5"
	a.call(node, read+"&prefix=p/", "").is(410)
	a.call(node, "GET /v1/read?linearizable=true&from_time=1500&until=2", "").is(410) // It ends before the gap does.
	a.call(node, read+"&prefix=p/1", "").is(200, `"index":4`)
	a.call(node, read+"&prefix=p/&skip_removed=true", "").is(200, `"removed":{"from":1,"until":3}`)
	a.call(node, read+"&skip_removed=true", "").is(200, `"removed":{"from":1,"until":4}`)
}

func TestAnHTTPFollowerOfANewCursorResumesPastOnlyWhatWasGoneWhenItBegan(t *testing.T) {
	c := startCluster(t)
	log, a, nodes := c.client(client.Config{}), c.api(), c.roles()
	appendDated(t, log, 1000, slices.Repeat([]string{"p/a", "p/b"}, 10)...)
	localtest.Get(log.Trim(patient(t), "p/b", 8))(t)
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	const query = "cursor=j&prefix=p/"
	var last event
	for i := range 8 {
		id := last.id
		last = event{}
		for last = range a.events(patient(t), nodes[i%len(nodes)], query, id) {
			if last.kind == "" && last.data != "" {
				break
			}
		}
		if !strings.Contains(last.data, fmt.Sprintf(`"index":%d,`, 2*i)) {
			t.Fatalf("at node %d, after %q came %v", nodes[i%len(nodes)].ID(), id, last)
		}
		if i == 3 { // The ID counts, wherever the cursor has gone since.
			localtest.Get(log.SetCursor(patient(t), "j", 1))(t)
		}
	}
	localtest.Get(log.Trim(patient(t), "p/a", 9))(t)
	a.call(c.leader(), "GET /v1/follow?linearizable=true&"+query, "", "Last-Event-ID", last.id).is(410)
}

func TestANewJobThatStartsOverStopsAtOnlyWhatWasRemovedSinceItBegan(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	appendDated(t, log, 1000, slices.Repeat([]string{"a", "b"}, 10)...)
	localtest.Get(log.Trim(patient(t), "b", 8))(t)
	tooMuch := slices.Repeat([]client.Record{{Stream: "out", Value: make([]byte, 900_000)}}, 30)
	for _, row := range []struct {
		name        string
		failingCall int
		trimTo      uint64
		want        error
	}{{"untouched", 2, 0, errStopped}, {"overtaken", 1, 5, client.ErrGone}} {
		calls, job := 0, client.Job{Name: row.name, Query: client.Query{Streams: []string{"a", "b"}}, MaxEntries: 2}
		err := log.Process(patient(t), job, func(ctx context.Context, entries []client.Entry) (_ []client.Record, err error) {
			if calls++; calls == row.failingCall {
				if row.trimTo > 0 {
					_, err = log.Trim(ctx, "a", row.trimTo)
				}
				return tooMuch, err
			}
			if entries[len(entries)-1].Index == 19 {
				return nil, errStopped
			}
			return nil, nil
		})
		if !errors.Is(err, row.want) {
			t.Errorf("the job that was %s ended with: %v", row.name, err)
		}
	}
}

func TestAReadFromTheOldestFailsWhenOvertakenInAStreamThatItHasNotBegun(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	appendBookings(t, log)
	appendDated(t, log, 1000, "refunds", "refunds")
	query := client.Query{Streams: []string{"bookings.eu", "refunds"}, Linearizable: true, Node: int(c.leader().ID())}
	reader := localtest.Get(log.Open(patient(t), query))(t)
	defer reader.Close()
	localtest.Get(log.Trim(patient(t), "refunds", 1))(t)
	var err error
	for err == nil {
		_, err = reader.Next(patient(t))
	}
	if !errors.Is(err, client.ErrGone) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAReadFromATimeIsToldOfWhatItMissedInAFormerPartition(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	must(t, log.CreateTopic(patient(t), "orders", 2, nil))
	appendDated(t, log, 1000, "orders#1")
	must(t, log.DeleteTopic(patient(t), "orders"))
	must(t, log.CreateTopic(patient(t), "orders", 1, nil))
	appendDated(t, log, 2000, "orders")
	for from, want := range map[int64]error{1000: client.ErrGone, 1001: nil} {
		query := client.Query{Topics: []string{"orders"}, From: client.AtTime(time.UnixMilli(from)), Linearizable: true}
		if got, err := readIndexes(t, log, query); !errors.Is(err, want) {
			t.Errorf("from time %d it gave %v: %v", from, got, err)
		}
	}
}

func TestAnHTTPReadIsNotStoppedByARemovalBeyondItsUntil(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "a", "b", "b", "c")
	localtest.Get(log.Trim(patient(t), "c", 1))(t)
	const read = "GET /v1/read?linearizable=true&stream=a&stream=c&from=1"
	a.call(node, read+"&until=3", "").is(200, `"next":3,"end":4}`)
	a.call(node, read+"&until=4", "").is(410)
}

func TestAReadCanStartAtAnyMillisecondAround1970(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	for _, date := range []int64{-10, -5, 5} {
		appendDated(t, log, date, "s")
	}
	query := client.Query{Streams: []string{"s"}, From: client.AtTime(time.UnixMilli(0)), Linearizable: true}
	if got, err := readIndexes(t, log, query); err != nil || !slices.Equal(got, []uint64{2}) {
		t.Errorf("from 0 it gave %v: %v", got, err)
	}
	if body := c.api().call(c.leader(), "GET /v1/read?linearizable=true&from_time=-5", "").is(200).body; strings.Count(body, `"index"`) != 2 {
		t.Errorf("from -5 it gave %s", body)
	}
}

func TestAReadFromATimeInACollectedGapIsToldOfNoEarlierLoss(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "p/1", "q/1")
	appendDated(t, log, 2000, "q/1", "p/1", "erased", "erased again")
	localtest.Get(log.Trim(patient(t), "p/1", 1))(t)
	localtest.Get(log.Trim(patient(t), "q/1", 2))(t)
	for _, stream := range []string{"erased", "erased again"} { // The second collection copies the first one's losses.
		c.command("", "erase", stream, "--all").done()
		const read = "GET /v1/read?linearizable=true&until=4&from_time="
		a.call(node, read+"1001&prefix=p/", "").is(200, `"index":3`)
		a.call(node, read+"1000&prefix=p/", "").is(410)
		a.call(node, read+"2000&prefix=q/", "").is(410)
	}
}

// No index keeps a time before 1970, so once the batch is collected nothing shows that it was too early.
func TestAReadFromBefore1970IsNotToldThatItLostAnEarlierEntry(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	appendDated(t, log, -10, "s")
	appendDated(t, log, -5, "s")
	localtest.Get(log.Trim(patient(t), "s", 1))(t)
	for start, isUnsure := range map[client.Start]bool{client.AtTime(time.UnixMilli(-5)): true, client.AtIndex(0): false} {
		_, err := readIndexes(t, log, client.Query{Streams: []string{"s"}, From: start, Linearizable: true})
		if refusal, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrGone) || refusal.Unsure != isUnsure {
			t.Errorf("from %v it gave %v", start, err)
		}
	}
	c.api().call(c.leader(), "GET /v1/read?stream=s&from_time=-5", "").is(410, `"unsure":true`)
}

func TestAReadThatEndsInsideACollectedGapIsNotToldThatItSurelyLostAnEntry(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "p/1", "other", "other", "p/1")
	localtest.Get(log.Trim(patient(t), "p/1", 2))(t)
	c.command("", "erase", "other", "--all").done()
	for bounds, isUnsure := range map[string]bool{"from=0&until=1": false, "from=1&until=3": true, "from=1&until=4": false, "from=1": false} {
		body := a.call(node, "GET /v1/read?linearizable=true&prefix=p/&"+bounds, "").is(410).body
		if strings.Contains(body, `"unsure":true`) != isUnsure {
			t.Errorf("%s gave %s", bounds, body)
		}
	}
}

func TestARestartedJobPassesWhatWasGoneBeforeItExisted(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	appendDated(t, log, 1000, "a", "a", "b", "a")
	localtest.Get(log.Trim(patient(t), "b", 1))(t)
	job := client.Job{Name: "j", Query: client.Query{Streams: []string{"a", "b"}}, MaxEntries: 1}
	runTo := func(index uint64) error {
		return log.Process(patient(t), job, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
			if entries[0].Index == index {
				return nil, errStopped
			}
			return nil, nil
		})
	}
	if err := runTo(1); err != errStopped {
		t.Fatal(err)
	}
	if err := runTo(3); errors.Is(err, client.ErrGone) {
		t.Errorf("it lost nothing: %v", err)
	} else if err != errStopped {
		t.Fatal(err)
	}
}

func TestARestartedJobAtZeroStopsAtWhatWasRemovedWhileItWasDown(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	job := client.Job{Name: "j", Query: client.Query{Streams: []string{"s"}, From: client.AtEnd()}}
	runUntilItHasACursor(t, log, job)
	appendDated(t, log, 1000, "s", "s")
	localtest.Get(log.Trim(patient(t), "s", 1))(t)
	if first, err := firstHandled(t, log, job); err == errStopped {
		t.Errorf("it began at %d, with no error", first)
	} else if !errors.Is(err, client.ErrGone) {
		t.Fatal(err)
	}
}

func TestHTTPPagesFromACursorKeepItsSinceAndItsStreams(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "p/a", "p/b", "p/a", "p/a", "p/c")
	localtest.Get(log.Trim(patient(t), "p/b", 1))(t)
	localtest.Get(log.SetCursor(patient(t), "j", 0))(t)
	localtest.Get(log.Trim(patient(t), "p/c", 1))(t)
	const read = "GET /v1/read?cursor=j&limit=1&prefix=p/"
	for _, index := range []int{0, 2, 3} {
		var page struct{ Move json.RawMessage }
		a.call(node, read, "").is(200, fmt.Sprintf(`"index":%d,`, index)).decode(&page)
		a.call(node, "POST /v1/append", fmt.Sprintf(`{"moves":[%s]}`, page.Move), "Content-Type", "application/json").is(200)
	}
	a.call(node, read, "").is(410, "index 4 ")
	a.call(node, read+"a", "").is(400, "other streams")
	localtest.Get(log.SetCursor(patient(t), "j", 4))(t)
	a.call(node, read+"a", "").is(200)
}

func TestADefaultReadFailsWhenARemovalOvertakesIt(t *testing.T) {
	log := startCluster(t).client(client.Config{})
	for _, prefix := range []string{"", "bookings."} {
		appendBookings(t, log)
		end := localtest.Get(log.End(patient(t), "bookings.eu"))(t).Offsets[0]
		reader := localtest.Get(log.Open(patient(t), client.Query{Prefix: prefix, Linearizable: true}))(t)
		localtest.Get(log.Trim(patient(t), "bookings.eu", end-1))(t)
		var err error
		for _, err = range reader.All(patient(t)) {
		}
		if reader.Close(); !errors.Is(err, client.ErrGone) {
			t.Errorf("the read of %q ended with %v", prefix, err)
		}
	}
}

func TestARetryOfASavedFirstMoveIsAnsweredLikeAnyOther(t *testing.T) {
	c := startCluster(t)
	a, nodes := c.api(), c.roles()
	node := nodes[2]
	a.call(node, "POST /v1/append/in", "x").is(200)
	a.call(node, "PUT /v1/cursors/j?position=0", "").is(200)
	var page struct{ Move json.RawMessage }
	a.call(node, "GET /v1/read?cursor=j&stream=in", "").is(200, "selection").decode(&page)
	output := fmt.Sprintf(`{"entries":[{"stream":"out","value":"y"}],"moves":[%s]}`, page.Move)
	a.call(node, "POST /v1/append", output, "Idempotency-Key", "k").is(200)
	a.call(node, "POST /v1/append/out", "z", "Idempotency-Key", "plain").is(200)
	c.crash(nodes...)
	c.start(node)
	a.call(node, "POST /v1/append/out?timeout=1s", "z", "Idempotency-Key", "plain").is(503, `"reason":"unavailable"`)
	a.call(node, "POST /v1/append?timeout=1s", output, "Idempotency-Key", "k").is(503, `"reason":"unavailable"`)
	c.start(nodes[:2]...)
	c.leader()
	a.call(node, "POST /v1/append", output, "Idempotency-Key", "k").is(200, `"repeat":true`)
	a.call(node, "DELETE /v1/cursors/j?if_generation=1&if_position=any", "").is(200)
	a.call(node, "POST /v1/append", output, "Idempotency-Key", "k").is(200, `"repeat":true`)
}

func TestAFollowerFromTheEndThatHasHadNoEntryResumesWhereItBegan(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	appendDated(t, log, 1000, "s")
	const query = "stream=s&from_end=true&linearizable=true"
	var last event
	for last = range a.events(patient(t), node, query, "") {
		break
	}
	appendDated(t, log, 1000, "s", "s")
	for last = range a.events(patient(t), node, query, last.id) {
		if last.data != "" {
			break
		}
	}
	if !strings.Contains(last.data, `"index":1,`) {
		t.Errorf("it went on with %+v", last)
	}
}

func TestCompactionStopsNoReadOfACollectedLog(t *testing.T) {
	c := startCluster(t)
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	must(t, log.CreateTopic(patient(t), "prices", 1, map[string]string{"cleanup.policy": "compact", "segment.ms": "1000"}))
	price := client.Record{Stream: "prices", Key: []byte("k"), Value: []byte("v")}
	// Indexes 0 to 7 become one gap, of which only 0, 1 and 3 are not superseded.
	records := []client.Record{{Stream: "first"}, {Stream: "second"}, price, {Stream: "trimmed"}, price, price, price, price, price}
	localtest.Get(log.Append(patient(t), records...))(t)
	eventually(t, "it is compacted", func() bool { return len(valuesOf(t, log, client.Query{Topics: []string{"prices"}})) == 1 })
	localtest.Get(log.Trim(patient(t), "trimmed", 1))(t)
	for _, stream := range []string{"first", "second"} { // The second collection copies the first one's losses.
		c.command("", "erase", stream, "--all").done()
		const read = "GET /v1/read?linearizable=true&from="
		a.call(node, read+"2&prefix=pri", "").is(200, `"index":8`, `"removed":{"from":2,"until":8}`)
		a.call(node, read+"4", "").is(200, `"index":8`, `"removed":{"from":4,"until":8}`)
		a.call(node, read+"2&until=3", "").is(200)
		if got, err := readIndexes(t, log, client.Query{From: client.AtIndex(2), Linearizable: true}); !errors.Is(err, client.ErrGone) {
			t.Errorf("a read that has lost a trimmed entry among superseded ones gave %v: %v", got, err)
		}
		var got []uint64
		for shard := range 2 {
			query := client.Query{Shard: shard, Shards: 2, From: client.AtIndex(4), Linearizable: true}
			got = append(got, localtest.Get(readIndexes(t, log, query))(t)...)
		}
		if !slices.Equal(got, []uint64{8}) {
			t.Errorf("the shards gave %v", got)
		}
	}
}
