package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// Keys are repeated while their appends and their expiries are still only planned, and across restarts from a snapshot.
func TestAKeyIsSavedOnceBetweenExpiries(t *testing.T) {
	limits := roomyLimits()
	limits.ClientIdleMillis = 250
	l, random := newLeader(t, New(wire.Membership{}), limits), rand.New(rand.NewPCG(1, 1))
	saved, expiring := map[string]bool{}, map[string]bool{}
	var savedAgain, putOff int
	for range 20_000 {
		id := wire.IdempotencyID(fmt.Sprint(random.IntN(8)), "")
		switch random.IntN(5) {
		case 0:
			for _, command := range l.planner.shelf.Expiries(1 << 20) {
				if retire, ok := command.(*wire.RetireClient); ok {
					saved[retire.Client], expiring[retire.Client] = false, true
				}
				l.commands = append(l.commands, command)
			}
		case 1:
			l.date += 100
			l.commit()
			clear(expiring)
			if _, rows := l.state.Counts(); l.state.accounts.Total[quota.ClientCount] != int64(rows) {
				t.Fatalf("%d keys are charged as %d", rows, l.state.accounts.Total[quota.ClientCount])
			}
			if random.IntN(20) == 0 {
				restarted, err := Decode(l.state.Freeze().Encode())
				if err != nil {
					t.Fatal(err)
				}
				l = newLeader(t, restarted, limits)
			}
		default:
			request := appendTo("s", id, 1, wire.Record{})
			request.Check()
			switch decision := l.planner.Append(request, true); {
			case saved[id] && decision.Retry:
			case expiring[id] && decision.Result.Code == wire.Busy:
				putOff++
			case !saved[id] && !expiring[id] && decision.Command != nil:
				if _, isOld := saved[id]; isOld {
					savedAgain++
				}
				saved[id], l.commands, l.entries = true, append(l.commands, decision.Command), l.entries+1
			default:
				t.Fatalf("a key that is saved: %v, and expiring: %v, got %+v", saved[id], expiring[id], decision)
			}
		}
	}
	if savedAgain == 0 || putOff == 0 {
		t.Errorf("%d keys came back after their expiry, and %d during it", savedAgain, putOff)
	}
}
