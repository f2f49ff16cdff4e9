package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// startWithRelays starts voters, and then relays with consecutive IDs.
func startWithRelays(t *testing.T, voters int, firstRelay wire.NodeID, relays int) *lockstep.Cluster {
	c := new(lockstep.Cluster)
	var members []wire.Member
	var ids []wire.NodeID
	for id := range wire.NodeID(voters) {
		members, ids = append(members, wire.Member{ID: id + 1}), append(ids, id+1)
	}
	start := func(id wire.NodeID) {
		config := replica.Config{Cluster: 1, Node: id, Seeds: ids, Self: wire.Member{ID: id}, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
		config.Limits.SegmentBytes, config.Self.Peer = 1<<20, "somewhere"
		directory := disk.New(uint64(id))
		if !id.IsRelay() {
			config.Seeds = nil
			check(t, replica.Found(directory, config.Cluster, id, members))
		}
		check(t, c.Start(config, store.Devices{Disk: directory}))
	}
	for _, id := range ids {
		start(id)
	}
	_, err := c.Write(lockstep.Append("", 0, "s", nil))
	check(t, err)
	for i := range wire.NodeID(relays) {
		start(firstRelay + i)
	}
	return c
}

func TestNoNodeSendsMoreForEachRelayAndTheTreeMendsItself(t *testing.T) {
	t.Parallel()
	const voters, relays, topRelays, appendBytes = 3, 60, 8, 32 << 10
	c := startWithRelays(t, voters, wire.FirstRelay, relays)
	check(t, c.Wait(3*time.Second))
	sent, told := map[wire.NodeID]int{}, map[wire.NodeID]bool{}
	c.Alter = func(envelope *wire.Envelope) {
		if size := envelope.EstimateSize(); size >= appendBytes {
			sent[envelope.From] += size
		}
		switch body := envelope.Body.(type) {
		case *wire.Forward: // The leader writes offsets into what it receives, which here would be the proxy's own memory.
			forward := *body
			forward.Bundle = slices.Clone(body.Bundle)
			envelope.Body = &forward
		case *wire.RepairRequest:
			t.Errorf("node %d was sent a frame whose bundle it lacked", envelope.From)
		case *wire.Beacon:
			if len(body.Census) == 0 {
				return
			}
			if named := len(body.Census.Named(wire.TopRelayTier, wire.LowerTier)); told[envelope.To] || named > topRelays+32 {
				t.Errorf("node %d was sent a second sample so soon, or one of %d relays", envelope.To, named)
			}
			told[envelope.To] = true
		}
	}
	proxy := c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Role != wire.Leader })]
	appendAndSpread := func(within time.Duration) {
		t.Helper()
		end := proxy.Status().Entries + 1
		proxy.Submit(lockstep.Append("", 0, "s", make([]byte, appendBytes)))
		check(t, c.Wait(within))
		for _, m := range c.Members {
			if status := m.Status(); status.Entries != end {
				t.Fatalf("after %v node %d has %d entries of %d", within, status.Node, status.Entries, end)
			}
		}
	}
	appendAndSpread(100 * time.Millisecond)
	check(t, c.Wait(time.Second))
	for node, bytes := range sent {
		if copies := bytes / appendBytes; copies > voters-1+topRelays {
			t.Errorf("node %d sent the append %d times", node, copies)
		}
	}

	// A relay at the top can send copies to the others too.
	follower := proxy
	proxy = c.Members[slices.IndexFunc(c.Members, func(m *lockstep.Member) bool { return m.Status().Depth == 1 })]
	sent = map[wire.NodeID]int{}
	appendAndSpread(100 * time.Millisecond)
	proxy = follower

	// A tenth of the relays die, and each of them has others below it.
	c.Alter = nil
	c.Members = slices.Delete(c.Members, voters+4, voters+4+relays/10)
	appendAndSpread(2 * time.Second)
}
