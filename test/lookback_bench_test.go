package test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// BenchmarkLookingBack has a topic of 500,000 keys and 500 MB, and a stream that fell quiet before it.
func BenchmarkLookingBack(b *testing.B) {
	const keys, perBatch = 500_000, 500
	c := localtest.Start(b, local.Options{Replicas: 3})
	log := localtest.Get(client.New(client.Config{Addrs: c.Addrs(), Timeout: localtest.Patience}))(b)
	defer log.Close()
	localtest.Must(b, log.CreateTopic(b.Context(), "where", 12, nil))
	records, value := make([]client.Record, perBatch), bytes.Repeat([]byte("x"), 1000)
	for first := -keys / 5; first < keys; first += perBatch {
		for i := range records {
			if records[i] = (client.Record{Stream: "quiet", Value: value}); first >= 0 {
				records[i] = client.Record{Topic: "where", Key: fmt.Append(nil, first+i), Value: value}
			}
		}
		localtest.Get(log.Append(b.Context(), records...))(b)
	}
	get := func(b *testing.B, path string) {
		response := localtest.Get(http.Get(urlOf(c.Node(1), path)))(b)
		defer response.Body.Close()
		if localtest.Get(io.Copy(io.Discard, response.Body))(b); response.StatusCode != http.StatusOK {
			b.Fatal(path, response.Status)
		}
	}
	drain := func(b *testing.B, entries func(func(client.Entry, error) bool)) {
		for _, err := range entries {
			localtest.Must(b, err)
		}
	}
	run := func(name string, once func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				once(b)
			}
		})
	}
	for selection, query := range map[string]client.Query{"topic=where": {Topics: []string{"where"}}, "stream=quiet": {Streams: []string{"quiet"}}} {
		run("forward/go/"+selection, func(b *testing.B) { drain(b, log.Read(b.Context(), query)) })
		run("forward/http/"+selection, func(b *testing.B) { get(b, "/v1/read?"+selection) })
		run("backward/go/"+selection, func(b *testing.B) { drain(b, log.ReadBackward(b.Context(), query)) })
		run("backward/http/"+selection, func(b *testing.B) { get(b, "/v1/read?backward&"+selection) })
		query.From = client.AtLast(10)
		run("last/go/"+selection, func(b *testing.B) { drain(b, log.Read(b.Context(), query)) })
		run("last/http/"+selection, func(b *testing.B) { get(b, "/v1/read?last=10&"+selection) })
	}
	for door, lookUp := range map[string]func(*testing.B, int){
		"go":   func(b *testing.B, key int) { localtest.Get(log.Latest(b.Context(), "where", fmt.Append(nil, key)))(b) },
		"http": func(b *testing.B, key int) { get(b, fmt.Sprint("/v1/topics/where/keys/", key)) },
	} {
		b.Run("latest/"+door, func(b *testing.B) {
			began := time.Now()
			lookUp(b, 0)
			first := time.Since(began)
			for b.Loop() {
				lookUp(b, rand.IntN(keys))
			}
			b.ReportMetric(float64(first.Milliseconds()), "first-ms")
		})
	}
}
