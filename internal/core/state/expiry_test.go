package state

import (
	"fmt"
	"strings"
	"testing"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/wire"
)

func (l *leader) openID(user string) string {
	l.t.Helper()
	return l.expect(wire.OK, &wire.ClientRequest{Action: wire.OpenID, Owner: user}).Client
}

// pass lets the log age, and does the expiries that fall due.
func (l *leader) pass(milliseconds int64) {
	for end := l.date + milliseconds; l.date < end; l.date += logclock.LongestTick {
		l.commands = append(l.commands, l.planner.shelf.Expiries(64<<10)...)
		l.commit()
	}
}

// A crowd of producers on topics with long names once expired all together, in a frame that no follower would take.
func TestExpiriesAreBoundedInBytes(t *testing.T) {
	const budget = 4 << 10
	limits := roomyLimits()
	limits.IssuedClients, limits.ClientIdleMillis = 16, 1000
	l := newLeader(t, New(wire.Membership{}), limits)
	l.openID("")
	for n := range 1000 {
		topic := fmt.Sprint(strings.Repeat("t", 240), n)
		l.expect(wire.OK, &wire.TopicRequest{Name: topic, Partitions: 1})
		l.expect(wire.OK, produceTo(topic, "", wire.Producer{ID: 1}, wire.Record{}))
	}
	for ; l.date < 2*limits.ClientIdleMillis; l.date += logclock.LongestTick {
		l.commit()
	}
	for round := 0; l.state.Producers.Rows.Count() > 0; round++ {
		l.commands = l.planner.shelf.Expiries(budget)
		if size := len(l.commit()); size > budget+1<<10 || round > 1000 {
			t.Fatalf("round %d of expiries has %d bytes, and %d producers are left", round, size, l.state.Producers.Rows.Count())
		}
	}
}

func TestAFloodOfIDsExpiresOnlyItsOwn(t *testing.T) {
	limits := roomyLimits()
	limits.IssuedClients, limits.ClientIdleMillis = 50, PressedIdleDivisor*logclock.LongestTick
	l := newLeader(t, New(wire.Membership{}), limits)
	quiet := l.openID("modest")
	for range 20 {
		l.pass(logclock.LongestTick)
		for range 20 {
			l.openID("flooder")
		}
	}
	l.pass(10 * logclock.LongestTick)
	if _, clients := l.state.Counts(); clients != limits.IssuedClients {
		t.Errorf("%d IDs are left, want %d", clients, limits.IssuedClients)
	}
	l.expect(wire.OK, appendTo("s", quiet, 1, wire.Record{}))
}

func TestDeadIDsMakeWayWhenTheirUserIsShortOfQuota(t *testing.T) {
	const pressedIdle = 10 * logclock.LongestTick
	limits := roomyLimits()
	limits.ClientIdleMillis, limits.Quotas.Default.ClientIDs = PressedIdleDivisor*pressedIdle, 10
	l := newLeader(t, New(wire.Membership{}), limits)
	for range 10 {
		l.openID("ann")
	}
	bystander := l.openID("bob")
	l.pass(pressedIdle / 2)
	l.expect(wire.OverQuota, &wire.ClientRequest{Action: wire.OpenID, Owner: "ann"}) // They may all be in use.
	l.pass(pressedIdle)
	l.openID("ann")
	l.expect(wire.OK, appendTo("s", bystander, 1, wire.Record{}))
}

func TestWhatIsInUseIsNeverForgottenToMakeRoom(t *testing.T) {
	limits := roomyLimits()
	limits.IssuedClients, limits.Quotas.Default.StateBytes = 4, 8<<10
	l := newLeader(t, New(wire.Membership{}), limits)
	l.expect(wire.OK, &wire.TopicRequest{Name: "t", Partitions: 1})
	busy := l.openID("")
	retries := []*wire.AppendRequest{appendTo("s", busy, 1, wire.Record{}), produceTo("t", "", wire.Producer{ID: 1}, wire.Record{})}
	for _, first := range retries {
		l.expect(wire.OK, first)
	}
	for refused, tries := false, 0; !refused; tries++ {
		l.pass(logclock.LongestTick)
		opened := l.decide(&wire.ClientRequest{Action: wire.OpenID})
		l.decide(produceTo("t", "", wire.Producer{ID: uint64(ProducerID(opened.Client))}, wire.Record{}))
		if refused = opened.Code == wire.OverQuota; tries > 1000 {
			t.Fatal("the flood is never refused")
		}
	}
	for _, retry := range retries {
		if result := l.decide(retry); !result.Code.Saved() || !result.Repeat {
			t.Errorf("a retry got %+v", result)
		}
	}
}
