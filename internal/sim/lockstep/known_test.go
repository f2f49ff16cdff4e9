package lockstep

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// These are the two steps by which the HTTP door claims a worker's shards.
func TestAWorkerAtAnEdgeLearnsWhichShardsItHolds(t *testing.T) {
	bug, c := knownbug.Expect(t, "adopter-2"), withRelay(t, wire.FirstEdge)
	edge := c.Members[3]
	ask := func(id wire.RequestID, request wire.Message) wire.Message {
		edge.Tell(request)
		require(t, c.Wait(time.Second))
		for _, reply := range edge.Replies() {
			if wire.ReplyID(reply) == id {
				return reply
			}
		}
		t.Fatalf("%T got no answer", request)
		return nil
	}
	claim := &wire.CursorRequest{Action: wire.ClaimShards, Cursor: wire.Cursor{Name: "job", Worker: "w", Shards: 2}}
	claim.ID, claim.Lease = 7, 6*time.Second
	if result := ask(7, claim).(*wire.Result); result.Code != wire.OK {
		t.Fatalf("the claim got %+v", result)
	}
	if refusal, isRefused := ask(8, &wire.CatalogRequest{ID: 8, Linearizable: true, Cursors: claim.Names()}).(*wire.Result); isRefused {
		bug.Errorf("the claim is saved, but its cursors cannot be read: %s", refusal.Detail)
	}
}

func TestARefusedHandoverLeavesTheLeaderInPlace(t *testing.T) {
	bug, c := knownbug.Expect(t, "t-core-4"), withRelay(t, wire.FirstRelay)
	leader := c.Members[c.Members[0].Status().Leader-1]
	successor := c.Members[leader.id%3]
	successor.IsHung = true
	// The old leader loses the race for the next term.
	c.Alter = func(envelope *wire.Envelope) {
		if _, asksForVote := envelope.Body.(*wire.VoteRequest); asksForVote && envelope.From == leader.id {
			envelope.To = 0
		}
	}
	results, err := c.Write(&wire.HandoverRequest{To: successor.id})
	require(t, err)
	if code := results[0].Code; code != wire.OK && code != wire.Unknown && leader.Status().Role != wire.Leader {
		bug.Errorf("replica %d has lost its place, and the handover is refused: %s", leader.id, results[0].Detail)
	}
}

func TestAnAbandonedHandoverDeposesNobodyLater(t *testing.T) {
	bug, c := knownbug.Expect(t, "core-1"), withRelay(t, wire.FirstRelay)
	leader := c.Members[c.Members[0].Status().Leader-1]
	successor, term := c.Members[leader.id%3], leader.Status().Term
	// It is paused, and what is sent to it waits in its socket.
	c.Members = slices.DeleteFunc(c.Members, func(m *Member) bool { return m == successor })
	c.Alter = func(envelope *wire.Envelope) {
		if envelope.To == successor.id {
			successor.inbox = append(successor.inbox, replica.FromPeer{Envelope: envelope})
		}
	}
	leader.Submit(&wire.HandoverRequest{To: successor.id})
	require(t, c.Wait(5*time.Second))
	if writeAndSpread(t, c, Append("", 0, "s", nil)); leader.Status().Term != term {
		t.Fatal("the handover was not abandoned")
	}
	c.Members, c.Alter = append(c.Members, successor), nil
	if require(t, c.Wait(time.Second)); leader.Status().Term != term {
		bug.Errorf("the successor ended the leader's term 5 s after the handover")
	}
}
