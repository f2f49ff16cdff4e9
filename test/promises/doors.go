package main

// Single calls at the native and HTTP doors, recorded.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"tideline/client"
)

func (c *cluster) connect(clientID string, timeout Time) *client.Client {
	return c.connectAs(c.user, c.secret, clientID, timeout)
}

func (c *cluster) connectAs(user, secret, clientID string, timeout Time) *client.Client {
	if c.upgraded != nil {
		<-c.upgraded
	}
	log, err := client.New(client.Config{
		Addrs: c.addresses((*node).native), TLS: c.tls, User: user, Password: secret, ClientID: clientID, Timeout: timeout, TrustRelays: true,
	})
	must(err)
	return log
}

func (a *Append) batch() client.Batch {
	batch := client.Batch{Sequence: a.Seq}
	for part, stream := range a.Streams {
		key, value, header := a.entry(part)
		record := client.Record{Stream: stream, Key: key, Value: value, Time: time.UnixMilli(a.Stamp)}
		if isFirstOfMany(stream) {
			record.Stream, record.Topic, record.Partition = "", stream, new(0)
		}
		if header != nil {
			record.Headers = []client.Header{{Name: "part", Value: header}}
		}
		batch.Records = append(batch.Records, record)
	}
	for _, condition := range a.If {
		batch.If = append(batch.If, client.Condition{Stream: condition.Stream, NextOffset: uint64(condition.Next)})
	}
	return batch
}

// reasonOf gives the names that the HTTP door uses.
func reasonOf(err error) string {
	for name, kind := range map[string]error{
		"condition_failed": client.ErrConditionFailed, "sequence_gap": client.ErrSequenceGap,
		"client_retired": client.ErrClientRetired, "too_large": client.ErrTooLarge, "beyond_the_end": client.ErrBeyondEnd,
		"gone": client.ErrGone, "disk_full": client.ErrDiskFull, "denied": client.ErrDenied,
		"unauthenticated": client.ErrUnauthenticated,
	} {
		if errors.Is(err, kind) {
			return name
		}
	}
	return "other"
}

func (c *cluster) finish(call *Call, receipt client.Receipt, err error) *Call {
	switch refused, unknown := errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrUnknown); {
	case err == nil:
		call.Outcome = Saved
		call.Index, call.Offset = int64(receipt.Index), int64(receipt.Offset)
	case refused == unknown:
		call.Outcome, call.Detail = Muddled, err.Error()
	case refused:
		call.Outcome, call.Reason, call.Detail = Refused, reasonOf(err), err.Error()
		if e := new(client.Error); errors.As(err, &e) {
			call.Failed = Condition{e.Stream, int64(e.NextOffset)}
		}
	case errors.Is(err, client.ErrUnchecked):
		call.Reason, call.Detail = "unchecked", err.Error()
	}
	return c.ended(call)
}

func (c *cluster) appendNative(log *client.Client, a *Append, timeout Time) *Call {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call := c.call(a, "native", 0, timeout)
	receipt, err := log.AppendBatch(ctx, a.batch())
	return c.finish(call, receipt, err)
}

func (c *cluster) submit(log *client.Client, a *Append, timeout Time) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	call := c.call(a, "native", 0, timeout)
	log.Submit(ctx, a.batch(), func(receipt client.Receipt, err error) { c.finish(call, receipt, err); cancel() })
}

// awaitCallbacks returns any error of Flush but an append's own, which its callback has judged.
func awaitCallbacks(log *client.Client) error {
	if err := log.Flush(context.Background()); !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
		return err
	}
	return nil
}

type web struct {
	c            *cluster
	http         *http.Client
	user, secret string
}

func (c *cluster) web() *web {
	return &web{c: c, http: &http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: 500 * time.Millisecond}).DialContext, TLSClientConfig: c.tls,
	}}, user: c.user, secret: c.secret}
}

func (w *web) send(ctx context.Context, n *node, method, path string, body []byte, header ...string) (*http.Response, error) {
	scheme := "http"
	if w.c.tls != nil {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+"://"+n.http()+path, bytes.NewReader(body))
	must(err)
	if request.Header.Set("Content-Type", "application/json"); w.user != "" {
		request.SetBasicAuth(w.user, w.secret)
	}
	if len(header) == 2 && header[1] != "" {
		request.Header.Set(header[0], header[1])
	}
	return w.http.Do(request)
}

// json gives the status 0 if the connection broke. The error is about a body that arrived whole and is not JSON.
func (w *web) json(n *node, limit Time, method, path string, body []byte, into any, header ...string) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	response, err := w.send(ctx, n, method, path, body, header...)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, json.Unmarshal(text, into)
}

