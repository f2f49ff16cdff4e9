package coldrows_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAnIdempotencyKeyLastsItsTimeThoughTheShelfIsFull(t *testing.T) {
	bug, s := knownbug.Expect(t, "K11"), newShelvingSite(t, func(c *replica.Config) { c.Limits.ShelfBytes = 2000 })
	const keys = 60
	isRepeat := func(key int) bool {
		defer s.age(50 * time.Millisecond)
		return s.expect(wire.OK, lockstep.Append(wire.IdempotencyID(fmt.Sprint(key), ""), 1, "busy", nil)).Repeat
	}
	began, doubled := s.Now(), 0
	for key := range keys {
		isRepeat(key)
	}
	for key := range keys {
		if !isRepeat(key) {
			doubled++
		}
	}
	if took := s.Now() - began; took >= idleTime/2 {
		t.Fatalf("after %v, keys may rightly have expired", took)
	}
	if doubled > 0 {
		bug.Errorf("%d of %d retries were saved again", doubled, keys)
	}
}
