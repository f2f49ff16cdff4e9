package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

func appendTo(stream string, id wire.RequestID) *wire.AppendRequest {
	request := smallAppend(id)
	request.Batches[0].Stream = stream
	return request
}

func hubWithDisk(read func()) *Hub {
	hub := newHub()
	hub.Lookups.Search = func(view *coldrows.View, wanted []wire.FoundRow) wire.FoundRows {
		read()
		return wire.FoundRows{Generation: view.Generation, Rows: wanted}
	}
	hub.Lookups.Follow(&coldrows.View{Generation: 1})
	return hub
}

// arrivals has the ID of each append in the inbox with the rows that it has brought, and "other" for any other event.
func arrivals(hub *Hub) (arrived []string) {
	synctest.Wait()
	for _, event := range drain(hub) {
		door, isBundle := event.(replica.FromDoor)
		if !isBundle {
			arrived = append(arrived, "other")
			continue
		}
		for i, sender := range door.Bundle.Senders {
			text := fmt.Sprint(sender.ID)
			for _, row := range door.Bundle.Found.Between(i, i+1) {
				text += row.Name
			}
			arrived = append(arrived, text)
		}
	}
	return arrived
}

func TestOnlyItsOwnSessionWaitsForALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := make(chan struct{})
		defer close(disk)
		hub, round := hubWithDisk(func() { <-disk }), new(poll.Round)
		first, second := openGreeted(hub, "ann"), openGreeted(hub, "ann")
		arrive := func(rule string, want ...string) {
			t.Helper()
			round.Gatherer.HandOver()
			if got := arrivals(hub); !slices.Equal(got, want) {
				t.Fatalf("%s: got %v, want %v", rule, got, want)
			}
		}
		first.Gather(round, appendTo("a", 1))
		arrive("an unseen stream waits")
		disk <- struct{}{}
		arrive("it brings its row", "1a")

		first.Gather(round, appendTo("a", 2), appendTo("b", 3), appendTo("a", 4))
		second.Gather(round, appendTo("a", 5))
		arrive("earlier appends and other sessions go on", "2", "5")
		first.Gather(round, appendTo("a", 6))
		arrive("a later round does not overtake")
		time.Sleep(lookupPatience)
		arrive("a hung disk holds nothing for long", "3", "4", "6")

		first.Gather(round, appendTo("c", 7), new(wire.Ping))
		arrive("a ping neither waits nor overtakes", "7", "other")
		first.Gather(round, appendTo("d", 8))
		first.StopGathering(round)
		arrive("a session leaves nothing behind at its poller", "8")
	})
}

func TestLookupsThatEndInAnyOrderKeepEachSessionsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const appends = 3000
		hub, round := hubWithDisk(func() { time.Sleep(rand.N(lookupPatience * 5 / 4)) }), new(poll.Round)
		var sessions [20]*Session
		for i := range sessions {
			sessions[i] = openGreeted(hub, []string{"ann", "bob"}[i%2])
		}
		for id := range wire.RequestID(appends) {
			sessions[rand.N(len(sessions))].Gather(round, appendTo(fmt.Sprint(rand.N(1000)), id+1))
			if rand.N(20) == 0 {
				round.Gatherer.HandOver()
				time.Sleep(rand.N(lookupPatience / 2))
			}
		}
		round.Gatherer.HandOver()
		time.Sleep(2 * lookupPatience)
		last, count := make(map[uint64]wire.RequestID), 0
		for _, event := range drain(hub) {
			for _, sender := range event.(replica.FromDoor).Bundle.Senders {
				expect(t, sender.ID > last[sender.Connection], "a session's appends stay in order")
				last[sender.Connection], count = sender.ID, count+1
			}
		}
		expect(t, count == appends && hub.Lookups.running.Load() == 0, "every append arrives once")
	})
}

func TestSeenNamesAreForgottenWithTheirGeneration(t *testing.T) {
	var l Lookups
	isLookedUp := func(name string) bool { return len(l.appendUnseen(nil, appendTo(name, 1))) > 0 }
	expect(t, !isLookedUp("busy"), "nothing is looked up without files")
	l.Follow(&coldrows.View{Generation: 2})
	expect(t, isLookedUp("busy") && isLookedUp("quiet") && !isLookedUp("quiet"), "a name is looked up once")
	l.Follow(&coldrows.View{Generation: 3, IsFlushing: true})
	expect(t, !isLookedUp("busy"), "the older generation has it")
	l.Follow(&coldrows.View{Generation: 4})
	expect(t, !isLookedUp("busy") && isLookedUp("quiet"), "only what was used again outlasts the older generation")
}
