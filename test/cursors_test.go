package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func valuesOf(t *testing.T, log *client.Client, query client.Query) (values []string) {
	t.Helper()
	query.Linearizable = true
	for entry, err := range log.Read(patient(t), query) {
		must(t, err)
		values = append(values, string(entry.Value))
	}
	return values
}

func TestTheBillingExampleInvoicesOnceWhileWorkersAndLeadersAreKilled(t *testing.T) {
	const rounds, perRound = 4, 600
	c := startCluster(t)
	log, binary := c.client(client.Config{}), filepath.Join(t.TempDir(), "billing")
	if said, err := exec.Command("go", "build", "-o", binary, "../examples/billing").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	start := func() *exec.Cmd {
		worker := exec.CommandContext(t.Context(), binary, "-addr", strings.Join(c.Addrs(), ","), "-lease", "1s")
		worker.Stderr = os.Stderr
		must(t, worker.Start())
		t.Cleanup(func() { worker.Wait() })
		return worker
	}
	invoiced := func() int {
		end, err := log.End(patient(t), "invoices")
		must(t, err)
		return int(end.Offsets[0])
	}
	workers := []*exec.Cmd{start(), start(), start()}
	for number := range rounds * perRound {
		round := number / perRound // Each brings new streams.
		booking := client.Record{
			Stream: fmt.Sprintf("bookings.%d", number%(10*round+10)), Value: fmt.Appendf(nil, `{"id":"%d","kilograms":%[1]d}`, number),
		}
		_, err := log.Append(patient(t), booking)
		must(t, err)
		if number%perRound != perRound/2 {
			continue
		}
		must(t, workers[round%3].Process.Kill())
		if round < rounds-1 { // The last one's shards must go to the others.
			workers[round%3] = start()
		}
		if round%2 == 1 {
			leader := c.leader()
			leader.Kill()
			c.start(leader)
		}
	}
	eventually(t, "every booking is invoiced", func() bool { return invoiced() >= rounds*perRound })
	seen, latest := map[int]bool{}, map[string]int{}
	for _, value := range valuesOf(t, log, client.Query{Streams: []string{"invoices"}}) {
		var number, cents int
		_, err := fmt.Sscanf(value, `{"booking":"%d","cents":%d}`, &number, &cents)
		must(t, err)
		port := fmt.Sprint(number % (10*(number/perRound) + 10))
		if seen[number] || cents != 35*number || number < latest[port] {
			t.Fatalf("the invoice %s is a second one, wrong, or out of its stream's order", value)
		}
		seen[number], latest[port] = true, number
	}
	eventually(t, "two workers hold four shards each", func() bool {
		held := map[string]int{}
		for cursor, err := range log.Cursors(patient(t)) {
			must(t, err)
			held[cursor.Worker]++
		}
		for _, count := range held {
			if count != 4 {
				return false
			}
		}
		return len(held) == 2
	})
}

func TestRivalsSaveEachOutputOnce(t *testing.T) {
	const inputs = 300
	c := startCluster(t)
	log, job := c.client(client.Config{}), client.Job{Name: "copier", Query: client.Query{Topics: []string{"in"}}}
	ctx, stop := context.WithCancel(patient(t))
	defer stop()
	var rivals sync.WaitGroup
	var want []string
	write := func() {
		want = append(want, fmt.Sprint(len(want)))
		_, err := log.Append(ctx, client.Record{Stream: "in", Value: []byte(want[len(want)-1])})
		must(t, err)
	}
	for len(want) < inputs/2 {
		write()
	}
	for range 3 {
		own := c.client(client.Config{})
		rivals.Go(func() {
			err := own.Process(ctx, job, func(_ context.Context, entries []client.Entry) (output []client.Record, _ error) {
				for _, entry := range entries { // The output for the backlog is too large for one append.
					output = append(output, client.Record{Stream: "out", Value: entry.Value, Key: make([]byte, 60_000)})
				}
				return output, nil
			})
			if err != context.Canceled {
				t.Error(err)
			}
		})
	}
	for len(want) < inputs {
		write()
	}
	eventually(t, "all is copied, and the idle cursor has passed the output", func() bool {
		cursor, err := log.Cursor(ctx, job.Name)
		return err == nil && cursor.Lag == 0
	})
	stop()
	rivals.Wait()
	if got := valuesOf(t, log, client.Query{Prefix: "ou"}); !slices.Equal(got, want) {
		t.Fatalf("the output is %v", got)
	}

	cursor, err := log.SetCursor(patient(t), job.Name, 0)
	must(t, err)
	if _, err = log.AppendBatch(patient(t), client.Batch{Moves: []client.Move{cursor.MoveTo(7)}}); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("a move of a free cursor with no selection got %v", err)
	}
	_, err = log.AppendBatch(patient(t), client.Batch{Moves: []client.Move{cursor.MoveTo(7).For(job.Query.Selection())}})
	must(t, err)
	_, err = log.AppendBatch(patient(t), client.Batch{Records: []client.Record{{Stream: "out"}}, Moves: []client.Move{cursor.MoveTo(9)}})
	if lost, _ := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrCursorChanged) || lost.Cursor.Position != 7 {
		t.Fatalf("the loser was told %v", err)
	}
	giveUp := fmt.Errorf("the handler's own: %w", client.ErrUnknown)
	err = log.Process(patient(t), job, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
		if entries[0].Index != 7 {
			t.Errorf("work resumed at %d", entries[0].Index)
		}
		return nil, giveUp
	})
	if err != giveUp {
		t.Errorf("Process returned %v", err)
	}
}

