package wire_test

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestTwoDisksHoldJustWhatEitherDoes(t *testing.T) {
	const positions = 6
	heldOf := func(bits int) (held wire.Held) {
		for at := range wire.Position(positions) {
			if bits>>at&1 == 1 {
				held = held.With(wire.Held{Span: wire.Span{From: at, To: at + 1}})
			}
		}
		return held
	}
	for a := range 1 << positions {
		for b := range 1 << positions {
			both := heldOf(a).With(heldOf(b))
			for at := range wire.Position(positions) {
				if got := both.HasAnyOf(wire.Span{From: at, To: at + 2}); got != ((a|b)>>at&3 != 0) {
					t.Fatalf("%b with %b is %+v, which at %d gives %v", a, b, both, at, got)
				}
			}
		}
	}
}
