package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func (c cluster) addEdge() *local.Node {
	edge := localtest.Get(c.AddRelay())(c.t)
	edge.Config.ID, edge.Config.Kafka = wire.FirstEdge, ""
	must(c.t, edge.Config.Save(edge.ConfigPath))
	c.start(edge)
	until(c.t, edge, "has a source", func(s *wire.Status) bool { return s.Leader != 0 && s.Source != 0 })
	return edge
}

// modelEntry is what a test knows of the entry at an index.
type modelEntry struct {
	stream    string
	offset    uint64
	isRemoved bool
}

// selection is one way to choose streams, as Go and HTTP say it.
type selection struct {
	query client.Query
	url   string // Empty if HTTP has no way.
	takes func(stream string) bool
}

func selections() []selection {
	prefix := func(text string) func(string) bool {
		return func(stream string) bool { return strings.HasPrefix(stream, text) }
	}
	all := []selection{
		{client.Query{}, "text=false", prefix("")},
		{client.Query{Topics: []string{"topic"}}, "topic=topic", prefix("topic")},
	}
	for _, name := range []string{"a/kept", "a/trimmed", "a/deleted", "b/erased"} {
		all = append(all, selection{client.Query{Streams: []string{name}}, "stream=" + name, prefix(name)})
	}
	for _, text := range []string{"a/", "b/", "c/007/orders"} {
		all = append(all, selection{client.Query{Prefix: text}, "prefix=" + text, prefix(text)})
	}
	for shard := range 2 {
		filter := wire.Filter{Prefix: "a/", Shard: uint8(shard), Shards: 2}
		all = append(all, selection{client.Query{Prefix: "a/", Shard: shard, Shards: 2}, "", filter.Takes})
	}
	return all
}

func readIndexes(t *testing.T, log *client.Client, query client.Query) (indexes []uint64, _ error) {
	for entry, err := range log.Read(patient(t), query) {
		if err != nil {
			return indexes, err
		}
		indexes = append(indexes, entry.Index)
	}
	return indexes, nil
}

// checkReadsFrom compares a node's answers with the model, with and without skipping.
func checkReadsFrom(t *testing.T, log *client.Client, a api, node *local.Node, model []modelEntry, s selection, from uint64) {
	var live, beforeLoss, lost []uint64
	for index := from; index < uint64(len(model)); index++ {
		switch entry := model[index]; {
		case !s.takes(entry.stream):
		case entry.isRemoved:
			lost = append(lost, index)
		default:
			if live = append(live, index); lost == nil {
				beforeLoss = live
			}
		}
	}
	query := s.query
	query.From, query.Node, query.Linearizable = client.AtIndex(from), int(node.ID()), true
	if got, err := readIndexes(t, log, query); !slices.Equal(got, beforeLoss) || (err != nil) != (lost != nil) || err != nil && !errors.Is(err, client.ErrGone) {
		t.Fatalf("%+v has lost %v, and gave %v for %v: %v", query, lost, got, beforeLoss, err)
	}
	untold := slices.Clone(lost)
	query.OnRemoved = func(removal client.Removal) {
		untold = slices.DeleteFunc(untold, func(index uint64) bool { return removal.From <= index && index < removal.Until })
		if lost == nil {
			t.Errorf("%+v from %d has lost nothing, and was told of %+v", s.query, from, removal)
		}
	}
	if got, err := readIndexes(t, log, query); err != nil || !slices.Equal(got, live) || len(untold) > 0 {
		t.Fatalf("%+v gave %v for %v, and was not told of %v: %v", query, got, live, untold, err)
	}
	if s.url == "" {
		return
	}
	line := fmt.Sprintf("GET /v1/read?linearizable=true&from=%d&%s", from, s.url)
	a.call(node, line, "").is(map[bool]int{false: 200, true: 410}[lost != nil])
	body := a.call(node, line+"&skip_removed=true", "").is(200).body
	if strings.Count(body, `"index"`) != len(live) || strings.Contains(body, `"removed"`) != (lost != nil) {
		t.Fatalf("%s has %v and has lost %v, and gave %s", line, live, lost, body)
	}
}

