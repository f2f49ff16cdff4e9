package fanout_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

const (
	chunkBytes = 1 << 20
	pause      = 8 * time.Millisecond
)

type rig struct {
	stage    *fanout.Stage
	now      time.Duration
	end      wire.Index
	loans    fanout.Loan
	sent     []fanout.Message
	returned []fanout.Returned
	unnoted  int
	hold     time.Duration
}

func newRig() *rig {
	return &rig{stage: fanout.New(fanout.Config{ChunkBytes: chunkBytes, Pause: pause, Turns: 256})}
}

func (r *rig) order(orders ...fanout.Order) {
	r.stage.Step(r.now, &fanout.Orders{List: orders, Hold: r.hold})
}

// lend gives each read a connection with the number of its loan.
func (r *rig) lend(user string, streams ...string) fanout.Loan {
	r.loans++
	r.order(&fanout.Read{
		Loan: r.loans, Connection: uint64(r.loans), User: user, Streams: streams,
		End: r.end, From: r.end, Told: r.end, Until: wire.Forever, Credit: 1 << 40,
	})
	return r.loans
}

func entry(stream string, bytes int) wire.Command {
	return &wire.Append{Batches: []wire.StreamBatch{{Stream: stream, Batch: wire.NewBatch(wire.Record{Value: make([]byte, bytes)})}}}
}

func (r *rig) seal(commands ...wire.Command) wire.Frame {
	header := wire.FrameHeader{Term: 1, FirstIndex: r.end}
	for _, command := range commands {
		if _, isAppend := command.(*wire.Append); isAppend {
			header.Entries++
		}
	}
	r.end += wire.Index(header.Entries)
	return wire.SealFrame(header, commands)
}

func (r *rig) commit(commands ...wire.Command) { r.order(fanout.Committed{Frame: r.seal(commands...)}) }

// pass runs the stage for a time, which its work takes none of.
func (r *rig) pass(length time.Duration) {
	for until := r.now + length; ; {
		effects := r.stage.Flush(r.now)
		r.sent = append(r.sent, effects.Messages...)
		if effects.Report != nil {
			r.returned = append(r.returned, effects.Report.Returned...)
			r.unnoted += effects.Report.Bytes
		}
		if r.now = min(effects.WakeAt, until); effects.WakeAt > until {
			return
		}
	}
}

func TestNoEntryWaitsMuchLongerThanThePauseAndACrowdGetsFewMessages(t *testing.T) {
	for hold, longest := range map[time.Duration]time.Duration{0: pause, 2 * pause: 2 * pause, pause * 5 / 2: pause * 5 / 2} {
		t.Run(fmt.Sprint(hold), func(t *testing.T) { checkCrowd(t, hold, longest) })
	}
}

func checkCrowd(t *testing.T, hold, pause time.Duration) {
	const readers, frames, spacing = 1000, 200, 500 * time.Microsecond
	r := newRig()
	r.hold = hold
	for range readers {
		r.lend("", "hot")
	}
	next, messages := make([]wire.Index, readers+1), 0
	for range frames {
		r.commit(entry("hot", 10))
		r.pass(spacing)
		for _, sent := range r.sent {
			entries := sent.Message.(*wire.Entries)
			if entries.From != next[sent.Connection] || entries.LentBatches() != int(entries.Next-entries.From) {
				t.Fatalf("a read at %d was sent %d batches for [%d, %d)", next[sent.Connection], entries.LentBatches(), entries.From, entries.Next)
			}
			next[sent.Connection] = entries.Next
		}
		messages, r.sent = messages+len(r.sent), nil
		if waited := time.Duration(r.end-slices.Min(next[1:])) * spacing; waited > pause+spacing {
			t.Fatalf("an entry has waited for %v", waited)
		}
	}
	if most := readers * (int(frames*spacing/pause) + 2); messages > most {
		t.Errorf("there were %d messages, and %d would have done", messages, most)
	}
}

// Each stream has two entries in quick succession, and then none for two pauses.
func TestACrowdOfQuietStreamsHasItsEntriesJoinedButAHeavyReadIsNotHeld(t *testing.T) {
	const streams, readersEach, periods = 16, 100, 20
	r := newRig()
	for i := range streams * readersEach {
		r.lend("", fmt.Sprint(i%streams))
	}
	heavy := r.lend("", "bulk")
	for i := range streams * periods {
		r.commit(entry(fmt.Sprint(i%streams), 10), entry(fmt.Sprint((i+1)%streams), 10), entry("bulk", chunkBytes/4))
		r.order(fanout.Noted{Bytes: r.unnoted})
		r.unnoted = 0
		r.pass(2 * pause / streams)
	}
	if most := streams * readersEach * (periods + 3); len(r.sent) > most {
		t.Errorf("there were %d messages, and %d would have done", len(r.sent), most)
	}
	toHeavy := slices.DeleteFunc(r.sent, func(m fanout.Message) bool { return m.Connection != uint64(heavy) })
	if len(toHeavy) != streams*periods || len(r.returned) > 0 {
		t.Errorf("the heavy read had %d messages, and %d reads were returned", len(toHeavy), len(r.returned))
	}
}

