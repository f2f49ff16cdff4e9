package replica_test

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Retention is of the whole log, so only a least age protects her.
func TestOneUsersEntriesDoNotPushOutAnothers(t *testing.T) {
	t.Parallel()
	c := newCrampedWith(t, func(config *replica.Config) { config.HasArchive, config.DeleteOld = false, true })
	if code := c.appendAs("alice", 1); code != wire.OK {
		t.Fatalf("her only append gave %v", code)
	}
	check(t, c.Wait(time.Minute))
	if batches, err := c.Read(c.Members[0], "alice"); err != nil || len(batches) != 1 {
		t.Fatalf("before anybody else wrote, she read %d batches: %v", len(batches), err)
	}

	for range 16 { // Four times what is retained. To refuse these would be a cure.
		c.appendAs("mallory", crampedSegment/2)
	}
	check(t, c.Wait(time.Minute))
	switch batches, err := c.Read(c.Members[0], "alice"); {
	case err != nil && strings.HasPrefix(err.Error(), wire.Gone.String()):
		t.Errorf("her only entry was deleted to make room for another user's")
	case err != nil || len(batches) != 1:
		t.Errorf("she read %d batches: %v", len(batches), err)
	}
}
