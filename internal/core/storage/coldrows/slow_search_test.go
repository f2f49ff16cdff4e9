package coldrows_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// New streams fill three generations during one search.
func TestAnAppendIsSavedThoughGenerationsOutrunItsSearch(t *testing.T) {
	const searchTime = 200 * time.Millisecond
	s := newSite(t, 1, asUsual)
	m := s.Members[0]
	m.Delay = func(kind store.JobKind) time.Duration {
		if kind == store.JobFind {
			return searchTime
		}
		return 0
	}
	m.Submit(appendIf(0, 1))
	s.must(s.Wait(5 * time.Millisecond))
	began, slow := s.Now(), m.Delay
	m.Delay = nil
	m.Connect()
	for i, first := 0, m.RowsView().Generation; m.RowsView().Generation < first+3; i++ {
		s.expect(wire.OK, lockstep.Append("", 0, fmt.Sprintf("new/%0200d", i), nil))
	}
	if s.Now()-began > searchTime*3/4 {
		t.Fatalf("three generations took %v", s.Now()-began)
	}
	m.Delay = slow
	s.must(s.Wait(began + searchTime*5/4 - s.Now()))
	asked := s.Now()
	if s.expect(wire.OK, appendIf(0, 2)); s.Now()-asked > searchTime/4 {
		t.Errorf("the row was searched for again: the next append took %v", s.Now()-asked)
	}
}
