package web

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

const (
	// clusterHeader names the history in every response. In a request it is the only history to accept.
	clusterHeader = "Tideline-Cluster"

	defaultTimeout = 10 * time.Second
	longestTimeout = 5 * time.Minute
)

// visit is one request in progress.
type visit struct {
	*door
	user     *security.User // Set by admit.
	probe    bool           // It is a health check, which no user is charged for.
	request  *http.Request
	response http.ResponseWriter
	control  *http.ResponseController
	ctx      context.Context // See outlastHangUp.

	answerType   string      // What Accept chose.
	answering    atomic.Bool // The status has been written.
	appending    appendTerms
	skipsRemoved bool // It has asked to in so many words.

	unread  url.Values // The parameters that no handler has asked for.
	mistake error      // The first thing that was wrong with those that one did.

	stated     wire.LogIdentity // What the answer says that it is from.
	statedText string

	expected wire.LogIdentity // The history that the client has seen, or 0.
	timeout  time.Duration
	deadline time.Time     // See shareTimeout.
	share    *share        // Set once the user is known.
	held     int           // Of the door's memory.
	pause    time.Duration // Before its refusal is sent.

	session  *session.Session // The latest that is open, or nil.
	expanded int              // What that is charged for the batch in hand.
	pushing  atomic.Bool
	// unsentType is that of a response whose status waits for its first push, so that it can still be a refusal.
	unsentType string
}

func newVisit(d *door, response http.ResponseWriter, request *http.Request) *visit {
	v := &visit{door: d, request: request, response: response, control: http.NewResponseController(response)}
	v.ctx = request.Context()
	v.stateIdentity()
	response.Header().Set("Cache-Control", "no-store")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	if request.ContentLength != 0 {
		v.control.SetReadDeadline(time.Now().Add(transferTimeout))
	}
	v.unread, v.mistake = url.ParseQuery(request.URL.RawQuery)
	if seen := request.Header.Get(clusterHeader); seen != "" {
		v.note(v.expected.UnmarshalText([]byte(seen)))
	}
	v.timeout = defaultTimeout
	if timeout := optional(v, "timeout", time.ParseDuration); timeout != nil {
		if v.timeout = *timeout; v.timeout <= 0 || v.timeout > longestTimeout {
			v.note(fmt.Errorf("timeout must be more than 0 and at most %v", longestTimeout))
		}
	}
	return v
}

// shareTimeout makes all further calls of the log end within one timeout. Otherwise each has its own, as a long read or an erasure needs.
func (v *visit) shareTimeout() { v.deadline = time.Now().Add(v.timeout) }

// timeLeft is never zero, which to a caller means no limit.
func (v *visit) timeLeft() time.Duration {
	if v.deadline.IsZero() {
		return v.timeout
	}
	return max(time.Until(v.deadline), 1)
}

func (v *visit) note(mistake error) { v.mistake = cmp.Or(v.mistake, mistake) }

// all takes every value of a parameter.
func (v *visit) all(name string) []string {
	defer delete(v.unread, name)
	return v.unread[name]
}

// optional takes a parameter that may be given once. It is nil if there is none.
func optional[T any](v *visit, name string, parse func(string) (T, error)) *T {
	values := v.all(name)
	if len(values) == 0 {
		return nil
	}
	value, err := parse(values[0])
	if err != nil || len(values) > 1 {
		v.note(fmt.Errorf("the parameter %s cannot be %q", name, values))
	}
	return &value
}

func asText(text string) (string, error)   { return text, nil }
func asNumber(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

// asFlag lets a bare name mean true.
func asFlag(text string) (bool, error) { return strconv.ParseBool(cmp.Or(text, "true")) }

func orZero[T any](value *T) (zero T) {
	if value == nil {
		return zero
	}
	return *value
}

// understood refuses a request with any parameter that was not taken. To ignore a misspelt condition would save an
// append that should have been fenced off.
func (v *visit) understood() error {
	if len(v.unread) > 0 {
		v.note(fmt.Errorf("this request takes no parameter %q", slices.Sorted(maps.Keys(v.unread))[0]))
	}
	if v.mistake != nil {
		return refuse(wire.Invalid, "%v: see /v1/openapi.yaml", v.mistake)
	}
	return nil
}

// appendJSON adds a value and a newline, leaving text as it is for people to read.
func appendJSON(buffer *bytes.Buffer, value any) {
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err) // Only a type that JSON has no form for can fail.
	}
}

func (v *visit) reply(value any) error { return v.replyWith(http.StatusOK, value) }

func (v *visit) replyWith(status int, value any) error {
	var body bytes.Buffer
	appendJSON(&body, value)
	return v.send(status, "application/json", body.Bytes())
}

// send returns nil, for the handler to return: if the client has gone, there is nobody to tell.
func (v *visit) send(status int, contentType string, body []byte) error {
	v.begin(status, contentType)
	v.response.Write(body)
	return nil
}

func (v *visit) begin(status int, contentType string) {
	v.control.SetWriteDeadline(time.Now().Add(transferTimeout))
	v.response.Header().Set("Content-Type", contentType)
	if v.user != nil && v.user.AccountHasChanged() {
		v.closeAfterwards() // See accountWatch.
	}
	v.answering.Store(true)
	v.response.WriteHeader(status)
	v.Monitor.CountRequest(v.request.Pattern, status)
}