func TestACrowdThatPollsGetsAThirdOfTheMessagesAndDelaysNoOtherRead(t *testing.T) {
	const readers, frames, spacing = 1000, 400, 500 * time.Microsecond
	r := newRig()
	pushed := r.lend("", "hot")
	for range readers {
		r.loans++
		r.order(&fanout.Read{Loan: r.loans, Connection: uint64(r.loans), Streams: []string{"hot"}, Until: wire.Forever, Credit: 1 << 40, Polled: true})
	}
	next, messages := make([]wire.Index, r.loans+1), 0
	for range frames {
		r.commit(entry("hot", 10))
		r.order(fanout.Noted{Bytes: r.unnoted})
		r.unnoted = 0
		r.pass(spacing)
		for _, sent := range r.sent {
			next[sent.Connection] = sent.Message.(*wire.Entries).Next
		}
		messages, r.sent = messages+len(r.sent), nil
		waited := func(at wire.Index) time.Duration { return time.Duration(r.end-at) * spacing }
		if own, longest := waited(next[pushed]), waited(slices.Min(next[1:])); own > pause+spacing || longest > 3*pause {
			t.Fatalf("an entry has waited for %v, and for the read that does not poll for %v", longest, own)
		}
	}
	if most := readers * (int(frames*spacing/pause)/3 + 3); messages > most {
		t.Errorf("there were %d messages, and %d would have done", messages, most)
	}
}

func TestAUserWithOneReadIsServedAheadOfAnothersCrowd(t *testing.T) {
	r := newRig()
	for range 5000 {
		r.lend("crowd", "hot")
	}
	light := r.lend("light", "hot")
	r.commit(entry("hot", 10))
	r.pass(0)
	if place := slices.IndexFunc(r.sent, func(m fanout.Message) bool { return m.Connection == uint64(light) }); place < 0 || place > 2 {
		t.Errorf("its message was number %d", place)
	}
}

func TestTheStageWaitsToHearOfCloggedConnections(t *testing.T) {
	r := newRig()
	for range 100 {
		r.lend("", "bulk")
	}
	r.commit(entry("bulk", chunkBytes/2))
	if r.pass(time.Second); len(r.sent) > 33 {
		t.Fatalf("it sent %d messages of half a chunk, with none noted", len(r.sent))
	}
	for r.unnoted > 0 {
		r.order(fanout.Noted{Bytes: r.unnoted})
		r.unnoted = 0
		r.pass(time.Second)
	}
	if len(r.sent) != 100 {
		t.Errorf("it sent %d messages in all", len(r.sent))
	}
}

func TestReadsAreReturnedUnservedWhenTheirStreamsChange(t *testing.T) {
	streams := [][]string{{"topic"}, {wire.PartitionStream("topic", 1)}, {"other"}, nil}
	for _, test := range []struct {
		command  wire.Command
		returned []fanout.Loan
	}{
		{&wire.Trim{Stream: "other", Before: 1}, []fanout.Loan{3, 4}},
		{&wire.Erase{Stream: "other", Ranges: wire.OffsetRanges{{Until: 1}}}, []fanout.Loan{3, 4}},
		{&wire.SetTopic{Name: "topic", Topic: wire.Topic{Partitions: 3}}, []fanout.Loan{1}},
		{&wire.SetTopic{Name: "topic", Trimmed: 2}, []fanout.Loan{1, 2, 4}},
	} {
		r := newRig()
		for _, named := range streams {
			r.lend("", named...)
		}
		r.commit(entry(streams[0][0], 1), entry(streams[1][0], 1), entry(streams[2][0], 1), test.command)
		r.pass(time.Second)
		var returned []fanout.Loan
		for _, back := range r.returned {
			if returned = append(returned, back.Loan); back.Told != 0 {
				t.Errorf("%+v: read %d was served first", test.command, back.Loan)
			}
		}
		if slices.Sort(returned); !slices.Equal(returned, test.returned) || len(r.sent) != len(streams)-len(returned) {
			t.Errorf("%+v: reads %v were returned, and %d served", test.command, returned, len(r.sent))
		}
	}
}

// BenchmarkHarrowgate is one follower's share of that workload: frames of 64 entries in 500 streams, and 750 readers.
func BenchmarkHarrowgate(b *testing.B) {
	const streams, readers, frameEntries, frameTime = 500, 750, 64, 427 * time.Microsecond
	r := newRig()
	for i := range readers {
		r.lend("", fmt.Sprint("stream-", i%streams))
	}
	entries := make([]wire.Command, streams)
	for i := range entries {
		entries[i] = entry(fmt.Sprint("stream-", i), 1000)
	}
	messages := 0
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		commands := make([]wire.Command, frameEntries)
		for j := range commands {
			commands[j] = entries[(i*frameEntries+j)*7919%streams%(1+(i+j*j)%streams)]
		}
		frame := r.seal(commands...)
		b.StartTimer()
		r.order(fanout.Committed{Frame: frame}, fanout.Noted{Bytes: r.unnoted})
		r.unnoted = 0
		r.pass(frameTime)
		messages, r.sent = messages+len(r.sent), r.sent[:0]
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(messages), "ns/message")
}
