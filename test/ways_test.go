package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// wayCaller makes one call at a time, about a stream of its own.
type wayCaller struct {
	ctx    context.Context
	native *client.Client
	web    *http.Client
	url    string
	stream string
	saved  uint64 // Entries in that stream.
}

var wayValue = bytes.Repeat([]byte("x"), 100)

func (c *wayCaller) append(streams int, conditions ...client.Condition) error {
	batch := client.Batch{Records: []client.Record{{Stream: c.stream, Value: wayValue}}, If: conditions}
	for i := 1; i < streams; i++ {
		batch.Records = append(batch.Records, client.Record{Stream: fmt.Sprint("shared-", i), Value: wayValue})
	}
	receipt, err := c.native.AppendBatch(c.ctx, batch)
	if c.saved++; err == nil && receipt.Offset != c.saved-1 {
		return fmt.Errorf("entry %d has offset %d", c.saved-1, receipt.Offset)
	}
	return err
}

// fetch wants some text in the answer.
func (c *wayCaller) fetch(method, path, body, key, want string) error {
	request, _ := http.NewRequestWithContext(c.ctx, method, c.url+path, strings.NewReader(body))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || !bytes.Contains(answer, []byte(want))) {
		return fmt.Errorf("the answer lacks %s: %.300s", want, answer)
	}
	return err
}

func (c *wayCaller) post(path, body, key string, entries uint64) error {
	c.saved += entries
	return c.fetch("POST", "/v1/append"+path, body, key, fmt.Sprintf(`"offset":%d}`, c.saved-entries))
}

// BenchmarkWays times each way in and out that no workload file covers, for one caller and for many. Every answer is checked.
func BenchmarkWays(b *testing.B) {
	cluster := localtest.Start(b, local.Options{})
	lines := strings.Repeat(string(wayValue)+"\n", 1000)
	var callers []*wayCaller
	for i := range 64 {
		native, err := client.New(client.Config{Addrs: cluster.Addrs()})
		if err != nil {
			b.Fatal(err)
		}
		defer native.Close()
		c := &wayCaller{
			ctx: b.Context(), native: native, web: &http.Client{Transport: new(http.Transport)},
			url: "http://" + cluster.Nodes()[i%len(cluster.Nodes())].Config.HTTP, stream: fmt.Sprint("own-", i),
		}
		if callers = append(callers, c); c.append(1) != nil {
			b.Fatal("the first append failed")
		}
	}
	for _, way := range []struct {
		name string
		call func(c *wayCaller) error
	}{
		{"plain", func(c *wayCaller) error { return c.append(1) }},
		{"conditional", func(c *wayCaller) error { return c.append(1, client.Condition{Stream: c.stream, NextOffset: c.saved}) }},
		{"4-streams", func(c *wayCaller) error { return c.append(4) }},
		{"100-streams", func(c *wayCaller) error { return c.append(100) }},
		{"5000-streams", func(c *wayCaller) error { return c.append(5000) }},
		{"end", func(c *wayCaller) error {
			end, err := c.native.End(c.ctx, c.stream)
			if err == nil && end.Offsets[0] != c.saved {
				return fmt.Errorf("%d entries end at %d", c.saved, end.Offsets[0])
			}
			return err
		}},
		{"linearizable-read", func(c *wayCaller) error {
			query := client.Query{Streams: []string{c.stream}, From: client.AtOffset(c.saved - 1), Linearizable: true}
			for _, err := range c.native.Read(c.ctx, query) {
				return err
			}
			return fmt.Errorf("entry %d was not read", c.saved-1)
		}},
		{"http-append", func(c *wayCaller) error { return c.post("/"+c.stream, string(wayValue), "", 1) }},
		{"http-keyed", func(c *wayCaller) error {
			return c.post("/"+c.stream, string(wayValue), fmt.Sprint(c.stream, "/", c.saved), 1)
		}},
		{"http-read", func(c *wayCaller) error {
			path := fmt.Sprintf("/v1/read?linearizable&stream=%s&from_offset=%d", c.stream, c.saved-1)
			return c.fetch("GET", path, "", "", fmt.Sprintf(`"offset":%d,`, c.saved-1))
		}},
		{"http-1000-lines", func(c *wayCaller) error { return c.post("/"+c.stream+"?lines", lines, "", 1000) }},
		{"http-1000-json", func(c *wayCaller) error {
			entries := strings.Repeat(fmt.Sprintf(`,{"stream":%q,"value":%q}`, c.stream, wayValue), 1000)
			return c.post("", `{"entries":[`+entries[1:]+`]}`, "", 1000)
		}},
		{"http-read-1000", func(c *wayCaller) error {
			path := fmt.Sprintf("/v1/read?linearizable&limit=1000&stream=%s&from_offset=%d", c.stream, max(c.saved, 1000)-1000)
			return c.fetch("GET", path, "", "", fmt.Sprintf(`"offset":%d,`, c.saved-1))
		}},
	} {
		for _, count := range []int{1, len(callers)} {
			b.Run(fmt.Sprint(way.name, "/", count), func(b *testing.B) { timeWay(b, callers[:count], way.call) })
		}
	}
}

func timeWay(b *testing.B, callers []*wayCaller, call func(*wayCaller) error) {
	var begun, waited atomic.Int64
	var running sync.WaitGroup
	for _, c := range callers {
		running.Go(func() {
			began := time.Now()
			for begun.Add(1) <= int64(b.N) {
				if err := call(c); err != nil {
					b.Error(err)
					return
				}
			}
			waited.Add(int64(time.Since(began)))
		})
	}
	running.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(float64(waited.Load())/float64(b.N)/1e6, "ms/call")
}