type webHeader struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

type webEntry struct {
	Index   int64       `json:"index,omitempty"`
	Offset  int64       `json:"offset,omitempty"`
	Stream  string      `json:"stream"`
	Time    int64       `json:"time"`
	Key     *string     `json:"key,omitempty"`
	Value   string      `json:"value"`
	Headers []webHeader `json:"headers,omitempty"`
}

type webAnswer struct {
	Outcome, Reason, Detail, Stream, Client string
	Index, Offset                           *int64
	NextOffset                              int64 `json:"next_offset"`
	LastSequence                            int64 `json:"last_sequence"`
	Entries                                 []webEntry
	Next, End                               int64
	NextOffsets                             map[string]int64 `json:"next_offsets"`
}

func (a *webAnswer) values() (values []string) {
	for _, e := range a.Entries {
		values = append(values, e.Value)
	}
	return values
}

func (w *web) append(n *node, a *Append, timeout Time) *Call {
	request := map[string]any{}
	var entries []webEntry
	var conditions []map[string]any
	for part, stream := range a.Streams {
		key, value, header := a.entry(part)
		entry := webEntry{Stream: stream, Time: a.Stamp, Value: string(value)}
		if text := string(key); key != nil {
			entry.Key = &text
		}
		if header != nil {
			entry.Headers = []webHeader{{"part", string(header)}}
		}
		entries = append(entries, entry)
	}
	for _, condition := range a.If {
		conditions = append(conditions, map[string]any{"stream": condition.Stream, "next_offset": condition.Next})
		request["if"] = conditions
	}
	if request["entries"] = entries; a.Seq != 0 {
		request["client"], request["sequence"] = a.Client, a.Seq
	}
	body, _ := json.Marshal(request)
	var answer webAnswer
	call := w.c.call(a, "http", n.id, 0)
	code, _ := w.json(n, timeout+200*time.Millisecond, "POST", fmt.Sprintf("/v1/append?timeout=%dms", timeout.Milliseconds()), body, &answer)
	switch call.Status = code; {
	case answer.Outcome == "" && code != 200:
	case answer.Outcome == "saved" && code == 200:
		if call.Outcome = Saved; answer.Index != nil && answer.Offset != nil {
			call.Index, call.Offset = *answer.Index, *answer.Offset
		}
	case answer.Outcome == "refused" && code != 200 && code != 504:
		call.Outcome, call.Reason, call.Detail = Refused, answer.Reason, answer.Detail
		call.Failed = Condition{answer.Stream, answer.NextOffset}
	case answer.Outcome != "unknown" || code != 504:
		call.Outcome, call.Detail = Muddled, fmt.Sprintf("status %d with outcome %q", code, answer.Outcome)
	case answer.Reason == "unchecked":
		call.Reason, call.Detail = answer.Reason, answer.Detail
	}
	return w.c.ended(call)
}

func (c *cluster) seeWeb(e webEntry) Seen {
	var key, header []byte
	if e.Key != nil {
		key = []byte(*e.Key)
	}
	for _, h := range e.Headers {
		header = append(header, h.Value...)
	}
	return c.see(e.Index, e.Offset, e.Stream, e.Time, key, []byte(e.Value), header)
}

func (c *cluster) seeNative(e client.Entry) Seen {
	var header []byte
	for _, h := range e.Headers {
		header = append(header, h.Value...)
	}
	return c.see(int64(e.Index), int64(e.Offset), e.Stream, e.Time.UnixMilli(), e.Key, e.Value, header)
}

// isFirstOfMany picks out the one stream that must be named as a partition, since its name is that of a larger topic.
func isFirstOfMany(streams ...string) bool { return slices.Equal(streams, kafkaStreams[:1]) }

func selection(streams []string) url.Values {
	if isFirstOfMany(streams...) {
		return url.Values{"topic": streams, "partition": {"0"}}
	}
	return url.Values{"stream": streams}
}

func (r *Read) query() url.Values {
	query := selection(r.Streams)
	if r.Place != 0 {
		query.Set("from", fmt.Sprint(r.Place))
	} else {
		query.Set(map[string]string{"index": "from", "offset": "from_offset", "time": "from_time"}[r.Start], fmt.Sprint(r.From))
	}
	if r.Linearizable {
		query.Set("linearizable", "true")
	}
	if r.Until != 0 {
		query.Set("until", fmt.Sprint(r.Until))
	}
	if r.Limit != 0 {
		query.Set("limit", fmt.Sprint(r.Limit))
	}
	return query
}

