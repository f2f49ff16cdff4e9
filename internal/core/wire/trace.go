package wire

import (
	"regexp"
	"slices"
)

// The headers of W3C Trace Context, as OpenTelemetry names them in a Kafka record.
const (
	TraceParentHeader = "traceparent"
	TraceStateHeader  = "tracestate"
)

// maxTraceStateBytes is what the standard asks every system to pass on.
const maxTraceStateBytes = 512

var traceParentForm = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-[!-~]{0,200})?$`)

// isTraceHeader reports whether a header describes one try of an append, and so is no part of its contents.
func isTraceHeader(name []byte) bool {
	return string(name) == TraceParentHeader || string(name) == TraceStateHeader
}

// Trace is the headers that tie an entry to the span that appended it.
type Trace []Header

// NewTrace is empty if the parent is malformed, which the standard says to pass over.
func NewTrace(parent, state string) Trace {
	if parent == "" || !traceParentForm.MatchString(parent) {
		return nil
	}
	trace := Trace{{TraceParentHeader, []byte(parent)}}
	if state != "" && len(state) <= maxTraceStateBytes {
		trace = append(trace, Header{TraceStateHeader, []byte(state)})
	}
	return trace
}

// AddTo gives a record the trace, unless it has one of its own. The record must own its slice of headers.
func (t Trace) AddTo(record *Record) {
	if len(t) > 0 && !slices.ContainsFunc(record.Headers, func(h Header) bool { return h.Name == TraceParentHeader }) {
		record.Headers = append(record.Headers, t...)
	}
}
