package coldrows_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAnIdempotencyKeyLastsItsTimeThoughTheShelfIsFull(t *testing.T) {
	if saved := saveAndRetryKeys(t, func(c *replica.Config) { c.Limits.ShelfBytes = 2000 }); saved < keys {
		t.Errorf("only %d keys were taken, though memory has room", saved)
	}
}

func TestNewIdempotencyKeysAreRefusedBeforeTheyTakeAllOfAUsersIDs(t *testing.T) {
	const quota = 40
	if saved := saveAndRetryKeys(t, func(c *replica.Config) { c.Quotas.Default.ClientIDs = quota }); saved < quota/2 || saved >= quota {
		t.Errorf("%d keys were taken", saved)
	}
}

const keys = 60

// saveAndRetryKeys returns how many were not refused.
func saveAndRetryKeys(t *testing.T, change func(*replica.Config)) int {
	s := newShelvingSite(t, change)
	try := func(key int) *wire.Result {
		defer s.age(50 * time.Millisecond)
		results, err := s.Write(lockstep.Append(wire.IdempotencyID(fmt.Sprint(key), ""), 1, "busy", nil))
		if err != nil || results[0].Code != wire.OK && results[0].Code != wire.OverQuota {
			t.Fatalf("key %d got %+v, %v", key, results, err)
		}
		return results[0]
	}
	began := s.Now()
	var saved []int
	for key := range keys {
		if try(key).Code == wire.OK {
			saved = append(saved, key)
		}
	}
	for _, key := range saved {
		if retry := try(key); !retry.Repeat {
			t.Errorf("the retry of key %d got %+v", key, retry)
		}
	}
	if took := s.Now() - began; took >= idleTime/2 {
		t.Fatalf("after %v, keys may rightly have expired", took)
	}
	if s.age(2 * idleTime); try(keys).Code != wire.OK {
		t.Error("a new key is refused though the others have had their time")
	}
	return len(saved)
}
