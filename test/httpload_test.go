package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
)

// httpEntry is an entry as the door writes it, and with some fields left out, as it takes it.
type httpEntry struct {
	Index       wire.Index  `json:"index,omitempty"`
	Offset      wire.Offset `json:"offset,omitempty"`
	Stream      string      `json:"stream"`
	Time        int64       `json:"time,omitempty"`
	Key         *string     `json:"key,omitempty"`
	KeyBase64   []byte      `json:"key_base64,omitempty"`
	Value       *string     `json:"value,omitempty"`
	ValueBase64 []byte      `json:"value_base64,omitzero"`
}

func (e *httpEntry) audited() *audit.Entry {
	either := func(text *string, binary []byte) []byte {
		if text != nil {
			return []byte(*text)
		}
		return binary
	}
	return &audit.Entry{Index: e.Index, Stream: e.Stream, Offset: e.Offset,
		Record: wire.Record{Time: e.Time, Key: either(e.Key, e.KeyBase64), Value: either(e.Value, e.ValueBase64)}}
}

// httpLoad is a load whose clients speak only HTTP, each request to a replica drawn at random, dead or alive.
type httpLoad struct {
	*load
	api
}

// startHTTPLoad's clients give up on a request after a time, or if that is 0, rely on the door to answer it.
func (c cluster) startHTTPLoad(giveUpAfter time.Duration) *load {
	l := httpLoad{c.newLoad(), c.api()}
	l.api.client.Timeout = giveUpAfter
	for _, followed := range [][]string{nil, streams[:1], streams[1:]} {
		record := l.history.Read(fmt.Sprint("follower of ", followed), followed, 0)
		l.reading.Go(func() { l.follow(record) })
	}
	for number := range writers {
		record := l.history.Writer(fmt.Sprint("writer ", number))
		l.writing.Go(func() { l.write(number, record) })
	}
	c.t.Cleanup(l.writing.Wait)
	l.reading.Go(l.readLinearizably)
	l.flows()
	return l.load
}

func (l httpLoad) anyNode() *local.Node { return l.Nodes()[rand.IntN(len(l.Nodes()))] }

// write repeats an append until it is saved if the writer has a client ID, as half of them do. The others try once.
func (l httpLoad) write(number int, record *audit.Writer) {
	for sequence := 1; l.whileWriting.Err() == nil; sequence++ {
		id, batch := l.compose(record)
		var entries []httpEntry
		for _, r := range batch.Records {
			entries = append(entries, httpEntry{Stream: r.Stream, KeyBase64: r.Key, ValueBase64: r.Value})
		}
		request, named := map[string]any{"entries": entries}, number%2 == 0
		if named {
			request["client"], request["sequence"] = fmt.Sprint("writer-", number), sequence
		}
		result := l.post(request)
		for named && result.Outcome != audit.Saved && l.api.t.Context().Err() == nil {
			result = l.post(request)
		}
		l.mutex.Lock()
		if result.Outcome == audit.Saved {
			l.latest[number] = record.At(id).Began
		}
		record.End(id, l.now(), result)
		l.mutex.Unlock()
	}
}

func (l httpLoad) post(request any) audit.Answer {
	time.Sleep(writePause)
	body, _ := json.Marshal(request)
	switch answer := l.call(l.anyNode(), "POST /v1/append?timeout=1s", string(body)); answer.status {
	case http.StatusOK:
		var place httpEntry
		answer.decode(&place)
		return audit.Answer{Outcome: audit.Saved, Index: place.Index, Offset: place.Offset}
	case 0, http.StatusGatewayTimeout:
		return audit.Answer{Outcome: audit.Unknown}
	}
	return audit.Answer{Outcome: audit.Refused}
}

// follow moves to another replica often, and not only when it must.
func (l httpLoad) follow(record *audit.Read) {
	query, lastID := "timeout=1s", ""
	for _, stream := range record.Streams {
		query += "&stream=" + stream
	}
	for ; l.whileReading.Err() == nil; time.Sleep(writePause) {
		ctx, cancel := context.WithTimeout(l.whileReading, time.Second)
		for event := range l.events(ctx, l.anyNode(), query, lastID) {
			if event.kind == "" {
				lastID = event.id
			}
			if event.kind == "" && event.data != "" {
				var entry httpEntry
				answer{t: l.api.t, body: event.data}.decode(&entry)
				l.mutex.Lock()
				record.Deliver(entry.audited())
				l.mutex.Unlock()
			}
		}
		cancel()
	}
}

func (l httpLoad) readLinearizably() {
	for ; l.whileReading.Err() == nil; time.Sleep(10 * time.Millisecond) {
		asked := l.now()
		answer := l.call(l.anyNode(), "GET /v1/read?linearizable=true&from_end=true&timeout=1s", "")
		if answer.status == http.StatusOK {
			var listing struct{ End wire.Index }
			answer.decode(&listing)
			l.mutex.Lock()
			span := audit.Span{From: asked, Until: l.now()}
			l.history.Saw(audit.Sighting{Client: "reader", Span: span, Linearizable: true, End: listing.End})
			l.mutex.Unlock()
		}
	}
}

func TestHTTPKeepsThePromisesWhileLeadersAreKilled(t *testing.T) {
	load := startCluster(t).startHTTPLoad(0)
	for range 3 {
		leader := load.leader()
		leader.Kill()
		load.resumes()
		load.flows()
		load.start(leader)
	}
	load.audit()
}

// A leader that is frozen or cut off may yet save what it was given, so this is where a wrong "refused" would show.
func TestHTTPKeepsThePromisesWhileLeadersGoSilent(t *testing.T) {
	load := startCluster(t).startHTTPLoad(2 * time.Second) // A frozen replica cannot keep to the request's own timeout.
	for _, fault := range []struct{ do, undo func(*local.Node) error }{
		{(*local.Node).Pause, (*local.Node).Resume}, {(*local.Node).Isolate, (*local.Node).Heal},
	} {
		leader := load.leader()
		must(t, fault.do(leader))
		load.flows()
		must(t, fault.undo(leader))
		load.flows()
	}
	load.audit()
}
