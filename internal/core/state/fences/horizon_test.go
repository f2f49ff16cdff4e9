package fences

import (
	"testing"

	"tideline/internal/core/wire"
)

// A leader that began from a snapshot knows no call before it. A held-up commit once brought back a deleted group's offset so.
func TestACallFromBeforeTheHorizonIsRefusedIfItsClientRepeats(t *testing.T) {
	at := func(end wire.Position) wire.LogID { return wire.LogID{Term: 1, End: end} }
	afterSnapshot := Precedents{Horizon: at(20)}
	for _, example := range []struct {
		origin    wire.CallOrigin
		isRefused bool
	}{
		{wire.CallOrigin{Proven: at(10), Arrived: at(30), Repeats: true}, true},
		{wire.CallOrigin{Proven: at(20), Arrived: at(30), Repeats: true}, false},
		{wire.CallOrigin{Proven: at(10), Arrived: at(30)}, false},
		{wire.CallOrigin{Proven: at(10), Arrived: at(15)}, true},
	} {
		if got := afterSnapshot.hasAny(rivals{slight: []uint64{7}}, &example.origin); got != example.isRefused {
			t.Errorf("%+v is refused: %t", example.origin, got)
		}
	}
}
