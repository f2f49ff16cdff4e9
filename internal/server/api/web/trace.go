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
	isTooLarge, hasLarge := measure(traced)
	if !isTooLarge && !hasLarge {
		return traced, nil
	}
	bare, err := request.encode(nil)
	if err != nil || isTooLarge {
		return bare, err
	}
	if _, hadLarge := measure(bare); !hadLarge { // Only some topics take large entries.
		return bare, nil
	}
	return traced, nil
}

// measure reports whether an append is over the limits on all appends, and whether it has an entry of over MaxEntryBytes.
func measure(message *wire.AppendRequest) (isTooLarge, hasLarge bool) {
	contents := wire.AppendRequest{Append: wire.Append{Batches: message.Batches, Rider: message.Rider}}
	refusal := contents.Check()
	return refusal != nil && refusal.Code == wire.TooLarge, contents.HasLarge
}