// checkFromOldest expects all that is left, since nothing overtakes these reads.
func checkFromOldest(t *testing.T, log *client.Client, model []modelEntry, s selection, job string) {
	var live, handled []uint64
	for index, entry := range model {
		if s.takes(entry.stream) && !entry.isRemoved {
			live = append(live, uint64(index))
		}
	}
	if got, err := readIndexes(t, log, s.query); err != nil || !slices.Equal(got, live) {
		t.Fatalf("%+v gave %v for %v: %v", s.query, got, live, err)
	}
	query, told := s.query, []client.Removal(nil)
	query.OnRemoved = func(removal client.Removal) { told = append(told, removal) }
	localtest.Get(readIndexes(t, log, query))(t)
	for index, entry := range model {
		covers := func(r client.Removal) bool {
			return r.From <= uint64(index) && uint64(index) < r.Until && (r.Stream == "" || r.Stream == entry.stream)
		}
		if s.takes(entry.stream) && slices.ContainsFunc(told, covers) != entry.isRemoved {
			t.Fatalf("%+v has %+v at index %d, and was told of %v", s.query, entry, index, told)
		}
	}
	if live == nil || s.query.Shards > 0 {
		return
	}
	done := errors.New("it has had them all")
	err := log.Process(patient(t), client.Job{Name: job, Query: s.query, MaxEntries: 2}, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
		for _, entry := range entries {
			handled = append(handled, entry.Index)
		}
		if len(handled) >= len(live) {
			return nil, done
		}
		return nil, nil
	})
	if err != done || !slices.Equal(handled, live) {
		t.Fatalf("a job of %+v handled %v for %v: %v", s.query, handled, live, err)
	}
}

func TestAReadIsToldOfARemovalIfAndOnlyIfItLostAnEntry(t *testing.T) {
	c := startCluster(t)
	nodes := []*local.Node{c.roles()[1], c.addRelays(1)[0], c.addEdge()}
	log, a, ctx := c.client(client.Config{}), c.api(), t.Context()
	must(t, log.CreateTopic(ctx, "topic", 2, nil))
	var starts []uint64
	for round := range 4 {
		records := []client.Record{{Topic: "topic", Key: []byte("a")}, {Topic: "topic", Key: []byte("d")}}
		for _, stream := range []string{"a/kept", "a/trimmed", "a/trimmed", "c/007/orders", "b/erased", "b/erased"} {
			records = append(records, client.Record{Stream: stream})
		}
		if round == 0 {
			records = append(records, client.Record{Stream: "a/deleted"})
		}
		for i := 0; i < len(records); i += 2 {
			starts = append(starts, localtest.Get(log.End(ctx))(t).Index+uint64(i))
		}
		for customer := range 100 {
			records = append(records, client.Record{Stream: fmt.Sprintf("c/%03d/cart", customer)})
		}
		localtest.Get(log.Append(ctx, records...))(t)
	}
	var model []modelEntry
	for entry, err := range log.Read(ctx, client.Query{Linearizable: true}) {
		must(t, err)
		model = append(model, modelEntry{stream: entry.Stream, offset: entry.Offset})
	}
	remove := func(stream string, from, until uint64) {
		for i, entry := range model {
			model[i].isRemoved = entry.isRemoved || entry.stream == stream && from <= entry.offset && entry.offset < until
		}
	}
	checkAll := func(stage string) {
		for _, node := range nodes {
			for number, s := range selections() {
				for _, from := range starts {
					checkReadsFrom(t, log, a, node, model, s, from)
				}
				s.query.Node = int(node.ID())
				checkFromOldest(t, log, model, s, fmt.Sprintf("%s-%d-%d", stage, node.ID(), number))
			}
		}
	}
	for customer := range 100 {
		name := fmt.Sprintf("c/%03d/cart", customer)
		must(t, log.DeleteStream(ctx, name, 4))
		remove(name, 0, 4)
	}
	must(t, log.DeleteStream(ctx, "a/deleted", 1))
	remove("a/deleted", 0, 1)
	localtest.Get(log.Trim(ctx, "a/trimmed", 3))(t)
	remove("a/trimmed", 0, 3)
	localtest.Get(log.TrimPartition(ctx, "topic", 0, 2))(t)
	remove("topic", 0, 2)
	checkAll("trimmed")
	for _, offset := range []uint64{3, 4} { // The second collection copies the packs of the first.
		number, _, err := log.Erase(ctx, client.Erasure{Name: "b/erased", From: offset, Until: offset + 1})
		must(t, err)
		remove("b/erased", offset, offset+1)
		must(t, log.AwaitErasure(patient(t), number, nil))
		checkAll(fmt.Sprint("collected-", number))
	}
}

