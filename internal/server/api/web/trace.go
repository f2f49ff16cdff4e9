package web

import (
	"strings"

	"tideline/internal/core/wire"
)

// encodeTraced gives the entries the request's trace. A proxy may add one unasked, so it is left off an append that it would take over a limit.
func (v *visit) encodeTraced(request *appendRequest) (*wire.AppendRequest, error) {
	field := func(name string) string { return strings.Join(v.request.Header.Values(name), ",") }
	trace := wire.NewTrace(field(wire.TraceParentHeader), field(wire.TraceStateHeader))
	added := len(request.Entries) * ((&wire.Record{Headers: trace}).Size() + len(trace)*wire.HeaderCost)
	if added == 0 || added > wire.MaxEncodedAppendBytes {
		return request.encode(nil)
	}
	if err := v.hold(bodyCopies * added); err != nil {
		return nil, err
	}
	traced, err := request.encode(trace)
	if err != nil {
		return nil, err
	}
	contents := wire.AppendRequest{Append: wire.Append{Batches: traced.Batches, Rider: traced.Rider}}
	if refusal := contents.Check(); refusal != nil && refusal.Code == wire.TooLarge {
		return request.encode(nil)
	}
	return traced, nil
}
