package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// The log keeps only the digests of whole batches. The client has read none of the answers, and may have kept its connection.
func TestARedatedRecordIsNotSavedTwiceInAnotherBatch(t *testing.T) {
	t.Parallel()
	saved := [][]string{{"a", "b", "c"}, {"d"}, {"e", "f"}, {"g"}, {"h", "i"}}
	for _, hangsUp := range []bool{true, false} {
		f, sequence := newForgetful(t, 9), 0
		for _, values := range saved {
			f.expect(protocol.None, sequence, dated(1, values...)...)
			sequence += len(values)
		}
		for _, retry := range [][]string{{"a"}, {"b"}, {"b", "c", "d"}, {"e"}, {"g", "h"}, {"h"}, {"i", "new"}} {
			if hangsUp {
				f.connect("")
			}
			f.epoch++
			f.doorTime += time.Hour // So that the failures do not add up to five.
			f.expect(protocol.UnknownServerError, 0, dated(2, retry...)...)
		}
	}
}

// Each batch comes on a new connection, so there is neither a receipt nor a count of failures to vouch for it.
func TestAProducerOfDifferentRecordsThatSeldomWritesRaisesItsEpochWithoutFailing(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	for ; f.epoch < 8; f.epoch++ {
		for sequence := range int(f.epoch) + 1 {
			f.connect("sarama")
			f.expect(protocol.None, sequence, dated(1+int64(f.epoch), fmt.Sprint(f.epoch, sequence))...)
		}
	}
}

func TestALateCopyThatIsSavedDuringAComparisonIsComparedToo(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	f.afterReadBack = func() {
		late := wire.NewBatch(dated(2, "b", "c")...)
		late.Mark(wire.Producer{ID: f.id, Sequence: 1})
		results, err := f.Write(&wire.AppendRequest{ToTopic: true, Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "t", Batch: late}}}})
		if err != nil || results[0].Code != wire.OK {
			t.Fatalf("the late copy got %+v, %v", results, err)
		}
	}
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, dated(3, "b")...)
}

// sarama 1.43 keeps a retry's old number under a new epoch, so it can give two batches one number, as kafkajs does.
func TestABatchThatIsRebuiltUnderItsNumberIsNotTakenForKafkaJSsNext(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.epoch = 1
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.expect(protocol.InvalidRecord, 0, dated(1, "stale")...)
	f.expect(protocol.InvalidRecord, 0, dated(1, "stale too")...)
	f.expect(protocol.None, 1, dated(2, "b")...)
	if f.submit(1, dated(3, "b", "c")...); f.answer() == protocol.None {
		t.Error("a record was saved twice under one number")
	}
}

// Nothing says where a forgotten producer's batches are, or whether it had any.
func TestARedatedRecordIsNotSavedTwiceThoughItsProducerIsForgotten(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(f.Now().Milliseconds(), "a")...)
	f.idle()
	f.connect("")
	f.epoch++
	if f.submit(0, dated(f.Now().Milliseconds(), "a")...); f.answer() == protocol.None {
		bug.Errorf("the record was saved under both epochs")
	}
}

// These are orders in which a real sarama 1.43 had records saved twice.
func TestARetryThatNewerRecordsHaveOvertakenIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	for _, raisesAgain := range []bool{true, false} {
		f := newForgetful(t, 7)
		f.expect(protocol.None, 0, dated(1, "a", "b")...) // The client never reads this answer.
		f.connect("")
		f.epoch++
		f.expect(protocol.None, 0, dated(2, "newer")...)
		sequence := 1
		if raisesAgain {
			f.epoch, sequence = f.epoch+1, 0
		}
		f.expect(protocol.UnknownServerError, sequence, dated(3, "b", "c")...)
		f.epoch++
		f.expect(protocol.None, 0, dated(4, "d")...)
		f.expect(protocol.None, 1, dated(5, "e")...)
	}
}

// The bytes are those of a producer whose application sends a value again, some batches later.
func TestARetryThatManyBatchesHaveOvertakenIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	f.epoch++
	for sequence := range wire.ProducerWindow {
		f.expect(protocol.None, sequence, dated(2, fmt.Sprint("newer", sequence))...)
	}
	if f.submit(wire.ProducerWindow, dated(3, "a")...); f.answer() == protocol.None {
		bug.Errorf("the record was saved under both epochs")
	}
}

// Failures in other partitions raise its epoch after each batch. No two batches are equal, or end alike.
func TestAProducerWhoseBatchesBeginAlikeComesToBeBelieved(t *testing.T) {
	t.Parallel()
	f, lastFailure := newForgetful(t, 9), 0
	for batch := range 60 {
		f.epoch++
		if f.submit(0, dated(int64(1+batch), "header", fmt.Sprint(batch))...); f.answer() != protocol.None {
			lastFailure = batch
		}
	}
	if lastFailure > 30 {
		t.Errorf("batch %d still failed", lastFailure)
	}
}

