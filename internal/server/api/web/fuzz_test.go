package web

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/monitor"
	"tideline/internal/server/session"
)

// standIn answers at once, as a leader whose entries have all been deleted.
func standIn(message wire.Message) wire.Message {
	switch request := message.(type) {
	case *wire.Hello:
		return &wire.Welcome{Cluster: 7, Node: 1, Leader: 1}
	case *wire.Ping:
		return &wire.Pong{ID: request.ID, Term: 1, Leader: 1, Reading: true}
	case *wire.StatusRequest:
		return &wire.Status{ID: request.ID}
	case *wire.EndRequest:
		return &wire.End{ID: request.ID, Offsets: make([]wire.Offset, len(request.Streams)), Partitions: make([]uint32, len(request.Streams))}
	case *wire.CatalogRequest:
		return &wire.Catalog{ID: request.ID}
	case *wire.ReadRequest:
		return &wire.Result{ID: request.ID, Code: wire.Gone}
	case wire.Write:
		return &wire.Result{ID: request.Routing().ID, Client: "~1"}
	}
	return nil
}

func startStandIn(ctx context.Context) *session.Hub { return startAnswering(ctx, standIn) }

func startAnswering(ctx context.Context, answer func(wire.Message) wire.Message) *session.Hub {
	bell := queue.NewBell()
	inbox := session.NewInbox(bell)
	hub := session.NewHub(session.DefaultLimits(), inbox)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-bell:
			}
			for _, event := range inbox.Take(nil) {
				if request, ok := event.(replica.FromClient); ok {
					hub.Deliver([]replica.ToClient{{Connection: request.Connection, Message: answer(request.Message)}})
				} else if door, ok := event.(replica.FromDoor); ok {
					for i := range door.Bundle.Len() {
						result := *answer(door.Bundle.Write(i)).(*wire.Result)
						hub.Deliver([]replica.ToClient{{Answer: &replica.Answer{Bundle: door.Bundle, From: i, To: i + 1, Result: result}}})
					}
				}
			}
		}
	}()
	return hub
}

// The input is a request as it comes off the socket, except that its body runs to the end.
func FuzzRequest(f *testing.F) {
	for line, body := range map[string]string{
		"POST /v1/append": `{"client":"c","sequence":1,"if":[{"stream":"s","next_offset":0}],"entries":[{"stream":"s",` +
			`"key":"k","value":"\ud83c\udf0a","headers":[{"name":"h","value":"v"}]},{"stream":"t","value_base64":"AA=="}]}`,
		"POST /v1/append/s?lines&key=k&client=c&sequence=2&remember=9&if_next_offset=3&timeout=1s": "a\nb\n",
		"GET /v1/read?stream=s&stream=t&from=1&until=9&linearizable":                               "",
		"GET /v1/follow?stream=s": "", "GET /v1/end?stream=s": "", "GET /v1/hash?from=0&until=2": "",
		"POST /v1/clients": "", "GET /v1/clients/c": "", "DELETE /v1/clients/c": "", "GET /v1/status": "", "GET /readyz": "",
	} {
		for _, header := range []string{
			"Last-Event-ID: 3", "Accept: */*;q=0.5", "Content-Type: application/x-ndjson; charset=utf-16", "Content-Encoding: lz4, zstd",
		} {
			f.Add(fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: h\r\nTideline-Cluster: 7\r\n%s\r\n\r\n", line, header), []byte(body))
		}
	}
	handler := newDoor(Options{Cluster: 7, Node: 1, Hosts: []string{"h"}, Hub: startStandIn(f.Context()), Monitor: monitor.New()}).handler()
	f.Fuzz(func(t *testing.T, head, body []byte) {
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head)))
		if err != nil {
			return
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request.WithContext(t.Context()))
		if strings.HasSuffix(response.Header().Get("Content-Type"), "/json") && !json.Valid(response.Body.Bytes()) {
			t.Errorf("status %d came with %q", response.Code, response.Body)
		}
	})
}
