package replica_test

import (
	"slices"
	"testing"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// withErasedEntry starts a log of one batch of six entries, and erases the third. No collection has run yet.
func withErasedEntry(t *testing.T) *trio {
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	c.mustWrite(func() wire.Write {
		request := lockstep.Append("", 0, "s", nil)
		request.Batches[0].Batch = wire.NewBatch(make([]wire.Record, 6)...)
		return request
	})
	c.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 2, Until: 3}}}
	})
	return c
}

// readStripe returns the indexes that the leader sends, how far it says that they are complete, and its refusal if any.
func (c *trio) readStripe(request wire.ReadRequest) (indexes []wire.Index, next wire.Index, refusal *wire.Result) {
	leader := c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Role == wire.Leader })]
	request.ID, request.Origin, request.Stripe, request.Credit = 1, wire.FromIndex, true, 1<<20
	leader.Tell(&request)
	check(c.T, c.Until(func() bool {
		for _, reply := range leader.Replies() {
			switch reply := reply.(type) {
			case *wire.Entries:
				next = reply.Next
				check(c.T, caller.Unpack(reply, func(entry caller.Entry) { indexes = append(indexes, entry.Index) }))
			case *wire.Result:
				refusal = reply
			}
		}
		return next >= request.Until || refusal != nil
	}))
	return indexes, next, refusal
}

func TestOnlyAFirstStripeIsSentTheRestOfTheBatchThatItBeginsIn(t *testing.T) {
	t.Parallel()
	for _, streams := range [][]string{{"s"}, nil} {
		for isFirst, want := range map[bool][]wire.Index{true: {3, 4, 5}, false: nil} {
			got, _, refusal := withErasedEntry(t).readStripe(wire.ReadRequest{Streams: streams, From: 2, Until: 6, FirstStripe: isFirst, SkipRemoved: true})
			if !slices.Equal(got, want) || refusal != nil {
				t.Errorf("a stripe of %v (first: %t) got %v, and the refusal %+v", streams, isFirst, got, refusal)
			}
		}
	}
}

// The client drops a stripe that has reached its end, and so would never see a refusal that followed.
func TestAStripeWhoseBatchHasAnErasedEntryIsRefusedBeforeItsEnd(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]wire.ReadRequest{
		"begins at it":   {From: 2, Until: 6, FirstStripe: true},
		"ends at it":     {Until: 2},
		"ends before it": {Until: 1},
	} {
		for _, request.Streams = range [][]string{{"s"}, nil} {
			if got, next, refusal := withErasedEntry(t).readStripe(request); next >= request.Until || refusal.Code != wire.Gone {
				t.Errorf("a stripe of %v that %s got %v, reached %d, and had the refusal %+v", request.Streams, name, got, next, refusal)
			}
		}
	}
}
