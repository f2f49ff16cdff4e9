package client

import (
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

func TestPartitionsWithEntriesAndNoCommitAreListed(t *testing.T) {
	topics := map[string]*wire.TopicView{
		"deleted": {},
		"orders":  {Topic: wire.Topic{Partitions: 4}, Ends: []wire.Offset{10, 7, 0, 5}},
	}
	got := unbegun([]wire.CommittedOffset{{Topic: "deleted"}, {Topic: "orders", Offset: 4}, {Topic: "orders", Partition: 3}}, topics, 0)
	if want := []CommittedOffset{{Topic: "orders", Partition: 1, Lag: 7}}; !slices.Equal(got, want) {
		t.Errorf("got %v, and not %v", got, want)
	}
}
