package lockstep

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withRelay has three replicas and then a relay. It always comes out the same, so a second one is a snapshot of the first.
func withRelay(t *testing.T, relay wire.NodeID, changes ...func(*replica.Config)) *Cluster {
	c := &Cluster{Transit: 2 * time.Millisecond}
	for _, id := range []wire.NodeID{1, 2, 3, relay} {
		devices := store.Devices{Disk: disk.New(uint64(id))}
		if !id.IsRelay() {
			require(t, replica.Found(devices.Disk, 1, id, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
		}
		config := replica.Config{
			Cluster: 1, Node: id, Self: wire.Member{ID: id}, Seeds: []wire.NodeID{1, 2, 3},
			Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(),
		}
		for _, change := range changes {
			change(&config)
		}
		require(t, c.Start(config, devices))
	}
	_, err := c.Write(Append("", 0, "s", []byte("first")))
	require(t, err)
	require(t, c.Wait(2*time.Second))
	return c
}

// stopLastBefore takes the fourth node away just as a body of this kind reaches it, and returns that envelope.
func stopLastBefore[Body wire.Body](t *testing.T, c *Cluster) (late *wire.Envelope) {
	last := c.Members[3]
	isAwaited := func(p parcel) bool {
		_, isOfKind := p.envelope.Body.(Body)
		return isOfKind && p.envelope.To == last.id
	}
	require(t, c.Until(func() bool { return slices.ContainsFunc(c.inTransit, isAwaited) }))
	late = c.inTransit[slices.IndexFunc(c.inTransit, isAwaited)].envelope
	c.Members = c.Members[:3]
	require(t, c.Wait(10*time.Millisecond))
	return late
}

func (m *Member) submitValue(value string) {
	request := Append("", 0, "s", []byte(value))
	request.Routing().ID = 1
	m.Submit(request)
}

func TestARevertedRelayTakesNoForgottenResultForANewWrite(t *testing.T) {
	for _, id := range []wire.NodeID{wire.FirstRelay, wire.FirstGateway} {
		c, reverted := withRelay(t, id), withRelay(t, id).Members[3]
		c.Members[3].submitValue("forgotten")
		late := stopLastBefore[*wire.Forwarded](t, c)

		c.Members = append(c.Members, reverted)
		reverted.submitValue("new")
		require(t, c.Wait(roundTime))
		reverted.inbox = append(reverted.inbox, replica.FromPeer{Envelope: late})
		var results []*wire.Result
		require(t, c.Until(func() bool {
			results = reverted.Results()
			return len(results) > 0
		}))

		batches, err := c.Read(c.Members[0])
		require(t, err)
		if results[0].Code.Saved() && len(batches) < 3 {
			t.Errorf("node %d acknowledged an append that is not in the log", id)
		}
	}
}

func TestARevertedRelayTakesNoForgottenAnswerForANewRead(t *testing.T) {
	c, reverted := withRelay(t, wire.FirstRelay), withRelay(t, wire.FirstRelay).Members[3]
	c.Members[3].Tell(&wire.ReadRequest{ID: 1, Linearizable: true, Credit: 1 << 30})
	late := stopLastBefore[*wire.ReadIndexResponse](t, c)
	_, err := c.Write(Append("", 0, "s", []byte("second")))
	require(t, err)
	require(t, c.Wait(10*time.Millisecond))

	// It arrives in the round after the one in which the relay asks again.
	c.Members = append(c.Members, reverted)
	c.inTransit = slices.Insert(c.inTransit, 0, parcel{late, c.now + 2*roundTime})
	batches, err := c.Read(reverted)
	if err != nil || len(batches) != 2 {
		t.Errorf("a linearizable read gave %d of the 2 appends, and %v", len(batches), err)
	}
}