func TestAProducerThatSeldomWritesMayRepeatAValueOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	for i, value := range []string{"on", "off", "on", "off"} {
		f.connect("sarama")
		f.expect(protocol.None, 0, dated(int64(1+i)*time.Hour.Milliseconds(), value)...)
		f.epoch++
	}
}

func TestABatchThatCannotBeComparedIsNotSavedUnlessTheOthersAreDeleted(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		refusals []wire.Code
		want     protocol.Code
	}{
		{[]wire.Code{wire.Busy}, protocol.None}, // The node was a little behind.
		{[]wire.Code{wire.Busy, wire.Busy}, protocol.NotEnoughReplicas},
		{[]wire.Code{wire.Unavailable}, protocol.UnknownServerError},
		{[]wire.Code{wire.Gone}, protocol.None},
	} {
		f := newForgetful(t, 9)
		f.expect(protocol.None, 0, dated(1, "a")...)
		f.epoch, f.readRefusals = 1, c.refusals
		f.expect(c.want, 0, dated(2, "b")...)
	}
}

// An election can use up the door's tries, and so can the gaps behind another batch's comparison.
func TestANewBatchIsSentAgainIfNoTryIsLeftToCompareIt(t *testing.T) {
	t.Parallel()
	for leaderless := range 8 {
		f := newForgetful(t, 9)
		f.expect(protocol.None, 0, dated(1, "a")...)
		f.epoch, f.leaderless = 1, leaderless
		f.submit(0, dated(2, "b")...)
		if code := f.answer(); code == protocol.NotEnoughReplicas {
			f.expect(protocol.None, 0, dated(2, "b")...)
		} else if code != protocol.None {
			t.Errorf("after %d tries a new batch got code %d", leaderless, code)
		}
	}
}

// Its last batch is only in an archive that is down, or in a segment that is lost. Like sarama, it tries each batch a few times.
func TestAProducerGoesOnThoughItsLastBatchCannotBeRead(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 9)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("sarama")
	f.readRefusals = slices.Repeat([]wire.Code{wire.Unavailable}, 100)
	for batch := range wire.ProducerWindow + 1 {
		f.epoch++
		code := protocol.NotEnoughReplicas
		for try := 0; try < 4 && code == protocol.NotEnoughReplicas; try++ {
			f.submit(0, dated(2, fmt.Sprint(batch))...)
			code = f.answer()
		}
		if saved := code == protocol.None; saved != (batch == wire.ProducerWindow) {
			t.Fatalf("batch %d got code %d", batch, code)
		}
	}
}

// Five new batches overtake a retry, and fail because a read does. The retry's first copy can be read when it comes.
func TestBatchesThatCouldNotBeComparedDoNotVouchForARetry(t *testing.T) {
	t.Parallel()
	for _, retry := range [][]string{{"a", "b"}, {"b"}} {
		f := newForgetful(t, 7)
		f.expect(protocol.None, 0, dated(1, "old")...)
		f.expect(protocol.None, 1, dated(1, "a", "b")...)
		f.connect("")
		for batch := range wire.ProducerWindow {
			f.epoch, f.readRefusals = f.epoch+1, []wire.Code{wire.Unavailable}
			f.expect(protocol.UnknownServerError, 0, dated(2, fmt.Sprint("newer", batch))...)
		}
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, dated(3, retry...)...)
	}
}

func TestARedatedRecordIsNotSavedTwiceBehindANewOneInItsBatch(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a", "b", "c")...)
	f.connect("")
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, dated(2, "new", "b", "newer")...)
}

// The pieces may have their old dates, or new ones. If they come round again they are no retries.
func TestABatchThatComesBackInManyPiecesIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	values := strings.Split("abcdefghijklmnopq", "")
	for _, date := range []int64{1, 2} {
		f := newForgetful(t, 7)
		f.expect(protocol.None, 0, dated(1, values...)...)
		f.connect("")
		for _, value := range values {
			f.epoch++
			f.expect(protocol.UnknownServerError, 0, dated(date, value)...)
		}
		saved := 0
		for _, value := range values {
			f.epoch++
			if f.submit(0, dated(date, value)...); f.answer() == protocol.None {
				saved++
			}
		}
		if saved < 2 {
			t.Errorf("a producer that repeats its values with date %d had %d saved, where every sixth is due", date, saved)
		}
	}
}

