package state

import (
	"bytes"
	"os"
	"testing"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/state/logclock"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

func readFixture(t *testing.T, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// The fixtures were written by a6f969f. In its log, user ann's client "job" appends four entries to stream s, one of them
// with the greatest time there is. Her Kafka producer sends two batches to topic t, and group g commits two offsets.
func TestStatesAndFramesOfTheOlderVersionsAreRead(t *testing.T) {
	gists := map[wire.Hash]bool{}
	for _, start := range []string{"", "v2-middle.state", "v2-end.state"} {
		s := New(wire.Membership{})
		if start != "" {
			old, err := Decode(readFixture(t, start))
			if err != nil {
				t.Fatal(err)
			}
			s = reloaded(t, old)
		}
		for rest := readFixture(t, "v1.frames"); len(rest) > 0; {
			frame, err := wire.ParseFrame(rest)
			if err != nil {
				t.Fatal(err)
			}
			if frame.After() == s.LogID {
				s.Apply(frame, func(string) {}) // It asserts that the old index blocks are what it would have packed.
			}
			rest = rest[len(frame):]
		}

		if gists[s.Freeze().Gist()] = true; len(gists) > 1 {
			t.Errorf("from %q the state has another gist", start)
		}
		if s.Entries() != 6 || len(s.CommittedOffsets("g")) != 2 || s.topic("t").Partitions != 2 {
			t.Errorf("from %q: %d entries, offsets %v, topic %v", start, s.Entries(), s.CommittedOffsets("g"), s.topic("t"))
		}
		if used := s.accounts.Total; used[quota.StreamCount] != 2 || used[quota.ClientCount] != 2 || used[quota.OffsetCount] != 2 || used[quota.ProducerCount] != 1 {
			t.Errorf("from %q the accounts add up to %v", start, used)
		}
		// The old appends have no digests, so their retries can be neither checked nor saved again.
		l := newLeader(t, reloaded(t, s), roomyLimits())
		l.expect(wire.Unchecked, appendTo("s", "job@ann", 1, wire.Record{Value: []byte("v")}))
		l.expect(wire.Unchecked, produceTo("t", "ann", wire.Producer{ID: 1}, wire.Record{}))
		l.expect(wire.OK, appendTo("s", "job@ann", 5, wire.Record{}))
		l.commit()
	}
}

// Java renumbers the batches behind one that is unchecked. The older version may have saved them, and kept no times.
func TestBatchesInFlightAtAnUpgradeAreNotSavedTwice(t *testing.T) {
	old, err := Decode(readFixture(t, "v2-end.state"))
	if err != nil {
		t.Fatal(err)
	}
	batch := func(epoch uint16) *wire.AppendRequest {
		return produceTo("t", "ann", wire.Producer{ID: 1, Epoch: epoch}, wire.Record{Time: 1})
	}
	l := newLeader(t, old, roomyLimits())
	l.expect(wire.Unchecked, batch(0))
	l.expect(wire.Unchecked, batch(1))
	l = l.succeeded()
	l.expect(wire.Unchecked, batch(2))
	l.expect(wire.OK, persisting(batch(5), wire.RetryHints{PastDoubts: true}))
	l.expect(wire.Unchecked, batch(6)) // It may be the one that was just saved.
	l.expect(wire.OK, produceTo("t", "ann", wire.Producer{ID: 1, Epoch: 6}, wire.Record{Value: []byte("other"), Time: 1}))
}

// The older version may have saved a late copy of a batch that it had refused, and it kept no digest to show that.
func TestABatchThatIsRenumberedAcrossAnUpgradeIsNotSavedTwice(t *testing.T) {
	old, err := Decode(readFixture(t, "v2-end.state"))
	if err != nil {
		t.Fatal(err)
	}
	newLeader(t, old, roomyLimits()).expect(wire.Unchecked, produceTo("t", "ann", wire.Producer{ID: 1, Epoch: 1}, wire.Record{}))
}

// The older version kept nothing of a forgotten producer but the highest such ID. In the fixture it has forgotten ann's.
func TestARetryOfWhatTheOlderVersionForgotIsNotSavedTwice(t *testing.T) {
	old, err := Decode(readFixture(t, "v2-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	upgradedAt := old.clock.Date
	batch := func(mark wire.Producer, time int64) *wire.AppendRequest {
		return persisting(produceTo("t#1", "bob", mark, wire.Record{Time: time}), wire.RetryHints{KeepsTimes: true})
	}
	l := newLeader(t, old, roomyLimits())
	for range 3 { // Before the first new append, after it, and later.
		l.expect(wire.Unchecked, batch(wire.Producer{ID: 1}, upgradedAt-1))
		l.expect(wire.Unchecked, batch(wire.Producer{ID: 1, Sequence: 7}, upgradedAt-1))
		l.expect(wire.Unchecked, produceTo("t#1", "bob", wire.Producer{ID: 1}, wire.Record{Time: l.date + 1})) // Redated.
		l.date += 1000
		l.expect(wire.OK, appendTo("s", "", 0, wire.Record{}))
		l = l.succeeded()
	}
	l.expect(wire.OK, batch(wire.Producer{ID: 1}, l.date-1))
}

// To make this fixture, 373dcb2 read the one above and saved an append. It kept no bound on what a6f969f had forgotten.
func TestARetryOfWhatWasForgottenTwoVersionsAgoIsNotSavedTwice(t *testing.T) {
	old, err := Decode(readFixture(t, "v3-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	batch := func(time int64) *wire.AppendRequest {
		return persisting(produceTo("t", "ann", wire.Producer{ID: 1}, wire.Record{Time: time}), wire.RetryHints{KeepsTimes: true})
	}
	sentAt := old.clock.Date - 1000
	newLeader(t, reloaded(t, old), roomyLimits()).expect(wire.Unchecked, batch(sentAt))

	l := newLeader(t, old, roomyLimits())
	l.expect(wire.Unchecked, batch(sentAt))
	l.pass(1000)
	newAt := l.date
	l = l.succeeded()
	l.pass(1000)
	l.expect(wire.Unchecked, batch(sentAt))
	l.expect(wire.OK, batch(newAt)) // A later leader does not move the bound.
}

// Two replicas may upload one state to the archive, and the log records the hash of only one copy.
func TestReplicasThatWereUpgradedAtDifferentFramesComeToAgree(t *testing.T) {
	early, err := Decode(readFixture(t, "v2-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	late, err := Decode(readFixture(t, "v3-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	replay := newLeader(t, reloaded(t, early), roomyLimits())
	replay.date = late.clock.Date
	replay.expect(wire.OK, appendTo("s", "", 0, wire.Record{}))
	early.Apply(wiretest.AsVersion1(replay.commit()), func(string) {})

	for _, bounds := range []int{1, 0} { // Only the first leader writes one.
		l := newLeader(t, late, roomyLimits())
		l.date += 1000
		l.commands = append(l.planner.shelf.Expiries(64<<10), l.planner.shelf.Expiries(64<<10)...)
		if len(l.commands) != bounds {
			t.Errorf("the leader planned %d commands, not %d", len(l.commands), bounds)
		}
		early.Apply(l.commit(), func(string) {})
		if !bytes.Equal(early.Freeze().EncodeCanonical(), late.Freeze().EncodeCanonical()) {
			t.Errorf("the states differ, with accounts %v and %v", early.accounts.List, late.accounts.List)
		}
	}
}

// kafkajs fails for as long as it is given the same records, so it must not be doubted without cause.
func TestAnUpgradePutsNoLaterProducerInDoubt(t *testing.T) {
	old, err := Decode(readFixture(t, "v3-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	limits := roomyLimits()
	limits.ClientIdleMillis = testIdle
	l := newLeader(t, old, limits)
	bobs := wire.Producer{ID: uint64(ProducerID(l.openID("bob")))}
	anns := wire.Producer{ID: uint64(ProducerID(l.openID("ann")))}
	l.expect(wire.OK, produceTo("t", "ann", anns, wire.Record{Time: l.date}))
	l.pass(2 * testIdle)
	if l.state.Forgotten < bobs.ID {
		t.Fatal("ann's producer was not forgotten")
	}
	l.expect(wire.OK, produceTo("t", "bob", bobs, wire.Record{Time: l.date}))
	l.expect(wire.OK, persisting(produceTo("t#1", "bob", bobs, wire.Record{Time: 1}), wire.RetryHints{KeepsTimes: true}))
}

// Such a producer may write too seldom to fail five times in a row.
func TestARowWithoutTimesDoubtsNoNewBatchForLong(t *testing.T) {
	old, err := Decode(readFixture(t, "v2-end.state"))
	if err != nil {
		t.Fatal(err)
	}
	batch := func(time int64) *wire.AppendRequest {
		return produceTo("t", "ann", wire.Producer{ID: 1, Epoch: 1}, wire.Record{Time: time})
	}
	l := newLeader(t, old, roomyLimits())
	upgradedAt := l.date
	l.pass(logclock.LongestTick)
	later := l.date + wire.MaxTimeAhead
	l.expect(wire.Unchecked, batch(later)) // Its clock may be wrong.
	l.date = later
	l = l.succeeded()
	l.expect(wire.Unchecked, batch(upgradedAt+1000))
	l.expect(wire.OK, batch(later))
}

func TestTheBoundIsStillWrittenAfterACheckpointInTheNewFormat(t *testing.T) {
	old, err := Decode(readFixture(t, "v3-forgotten.state"))
	if err != nil {
		t.Fatal(err)
	}
	if commands := newLeader(t, reloaded(t, old), roomyLimits()).planner.shelf.Expiries(64 << 10); len(commands) != 1 {
		t.Errorf("the leader planned %v", commands)
	}
}

// A producer's clock may be ahead by any time. The older version kept no times for its producers, but its index did.
func TestWhatTheOlderVersionSavedWithALaterDateIsNotSavedTwice(t *testing.T) {
	for _, fixture := range []string{"v2-end.state", "v2-forgotten.state"} {
		old, err := Decode(readFixture(t, fixture))
		if err != nil {
			t.Fatal(err)
		}
		ahead := old.clock.Date + 2*wire.MaxTimeAhead
		old.Streams.Young.Edit("t").End.Time, old.Whole.End.Time = ahead, max(old.Whole.End.Time, ahead) // As if its last batch had that date.
		old.inherit(false)
		batch := func(stream string, time int64) *wire.AppendRequest {
			request := produceTo(stream, "ann", wire.Producer{ID: 1, Epoch: 1}, wire.Record{Time: time})
			return persisting(request, wire.RetryHints{KeepsTimes: true})
		}
		l := newLeader(t, old, roomyLimits())
		l.expect(wire.Unchecked, batch("t", ahead))
		l.pass(logclock.LongestTick)
		l.date = ahead + 1
		l = l.succeeded()
		l.expect(wire.Unchecked, batch("t", ahead))
		l.expect(wire.OK, batch("t#1", ahead))
		l.expect(wire.OK, batch("t", ahead+1))
	}
}

// A replica with no checkpoint replays the old frames and reads no older state, so it inherits no bound on their batches' dates.
func TestALaterDatedBatchIsNotSavedTwiceByALeaderThatHadNoCheckpoint(t *testing.T) {
	for _, hadCheckpoint := range []bool{true, false} {
		s, retry := replayedWithALaterDate(t)
		if hadCheckpoint {
			s.inherit(false) // As Decode does.
		}
		limits := roomyLimits()
		limits.ClientIdleMillis = testIdle
		l := newLeader(t, s, limits)
		l.pass(2 * testIdle)
		if s.Producers.Rows.Count() > 0 {
			t.Fatal("ann's producer was not forgotten")
		}
		before := s.Entries()
		result := l.decide(retry)
		if l.commit(); s.Entries() != before || result.Code != wire.Unchecked {
			t.Errorf("with a checkpoint %v, the retry was answered %v (%s)", hadCheckpoint, result.Code, result.Detail)
		}
	}
}

// ae7ce19 wrote no bound in that case. It may have forgotten the producer since, and left a checkpoint that shows nothing of the upgrade.
func TestALaterDatedBatchThatWasForgottenWithNoBoundIsNotSavedTwice(t *testing.T) {
	s, retry := replayedWithALaterDate(t)
	limits := roomyLimits()
	limits.ClientIdleMillis = testIdle
	l := newLeader(t, s, limits)
	l.planner.producers.DueBound()
	l.pass(2 * testIdle)
	if s.Producers.Rows.Count() > 0 || s.inherited.Until != 0 {
		t.Fatal("ann's producer was not forgotten without a bound")
	}
	for range 2 {
		l = l.succeeded()
		l.expect(wire.Unchecked, retry) // The first time, this leader has yet to write the bound.
		l.pass(logclock.LongestTick)
	}
	if l.state.owedBound() != nil {
		t.Error("no bound was written")
	}
}

// replayedWithALaterDate replays a6f969f's log, and then a frame in its format with one more batch of ann's producer, which is
// dated in the future. It also returns that batch's retry.
func replayedWithALaterDate(t *testing.T) (*State, *wire.AppendRequest) {
	s := New(wire.Membership{})
	var old wire.Append // Only decoding gives an append the older tag.
	for rest := readFixture(t, "v1.frames"); len(rest) > 0; {
		frame, err := wire.ParseFrame(rest)
		if err != nil {
			t.Fatal(err)
		}
		s.Apply(frame, func(string) {})
		if err := frame.Commands(func(command wire.Command) {
			if saved, ok := command.(*wire.Append); ok && saved.Batches[0].Stream == "t" {
				old = *saved
			}
		}); err != nil {
			t.Fatal(err)
		}
		rest = rest[len(frame):]
	}
	ahead := s.clock.Date + 2*testIdle + 2*wire.MaxTimeAhead
	batch := func() *wire.AppendRequest {
		return produceTo("t#1", "ann", wire.Producer{ID: 1}, wire.Record{Value: []byte("once"), Time: ahead})
	}
	old.Batches = batch().Batches
	l := newLeader(t, s, roomyLimits())
	l.commands, l.entries = []wire.Command{&old}, 1
	l.commit()
	return s, persisting(batch(), wire.RetryHints{KeepsTimes: true})
}
