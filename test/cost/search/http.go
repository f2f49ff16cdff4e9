package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"time"

	"tideline/internal/server/api/web"
	"tideline/internal/server/monitor"
)

type httpDoor struct{}

func (httpDoor) kinds() []string {
	return []string{
		"POST /v1/append", "POST /v1/append/", "GET /v1/read", "GET /v1/end", "GET /v1/hash", "GET /v1/clients/",
		"GET /v1/status", "GET /metrics", "GET /live/data/catalog",
	}
}

// appendBody leaves out what is empty, so that its JSON is as short as it can be.
type appendBody struct {
	Entries []struct {
		Stream  string `json:"stream,omitempty"`
		Headers []struct {
			Name string `json:"name,omitempty"`
		} `json:"headers,omitempty"`
	} `json:"entries"`
}

func (b *builder) httpRequest() *http.Request {
	method, path, _ := strings.Cut(b.Kind, " ")
	query, body := url.Values{}, []byte(nil)
	switch path {
	case "/v1/append":
		var content appendBody
		b.fill(&content)
		body, _ = json.Marshal(content)
	case "/v1/append/":
		path += b.name("")
		query.Set("lines", "")
		query.Set("key", strings.Repeat("k", min(b.Lists[1], 1<<16)))
		body = bytes.Repeat([]byte("\n"), b.Lists[0])
		b.elements += len(body)
		b.expanded = min(len(body)*len(query.Get("key")), 8<<20) // The key goes into every entry.
	case "/v1/read", "/v1/end":
		var content struct{ Streams []string }
		b.fill(&content)
		query["stream"] = content.Streams
	case "/v1/hash":
		query.Set("until", "5")
	case "/v1/clients/":
		path += b.name("")
	}
	request := httptest.NewRequest(method, "http://localhost"+path+"?"+query.Encode(), bytes.NewReader(body))
	for i := range min(b.Lists[2], 4096) {
		request.Header.Add(fmt.Sprint("X", i), "")
	}
	return request
}

// countingWriter drops a response.
type countingWriter struct {
	header http.Header
	bytes  int
}

func (w *countingWriter) Header() http.Header { return w.header }
func (w *countingWriter) WriteHeader(int)     {}
func (w *countingWriter) Flush()              {}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.bytes += len(data)
	return len(data), nil
}

func (httpDoor) prepare(r *rig, c shape) func() traffic {
	b := &builder{shape: c}
	var requests []*http.Request
	sent := b.requests(func(int) { requests = append(requests, b.httpRequest()) })
	handler := web.NewHandler(web.Options{Cluster: 7, Node: 1, Hub: r.hub, Monitor: monitor.New()})
	return func() traffic {
		for _, request := range requests {
			response := &countingWriter{header: http.Header{}}
			r.serve(handler, response, request)
			sent.bytes += len(request.RequestURI) + 8*len(request.Header) + int(request.ContentLength) + response.bytes
		}
		return sent
	}
}

// serve runs the replica whenever the handler has sent it something. It takes no turn while it waits, so the work that
// is counted does not depend on how long that is.
func (r *rig) serve(handler http.Handler, response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	served := make(chan struct{})
	go func() {
		defer close(served)
		handler.ServeHTTP(response, request.WithContext(ctx))
	}()
	for finished := false; !finished; {
		select {
		case <-r.bell:
		case <-served:
			finished = true
		}
		r.settle(func() bool { return false })
	}
}
