package web

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/gate"
	"tideline/internal/server/monitor"
)

func withTrio(t *testing.T, test func(*trio), changes ...func(*replica.Config)) {
	synctest.Test(t, func(t *testing.T) { test(newTrio(t, changes...)) })
}

// expect makes a request such as "GET /v1/end", and requires a status and a phrase. Each header is "Name: value".
func (c *trio) expect(status int, phrase, line, body string, headers ...string) string {
	c.Helper()
	method, target, _ := strings.Cut(line, " ")
	ctx, cancel := context.WithTimeout(c.Context(), time.Second) // It ends a subscription.
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	response := c.ask(request)
	if response.Code != status || !strings.Contains(response.Body.String(), phrase) {
		c.Errorf("%s with %q and %.60q got %d %.400s, want %d and %q", line, headers, body, response.Code, response.Body, status, phrase)
	}
	return response.Body.String()
}

func (c *trio) entries(query string) []entry {
	c.Helper()
	var listed struct{ Entries []entry }
	c.must(json.Unmarshal([]byte(c.expect(200, "", "GET /v1/read?linearizable&"+query, "")), &listed))
	return listed.Entries
}

func (c *trio) holds(query string, want ...string) {
	c.Helper()
	var got []string
	for _, entry := range c.entries(query) {
		got = append(got, string(orZero(entry.Value))+string(entry.ValueBase64))
	}
	if !slices.Equal(got, want) {
		c.Errorf("%s holds %q, want %q", query, got, want)
	}
}

func encodeAs(coding, text string) string {
	var coded bytes.Buffer
	var writer io.WriteCloser
	switch coding {
	case "snappy":
		return string(snappy.Encode(nil, []byte(text)))
	case "deflate":
		writer = zlib.NewWriter(&coded)
	case "lz4":
		writer = lz4.NewWriter(&coded)
	case "zstd":
		writer, _ = zstd.NewWriter(&coded)
	default:
		writer = gzip.NewWriter(&coded)
	}
	io.WriteString(writer, text)
	writer.Close()
	return coded.String()
}

func TestACodedBodyIsDecodedWholeOrRefused(t *testing.T) {
	withTrio(t, func(c *trio) {
		for name := range codings {
			coded, header := encodeAs(name, "one\ntwo\n"), "Content-Encoding: "+strings.ToUpper(name)
			c.expect(200, "saved", "POST /v1/append/"+name+"?lines", coded, header)
			c.expect(200, "saved", "POST /v1/append/"+name, coded, header)
			c.holds("stream="+name, "one", "two", "one\ntwo\n")
			for cut := range len(coded) {
				c.expect(400, "Content-Encoding", "POST /v1/append/bad", coded[:cut], header)
			}
			c.expect(400, "Content-Encoding", "POST /v1/append/bad", coded+"three\n", header)
			c.expect(413, "too_large", "POST /v1/append/bad", encodeAs(name, strings.Repeat("x", maxBodyBytes+1)), header)
		}
		c.expect(200, "saved", "POST /v1/append/s", encodeAs("zstd", encodeAs("gzip", "a")+encodeAs("gzip", "b")),
			"Content-Encoding: gzip, identity", "Content-Encoding: zstd")
		c.holds("stream=s", "ab")
		c.expect(415, "gzip", "POST /v1/append/bad", "x", "Content-Encoding: br")
		c.expect(415, "up to 2", "POST /v1/append/bad", "x", "Content-Encoding: gzip, gzip, gzip")
		c.holds("stream=bad")
	})
}

func TestTextAsPeopleSendItGivesTheSameEntries(t *testing.T) {
	withTrio(t, func(c *trio) {
		const ndjson = "Content-Type: application/x-ndjson"
		for i, sent := range []struct{ path, body, header string }{
			{"/S?lines", "\ufeff[\"é\"]\r\n{\"a\":1.0,\"A\":2}", "Content-Type: text/plain; charset=UTF-8"},
			{"/S?lines", "[\"\xe9\"]\n{\"a\":1.0,\"A\":2}\n", "Content-Type: text/plain; charset=windows-1252"},
			{"/S", "[\"é\"]\r\n \r\n{\"a\":1.0,\"A\":2}\n\n", ndjson},
			{"", "\ufeff{\"stream\":\"S\",\"value\":[\"é\"]}\r\n\n{\"value\":{\"a\":1.0,\"A\":2},\"stream\":\"S\"}", ndjson},
			{"", "\ufeff{\"entries\":[{\"stream\":\"S\",\"value\":[ \"é\" ]},{\"stream\":\"S\",\"value\":{\r\n\"a\": 1.0, \"A\":2}}]}", "A: b"},
		} {
			stream := strings.NewReplacer("S", fmt.Sprint(i))
			c.expect(200, "saved", "POST /v1/append"+stream.Replace(sent.path), stream.Replace(sent.body), sent.header)
			c.holds(stream.Replace("stream=S"), `["é"]`, `{"a":1.0,"A":2}`)
		}
		const exact = "\xef\xbb\xbf\xe9\r\n\n"
		c.expect(200, "saved", "POST /v1/append/raw", exact, "Content-Type: text/plain; charset=latin1")
		c.expect(200, "saved", "POST /v1/append/raw?lines=false", exact, ndjson)
		c.holds("stream=raw", exact, exact)
	})
}

