package lockstep

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// A Kafka client asks one broker after another for metadata, and then goes where it is sent.
func TestNoClientWaitsAtOrIsSentToANodeThatIsCutOff(t *testing.T) {
	c := withRelay(t, wire.FirstRelay)
	leader := c.Members[c.Members[0].Status().Leader-1]
	apart := []*Member{c.Members[leader.id%3], c.Members[3]}
	catalogOf := func(m *Member) wire.Message {
		m.Replies()
		m.Tell(&wire.CatalogRequest{ID: 9, Linearizable: true})
		require(t, c.Wait(30*time.Millisecond))
		replies := slices.DeleteFunc(m.Replies(), func(reply wire.Message) bool { return wire.ReplyID(reply) != 9 })
		if len(replies) == 0 {
			t.Fatalf("node %d keeps its client waiting", m.id)
		}
		return replies[0]
	}
	if alive := catalogOf(leader).(*wire.Catalog).Alive; len(alive) != 4 {
		t.Fatal("before the cut, the leader lists", alive)
	}
	c.Alter = func(envelope *wire.Envelope) {
		if slices.ContainsFunc(apart, func(m *Member) bool { return m.id == envelope.From || m.id == envelope.To }) {
			envelope.To = 0
		}
	}
	require(t, c.Wait(1100*time.Millisecond))
	if alive := catalogOf(leader).(*wire.Catalog).Alive; len(alive) != 2 {
		t.Error("the leader lists", alive)
	}
	for _, m := range apart {
		if refusal, _ := catalogOf(m).(*wire.Result); refusal == nil || refusal.Code != wire.Unavailable {
			t.Errorf("node %d answers with %+v", m.id, refusal)
		}
	}
}
