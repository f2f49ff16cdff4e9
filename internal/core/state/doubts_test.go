package state

import (
	"fmt"
	"testing"

	"tideline/internal/core/state/logclock"
	"tideline/internal/core/wire"
)

const testIdle = 10 * logclock.LongestTick

// producing is a leader with a topic t, to which producer 1 has sent this many batches, dated 0, 1, 2 and so on.
func producing(t *testing.T, batches int) *leader {
	limits := roomyLimits()
	limits.ClientIdleMillis = testIdle
	l := newLeader(t, New(wire.Membership{}), limits)
	l.openID("")
	l.expect(wire.OK, &wire.TopicRequest{Name: "t", Partitions: 1})
	for i := range batches {
		l.expect(wire.OK, batchOf(0, i, fmt.Sprint("old ", i), i))
	}
	l.commit()
	return l
}

func batchOf(epoch, sequence int, value string, time int) *wire.AppendRequest {
	mark := wire.Producer{ID: 1, Epoch: uint16(epoch), Sequence: uint32(sequence)}
	return produceTo("t", "", mark, wire.Record{Value: []byte(value), Time: int64(time)})
}

func persisting(request *wire.AppendRequest, shown wire.RetryHints) *wire.AppendRequest {
	request.RetryHints = shown
	return request
}

// succeeded is the next leader, which has restarted.
func (l *leader) succeeded() *leader {
	l.commit()
	return newLeader(l.t, reloaded(l.t, l.state), l.planner.limits)
}

func TestAProducerThatStartsAgainLosesNothing(t *testing.T) {
	l := producing(t, 8).succeeded()
	for sequence := range 8 {
		again := batchOf(0, sequence, "new", 100)
		again.Check()
		if _, held := l.state.Producers.Holds(again); held || l.decide(again).Code.Saved() {
			t.Errorf("another batch under number %d is called saved", sequence)
		}
	}
	l.expect(wire.ClientRetired, batchOf(0, 0, "new", 100))
	l.expect(wire.OK, batchOf(1, 0, "new", 100))
}

func TestTheSameContentsInATopicThatWasCreatedAgainAreNotARepeat(t *testing.T) {
	l := producing(t, 1)
	l.expect(wire.OK, &wire.TopicRequest{Action: wire.DeleteTopic, Name: "t"})
	l.expect(wire.OK, &wire.TopicRequest{Name: "t", Partitions: 1})
	l.expect(wire.Unchecked, batchOf(0, 0, "old 0", 0))
	l.expect(wire.ClientRetired, batchOf(0, 0, "old 0", 100))
}

func TestTheSameContentsAtAnotherTimeAreARepeatOnlyFromAClientThatRedates(t *testing.T) {
	l, keepsTimes := producing(t, 1), wire.RetryHints{KeepsTimes: true}
	l.expect(wire.Duplicate, batchOf(0, 0, "old 0", 100))
	l.expect(wire.Duplicate, persisting(batchOf(0, 0, "old 0", 0), keepsTimes))
	again := persisting(batchOf(0, 0, "old 0", 100), keepsTimes)
	l.expect(wire.Unchecked, again)
	if _, held := l.state.Producers.Holds(again); held {
		t.Error("a follower would call it saved")
	}
	l.expect(wire.OK, persisting(batchOf(1, 0, "old 0", 101), keepsTimes))
}

func TestNoOtherBatchPassesForARetry(t *testing.T) {
	l := producing(t, 1)
	for i := range 1 << 18 { // A digest of 16 bits would let about four through.
		l.expect(wire.SequenceConflict, batchOf(0, 0, fmt.Sprint("other ", i), 0))
	}
}

func TestBatchesThatAreRenumberedAfterAnUncheckedOneAreNotSavedTwice(t *testing.T) {
	l := producing(t, 8)
	l.expect(wire.Unchecked, batchOf(0, 1, "old 1", 1))
	l = l.succeeded()
	l.expect(wire.Unchecked, batchOf(1, 0, "old 2", 2))
	l.expect(wire.OK, batchOf(2, 0, "new", 100))
	l.expect(wire.OK, batchOf(3, 0, "dated long ago", 0)) // The doubt has ended.
}