func TestWhatCannotBeHonouredIsRefusedWithItsCause(t *testing.T) {
	const post, postJSON = "POST /v1/append/s", "POST /v1/append"
	withTrio(t, func(c *trio) {
		for _, bad := range []struct {
			status                     int
			phrase, line, body, header string
		}{
			{412, "if_next_offset", post, "x", `If-Match: "0"`},
			{412, "if_next_offset", post, "x", "If-None-Match: *"},
			{412, "If-Unmodified-Since", "DELETE /v1/clients/c", "", "If-Unmodified-Since: Fri, 01 Jan 2027 00:00:00 GMT"},
			{400, "whole", post, "x", "Content-Range: bytes 0-0/2"},
			{400, "limit", "GET /v1/read", "", "Range: bytes=5-"},
			{415, "value_base64", post, "eA==", "Content-Transfer-Encoding: base64"},
			{415, "multipart", post, "x", "Content-Type: multipart/form-data; boundary=b"},
			{415, "klingon", post + "?lines", "x", "Content-Type: text/plain; charset=klingon"},
			{400, "charset", post + "?lines", "é", "Content-Type: text/plain; charset=us-ascii"},
			{400, "line 2", post, "{}\n{\n}", "Content-Type: application/jsonl"},
			{400, "line 2", postJSON, "{\"stream\":\"s\"}\n{\"steam\":\"s\"}", "Content-Type: application/jsonl"},
			{406, "application/json", post, "x", "Accept: application/xml"},
			{406, "application/json", post, "x", "Accept: application/json;q=0, */*"},
			{406, "identity", post, "x", "Accept-Encoding: gzip, *;q=0"},
			{400, "does not match", post, "y", "Content-MD5: ndTkYSaMgDT1yFZOFVxnpg=="},
			{400, "cannot be checked", post, "x", "Content-Digest: crc32c=:AAAA:"},
			{400, "no header", post, "x", "Tideline-Sequence: 1"},
			{400, "empty", post, "x", `Idempotency-Key: ""`},
			{400, "not both", post + "?client=c&sequence=1", "x", "Idempotency-Key: k"},
			{400, "only an append", "POST /v1/clients", "", "Idempotency-Key: k"},
			{400, "only /v1/follow", "GET /v1/read", "", "Last-Event-ID: 7:0"},
			{400, "no body", "GET /v1/read", `{"stream":"s"}`, ""},
			{400, "not patterns", "GET /v1/read?stream=s.*", "", ""},
			{400, "no parameter", "GET /v1/status?node=2", "", ""},
			{400, "remember", post + "?remember=9", "x", ""},
			{400, "remember", post + "?client=c&sequence=1&remember=1025", "x", ""},
			{400, "client", post + "?client=", "x", ""},
			{400, `\"time\" has a JSON string`, postJSON, `{"entries":[{"stream":"s","time":"noon"}]}`, ""},
			{400, "twice", postJSON, `{"entries":[{"value":{"a":{}},"stream":"s","stream":"t"}]}`, ""},
			{404, `"outcome":"refused"`, post + "/b", "x", ""},
			{404, "%2F", "POST /v1/append//s", "x", ""},
			{405, `"outcome":"refused"`, "PUT /v1/append/s", "x", ""},
		} {
			c.expect(bad.status, bad.phrase, bad.line, bad.body, bad.header)
		}
		c.holds("")
	})
}

func TestDigestsAndAcceptAreHonoured(t *testing.T) {
	withTrio(t, func(c *trio) {
		const sum = "LXEWQrcmsEQBYnyp+6wy9chTD7GQPMTbAiWHF5IaSIE="
		c.expect(200, "saved", "POST /v1/append/s", "x", "Content-Digest: other=:AA:, sha-256=:"+sum+":", "Digest: SHA-256="+sum)
		c.expect(200, "saved", "POST /v1/append/s", "x", "Content-MD5: ndTkYSaMgDT1yFZOFVxnpg==", "Accept: text/html, *; q=.2, */*; q=.2")
		c.expect(200, "x\nx\n", "GET /v1/read?linearizable", "", "Accept: text/plain")
		c.expect(200, "\"x\"}\n{\"index\":1", "GET /v1/read", "", "Accept: application/x-ndjson")
		c.expect(200, `"entries"`, "GET /v1/read", "", "Accept: text/plain, application/json, */*", `If-None-Match: "a"`)
	})
}

