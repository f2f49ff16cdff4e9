package main

// Processing exactly once: workers copy the streams of a prefix, while they and the nodes fail.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"tideline/client"
)

const inputPrefix, copyShards = "in.", 4

// copiers are a group, and a job without shards whose workers all race. Each writes to the stream that has its name.
var copiers = []client.Job{
	{Name: "group", Query: client.Query{Prefix: inputPrefix}, Shards: copyShards, Lease: time.Second, MaxEntries: 20},
	{Name: "race", Query: client.Query{Prefix: inputPrefix}, MaxEntries: 20},
}

func copyOf(stream string, index int64) string { return fmt.Sprint(stream, " ", index) }

func cursors(c *cluster) {
	var writers, workers sync.WaitGroup
	writing, stopWriting := context.WithCancel(c.clients.writing)
	working, stopWorking := context.WithCancel(c.clients.writing)
	defer workers.Wait()
	defer stopWorking()
	defer stopWriting()
	c.clients.spawn(writing, &writers, "input", 3, func(a *actor) {
		log := a.connect("", time.Second)
		defer log.Close()
		for a.pace(5) { // Streams keep being added.
			stream := fmt.Sprint(inputPrefix, a.dice.IntN(2+int(a.now().Seconds())))
			log.Append(context.Background(), client.Record{Stream: stream, Value: []byte("x")})
		}
	})
	for _, job := range copiers {
		c.clients.spawn(working, &workers, job.Name+"-go", 2, func(a *actor) { a.process(job) })
		c.clients.spawn(working, &workers, job.Name+"-http", 1, func(a *actor) { a.processOverHTTP(job) })
	}
	topicFaults(c)
	stopWriting()
	writers.Wait()

	log := c.connect("", 10*time.Second)
	defer log.Close()
	// Both are listed by the input's stream, since only each stream's order is promised.
	list := func(query client.Query, copied func(client.Entry) string) (byStream map[string][]string, total int) {
		byStream, query.Linearizable = map[string][]string{}, true
		for entry, err := range log.Read(context.Background(), query) {
			must(err)
			var stream string
			fmt.Sscan(copied(entry), &stream)
			byStream[stream], total = append(byStream[stream], copied(entry)), total+1
		}
		return byStream, total
	}
	c.sleep(2, 2) // For appends whose outcome was unknown.
	var names []string
	for stream, err := range log.Streams(context.Background()) {
		if must(err); strings.HasPrefix(stream.Name, inputPrefix) {
			names = append(names, stream.Name)
		}
	}
	inputs, wanted := list(client.Query{Streams: names}, func(e client.Entry) string { return copyOf(e.Stream, int64(e.Index)) })
	for _, job := range copiers {
		var outputs map[string][]string
		total := 0
		for began := c.now(); total < wanted && c.now() < began+30*time.Second; time.Sleep(500 * time.Millisecond) {
			outputs, total = list(client.Query{Streams: []string{job.Name}}, func(e client.Entry) string { return string(e.Value) })
		}
		c.note("%s copied %d of %d entries", job.Name, total, wanted)
		c.probe("P158", total == wanted, "%s has %d outputs for %d inputs", job.Name, total, wanted)
		for stream, want := range inputs {
			c.probe("P158", slices.Equal(outputs[stream], want), "%s copied %v, and the stream has %v", job.Name, outputs[stream], want)
		}
	}
}

// process is a Go worker that keeps dying, and at times sleeps through its lease with its output in hand.
func (a *actor) process(job client.Job) {
	for a.pace(50) {
		log := a.connect("", time.Second)
		life, die := context.WithTimeout(a.ctx, Time(1000+a.dice.IntN(6000))*time.Millisecond)
		err := log.Process(life, job, func(_ context.Context, entries []client.Entry) (copies []client.Record, _ error) {
			for _, e := range entries {
				copies = append(copies, client.Record{Stream: job.Name, Value: []byte(copyOf(e.Stream, int64(e.Index)))})
			}
			if a.random.IntN(200) == 0 {
				time.Sleep(1500 * time.Millisecond)
			}
			return copies, nil
		})
		a.probe("P158", life.Err() != nil, "%s stopped by itself: %v", a.name, err)
		die()
		log.Close()
	}
}

// processOverHTTP follows docs/cursors.md, at any node, and sends some appends twice.
func (a *actor) processOverHTTP(job client.Job) {
	for web := a.web(); a.pace(10); {
		held := struct{ Cursors []struct{ Name string } }{[]struct{ Name string }{{job.Name}}}
		if job.Shards != 0 {
			held.Cursors = nil
			web.json(pick(a, a.everyone()), time.Second, "PUT", fmt.Sprintf("/v1/groups/%s/workers/%s?shards=%d&lease=1s", job.Name, a.name, job.Shards), nil, &held)
		}
		for _, cursor := range held.Cursors {
			var read struct {
				Entries []webEntry
				Move    json.RawMessage
			}
			query := url.Values{"cursor": {cursor.Name}, "prefix": {inputPrefix}, "limit": {"20"}}
			if code, _ := web.json(pick(a, a.everyone()), time.Second, "GET", "/v1/read?"+query.Encode(), nil, &read); code != 200 || len(read.Entries) == 0 {
				continue
			}
			var copies []map[string]string
			for _, e := range read.Entries {
				copies = append(copies, map[string]string{"stream": job.Name, "value": copyOf(e.Stream, e.Index)})
			}
			body, _ := json.Marshal(map[string]any{"entries": copies, "moves": []any{read.Move}})
			for range 1 + a.dice.IntN(2) {
				if code, _ := web.json(pick(a, a.everyone()), time.Second, "POST", "/v1/append", body, new(any)); code == 200 {
					a.note("%s moved %s", a.name, read.Move)
				}
			}
		}
	}
}
