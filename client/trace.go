package client

import (
	"context"

	"tideline/internal/core/wire"
)

// Trace is a W3C trace context, under the keys "traceparent" and "tracestate". It converts to OpenTelemetry's carrier:
//
//	trace := client.Trace{}
//	propagator.Inject(ctx, propagation.MapCarrier(trace))
//	log.Append(client.WithTrace(ctx, trace), record)
//	...
//	ctx = propagator.Extract(ctx, propagation.MapCarrier(entry.Trace()))
type Trace map[string]string

type traceKey struct{}

// WithTrace has the appends that are made with the context give the trace, as headers, to each record that has none.
// A repeat under another trace is still the same append, and the entries keep the first.
func WithTrace(ctx context.Context, trace Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, wire.NewTrace(trace[wire.TraceParentHeader], trace[wire.TraceStateHeader]))
}

func traceOf(ctx context.Context) wire.Trace {
	trace, _ := ctx.Value(traceKey{}).(wire.Trace)
	return trace
}

// Trace is the trace under which the record was appended, by any protocol. It is empty if there was none.
func (r Record) Trace() Trace {
	trace := Trace{}
	for _, header := range r.Headers {
		if header.Name == wire.TraceParentHeader || header.Name == wire.TraceStateHeader {
			trace[header.Name] = string(header.Value)
		}
	}
	return trace
}