func TestAForgottenProducerIsNeitherDoubledNorStuck(t *testing.T) {
	for name, goesOn := range map[string]*wire.AppendRequest{
		"under a new epoch":  batchOf(1, 0, "new", 100),
		"with its numbers":   persisting(batchOf(0, 2, "new", 100), wire.RetryHints{KeepsNumbers: true}),
		"with earlier dates": persisting(batchOf(5, 0, "new", 0), wire.RetryHints{PastDoubts: true}),
	} {
		t.Run(name, func(t *testing.T) {
			l := producing(t, 2)
			for l.date < 2*testIdle {
				l.date += logclock.LongestTick
				l.commit()
			}
			l.commands = l.planner.shelf.Expiries(64 << 10)
			for range 2 { // While the expiry is only planned, and once it is applied.
				l.expect(wire.Unchecked, batchOf(0, 0, "old 0", 0))
				l.expect(wire.Unchecked, batchOf(0, 1, "old 1", 1))
				l.expect(wire.Unchecked, batchOf(1, 0, "old 1", 1))
				l.expect(wire.ClientRetired, batchOf(0, 2, "new", 100))
				l = l.succeeded()
			}
			l.expect(wire.OK, goesOn)
			l.succeeded().expect(wire.Duplicate, goesOn)
		})
	}
}

func TestALateCopyOfABatchThatWasRenumberedIsNotSavedBesideIt(t *testing.T) {
	l := producing(t, 8)
	l.expect(wire.ClientRetired, batchOf(0, 0, "new", 100))
	for l.date < 2*testIdle {
		l.date += logclock.LongestTick
		l.commit()
	}
	l.commands = l.planner.shelf.Expiries(64 << 10)
	// This comes from a dead connection, and the log has forgotten that it refused it.
	l.expect(wire.OK, persisting(batchOf(0, 0, "new", 100), wire.RetryHints{KeepsTimes: true}))
	for range 2 {
		l.expect(wire.Unchecked, batchOf(1, 0, "new", 100))
		l = l.succeeded()
	}
	l.expect(wire.OK, batchOf(2, 0, "next", 100))
	l.expect(wire.OK, batchOf(3, 0, "next", 101)) // The same contents at a later time are new.
}

// The client gives up on one batch, and renumbers the one behind it, which was refused. A dead connection has copies of both.
func TestALateCopyOfARenumberedBatchIsNotSavedBehindAnother(t *testing.T) {
	for _, c := range []struct {
		name        string
		idle        int64
		first       int // The number of the batch that is given up.
		renumbering wire.Code
	}{
		{"remembered", 0, 2, wire.SequenceGap},
		{"forgotten", 2 * testIdle, 0, wire.ClientRetired},
	} {
		l := producing(t, c.first)
		l.openID("")
		l.expect(wire.OK, produceTo("t", "", wire.Producer{ID: 2}, wire.Record{Time: 1})) // If it expires, all lower IDs may have.
		l.pass(c.idle)
		send := func(epoch, sequence int, value string) *wire.AppendRequest {
			return persisting(batchOf(epoch, sequence, value, 100), wire.RetryHints{KeepsTimes: true})
		}
		l.expect(c.renumbering, send(0, c.first+1, "behind"))
		l.decide(send(0, c.first, "given up"))
		late := l.decide(send(0, c.first+1, "behind"))
		l.commit()
		if renumbered := l.decide(send(1, 0, "behind")); late.Code == wire.OK && renumbered.Code == wire.OK {
			t.Errorf("a %s producer's batch was saved under both epochs", c.name)
		}
	}
}

// librdkafka times records out one by one. What is left of a batch goes into another, with any records behind it.
func TestWhatIsLeftOfABatchIsNotSavedAgainInAnother(t *testing.T) {
	send := func(epoch uint16, sequence uint32, times ...int64) *wire.AppendRequest {
		var records []wire.Record
		for _, time := range times {
			records = append(records, wire.Record{Value: fmt.Append(nil, time), Time: time})
		}
		request := persisting(batchOf(0, 0, "", 0), wire.RetryHints{KeepsTimes: true, Rebatches: true})
		request.Batches[0].Batch = wire.NewBatch(records...)
		request.Batches[0].Batch.Mark(wire.Producer{ID: 1, Epoch: epoch, Sequence: sequence})
		return request
	}
	for _, idle := range []int64{0, 2 * testIdle} {
		l := producing(t, 1)
		l.expect(wire.OK, send(0, 1, 10, 11))
		l.commit()
		l.pass(idle)
		l.expect(wire.Unchecked, send(1, 0, 11))
		l.expect(wire.Unchecked, send(1, 0, 11, 12))
		l.expect(wire.OK, send(2, 0, 13))
	}
}