func (w *web) read(n *node, r *Read) {
	r.Door, r.Node, r.Begin, r.Next, r.LogEnd = "http", n.id, w.c.now(), -1, -1
	var answer webAnswer
	code, garbled := w.json(n, 3*time.Second, "GET", "/v1/read?timeout=1s&"+r.query().Encode(), nil, &answer)
	if code == 200 && w.c.probe("P13", garbled == nil, "node %v ended a read in good order, but its body is not whole: %v", n, garbled) {
		r.Whole, r.Next, r.LogEnd = true, answer.Next, answer.End
		for _, e := range answer.Entries {
			r.Entries = append(r.Entries, w.c.seeWeb(e))
		}
	}
	r.Reason, r.End = answer.Reason, w.c.now()
	record(w.c.History, &w.c.Reads, r)
}

// readNative reads until the end or the context's end, and reports each index that it has come to.
func (c *cluster) readNative(ctx context.Context, log *client.Client, r *Read, progress func(int64)) *Read {
	r.Door, r.Begin, r.Next, r.LogEnd = "native", c.now(), -1, -1
	query := client.Query{Streams: r.Streams, Follow: r.Follow, Until: uint64(r.Until), Linearizable: r.Linearizable, Node: r.Node}
	if isFirstOfMany(r.Streams...) {
		query.Streams, query.Topics, query.Partitions = nil, r.Streams, []int{0}
	}
	query.From = map[string]client.Start{
		"index": client.AtIndex(uint64(r.From)), "offset": client.AtOffset(uint64(r.From)), "time": client.AtTime(time.UnixMilli(r.From)),
	}[r.Start]
	if r.Place != 0 {
		query.From = client.AtIndex(uint64(r.Place))
	}
	r.Whole = true
	for entry, err := range log.Read(ctx, query) {
		if r.Whole = err == nil; err != nil {
			if r.Reason = reasonOf(err); r.Follow && ctx.Err() == nil {
				r.Reason = "ended: " + err.Error()
			}
			break
		}
		if r.Entries = append(r.Entries, c.seeNative(entry)); progress != nil {
			progress(int64(entry.Index) + 1)
		}
		if len(r.Entries) == r.Limit {
			break
		}
	}
	r.End = c.now()
	return record(c.History, &c.Reads, r)
}

func (c *cluster) endNative(log *client.Client, streams ...string) *Ask {
	ask := &Ask{Kind: "end", Door: "native", Begin: c.now()}
	end, err := log.End(context.Background(), streams...)
	if err != nil {
		return nil
	}
	for i, offset := range end.Offsets {
		ask.Ends = append(ask.Ends, Condition{streams[i], int64(offset)})
	}
	ask.Value, ask.End = int64(end.Index), c.now()
	return record(c.History, &c.Asks, ask)
}

func (w *web) end(n *node, streams ...string) *Ask {
	ask := &Ask{Kind: "end", Door: "http", Node: n.id, Begin: w.c.now()}
	var answer webAnswer
	if code, _ := w.json(n, 1200*time.Millisecond, "GET", "/v1/end?timeout=1s&"+selection(streams).Encode(), nil, &answer); code != 200 {
		return nil
	}
	for _, stream := range streams {
		ask.Ends = append(ask.Ends, Condition{stream, answer.NextOffsets[stream]})
	}
	ask.Value, ask.End, ask.Ends = answer.End, w.c.now(), slices.Clip(ask.Ends)
	return record(w.c.History, &w.c.Asks, ask)
}

func (c *cluster) lastNative(log *client.Client, id string) *Ask {
	ask := &Ask{Kind: "last-sequence", Door: "native", Name: id, Begin: c.now()}
	last, err := log.LastSequence(context.Background(), id)
	if err != nil {
		return nil
	}
	ask.Value, ask.End = int64(last), c.now()
	return record(c.History, &c.Asks, ask)
}

func (w *web) last(n *node, id string) *Ask {
	ask := &Ask{Kind: "last-sequence", Door: "http", Name: id, Node: n.id, Begin: w.c.now()}
	var answer webAnswer
	if code, _ := w.json(n, 1200*time.Millisecond, "GET", "/v1/clients/"+id+"?timeout=1s", nil, &answer); code != 200 {
		return nil
	}
	ask.Value, ask.End = answer.LastSequence, w.c.now()
	return record(w.c.History, &w.c.Asks, ask)
}

// issue asks for a client ID, and gives "" if there is none in time.
func (w *web) issue(n *node) string {
	var answer webAnswer
	if code, _ := w.json(n, time.Second, "POST", "/v1/clients?timeout=800ms", nil, &answer); code != 200 {
		return ""
	}
	return answer.Client
}
