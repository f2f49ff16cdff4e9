package rescue

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// Three machines lose their disks and anchors, and are founded from a fresh copy of the seed while the other two are down.
func TestACopyOfAUsedSeedStartsNoSecondLog(t *testing.T) {
	bug := knownbug.Expect(t, "L11")
	s := newSite(t, nil, 0)
	s.die(1, 2, 3, 4)
	seed := s.seed(s.fromSurvivor(0))
	for i := range s.disks {
		must(t, s.plant(seed, i))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(2)

	s.die(2, 3, 4)
	for _, i := range []int{2, 3, 4} {
		must(t, s.plant(seed, i))
	}
	s.start(2, 3, 4)
	must(t, s.Wait(10*time.Second))
	if s.Members[0].Status().Standing != wire.Proven {
		return
	}
	batches, err := s.Read(s.Members[0])
	must(t, err)
	if got := len(valuesOf(batches)); got != 2 {
		bug.Errorf("a new client's linearizable read has %d of the 2 acknowledged entries", got)
	}
}