func TestFailuresVouchForNothingThatWasSavedSince(t *testing.T) {
	l := producing(t, 1)
	l.pass(2 * testIdle)
	l.expect(wire.OK, persisting(batchOf(6, 0, "new", 0), wire.RetryHints{PastDoubts: true, DoubtedSince: 1}))
	l.expect(wire.Unchecked, persisting(batchOf(7, 0, "new", 0), wire.RetryHints{PastDoubts: true, DoubtedSince: 1}))
	l.expect(wire.OK, persisting(batchOf(12, 0, "new", 0), wire.RetryHints{PastDoubts: true, DoubtedSince: 7}))
}

func TestFailuresVouchForNothingThatWasSavedAndForgottenSince(t *testing.T) {
	l := producing(t, 1)
	l.pass(2 * testIdle)
	l.expect(wire.OK, persisting(batchOf(1, 0, "new", 0), wire.RetryHints{PastDoubts: true}))
	l.commit()
	l.pass(2 * testIdle)
	l.expect(wire.Unchecked, persisting(batchOf(1, 0, "new", 0), wire.RetryHints{PastDoubts: true, DoubtedAt: l.state.AgeInMinutes()}))
}

// A node that was frozen can hand on requests after any time. These were sent before the batch was renumbered.
func TestARequestThatOutlastsItsProducersRowIsNotSavedTwice(t *testing.T) {
	keepsTimes := wire.RetryHints{KeepsTimes: true}
	l := producing(t, 0)
	l.expect(wire.OK, persisting(batchOf(1, 0, "renumbered", 50), keepsTimes))
	l.commit()
	l.pass(24 * 60 * 60_000 / PressedIdleDivisor) // No row goes sooner.
	l.decide(persisting(batchOf(0, 0, "given up", 100), keepsTimes))
	if l.decide(persisting(batchOf(0, 1, "renumbered", 50), keepsTimes)).Code == wire.OK {
		t.Error("a batch was saved again behind one with a later date")
	}
	l.expect(wire.OK, persisting(batchOf(2, 0, "new", 101), wire.RetryHints{KeepsTimes: true, ConnectedAt: l.state.AgeInMinutes()}))
}

// Its failures count on one connection only, so to be sent to another would stop it.
func TestAProducerThatKeepsItsNumbersGoesOnOverAnOldConnection(t *testing.T) {
	l := producing(t, 1)
	l.pass(24 * 60 * 60_000 / PressedIdleDivisor)
	l.expect(wire.ClientRetired, batchOf(0, 1, "new", 100))
	l.expect(wire.OK, persisting(batchOf(0, 1, "next", 101), wire.RetryHints{KeepsNumbers: true}))
}

func TestFailuresVouchForNoRequestThatComesMinutesLater(t *testing.T) {
	l := producing(t, 1)
	l.pass(2 * testIdle)
	vouched := func(epoch int) wire.RetryHints {
		fifth := l.expect(wire.Unchecked, batchOf(epoch, 0, "fifth", 0))
		return wire.RetryHints{PastDoubts: true, DoubtedSince: uint16(epoch), DoubtedAt: fifth.Sequence}
	}
	shown := vouched(6)
	l.expect(wire.OK, persisting(batchOf(6, 0, "sixth", 0), shown))
	l.commit()
	l.pass(24 * 60 * 60_000 / PressedIdleDivisor)
	l.expect(wire.Unchecked, persisting(batchOf(6, 0, "sixth", 0), shown))
	l.expect(wire.OK, persisting(batchOf(12, 0, "new", 0), vouched(7)))
}

// The new leader has not seen the row expire, so only the log's age tells it that the count is old.
func TestFailuresVouchForNoLateRequestUnderARestartedLeader(t *testing.T) {
	l := producing(t, 1)
	l.pass(2 * testIdle)
	fifth := l.expect(wire.Unchecked, batchOf(6, 0, "fifth", 0))
	shown := wire.RetryHints{PastDoubts: true, DoubtedSince: 6, DoubtedAt: fifth.Sequence}
	l.expect(wire.OK, persisting(batchOf(7, 0, "sixth", 0), shown))
	l.commit()
	l.pass(24 * 60 * 60_000 / PressedIdleDivisor)
	l.succeeded().expect(wire.Unchecked, persisting(batchOf(7, 0, "sixth", 0), shown))
}