func TestCursorsThroughHTTPAndTheCommandLine(t *testing.T) {
	c := startCluster(t)
	a, node := c.api(), c.roles()[1]
	for _, stream := range []string{"in.a", "other", "in.b", "in.c"} {
		a.call(node, "POST /v1/append/"+stream, stream).is(200)
	}
	a.call(node, "GET /v1/streams", "").is(200, `{"next_offsets":{"in.a":1,"in.b":1,"in.c":1,"other":1}}`)
	a.call(node, "GET /v1/read?cursor=c", "").is(404, "no_cursor")
	a.call(node, "PUT /v1/cursors/c?position=5", "").is(416)
	a.call(node, "PUT /v1/cursors/c?position=0&if_generation=0", "").is(200, `"generation":1`)
	a.call(node, "PUT /v1/cursors/c?position=0&if_generation=0", "").is(412, "cursor_changed")
	selection := (&wire.ReadRequest{Filter: wire.Filter{Prefix: "in."}}).Selection()
	move := fmt.Sprintf(`{"cursor":"c","generation":1,"from":0,"to":3,"selection":"%d"}`, selection)
	a.call(node, "GET /v1/read?cursor=c&prefix=in.&limit=2", "").is(200, `"in.a"`, `"in.b"`, move)
	output := `{"entries":[{"stream":"out","value":"x"}],"moves":[` + move + `]}`
	a.call(node, "POST /v1/append", output, "Idempotency-Key", "k").is(200)
	a.call(node, "POST /v1/append", output, "Idempotency-Key", "k").is(200, `"repeat":true`)
	a.call(node, "POST /v1/append", strings.Replace(output, `"to":3`, `"to":4`, 1), "Idempotency-Key", "k").is(422)
	a.call(node, "POST /v1/append", output).is(412, `"cursor":"c","position":3,"generation":1`)
	a.call(node, "POST /v1/append", `{"moves":[{"cursor":"c","generation":1,"from":3,"to":4}]}`).is(200)
	a.call(node, "POST /v1/append", `{"moves":[{"cursor":"c","generation":1,"from":4,"to":3}]}`).is(400, "cannot move back")
	a.call(node, "GET /v1/cursors/c", "").is(200, `"position":4,"generation":1,"lag":1`)
	a.call(node, "GET /metrics", "").is(200, `tideline_cursor_lag_entries{cursor="c"} 1`)

	a.call(node, "PUT /v1/groups/g/workers/one?shards=2&lease=1h", "").is(200, `"g#0"`, `"g#1"`)
	a.call(node, "PUT /v1/groups/g/workers/two?shards=3", "").is(400, "has 2 shards")
	a.call(node, "PUT /v1/groups/g/workers/two?shards=2", "").is(200, `"g#0"`)
	a.call(node, "DELETE /v1/groups/g/workers/one?shards=2", "").is(200)
	a.call(node, "PUT /v1/groups/g/workers/two?shards=2", "").is(200, `"g#0"`, `"g#1"`)
	var shared []string
	for shard := range 2 {
		shared = append(shared, strings.Fields(a.call(node, fmt.Sprintf("GET /v1/read?cursor=g%%23%d&prefix=in.&text=true", shard), "").is(200).body)...)
	}
	if slices.Sort(shared); !slices.Equal(shared, []string{"in.a", "in.b", "in.c"}) {
		t.Errorf("the shards have %v between them", shared)
	}
	var shard client.Cursor
	a.call(node, "GET /v1/cursors/g%231", "").is(200).decode(&shard)
	a.call(node, fmt.Sprint("DELETE /v1/cursors/g%231?if_position=0&if_generation=", shard.Generation), "").is(200)
	a.call(node, "GET /v1/cursors", "").is(200, `"name":"c"`, `"worker":"two"`)

	if said := c.command("", "read", "--prefix", "in.", "--linearizable").done(); said != "in.a\nin.b\nin.c\n" {
		t.Errorf("read said %q", said)
	}
	c.command("", "cursor", "set", "c", "--to-end", "--json").done()
	var shown client.Cursor
	must(t, json.Unmarshal([]byte(c.command("", "cursors", "c", "--json").done()), &shown))
	if shown.Position != 5 || shown.Generation <= 1 {
		t.Errorf("the cursor is %+v", shown)
	}
	c.command("", "cursor", "set", "c").fails(2, "--to")
	c.command("", "cursor", "delete", "c", "--json").done()
	c.command("", "cursor", "delete", "c").fails(3, `no cursor "c"`)
	if said := c.command("", "cursors").done(); strings.Count(said, "\n") != 2 || !strings.Contains(said, "g#0") {
		t.Errorf("the listing is %q", said)
	}
}