func TestAnIdempotencyKeySavesOnceUntilItExpires(t *testing.T) {
	const post = "POST /v1/append/s"
	withTrio(t, func(c *trio) {
		c.expect(412, "condition_failed", post+"?if_next_offset=9", "x", "Idempotency-Key: a")
		c.expect(200, `"index":0,"offset":0}`, post, "x", "Idempotency-Key: a")
		c.expect(200, `"index":0,"offset":0,"repeat":true`, post, "x", `Idempotency-Key: "a"`)
		c.expect(422, "idempotency_key_reused", post, "y", "Idempotency-Key: a")
		c.expect(200, `"index":1,`, post, "x", "Idempotency-Key: b")
		c.expect(403, "over_quota", post, "x", "Idempotency-Key: c")
		for began := c.now; c.now-began < 3*time.Second; { // Only frames age the log.
			c.expect(200, "saved", "POST /v1/append/filler", "")
			c.idle(50 * time.Millisecond)
		}
		c.expect(200, `"clients":0`, "GET /v1/status", "")
		c.expect(200, "saved", post, "y", "Idempotency-Key: a")
		c.expect(200, "repeat", post, "y", "Idempotency-Key: a")
		c.holds("stream=s", "x", "x", "y")
	}, func(config *replica.Config) {
		config.Timing.ClientIdle, config.Quotas.Default.ClientIDs = 2*time.Second, 2
	})
}

func (c *trio) idle(length time.Duration) {
	for until := c.now + length; c.now < until; {
		c.round()
	}
}

func TestASubscriptionByTimeNeverResumesTooEarly(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(200, "saved", "POST /v1/append", `{"entries":[{"stream":"s","value":"early","time":1000},
			{"stream":"s","value":"first","time":2000},{"stream":"s","value":"late","time":1500}]}`)
		const follow = "GET /v1/follow?from_time=2000&linearizable"
		ids := regexp.MustCompile("id: (.*)").FindAllStringSubmatch(c.expect(200, "late", follow, ""), -1)
		for i, want := range []string{"[first late]", "[late]", "[]"} {
			events := c.expect(200, "", follow, "", "Last-Event-ID: "+ids[i][1])
			if got := fmt.Sprint(regexp.MustCompile("early|first|late").FindAllString(events, -1)); got != want {
				c.Errorf("after %s came %s, want %s", ids[i][1], got, want)
			}
		}
	})
}

// dialDoor connects to a real server, whose replica has an empty log and is slow to save.
func dialDoor(t *testing.T) (*net.TCPConn, *bufio.Reader) {
	hub := startAnswering(t.Context(), func(message wire.Message) wire.Message {
		if read, ok := message.(*wire.ReadRequest); ok {
			return &wire.Entries{ID: read.ID, Until: read.Until}
		}
		time.Sleep(20 * time.Millisecond)
		return standIn(message)
	})
	log := slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), gate.Guard(listener, gate.Options{Connections: 8, Log: log}), Options{Hub: hub, Monitor: monitor.New(), Log: log})
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	connection.SetDeadline(time.Now().Add(8 * time.Second))
	return connection, bufio.NewReader(connection)
}

func TestAClientThatShutsItsSendingSideIsStillServed(t *testing.T) {
	connection, answers := dialDoor(t)
	io.WriteString(connection, "POST /v1/append/s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx")
	connection.CloseWrite()
	if response, err := http.ReadResponse(answers, nil); err != nil || response.StatusCode != 200 {
		t.Errorf("got %v, %v", response, err)
	}
}

func TestHeadOfASubscriptionEndsAndATrailerIsChecked(t *testing.T) {
	connection, answers := dialDoor(t)
	io.WriteString(connection, "HEAD /v1/follow HTTP/1.1\r\nHost: localhost\r\n\r\n"+
		"POST /v1/append/s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nContent-MD5: AA==\r\n\r\n")
	if response, err := http.ReadResponse(answers, &http.Request{Method: "HEAD"}); err != nil || response.StatusCode != 200 {
		t.Fatalf("HEAD got %v, %v", response, err)
	}
	if response, err := http.ReadResponse(answers, nil); err != nil || response.StatusCode != 400 {
		t.Errorf("the append got %v, %v", response, err)
	}
}

func TestHeadersThatAskForNothingAreNotRefused(t *testing.T) {
	withTrio(t, func(c *trio) {
		for _, header := range []string{
			"Content-Transfer-Encoding: binary", "Content-Transfer-Encoding: 8BIT", "Content-Type: application/json; utf-8",
		} {
			c.expect(200, "saved", "POST /v1/append/s", "é", header)
		}
		c.expect(200, "saved", "POST /v1/append/s?lines", "\xe9", "Content-Type: text/plain; charset=windows-1252")
		c.expect(400, "cannot be read", "POST /v1/append/s?lines", "\xe9", "Content-Type: text/plain; charset=latin1; x")
		c.holds("stream=s", "é", "é", "é", "é")
	})
}

func TestTheMarkOfUTF32IsNotTakenForThatOfUTF16(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(200, "saved", "POST /v1/append/s?lines", "\xff\xfe\x00\x00a\x00\x00\x00\n\x00\x00\x00")
		c.expect(200, "saved", "POST /v1/append/s?lines", "\x00\x00\xfe\xff\x00\x00\x00b")
		c.holds("stream=s", "a", "b")
	})
}
