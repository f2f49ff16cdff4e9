package packs

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestACollectionIsStaleOnceAnotherHasEndedThoughThatOnesBaseHasExpired(t *testing.T) {
	late := &wire.Pack{Pass: 1, Began: wire.Segment(3).Start(), Erasures: 1}
	c := Cleaning{Whole: Base{Began: wire.Segment(20).Start()}, Erasures: Erasures{Collected: 2, Erased: 2}}
	if c.Expire(20); !c.IsStale(late, c.Whole, 20) {
		t.Error("its first pack would be taken")
	}
}
