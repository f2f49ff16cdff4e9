package replica_test

import (
	"fmt"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

// Each of them leaves a part of what it found, until that is nothing. Alice has appended nothing.
func TestSeveralUsersCannotFillTheDisks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "S6")
	c := newShared(t, 10)
	for users := 1; users <= 10; users++ {
		c.fillAs(fmt.Sprint("mallory", users))
		switch code := c.appendAs("alice", 0); {
		case code == wire.DiskFull && users > 1:
			bug.Errorf("after %d users had taken their shares, another's append was refused", users)
			return
		case code != wire.OK:
			t.Fatalf("after %d users, another's append gave %v", users, code)
		}
	}
}
