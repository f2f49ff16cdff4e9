package wire

import (
	"slices"
	"strings"
)

// The headers of W3C Trace Context, as OpenTelemetry names them in a Kafka record.
const (
	TraceParentHeader = "traceparent"
	TraceStateHeader  = "tracestate"
)

// maxTraceStateBytes is what the standard asks every system to pass on.
const maxTraceStateBytes = 512

// isTraceParent checks the four fields that every version has. A later version may add more.
func isTraceParent(text string) bool {
	if len(text) > maxTraceStateBytes {
		return false
	}
	for _, digits := range [...]int{2, 32, 16, 2} {
		field, rest, _ := strings.Cut(text, "-")
		if len(field) != digits || strings.Trim(field, "0123456789abcdef") != "" {
			return false
		}
		text = rest
	}
	return true
}

// isTraceHeader reports whether a header describes one try of an append, and so is no part of its contents.
func isTraceHeader(name []byte) bool {
	return string(name) == TraceParentHeader || string(name) == TraceStateHeader
}

// Trace is the headers that tie an entry to the span that appended it.
type Trace []Header

// NewTrace is empty if the parent is malformed, which the standard says to pass over.
func NewTrace(parent, state string) Trace {
	if !isTraceParent(parent) {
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
