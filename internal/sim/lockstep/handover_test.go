package lockstep

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

func TestARefusedHandoverLeavesTheLeaderInPlace(t *testing.T) {
	c := withRelay(t, wire.FirstRelay)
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
		t.Errorf("replica %d has lost its place, and the handover is refused: %s", leader.id, results[0].Detail)
	}
}

func TestAnAbandonedHandoverDeposesNobodyLater(t *testing.T) {
	c := withRelay(t, wire.FirstRelay)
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
		t.Errorf("the successor ended the leader's term 5 s after the handover")
	}
}