// The sixth batch cannot be compared at first, and it has been saved on another connection since the five failed.
func TestAComparisonYieldsOnlyToFailuresThatTheLogBelieves(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	f.connect("")
	for batch := range wire.ProducerWindow {
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, dated(2, "a", fmt.Sprint(batch))...)
	}
	f.epoch++
	elsewhere := wire.NewBatch(dated(3, "b", "c")...)
	elsewhere.Mark(wire.Producer{ID: f.id, Epoch: f.epoch})
	_, err := f.Write(&wire.AppendRequest{ToTopic: true, Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "t", Batch: elsewhere}}}})
	check(t, err)
	f.epoch, f.readRefusals = f.epoch+1, []wire.Code{wire.Unavailable}
	f.expect(protocol.UnknownServerError, 0, dated(4, "b")...)
}

// These are also the bytes of a producer that sends each value twice, half of whose batches would fail for good without the limit.
func TestARedatedRecordIsNotSavedTwiceThoughItIsNotCompared(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	f := newForgetful(t, 7)
	for round := range int64(wire.ProducerWindow + 1) {
		value := fmt.Sprint(round)
		f.expect(protocol.None, 0, dated(2*round+1, value, "beside "+value)...) // The client gives up on this, and keeps its connection.
		f.epoch++
		f.submit(0, dated(2*round+2, value)...)
		if saved := f.answer() == protocol.None; saved && round < wire.ProducerWindow {
			t.Fatalf("retry %d was saved again", round)
		} else if saved {
			bug.Errorf("a retry was saved again after five others had been caught")
		}
		f.epoch++
	}
}

// The five share a record with the retry, so it matches no further on than they did.
func TestARetryBehindFiveFailedBatchesIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	if retryBehindFiveFailures(t, 1) != protocol.UnknownServerError {
		t.Errorf("the retry did not fail as unknown")
	}
}

// These are also the bytes of a producer with a constant record in each batch, which must be believed in the end.
func TestARedatedRetryBehindFiveFailedBatchesIsNotSavedTwice(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W12")
	if retryBehindFiveFailures(t, 3) == protocol.None {
		bug.Errorf("the batch was saved under both epochs")
	}
}

func retryBehindFiveFailures(t *testing.T, date int64) protocol.Code {
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a", "heartbeat")...)
	f.connect("")
	for batch := range wire.ProducerWindow {
		f.epoch++
		f.expect(protocol.UnknownServerError, 0, dated(2, fmt.Sprint("newer", batch), "heartbeat")...)
	}
	f.epoch++
	f.submit(0, dated(date, "a", "heartbeat")...)
	return f.answer()
}

// Failures in other partitions raise its epoch before each repeat, and its own raise it for them.
func TestAProducerThatSendsEachBatchTwiceComesToBeBelieved(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "W15")
	f := newForgetful(t, 9)
	const rounds = 20
	for round := range int64(rounds) {
		f.expect(protocol.None, 0, dated(2*round+1, fmt.Sprint(round))...)
		f.epoch++
		if f.submit(0, dated(2*round+2, fmt.Sprint(round))...); f.answer() == protocol.None {
			return
		}
		f.epoch++
	}
	bug.Errorf("all %d repeats failed", rounds)
}

// Retention takes the oldest batches, but an erasure takes any, and those before it are still there.
func TestARedatedRecordIsNotSavedTwiceBesideAnErasedOne(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Minute} {
		for _, retry := range []string{"a", "b", "c"} {
			f := newForgetfulAfter(t, 9, time.Hour)
			f.expect(protocol.None, 0, dated(1, "a")...)
			f.expect(protocol.None, 1, dated(1, "b", "c")...)
			f.erase(1)
			check(t, f.Wait(wait))
			f.connect("")
			f.epoch++
			f.expect(protocol.UnknownServerError, 0, dated(2, retry)...)
			for failures := 1; ; failures++ {
				if f.epoch++; f.send(0, fmt.Sprint("new", failures), time.Duration(failures)*time.Second) == protocol.None {
					break
				} else if failures == wire.ProducerWindow {
					t.Fatal("the producer is stuck")
				}
			}
		}
	}
}

func TestARetryThatWasOvertakenIsFoundBehindAnErasedRecord(t *testing.T) {
	t.Parallel()
	f := newForgetful(t, 7)
	f.expect(protocol.None, 0, dated(1, "a")...)
	_, err := f.Write(lockstep.Append("", 0, "t", nil))
	check(t, err)
	f.erase(1)
	f.connect("")
	f.epoch++
	f.expect(protocol.None, 0, dated(2, "newer")...)
	f.epoch++
	f.expect(protocol.UnknownServerError, 0, dated(3, "a", "b")...)
}

func (f *forgetful) erase(offset wire.Offset) {
	results, err := f.Write(&wire.TopicRequest{Action: wire.EraseStream, Name: "t", Ranges: wire.OffsetRanges{{From: offset, Until: offset + 1}}})
	if err != nil || results[0].Code != wire.OK {
		f.t.Fatalf("the erasure got %+v, %v", results, err)
	}
}