func TestCursorsAndPrefixesNeedRights(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Secure: true}), t}
	a, node := c.api(), c.Node(1)
	a.call(node, "PUT /v1/cursors/theirs?position=0&"+slowly, "").is(200)
	a.user.User, a.user.Password = "worker", "the worker's password"
	_, err := c.client(client.Config{TLS: c.Admin().TLS, User: c.Admin().User, Password: c.Admin().Password}).
		AddUser(t.Context(), client.User{
			Name: a.user.User, NewPassword: a.user.Password, Read: []string{"in."}, Append: []string{"out"}, Groups: []string{"mine"},
		})
	must(t, err)
	eventually(t, "the user may make its cursor", func() bool { return a.call(node, "PUT /v1/cursors/mine?position=0", "").status == 200 })

	a.call(node, "GET /v1/read?prefix=in.x&cursor=mine", "").is(200)
	a.call(node, "GET /v1/read?prefix=in", "").is(403, "begins with")
	a.call(node, "GET /v1/cursors/theirs", "").is(403, "groups right")
	a.call(node, "DELETE /v1/cursors/theirs?if_generation=1&if_position=0", "").is(403)
	a.call(node, "PUT /v1/groups/theirs/workers/w?shards=1", "").is(403)
	moves := `"moves":[{"cursor":"theirs","generation":1,"from":0,"to":0}]}`
	a.call(node, "POST /v1/append", "{"+moves).is(403)
	a.call(node, "POST /v1/append", `{"entries":[{"stream":"out"}],`+moves).is(403)
	for _, listing := range []string{"GET /v1/cursors", "GET /metrics"} {
		if strings.Contains(a.call(node, listing, "").is(200, `"mine"`).body, "theirs") {
			t.Errorf("%s shows another's cursor", listing)
		}
	}
}

func TestAnHTTPWorkerWorksAtAnEdge(t *testing.T) {
	c := startCluster(t)
	c.addRelays(1)
	a, edge := c.api(), c.addEdge()
	a.call(edge, "PUT /v1/groups/job/workers/w?shards=1", "").is(200, "job#0")
	for _, booking := range []string{"first", "second"} {
		a.call(edge, "POST /v1/append/s", booking).is(200)
		var page struct {
			Entries []json.RawMessage
			Move    json.RawMessage
		}
		if a.call(edge, "GET /v1/read?cursor=job%230&stream=s&linearizable=true", "").is(200, booking).decode(&page); len(page.Entries) != 1 {
			t.Fatalf("the page has %s", page.Entries)
		}
		a.call(edge, "POST /v1/append", fmt.Sprintf(`{"entries":[{"stream":"out"}],"moves":[%s]}`, page.Move)).is(200)
	}
	a.call(edge, "GET /v1/streams?timeout=1s", "").is(503, "keeps no catalog")
}
