package upkeep

import (
	"testing"

	"tideline/internal/core/wire"
)

// Each frame in doubt takes a round, so a long tail uses many though no peer is silent.
func TestAPeerThatIsBusyOnceIsAwaitedHoweverManyFramesWereInDoubt(t *testing.T) {
	const busy, hung = 2, 3
	var d doubt
	for i := range 2 * silentRounds {
		d.turnTo(wire.Tip{Digest: wire.Digest128{byte(1 + i)}})
		d.hear(busy, &wire.Fetched{Searched: true})
		d.rounds++
	}
	d.turnTo(wire.Tip{Digest: wire.Digest128{1}})
	d.hear(busy, &wire.Fetched{})
	d.rounds++
	if !d.awaits(busy) || d.awaits(hung) {
		t.Errorf("the busy peer is awaited: %t, and the one that has never looked: %t", d.awaits(busy), d.awaits(hung))
	}
}
