package peer

import (
	"math"
	"testing"

	"tideline/internal/core/raft/health"
	"tideline/internal/net/socket"
)

func TestOnlyNeededRetransmissionsAreLosses(t *testing.T) {
	var meter lossMeter
	for i, step := range []struct {
		counts socket.Segments
		want   health.Packets
	}{
		{socket.Segments{Sent: 100, Retransmitted: 5}, health.Packets{Total: 100}},
		{socket.Segments{Sent: 150, Retransmitted: 5, Needless: 2}, health.Packets{Total: 50, Lost: 3}},
		{socket.Segments{Sent: 160, Retransmitted: 6, Needless: 3}, health.Packets{Total: 10}},
		{socket.Segments{}, health.Packets{}}, // The system did not answer.
		{socket.Segments{Sent: math.MaxUint32, Retransmitted: 7, Needless: 3}, health.Packets{Total: math.MaxUint32 - 160}},
		{socket.Segments{Sent: 9, Retransmitted: 7, Needless: 3}, health.Packets{Total: 10, Lost: 1}},
	} {
		if got := meter.advance(step.counts); got != step.want {
			t.Errorf("step %d: got %+v, want %+v", i, got, step.want)
		}
	}
}