// When one partition of a send fails, kafkajs takes back the numbers of all, and so reuses some that are saved.
func TestAProducerThatReusesANumberIsNeitherDoubledNorStuck(t *testing.T) {
	l, reuses := producing(t, 2), wire.RetryHints{ReusesNumbers: true}
	l.expect(wire.SequenceConflict, batchOf(0, 1, "new", 100))
	l.expect(wire.Duplicate, persisting(batchOf(0, 1, "old 1", 100), reuses))
	l.expect(wire.OK, persisting(batchOf(0, 1, "new", 101), reuses))
	l = l.succeeded()
	l.expect(wire.SequenceConflict, persisting(batchOf(0, 1, "old 1", 100), reuses))
	l.expect(wire.Duplicate, persisting(batchOf(0, 1, "new", 102), reuses))
	l.expect(wire.Duplicate, batchOf(0, 0, "old 0", 0))
	l.expect(wire.OK, batchOf(0, 2, "next", 103))
}

func TestABatchFromTheFuturePutsNoLaterProducerInDoubt(t *testing.T) {
	l := producing(t, 0)
	l.expect(wire.OK, batchOf(0, 0, "in microseconds", 1<<50))
	l.openID("")
	l.expect(wire.OK, produceTo("t", "", wire.Producer{ID: 2}, wire.Record{Time: 1}))
	l.pass(2 * testIdle)
	l.expect(wire.Unchecked, batchOf(0, 0, "in microseconds", 1<<50))
	l.expect(wire.OK, produceTo("t", "", wire.Producer{ID: 2, Epoch: 1}, wire.Record{Time: 2}))
}

// kafkajs dates each try anew. With the row gone, such a retry of number 0 is byte for byte a producer's first batch.
func TestARedatedRetryOfAForgottenFirstBatchIsNotSavedTwice(t *testing.T) {
	l := producing(t, 1)
	l.pass(2 * testIdle)
	if l.decide(batchOf(0, 0, "old 0", 100)).Code == wire.OK {
		t.Errorf("the batch was saved again")
	}
}

func TestAnOldProducerStillOpensAPartition(t *testing.T) {
	for name, shown := range map[string]wire.RetryHints{
		"at once if it keeps its times":     {KeepsTimes: true},
		"with its second batch":             {KeepsNumbers: true},
		"with its sixth, if they are alike": {PastDoubts: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := producing(t, 1)
			l.pass(2 * testIdle)
			l.expect(wire.Unchecked, batchOf(0, 0, "new", 100))
			l.expect(wire.OK, persisting(batchOf(0, 0, "new", 100), shown))
		})
	}
}

func TestOneUsersForgottenProducersPutNoOthersInDoubt(t *testing.T) {
	l := producing(t, 0)
	l.openID("")
	l.expect(wire.OK, produceTo("t", "ann", wire.Producer{ID: 2}, wire.Record{Time: 100}))
	l.pass(2 * testIdle)
	l.expect(wire.OK, produceTo("t", "bob", wire.Producer{ID: 1}, wire.Record{Time: 1}))
}

func TestAnExactCopyIsNoRetryOnceItsProducerHasHadTheAnswer(t *testing.T) {
	opensAlone := wire.RetryHints{KeepsTimes: true, OpensAlone: true}
	heard := wire.RetryHints{KeepsTimes: true, OpensAlone: true, HeardOpening: true}
	for _, c := range []struct {
		saved, sequence int
		shown           wire.RetryHints
		want            wire.Code
	}{
		{1, 0, opensAlone, wire.Duplicate},
		{1, 0, heard, wire.Unchecked},
		{2, 0, opensAlone, wire.Unchecked},
		{3, 1, opensAlone, wire.Duplicate},
		{2, 0, wire.RetryHints{KeepsTimes: true}, wire.Duplicate}, // Java does not wait for the first answer.
	} {
		l := producing(t, c.saved).succeeded()
		again := persisting(batchOf(0, c.sequence, fmt.Sprint("old ", c.sequence), c.sequence), c.shown)
		l.expect(c.want, again)
		if _, held := l.state.Producers.Holds(again); held != c.want.Saved() {
			t.Errorf("%+v: a follower says that it is held: %v", c, held)
		}
	}
}
