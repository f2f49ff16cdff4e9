package replica_test

import (
	"slices"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestOneRoundTripSettlesAllTheRefusalsInAPipeline(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	c.do(t, &wire.TopicRequest{Name: "audit", Partitions: 2}, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "audit"})
	c.do(t, lockstep.Append("", 0, "closed", nil), &wire.TopicRequest{Action: wire.CloseStream, Name: "closed", Before: 1})
	var pipeline []wire.Write
	for i, stream := range []string{"orders", "audit", "orders", "closed", "audit", "orders"} {
		pipeline = append(pipeline, lockstep.Append("writer", wire.Sequence(i+1), stream, nil))
	}
	results, err := c.Write(pipeline...)
	check(t, err)
	var got []wire.Code
	for _, result := range results {
		got = append(got, result.Code)
	}
	if want := []wire.Code{wire.OK, wire.NoTopic, wire.SequenceGap, wire.StreamEnded, wire.NoTopic, wire.SequenceGap}; !slices.Equal(got, want) {
		t.Errorf("the pipeline got %v, and not %v", got, want)
	}
}