// appendBookings saves far more than a reader has credit for.
func appendBookings(t *testing.T, log *client.Client) (count uint64) {
	for ; count < 300; count++ {
		localtest.Get(log.Append(patient(t), client.Record{Stream: "bookings.eu", Value: make([]byte, 100_000)}))(t)
	}
	return count
}

func TestANewJobStopsWhenATrimOvertakesIt(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	for shards := range 2 {
		appendBookings(t, log)
		end := localtest.Get(log.End(patient(t), "bookings.eu"))(t).Offsets[0]
		job := client.Job{Name: fmt.Sprint("billing-", shards), Query: client.Query{Prefix: "bookings."}, MaxEntries: 5, Shards: shards}
		err := log.Process(patient(t), job, func(ctx context.Context, entries []client.Entry) ([]client.Record, error) {
			if entries[len(entries)-1].Offset == end-1 {
				return nil, errors.New("it went on to the last entry")
			}
			_, err := log.Trim(ctx, "bookings.eu", end-1)
			return nil, err
		})
		if !errors.Is(err, client.ErrGone) {
			t.Errorf("with %d shards: %v", shards, err)
		}
	}
}

func TestAnHTTPFollowerOfANewCursorStopsWhenATrimOvertakesIt(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	end := appendBookings(t, log)
	localtest.Get(log.SetCursor(patient(t), "billing", 0))(t)
	var last event
	for last = range c.api().events(patient(t), c.leader(), "cursor=billing&prefix=bookings.", "") {
		if localtest.Get(log.Trim(patient(t), "bookings.eu", end-1))(t); last.kind != "" {
			break
		}
	}
	if last.kind != "problem" || !strings.Contains(last.data, "gone") {
		t.Errorf("it ended with %.200v", last)
	}
}

func TestAReadFromTheOldestFailsOnlyAtAnErasureThatOvertakesIt(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	end := appendBookings(t, log)
	erase := func(offset uint64) {
		number, _, err := log.Erase(patient(t), client.Erasure{Name: "bookings.eu", From: offset, Until: offset + 1})
		must(t, err)
		must(t, log.AwaitErasure(patient(t), number, nil))
	}
	erase(end - 10)
	for _, row := range []struct {
		erased uint64
		want   error
	}{{0, nil}, {end - 5, client.ErrGone}} {
		var err error
		hasErased := false
		for _, err = range log.Read(t.Context(), client.Query{Streams: []string{"bookings.eu"}, Linearizable: true}) {
			if !hasErased {
				erase(row.erased)
			}
			hasErased = true
		}
		if !errors.Is(err, row.want) {
			t.Errorf("offset %d was erased after the read's first entry, and it ended with %v", row.erased, err)
		}
	}
}

func TestAJobFromATimeYetToComeHandlesNothingEarlier(t *testing.T) {
	c := startCluster(t)
	log, start := c.client(client.Config{}), time.Now().Add(2*time.Second).Truncate(time.Millisecond)
	ended, done := make(chan error, 2), errors.New("its first entry was late enough")
	for shards := range cap(ended) {
		job := client.Job{Name: fmt.Sprint("billing-", shards), Query: client.Query{Streams: []string{"s"}, From: client.AtTime(start)}, Shards: shards}
		go func() {
			ended <- log.Process(t.Context(), job, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
				if early := start.Sub(entries[0].Time); early > 0 {
					return nil, fmt.Errorf("it was given an entry from %v before its start", early)
				}
				return nil, done
			})
		}()
	}
	eventually(t, "both jobs have had an entry", func() bool {
		localtest.Get(log.Append(patient(t), client.Record{Stream: "s"}))(t)
		return len(ended) == cap(ended)
	})
	for range cap(ended) {
		if err := <-ended; err != done {
			t.Error(err)
		}
	}
}

