package web

import (
	"net/http/httptest"
	"strings"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/monitor"
)

func TestTextIsRefusedWhereAPartWouldLookLikeTheWhole(t *testing.T) {
	hub := startAnswering(t.Context(), func(message wire.Message) wire.Message {
		if read, ok := message.(*wire.ReadRequest); ok {
			return &wire.Entries{ID: read.ID}
		}
		return standIn(message)
	})
	d := newDoor(Options{Hub: hub, Monitor: monitor.New()})
	for _, example := range []struct {
		query       string
		minor, want int
	}{{"text", 0, 400}, {"text", 1, 200}, {"", 0, 200}} {
		response, request := httptest.NewRecorder(), httptest.NewRequest("GET", "http://localhost/v1/read?"+example.query, nil)
		request.ProtoMinor = example.minor
		if d.handler().ServeHTTP(response, request); response.Code != example.want {
			t.Errorf("%q over HTTP/1.%d got %d: %s", example.query, example.minor, response.Code, response.Body)
		}
	}
}

func TestABodyThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	d := newDoor(Options{Hub: startStandIn(t.Context()), Monitor: monitor.New()})
	const entries = `"entries": [{"stream": "a", "value": "stream"}, {"stream": "a", "headers": [{"name": "n", "value": "v"}], "value": "value"}]`
	for body, want := range map[string]int{
		`{` + entries + `}`: 200,
		`{` + entries + `, "entries": [{"stream": "b"}]}`:                                 400,
		`{` + entries + `, "ENTRIE\u017f": [{"stream": "b"}]}`:                            400,
		`{"if": [{"stream": "a", "next_offset": 7}], ` + entries + `, "\u0069f": []}`:     400,
		`{"if": [{"stream": "a", "next_offset": 7, "next_offset": 0}], ` + entries + `}`:  400,
		`{"entries": [{"stream": "a", "headers": [{"name": "n"}], "stream": "b"}]}`:       400,
		`{"entries": [{"stream": "a", "headers": [{"name": "n", "Name": "different"}]}]}`: 400,
	} {
		response := httptest.NewRecorder()
		d.handler().ServeHTTP(response, httptest.NewRequest("POST", "http://localhost/v1/append", strings.NewReader(body)))
		if response.Code != want {
			t.Errorf("%s got %d: %s", body, response.Code, response.Body)
		}
	}
}
