package replica_test

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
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

func TestARefusalForAShareOfTheDisksShows(t *testing.T) {
	t.Parallel()
	c := newShared(t, 10)
	c.fillAs("alice")
	if status := c.leader(); !status.DiskRationed || !c.Members[status.Node-1].Posted[notice.DiskRationed] {
		t.Errorf("the leader gave no warning, or its status is %+v", status)
	}
	if check(t, c.Wait(61*time.Second)); c.leader().DiskRationed {
		t.Error("it still shows, a minute after the last refusal")
	}
}
