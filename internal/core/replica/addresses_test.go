package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestTheLogTakesTheAddressesOfALeaderAndItsFollowersOnce(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	for _, host := range []string{"a", "b"} {
		var members []wire.Member
		for i := range c.configs {
			address := func(port int) string { return fmt.Sprint(host, i, ":", port) }
			c.configs[i].Self = wire.Member{ID: c.configs[i].Node, Addr: address(1), Peer: address(2), Kafka: address(3), HTTP: address(4)}
			members = append(members, c.configs[i].Self)
		}
		c.restart(0, 1, 2)
		check(t, c.Wait(10*time.Second))
		commit := c.Members[0].Status().Commit
		check(t, c.Wait(2*time.Second))
		for _, m := range c.Members {
			if status := m.Status(); !slices.Equal(status.Members, members) || status.Commit != commit {
				t.Fatalf("replica %d has the members %v, and its log went from %v to %v", status.Node, status.Members, commit, status.Commit)
			}
		}
	}
}
