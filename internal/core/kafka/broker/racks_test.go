package broker

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestAConsumerIsSentToItsRackUntilThatFails(t *testing.T) {
	type ids = []wire.NodeID
	catalog := &wire.Catalog{Leader: 1, Alive: ids{1, 2, 3, 1001, 1002}, Zones: wire.Zones{
		{Zone: "a", Nodes: ids{1}}, {Zone: "b", Nodes: ids{2, 4, 1001}}, {Zone: "c", Nodes: ids{3}}, {Zone: "standby", Nodes: ids{1002}},
	}}
	for _, id := range append(catalog.Alive, 4) {
		catalog.Members = append(catalog.Members, wire.Member{ID: id, Kafka: "host:9092"})
	}
	for _, c := range []struct {
		rack        string
		self        wire.NodeID
		usual, want ids
	}{
		{"b", 1, ids{2, 3, 1001}, ids{2, 1001}},
		{"b", 3, nil, ids{2, 1001}},
		{"b", 2, nil, nil},
		{"a", 1, ids{2, 3}, nil},
		{"standby", 2, nil, ids{1002}},
		{"unknown", 1, ids{2, 3}, ids{2, 3}},
		{"", 1, ids{2, 3}, ids{2, 3}},
	} {
		if got := new(rackSteering).sourcesFor(c.rack, 0, c.self, catalog, c.usual); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	var s rackSteering
	for minute, want := range []ids{{3}, {3}, nil, {3}} {
		if got := s.sourcesFor("c", time.Duration(minute)*time.Minute, 2, catalog, nil); !slices.Equal(got, want) {
			t.Errorf("in minute %d a consumer that kept coming back was sent to %v", minute, got)
		}
	}
	if serving := servingNodes(catalog); slices.Contains(serving, 1002) {
		t.Errorf("clients are spread over %v, which has the standby", serving)
	}
}

func TestAConsumerThatCannotUseItsRackIsNotSentRoundTheOthers(t *testing.T) {
	catalog := &wire.Catalog{Leader: 1, Alive: []wire.NodeID{1, 2, 3}, Zones: wire.Zones{{Zone: "b", Nodes: []wire.NodeID{2}}}}
	for _, id := range catalog.Alive {
		catalog.Members = append(catalog.Members, wire.Member{ID: id, Kafka: "host:9092"})
	}
	var s rackSteering
	for try, want := range [][]wire.NodeID{{2}, {2}, nil} {
		if got := s.sourcesFor("b", 0, 1, catalog, []wire.NodeID{2, 3}); !slices.Equal(got, want) {
			t.Errorf("try %d: got %v", try, got)
		}
	}
}
