package record

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"tideline/client"
)

// listing is an answer that arrived whole.
type listing struct {
	entries []webEntry
	next    uint64
}

func (l *listing) Next(context.Context) (client.Entry, error) {
	if len(l.entries) == 0 {
		return client.Entry{}, io.EOF
	}
	entry := l.entries[0].entry()
	l.entries = l.entries[1:]
	return entry, nil
}

func (l *listing) Position() uint64 { return l.next }
func (*listing) Close()             {}

// eventReader follows by server-sent events. It moves to any replica after each visit, with only Last-Event-ID to say
// where it was.
type eventReader struct {
	webClient
	path      string
	lastEvent string
	position  uint64
	lines     *bufio.Reader
	hangUp    context.CancelFunc
}

func (e *eventReader) Next(ctx context.Context) (client.Entry, error) {
	for ctx.Err() == nil {
		if e.lines == nil {
			if err := e.connect(ctx); err != nil {
				return client.Entry{}, err
			}
		}
		event, whole := e.nextEvent()
		if !whole || event["event"] == "problem" {
			e.Close()
			continue
		}
		if id, found := event["id"]; found {
			_, index, _ := strings.Cut(id, ":")
			position, err := strconv.ParseUint(index, 10, 64)
			e.fail(err)
			e.lastEvent, e.position = id, position
		}
		if data := event["data"]; data != "" {
			var entry webEntry
			if err := json.Unmarshal([]byte(data), &entry); err != nil {
				e.fail(fmt.Errorf("an event is not an entry: %w", err))
			}
			return entry.entry(), nil
		}
	}
	return client.Entry{}, ctx.Err()
}

// connect tries each replica about twice. After that the read is given up, since its place may have been deleted.
func (e *eventReader) connect(ctx context.Context) (err error) {
	for range 10 {
		limit, cancel := context.WithTimeout(ctx, visit)
		var body io.ReadCloser
		if body, err = e.request(limit, http.MethodGet, e.anyReplica().HTTP+e.path, nil, e.lastEvent); err == nil {
			e.lines, e.hangUp = bufio.NewReader(body), func() { cancel(); body.Close() }
			return nil
		}
		cancel()
		e.breathe(1)
	}
	return err
}

func (e *eventReader) nextEvent() (fields map[string]string, whole bool) {
	for fields = map[string]string{}; ; {
		line, err := e.lines.ReadString('\n')
		if err != nil || line == "\n" {
			return fields, err == nil
		}
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
}

func (e *eventReader) Position() uint64 { return e.position }

func (e *eventReader) Close() {
	if e.lines != nil {
		e.hangUp()
		e.lines = nil
	}
}
