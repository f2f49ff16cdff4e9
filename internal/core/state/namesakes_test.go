package state

import (
	"testing"

	"tideline/internal/core/wire"
)

// The answer to a batch is lost. Its producer sends it again, as it was or as number 0 of a new epoch.
func TestARenumberedRetryIsNotSavedTwiceThoughItsUserWasAddedAgain(t *testing.T) {
	first, again := wire.User{Name: "alice"}, wire.User{Name: "alice", AddedAfter: wire.BlockBytes}
	for place, shelfBytes := range map[string]int{"in memory": -1, "on the shelf": 1 << 20, "forgotten": 0} {
		for epoch := range uint16(2) {
			l := newLeader(t, New(wire.Membership{}), roomyLimits())
			l.createTopic("t", 1)
			id := uint64(ProducerID(l.openID(first.Owner())))
			try := func(user wire.User, epoch uint16, record wire.Record) wire.Write {
				return l.sifted(produceTo("t", user.Owner(), wire.Producer{ID: id, Epoch: epoch}, record))
			}
			l.expect(wire.OK, try(first, 0, wire.Record{Time: 1, Value: []byte("once")}))
			if l.commit(); shelfBytes >= 0 {
				l.planner.limits.GenerationBytes, l.planner.limits.ShelfBytes = 1<<20, shelfBytes
				l.state.clock.Age += 2 * l.planner.limits.ClientIdleMillis
				l.commands = l.planner.shelf.Expiries(1 << 20)
				if l.commit(); l.state.Producers.Rows.Count() > 0 {
					t.Fatal("the producer is still in memory")
				}
			}
			l.decide(try(again, epoch, wire.Record{Time: 1, Value: []byte("once")}))
			if l.commit(); l.state.Entries() > 1 {
				t.Errorf("with its row %s, a retry in epoch %d was saved again", place, epoch)
			}
			next := try(again, 2, wire.Record{Time: 2, Value: []byte("new")}).(*wire.AppendRequest)
			next.RetryHints.KeepsTimes, next.RetryHints.ConnectedAt = true, l.state.AgeInMinutes()
			l.expect(wire.OK, next)
		}
	}
}