func TestReadsUnderDeleteOldFailOnlyIfTheyMayNotSkipWhatTheyMissed(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) {
		settings.DeleteOld, settings.RetainMB, settings.Archive = true, 16, config.Archive{}
	})
	nodes := []*local.Node{c.roles()[1], c.addEdge()}
	log, a := c.client(client.Config{}), c.api()
	save := func(records ...client.Record) { localtest.Get(log.Append(patient(t), records...))(t) }
	save(client.Record{Stream: "alerts.fire"}, client.Record{Stream: "alerts.fire"})
	followed := make(chan error, len(nodes))
	for _, node := range nodes {
		reader := localtest.Get(log.Open(patient(t), client.Query{Prefix: "alerts.", From: client.AtIndex(2), Follow: true, Node: int(node.ID())}))(t)
		go func() {
			_, err := reader.Next(t.Context())
			followed <- err
		}()
	}
	for range 400 {
		save(client.Record{Stream: "tracking", Value: make([]byte, 100_000)})
		time.Sleep(20 * time.Millisecond)
	}
	eventually(t, "the start is deleted", func() bool { return a.call(nodes[0], "GET /v1/read?from=5&limit=0", "").status == 410 })
	large := client.Record{Stream: "tracking", Value: make([]byte, 1_000_000)}
	save(large, large) // The fan-out stage gives a read back for that.
	nodes[1].Kill()    // And this one's client must know how far it had come.
	c.start(nodes[1])
	save(client.Record{Stream: "alerts.fire", Value: []byte("new")})
	last := localtest.Get(log.End(patient(t)))(t).Index - 1
	for _, node := range nodes {
		if err := <-followed; err != nil {
			t.Errorf("a follower that had missed nothing failed: %v", err)
		}
		named, early := []string{"alerts.fire"}, client.AtTime(time.UnixMilli(1))
		for _, query := range []client.Query{
			{Streams: named, From: client.AtIndex(1)}, {Streams: named, From: client.AtOffset(1)}, {Streams: named, From: early},
			{Prefix: "alerts.", From: client.AtIndex(1)}, {From: client.AtIndex(1)}, {From: early},
		} {
			query.Node, query.Linearizable = int(node.ID()), true
			if _, err := readIndexes(t, log, query); !errors.Is(err, client.ErrGone) {
				t.Errorf("%+v gave %v", query, err)
			}
			isTold := false
			query.OnRemoved = func(client.Removal) { isTold = true }
			if got, err := readIndexes(t, log, query); err != nil || !isTold || !slices.Contains(got, last) {
				t.Errorf("%+v gave %d entries, and was told of a removal: %v: %v", query, len(got), isTold, err)
			}
		}
		a.call(node, "GET /v1/read?stream=alerts.fire&from=1&skip_removed=true", "").is(200, `"new"`, `"removed"`)
		a.call(node, "GET /v1/read?stream=alerts.fire", "").is(200, `"new"`, `"removed":{"from":0,`)
		a.call(node, "GET /v1/read?limit=0", "").is(200, `"removed":{"from":0,`)
	}
}

func TestAQuietHTTPFollowerIsToldHowFarItHasCome(t *testing.T) {
	c := startCluster(t)
	log, node := c.client(client.Config{}), c.leader()
	ids := make(chan string, 2)
	go func() {
		for event := range c.api().events(t.Context(), node, "prefix=alerts.", "") {
			if ids <- event.id; len(ids) == cap(ids) {
				return
			}
		}
	}()
	eventually(t, "it has had a second ID", func() bool {
		localtest.Get(log.Append(patient(t), client.Record{Stream: "tracking"}))(t)
		return len(ids) == cap(ids)
	})
	if first, second := <-ids, <-ids; first == second || second == "" {
		t.Errorf("its IDs are %q and %q", first, second)
	}
}

