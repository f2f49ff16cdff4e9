package state

import (
	"fmt"
	"testing"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/wire"
)

// expiring is a leader that has planned to forget producer 1, which had sent eight batches.
func expiring(t *testing.T) *leader {
	l := producing(t, 8)
	for l.date < 2*testIdle {
		l.date += logclock.LongestTick
		l.commit()
	}
	l.commands = l.planner.shelf.Expiries(64 << 10)
	return l
}

func fromFranz(sequence int, value string, time int) *wire.AppendRequest {
	return persisting(batchOf(0, sequence, value, time), wire.RetryHints{KeepsTimes: true})
}

func TestALateCopyIsNotSavedAfterItsForgottenProducerStartsAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*leader) *leader{
		"while the expiry is planned": func(l *leader) *leader { return l },
		"once it is applied":          func(l *leader) *leader { l.commit(); return l },
		"under the next leader":       func(l *leader) *leader { l.commit(); return newLeader(l.t, l.state, l.planner.limits) },
	} {
		t.Run(name, func(t *testing.T) {
			l := expiring(t)
			l.expect(wire.OK, fromFranz(0, "new 0", 100))
			l = meanwhile(l)
			for i := 1; i < 8; i++ {
				l.expect(wire.Unchecked, fromFranz(i, fmt.Sprint("old ", i), i))
				l.expect(wire.OK, fromFranz(i, fmt.Sprint("new ", i), 100+i))
			}
			l.expect(wire.OK, fromFranz(8, "dated long ago, under a number that was never used", 0))
			l.commit()
		})
	}
}

func TestAForgottenProducerMayBackdateInANewEpoch(t *testing.T) {
	l := expiring(t)
	l.commit()
	l.expect(wire.OK, batchOf(1, 0, "new", 100))
	l.expect(wire.OK, batchOf(1, 1, "dated long ago", 0))
}

// sighted is a batch from a door that can be asked what its connection has seen.
func sighted(end wire.Offset, request *wire.AppendRequest) *wire.AppendRequest {
	request.RetryHints.MayStartAgain, request.RetryHints.Sighted = true, end
	return request
}

func TestALateCopyIsNotSavedByALeaderThatRestartedSinceItsProducerWasForgotten(t *testing.T) {
	for name, loseExpiredRow := range map[string]func(*leader) *leader{
		"it has restarted": (*leader).succeeded,
		"it has forgotten many more": func(l *leader) *leader {
			l.commit()
			for i := range 2 * producers.ExpiredRowsPerGeneration {
				l.state.Producers.Expired.Add(producers.Key(0, "", fmt.Sprint(i)), &producers.Row{})
			}
			return l
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := loseExpiredRow(expiring(t))
			opened := l.expect(wire.OK, fromFranz(0, "new 0", 100)).Offset + 1
			for inOldRow := range opened {
				if asked := l.expect(wire.Busy, sighted(inOldRow, fromFranz(1, "old 1", 1))); asked.Offset != opened {
					t.Fatalf("the row ends at %d, and the door is told %d", opened, asked.Offset)
				}
			}
			for i := 1; i <= wire.ProducerWindow; i++ { // A full pipeline.
				l.expect(wire.OK, sighted(opened, fromFranz(i, fmt.Sprint("late event ", i), 1)))
			}
			l.expect(wire.OK, sighted(0, fromFranz(wire.ProducerWindow+1, "dated after all that is forgotten", 100)))
		})
	}
}

func TestALeaderThatHasEveryExpiredRowAsksForNoSighting(t *testing.T) {
	l := expiring(t)
	l.commit()
	l.expect(wire.OK, batchOf(1, 0, "new", 100))
	l.expect(wire.OK, sighted(0, batchOf(1, 1, "dated long ago", 0)))
}

// forgetting plans and applies the expiry of producer 1's row.
func (l *leader) forgetting() {
	l.commit()
	for until := l.date + 2*testIdle; l.date < until; l.date += logclock.LongestTick {
		l.commit()
	}
	l.commands = l.planner.shelf.Expiries(64 << 10)
	l.commit()
}

func TestAShortRowDoesNotEraseTheExpiredRowOfALongerOne(t *testing.T) {
	l := producing(t, 8)
	l.forgetting()
	l.expect(wire.OK, fromFranz(0, "second 0", 100))
	l.forgetting()
	l.expect(wire.OK, fromFranz(0, "third 0", 200))
	l.expect(wire.Unchecked, fromFranz(1, "old 1", 1))
	l.expect(wire.OK, fromFranz(1, "third 1", 201))
}

// Not every client raises its epoch after a failure. One that gives the number to its next batch must not fail for ever.
func TestAnExpiredRowDoesNotStopAProducerThatKeepsItsEpoch(t *testing.T) {
	l := producing(t, 8)
	l.forgetting()
	l.expect(wire.OK, fromFranz(0, "new 0", 100))
	l.commit()
	l.state.clock.Age += producers.VouchMinutes * 60_000
	now := l.state.AgeInMinutes()
	first := fromFranz(1, "backdated", 1)
	l.expect(wire.Unchecked, first)

	vouched := wire.RetryHints{PastDoubts: true, DoubtedAt: now, Doubted: first.Digest}
	l.expect(wire.Unchecked, persisting(batchOf(0, 1, "backdated", 1), vouched))
	l.expect(wire.Unchecked, persisting(batchOf(0, 1, "old 1", 1), wire.RetryHints{PastDoubts: true, DoubtedAt: now - producers.VouchMinutes}))
	l.expect(wire.OK, persisting(batchOf(0, 1, "the sixth", 1), vouched))
}

// An expired row reaches back 2^30 numbers, and the second row's lie further than that behind the end of the first.
func TestAVeryLongRowDoesNotHideTheExpiredRowOfAShortOne(t *testing.T) {
	l := producing(t, 8)
	l.state.Producers.Rows.Edit(producers.Key(1, "", wire.PartitionStream("t", 0))).Next = 1<<30 + 100
	l.forgetting()
	l.expect(wire.OK, fromFranz(0, "second 0", 100))
	l.expect(wire.OK, fromFranz(1, "second 1", 101))
	l.forgetting()
	l.expect(wire.OK, fromFranz(0, "third 0", 200))
	l.expect(wire.Unchecked, fromFranz(1, "second 1", 101))
	l.expect(wire.OK, fromFranz(1, "third 1", 201))
}
