package test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// The relay knows no replica that is still a member, so one of those must call on it.
func TestARelayOutlivesEveryReplicaThatItKnew(t *testing.T) {
	t.Parallel()
	replaceAllWhileARelayIsAway(t, func(cluster, *local.Node) {})
}

// No replica has been running all the while, so the relay's address must come from a disk.
func TestARelayIsFoundAfterAllReplicasWereDownAtOnce(t *testing.T) {
	t.Parallel()
	replaceAllWhileARelayIsAway(t, func(c cluster, heir *local.Node) {
		until(t, heir, "has saved the relay's address", func(*wire.Status) bool {
			_, err := os.Stat(filepath.Join(heir.Config.DataDir, "relays.json"))
			return err == nil
		})
		heir.Kill()
		c.start(heir)
		until(t, heir, "leads again", func(s *wire.Status) bool { return s.Role == wire.Leader })
	})
}

func replaceAllWhileARelayIsAway(t *testing.T, then func(c cluster, heir *local.Node)) {
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	old, relay := c.Node(1), c.addRelays(1)[0]
	must(t, relay.Stop())

	heir := localtest.Get(c.AddNode())(t)
	c.start(heir)
	member := client.Member{ID: int(heir.ID()), Addr: heir.Config.Addr, Peer: heir.Config.Peer, Replaces: int(old.ID())}
	must(t, c.client(client.Config{}).AddMember(patient(t), member, client.MayForkIfOldDisksReturn))
	must(t, old.Wait(patient(t)))
	until(t, heir, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })
	then(c, heir)

	c.start(relay)
	limit, cancel := context.WithTimeout(t.Context(), audit.ResumeWithin)
	defer cancel()
	for ; c.status(relay).Leader != heir.ID(); time.Sleep(50 * time.Millisecond) {
		if limit.Err() != nil {
			t.Errorf("after %v the relay had not found the only replica", audit.ResumeWithin)
			return
		}
	}
}
