package access

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestAnExactRightCoversOnlyPartitionsAndShards(t *testing.T) {
	orders := Prefixes{"=orders", "=booking/7"}
	rights := Rights{Read: orders, Append: orders, Admin: orders, Groups: orders}
	type covered struct{ stream, cursor, group bool }
	for name, want := range map[string]covered{
		"orders":         {true, true, true},
		"booking/7":      {true, true, true},
		"orders#1":       {stream: true, cursor: true},
		"orders#1023":    {stream: true},
		"orders#0":       {cursor: true},
		"booking/7#1":    {cursor: true}, // No topic can have that name.
		"orders#payroll": {}, "orders#": {}, "orders#01": {}, "orders#+1": {}, "orders#-1": {}, "orders#1x": {}, "orders#1#2": {},
		"orders#20270109": {}, "orders-eu": {},
	} {
		for isAllowed, requests := range map[*bool][]wire.Message{
			&want.stream: {
				&wire.ReadRequest{Streams: []string{name}}, &wire.EndRequest{Streams: []string{name}},
				&wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: name}}}},
				&wire.TopicRequest{Action: wire.DeleteTopic, Name: name},
			},
			&want.cursor: {&wire.CatalogRequest{Cursors: []string{name}}},
			&want.group:  {&wire.CatalogRequest{Group: name}},
		} {
			for _, request := range requests {
				if refusal := rights.Judge("clerk", request); (refusal == nil) != *isAllowed {
					t.Errorf("%T of %q: the refusal is %+v", request, name, refusal)
				}
			}
		}
	}
	if rights.Judge("clerk", &wire.ReadRequest{Filter: wire.Filter{Prefix: "orders#"}}) == nil {
		t.Error("it allows a read of every stream that begins with the name and the mark")
	}
}

func TestAListingGoesOnFromNoHiddenName(t *testing.T) {
	rights := Rights{Read: Prefixes{"=orders", "orders#q", "=parcels"}}
	for next, want := range map[string]string{
		"": "", "orders#7": "orders#7", "orders#quota": "orders#quota",
		"orders#": "orders#1", "orders#1payroll": "orders#2", "orders#payroll": "orders#q", "orders#salaries": "parcels", "parcels#x": "",
	} {
		catalog := wire.Catalog{Listing: true, NextName: next}
		if rights.Censor(&catalog); catalog.NextName != want {
			t.Errorf("a page that ends before %q goes on from %q, and not %q", next, catalog.NextName, want)
		}
	}
}
