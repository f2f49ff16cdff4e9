package state

import (
	"testing"

	"tideline/internal/core/wire"
)

// BenchmarkRoute is what addressing adds to the leader's turn for one batch.
func BenchmarkRoute(b *testing.B) {
	l := newLeader(b, New(wire.Membership{}), roomyLimits())
	l.expect(wire.OK, &wire.TopicRequest{Name: "topic", Partitions: 12})
	l.commit()
	for _, shape := range []struct {
		name   string
		target wire.Target
	}{
		{"keyless-stream", wire.Target{Addressing: wire.AsBareName}},
		{"keyed-stream", wire.Target{Addressing: wire.AsBareName, Keyed: true}},
		{"topic", wire.Target{Addressing: wire.AsTopic, Keyed: true, KeyHash: 11}},
	} {
		b.Run(shape.name, func(b *testing.B) {
			batches, targets := make([]wire.StreamBatch, 1), []wire.Target{shape.target}
			for b.Loop() {
				batches[0].Stream = shape.name
				l.planner.topics.Route(batches, targets)
			}
		})
	}
}
