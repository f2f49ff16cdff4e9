package test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tideline/client"
)

func TestEachDoorReadsBackward(t *testing.T) {
	c := startCluster(t)
	a, node, log := c.api(), c.roles()[1], c.client(client.Config{})
	a.call(node, "GET /v1/read?backward=true&linearizable=true", "").is(200, `"next":0,"end":0`)
	a.call(node, "POST /v1/append/a?lines=true", "a0\na1\na2\na3\n").is(200)
	a.call(node, "POST /v1/append/b?lines=true", strings.Repeat("b\n", 40_000)).is(200)
	a.call(node, "POST /v1/append/a?lines=true", "a4\na5\na6\n").is(200)
	a.call(node, "POST /v1/append/b", "last").is(200)
	a.call(node, "POST /v1/trim/a?before=1", "").is(200)
	a.call(node, "POST /v1/erase/a?from_offset=5&until_offset=6", "").is(200)

	for query, want := range map[string]string{
		"backward=true&stream=a":                    "a6 a4 a3 a2 a1",
		"backward=true&prefix=a&from=2&until=40005": "a4 a3 a2",
		"backward=true&limit=3":                     "last a6 a4",
		"backward=true&limit=0":                     "",
		"backward=true&stream=b":                    "last" + strings.Repeat(" b", 40_000),
		"last=3&stream=a":                           "a3 a4 a6",
		"last=99&stream=a&until=4":                  "a1 a2 a3",
		"last=2":                                    "a6 last",
		"last=0":                                    "",
		"last=5&stream=none":                        "",
	} {
		body := a.call(node, "GET /v1/read?text=true&linearizable=true&"+query, "").is(200).body
		if got := strings.Join(strings.Fields(body), " "); got != want {
			t.Errorf("%s gave %.60q, want %.60q", query, got, want)
		}
	}
	a.call(node, "GET /v1/read?backward=true&stream=a&limit=2", "").is(200, `"next":40004,"end":40008,"removed":{"from":40005,"until":40006}`)
	a.call(node, "GET /v1/read?backward=true&stream=a&until=40004", "").is(200, `"value":"a3"`, `"next":0,`)
	if events := slices.Collect(a.events(patient(t), node, "last=1&stream=a&to_end=true", "")); len(events) != 3 || !strings.Contains(events[1].data, "a6") {
		t.Errorf("following from the last entry gave %v", events)
	}
	for _, query := range []string{"backward=true&last=1", "backward=true&from_offset=1&stream=a", "last=1&from=0", "last=-1"} {
		a.call(node, "GET /v1/read?"+query, "").is(400)
	}

	var values []string
	var removals []client.Removal
	query := client.Query{Streams: []string{"a"}, Linearizable: true, OnRemoved: func(r client.Removal) { removals = append(removals, r) }}
	for entry, err := range log.ReadBackward(patient(t), query) {
		must(t, err)
		values = append(values, fmt.Sprintf("%s@%d", entry.Value, entry.Offset))
	}
	if !slices.Equal(values, []string{"a6@6", "a4@4", "a3@3", "a2@2", "a1@1"}) || len(removals) != 2 {
		t.Errorf("Go was given %v, and told of %v", values, removals)
	}
	for flags, want := range map[string]string{"--backward --count 2 --stream a": "a6\na4\n", "--last 2 --prefix a": "a4\na6\n"} {
		if got := c.command("", strings.Fields("read --linearizable "+flags)...).done(); got != want {
			t.Errorf("read %s gave %q", flags, got)
		}
	}
}

func TestTopicsAndTheirKeysByHTTPAndGo(t *testing.T) {
	c := startCluster(t)
	a, node, log := c.api(), c.roles()[1], c.client(client.Config{})
	a.call(node, "GET /v1/topics/where", "").is(404, "no_topic")
	a.call(node, "GET /v1/topics/where/keys/k", "").is(404, "no_topic")
	a.call(node, "PUT /v1/topics/where?set=cleanup.policy%3Dsweep", "").is(400, "bad_setting")
	a.call(node, "PUT /v1/topics/where?partitions=3&set=cleanup.policy%3Dcompact", "").is(200, "saved")
	a.call(node, "PUT /v1/topics/where", "").is(409, "topic_exists")
	a.call(node, "PUT /v1/topics/other", "").is(200)

	expect := func(key, want string) {
		t.Helper()
		entry, err := log.Latest(patient(t), "where", []byte(key))
		answer := a.call(node, "GET /v1/topics/where/keys/"+key, "")
		if want == "" {
			answer.is(404, "no_key")
		} else {
			answer.is(200, `"value":"`+want+`"`)
		}
		if string(entry.Value) != want || errors.Is(err, client.ErrNoKey) != (want == "") {
			t.Errorf("Go was given %q for %s, not %q: %v", entry.Value, key, want, err)
		}
	}
	expect("HF-17", "")
	for partition, value := range []string{"Leeds", "York"} { // As two producers do whose partitioners differ.
		a.call(node, fmt.Sprint("POST /v1/topics/where?key=HF-17&partition=", partition), value, "Content-Type", "application/octet-stream").is(200)
		expect("HF-17", value)
	}
	a.call(node, "POST /v1/erase/where?partition=1&from_offset=0&until_offset=1", "").is(200)
	expect("HF-17", "Leeds")
	a.call(node, "POST /v1/append", `{"entries":[{"topic":"where","partition":2,"key":"HF-17"}]}`).is(200)
	expect("HF-17", "")

	a.call(node, "GET /v1/topics/where", "").is(200, `{"stream":"where#2","first_offset":0,"next_offset":1}]`, `"settings":{"cleanup.policy":"compact"}`)
	if body := a.call(node, "GET /v1/topics?prefix=o", "").is(200, `"name":"other"`).body; strings.Contains(body, "where") {
		t.Errorf("a listing by prefix gave %s", body)
	}
}

func TestAReceiptGivesEachStreamsNextOffset(t *testing.T) {
	c := startCluster(t)
	a, node, log := c.api(), c.roles()[1], c.client(client.Config{})
	a.call(node, "POST /v1/append/b?lines=true&next_offsets=true", "1\n2\n").is(200, `"next_offsets":{"b":2}`)
	const transfer = `{"client":"c","sequence":1,"entries":[{"stream":"a"},{"stream":"b"},{"topic":"t","key":"k"},{"stream":"a"}]}`
	for range 2 { // A repeat is told where the first try left them.
		a.call(node, "POST /v1/append?next_offsets=true", transfer).is(200, `"next_offsets":{"a":2,"b":3,"t":1}`)
		a.call(node, "POST /v1/append/b", "later").is(200)
	}
	batch := client.Batch{Records: []client.Record{{Stream: "a"}, {Stream: "b"}, {Stream: "b"}}}
	receipt, err := log.AppendBatch(patient(t), batch)
	must(t, err)
	if next, err := log.NextOffsets(patient(t), batch, receipt); err != nil || !maps.Equal(next, map[string]uint64{"a": 3, "b": 7}) {
		t.Errorf("got %v, %v", next, err)
	}
}
