package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tideline/client"
)

// lateness is how long after its own timeout a replica may still answer. It is the replica's verdict that is on trial.
const lateness = 250 * time.Millisecond

// webClient speaks to the HTTP door as docs/http.md describes it. Each call is one request, to any replica.
type webClient struct {
	*actor
	clientID string
}

// answer has the fields of every kind of answer.
type answer struct {
	Outcome, Reason string
	Index           *uint64
	Offset          uint64
	Repeat          bool
	NextOffset      uint64 `json:"next_offset"`
	LastSequence    uint64 `json:"last_sequence"`
	Entries         []webEntry
	Next, End       uint64
}

type webEntry struct {
	Index     uint64      `json:"index,omitempty"`
	Offset    uint64      `json:"offset,omitempty"`
	Stream    string      `json:"stream"`
	KeyText   *string     `json:"key,omitempty"`
	KeyBase64 []byte      `json:"key_base64,omitempty"`
	Headers   []webHeader `json:"headers,omitempty"`
	webValue
}

type webHeader struct {
	Name string `json:"name"`
	webValue
}

type webValue struct {
	Text   *string `json:"value,omitempty"`
	Base64 []byte  `json:"value_base64,omitempty"`
}

func (v webValue) bytes() []byte {
	if v.Text != nil {
		return []byte(*v.Text)
	}
	return v.Base64
}

func (e webEntry) entry() client.Entry {
	record := client.Record{Stream: e.Stream, Key: webValue{e.KeyText, e.KeyBase64}.bytes(), Value: e.bytes()}
	for _, header := range e.Headers {
		record.Headers = append(record.Headers, client.Header{Name: header.Name, Value: header.bytes()})
	}
	return client.Entry{Index: e.Index, Offset: e.Offset, Record: record}
}

// failure puts an answer that is not a success in the terms of the Go client.
func (a answer) failure(status int) error {
	reasons := map[string]error{"condition_failed": client.ErrConditionFailed, "beyond_the_end": client.ErrBeyondEnd,
		"sequence_conflict": client.ErrSequenceConflict}
	switch {
	case a.Outcome == "unknown" && a.Reason == "unchecked" && status == http.StatusGatewayTimeout:
		return errors.Join(client.ErrUnknown, client.ErrUnchecked)
	case a.Outcome == "" || a.Outcome == "unknown" && status == http.StatusGatewayTimeout:
		return client.ErrUnknown
	case a.Outcome == "refused" && status != http.StatusGatewayTimeout:
		return errors.Join(&client.Error{Detail: a.Reason, NextOffset: a.NextOffset, End: a.End}, reasons[a.Reason])
	}
	return fmt.Errorf("the outcome %q came with the status %d", a.Outcome, status)
}

// request returns the body of a success.
func (r *recorder) request(ctx context.Context, method, target string, body []byte,
	lastEvent string) (io.ReadCloser, error) {
	scheme := "http://"
	if r.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if request.Header.Set("Content-Type", "application/json"); r.TLS != nil {
		request.SetBasicAuth(r.User, r.Password)
	}
	if lastEvent != "" {
		request.Header.Set("Last-Event-ID", lastEvent)
	}
	response, err := r.web.Do(request)
	if err != nil {
		return nil, client.ErrUnknown
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var got answer
	json.NewDecoder(response.Body).Decode(&got) // Without an outcome it is unknown.
	return nil, got.failure(response.StatusCode)
}

// ask hands the context's deadline to the replica.
func (r *recorder) ask(ctx context.Context, method, target string, query url.Values, body []byte) (got answer, _ error) {
	deadline, _ := ctx.Deadline()
	timeout := max(time.Until(deadline), time.Millisecond)
	query.Set("timeout", fmt.Sprint(timeout.Milliseconds(), "ms"))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout+lateness)
	defer cancel()
	reply, err := r.request(ctx, method, target+"?"+query.Encode(), body, "")
	if err != nil {
		return got, err
	}
	defer reply.Close()
	data, err := io.ReadAll(reply)
	if err != nil {
		return got, client.ErrUnknown
	}
	if err = json.Unmarshal(data, &got); err != nil {
		r.fail(fmt.Errorf("a part of %s's answer looked like the whole: %w", target, err))
	}
	return got, err
}

func (w webClient) AppendBatch(ctx context.Context, batch client.Batch) (client.Receipt, error) {
	return w.appendAt(ctx, w.anyReplica(), batch)
}

func (w webClient) appendAt(ctx context.Context, replica client.Member, batch client.Batch) (client.Receipt, error) {
	var entries []webEntry
	for _, record := range batch.Records {
		entry := webEntry{Stream: record.Stream, KeyBase64: record.Key, webValue: webValue{Base64: record.Value}}
		for _, header := range record.Headers {
			entry.Headers = append(entry.Headers, webHeader{header.Name, webValue{Base64: header.Value}})
		}
		entries = append(entries, entry)
	}
	fields := map[string]any{"entries": entries}
	if batch.Sequence != 0 {
		fields["client"], fields["sequence"] = w.clientID, batch.Sequence
	}
	if len(batch.If) > 0 {
		fields["if"] = []any{map[string]any{"stream": batch.If[0].Stream, "next_offset": batch.If[0].NextOffset}}
	}
	body, _ := json.Marshal(fields) // It holds nothing that cannot be encoded.
	got, err := w.ask(ctx, http.MethodPost, replica.HTTP+"/v1/append", url.Values{}, body)
	switch {
	case err != nil:
		return client.Receipt{}, err
	case got.Outcome != "saved":
		return client.Receipt{}, fmt.Errorf("the outcome %q came with the status 200", got.Outcome)
	case got.Index == nil:
		return client.Receipt{}, errors.New("an append was called saved without its index")
	}
	return client.Receipt{Index: *got.Index, Offset: got.Offset, Repeat: got.Repeat}, nil
}

func (w webClient) LastSequence(ctx context.Context, clientID string) (uint64, error) {
	got, err := w.ask(ctx, http.MethodGet, w.anyReplica().HTTP+"/v1/clients/"+clientID, url.Values{}, nil)
	return got.LastSequence, err
}

func (w webClient) Retire(ctx context.Context, clientID string) error {
	_, err := w.ask(ctx, http.MethodDelete, w.anyReplica().HTTP+"/v1/clients/"+clientID, url.Values{}, nil)
	return err
}

func (w webClient) End(ctx context.Context, _ ...string) (client.End, error) {
	got, err := w.ask(ctx, http.MethodGet, w.anyReplica().HTTP+"/v1/end", url.Values{}, nil)
	return client.End{Index: got.End}, err
}

func (webClient) Close() error { return nil }

func (w webClient) open(ctx context.Context, from uint64, query client.Query) (reader, error) {
	values := url.Values{"stream": query.Streams, "from": {fmt.Sprint(from)}}
	if query.Follow {
		return &eventReader{webClient: w, path: "/v1/follow?" + values.Encode(), position: from}, nil
	}
	values.Set("linearizable", strconv.FormatBool(query.Linearizable))
	if query.Until != 0 {
		values.Set("until", fmt.Sprint(query.Until))
	}
	replicas := *w.replicas.Load()
	at := slices.IndexFunc(replicas, func(replica client.Member) bool { return replica.ID == query.Node })
	if at < 0 {
		return nil, client.ErrUnavailable // It has just been removed.
	}
	got, err := w.ask(ctx, http.MethodGet, replicas[at].HTTP+"/v1/read", values, nil)
	return &listing{got.Entries, got.Next}, err
}