func TestTheLastEntriesAreFoundBehindRemovedOnes(t *testing.T) {
	c := startCluster(t)
	c.appendLines(1, 20).done()
	all := strings.SplitAfter(c.command("", "read", "--linearizable").done(), "\n")
	c.command("", "erase", "s", "--from", "10", "--until", "19").done()
	for _, flags := range [][]string{{"--last", "3"}, {"--last", "3", "--stream", "s"}, {"--last", "3", "--stream", "s", "--stale"}} {
		if said := c.command("", append([]string{"read"}, flags...)...).done(); said != all[8]+all[9]+all[19] {
			t.Errorf("%v said %q", flags, said)
		}
	}

	log := c.client(client.Config{})
	must(t, log.CreateTopic(patient(t), "prices", 1, map[string]string{"cleanup.policy": "compact", "segment.ms": "1000"}))
	var records []client.Record
	for i := range 20 {
		records = append(records, client.Record{Topic: "prices", Key: fmt.Append(nil, min(i, 10)), Value: fmt.Append(nil, i)})
	}
	localtest.Get(log.Append(patient(t), records...))(t)
	eventually(t, "it is compacted", func() bool { return len(valuesOf(t, log, client.Query{Topics: []string{"prices"}})) == 11 })
	if said := c.command("", "read", "--topic", "prices", "--last", "3", "--linearizable").done(); said != "8\n9\n19\n" {
		t.Errorf("of a compacted topic it said %q", said)
	}
}

func TestAReadIsToldOfWhatItMissedInAPartitionThatItsTopicNoLongerHas(t *testing.T) {
	c := startCluster(t)
	log, ctx := c.client(client.Config{}), patient(t)
	must(t, log.CreateTopic(ctx, "orders", 2, nil))
	localtest.Get(log.Append(ctx, client.Record{Stream: "orders#1"}, client.Record{Stream: "orders#1"}))(t)
	must(t, log.DeleteTopic(ctx, "orders"))
	must(t, log.CreateTopic(ctx, "orders", 1, nil))
	localtest.Get(log.Append(ctx, client.Record{Topic: "orders"}))(t)
	for from, want := range map[uint64]error{1: client.ErrGone, 2: nil} {
		if got, err := readIndexes(t, log, client.Query{Topics: []string{"orders"}, From: client.AtIndex(from), Linearizable: true}); !errors.Is(err, want) {
			t.Errorf("from index %d it gave %v: %v", from, got, err)
		}
	}
}

func TestAPageFromATimeYetToComeLeadsToNothingEarlier(t *testing.T) {
	c, start := startCluster(t), time.Now().Add(10*time.Minute).UnixMilli()
	log, a, node := c.client(client.Config{}), c.api(), c.leader()
	var page struct{ Next uint64 }
	a.call(node, fmt.Sprint("GET /v1/read?from_time=", start), "").is(200).decode(&page)
	reader := localtest.Get(log.Open(patient(t), client.Query{From: client.AtTime(time.UnixMilli(start))}))(t)
	defer reader.Close()
	for _, step := range []struct {
		date int64
		want []uint64
	}{{start - 1, nil}, {start - 1, nil}, {start, []uint64{2}}, {start - 1, []uint64{3}}} {
		appendDated(t, log, step.date, "s")
		answer := a.call(node, fmt.Sprint("GET /v1/read?linearizable=true&from=", page.Next), "").is(200)
		if answer.decode(&page); strings.Count(answer.body, `"index"`) != len(step.want) {
			t.Errorf("the page that should have %v is %s", step.want, answer.body)
		}
		reader = localtest.Get(log.Open(patient(t), client.Query{From: client.AtIndex(reader.Position()), Linearizable: true}))(t)
		var got []uint64
		for entry, err := range reader.All(patient(t)) {
			must(t, err)
			got = append(got, entry.Index)
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("the read that should have %v gave %v", step.want, got)
		}
	}
}
