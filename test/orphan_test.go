package test

import (
	"context"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/audit"
	"tideline/internal/knownbug"
	"tideline/internal/local"
	"tideline/internal/local/localtest"
	"tideline/internal/wire"
)

// No replica calls on a relay, so it must know the address of one that is still a member.
func TestARelayOutlivesEveryReplicaThatItKnew(t *testing.T) {
	bug := knownbug.Expect(t, "H16")
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	old, relay := c.Node(1), c.addRelays(1)[0]
	must(t, relay.Stop())

	heir := localtest.Get(c.AddNode())(t)
	c.start(heir)
	member := client.Member{ID: int(heir.ID()), Addr: heir.Config.Addr, Peer: heir.Config.Peer, Replaces: int(old.ID())}
	must(t, c.client(client.Config{}).AddMember(patient(t), member, client.MayForkIfOldDisksReturn))
	must(t, old.Wait(patient(t)))
	until(t, heir, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })

	c.start(relay)
	limit, cancel := context.WithTimeout(t.Context(), audit.ResumeWithin)
	defer cancel()
	for ; c.status(relay).Leader != heir.ID(); time.Sleep(50 * time.Millisecond) {
		if limit.Err() != nil {
			bug.Errorf("after %v the relay had not found the only replica", audit.ResumeWithin)
			return
		}
	}
}
