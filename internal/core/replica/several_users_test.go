package replica_test

import (
	"fmt"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Each of them leaves a part of what it found, until only the floors are left. Alice has appended nothing.
func TestSeveralUsersCannotFillTheDisks(t *testing.T) {
	t.Parallel()
	const mallories = 10
	users := []*wire.User{{Name: "alice"}}
	for number := range mallories {
		users = append(users, &wire.User{Name: fmt.Sprint("mallory", number)})
	}
	c := newCrampedWith(t, func(config *replica.Config) {
		config.HasArchive, config.RetainBytes, config.FirstUsers = false, 0, users
	})
	c.leaveRoom(10, 0, 1, 2)
	for number, mallory := range users[1:] {
		c.fillAs(mallory.Name)
		if code := c.appendAs("alice", 0); code != wire.OK {
			t.Fatalf("after %d users had taken their shares, another's append gave %v", number+1, code)
		}
	}
}
