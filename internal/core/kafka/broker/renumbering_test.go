package broker_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

var renumberingSeeds = flag.Uint64("renumbering-seeds", 1500, "how many random stories of a producer to try")

// story is one producer, its connections' doors and a planner. The producer gives up on batches, raises its epoch and
// renumbers whenever it likes, which no stock client exceeds. Its requests can come late, even after it has been forgotten.
type story struct {
	t      *testing.T
	random *rand.Rand
	told   []string

	state   *state.State
	planner *state.Planner
	date    int64
	now     time.Duration // At the doors.
	log     []*record     // By offset.
	batches []wire.Batch  // The same, as they were saved.

	record    func() wire.Record
	software  string
	backdates bool
	epoch     uint16
	sequence  uint32
	queue     []*record
	made      int
	renumber  bool // Once nothing is in flight.
	links     []*link
	live      *link
	spare     *link // To another node. It is open, and has nothing in flight.
}

// record is a batch of one. Two of them may have the same contents and time.
type record struct {
	wire.Record
	name     int
	sequence uint32
	inFlight bool
	noRow    bool // Its last try found the producer forgotten.
}

// link is a connection. What its door has forwarded may outlive it.
type link struct {
	door      *broker.Conn
	forwarded []forwarded
	unread    []*record
	answers   []kmsg.ProduceResponseTopicPartition
}

type forwarded struct {
	*wire.AppendRequest
	record *record
}

func TestARenumberingProducerIsNeitherDoubledNorMisledNorStuck(t *testing.T) {
	for seed := range *renumberingSeeds {
		for _, software := range []string{"apache-kafka-java", ""} {
			s := newStory(t, seed, software)
			steps := s.someSteps()
			for range 300 {
				steps[s.random.IntN(len(steps))]()
			}
			s.goOn()
		}
	}
}

func newStory(t *testing.T, seed uint64, software string) *story {
	s := &story{t: t, random: rand.New(rand.NewPCG(seed, 0)), state: state.New(wire.Membership{}), date: 1000, software: software}
	values := []int{1, 2, 1 << 30}[s.random.IntN(3)]
	dates := []func() int64{
		func() int64 { return s.date },
		func() int64 { return s.date + int64(s.made) },
		func() int64 { return 1 + s.random.Int64N(s.date) },
		func() int64 { return 1000 - int64(s.made) },
	}
	dating := s.random.IntN(len(dates))
	s.backdates = dating >= 2
	s.record = func() wire.Record {
		return wire.Record{Value: fmt.Append(nil, s.random.IntN(values)), Time: dates[dating]()}
	}
	s.tell("seed %d of client %q, with %d values and dating %d", seed, software, values, dating)
	s.elect()
	s.commit(s.planner.Decide(&wire.ClientRequest{Action: wire.OpenID}, 0, true))
	s.commit(s.planner.Topic(&wire.TopicRequest{Name: "t", Partitions: 1}, true))
	s.connect()
	if s.random.IntN(2) == 0 {
		for _, step := range []func(){s.make, s.send, s.deliver, s.read, s.forget} {
			step()
		}
	}
	return s
}

// someSteps gives each story its own mix, since a fault that is frequent hides the others.
func (s *story) someSteps() []func() {
	steps := slices.Repeat([]func(){s.make, s.send, s.deliver, s.deliver, s.read, s.read}, 4)
	for _, fault := range []func(){s.connect, s.move, s.deliverLate, s.deliverLate, s.giveUp, s.forget, s.elect, s.timeOut} {
		steps = append(steps, slices.Repeat([]func(){fault}, s.random.IntN(3))...)
	}
	return steps
}

func (s *story) tell(format string, args ...any) {
	s.told = append(s.told, fmt.Sprintf(format, args...))
}

func (s *story) fail(format string, args ...any) {
	s.t.Fatalf("%s\n%s", strings.Join(s.told, "\n"), fmt.Sprintf(format, args...))
}

func (s *story) elect() {
	restarted, err := state.Decode(s.state.Freeze().Encode())
	if err != nil {
		s.t.Fatal(err)
	}
	limits := state.PlanLimits{IndexFanout: 1 << 20, LoosePointers: 1 << 20, IssuedClients: 1 << 20, ClientIdleMillis: 150}
	s.state, s.planner = restarted, state.NewPlanner(restarted, 1, limits, new(notice.Board))
}

func (s *story) commit(decision state.Decision) {
	var commands []wire.Command
	if decision.Command != nil {
		commands = append(commands, decision.Command)
	}
	const term = 1 << 20 // As in a new log. See wire.History.MayBeUpgraded.
	header := wire.FrameHeader{Term: term, After: s.state.LogID, FirstIndex: s.state.Entries(), Entries: decision.Entries, Time: s.date}
	s.state.Apply(wire.SealFrame(header, commands), func(string) {})
	for _, command := range commands {
		s.planner.Settle(command)
	}
}

// forget lets a long time pass. It drops a backdating producer's late requests, and those with a vouch, since this log ages
// too little to show that they are late. See TestARequestThatOutlastsItsProducersRowIsNotSavedTwice.
func (s *story) forget() {
	if len(s.live.forwarded) > 0 {
		return
	}
	for _, l := range s.links {
		if s.backdates || slices.ContainsFunc(l.forwarded, func(f forwarded) bool { return f.RetryHints.PastDoubts }) {
			l.forwarded = nil
		}
	}
	s.now += 6 * time.Minute
	for range 2 {
		s.date += 100
		s.commit(state.Decision{})
	}
	for _, command := range s.planner.Shelf().Expiries(1 << 10) {
		s.tell("%T", command)
		s.commit(state.Decision{Command: command})
	}
}

func (s *story) connect() {
	s.live = &link{door: broker.New(broker.Config{Node: 1, Software: s.software})}
	s.live.door.Flush(s.now) // Its greeting.
	s.links = append(s.links, s.live)
	s.tell("connection %d", len(s.links))
	for _, r := range s.queue {
		r.inFlight = false
	}
}

func (s *story) move() {
	if len(s.live.unread) > 0 {
		return
	}
	if s.live, s.spare = s.spare, s.live; s.live == nil {
		s.connect()
	}
}

func (s *story) make() {
	if len(s.queue) < wire.ProducerWindow {
		s.made++
		s.enqueue(&record{Record: s.record(), name: s.made})
	}
}

func (s *story) enqueue(r *record) {
	r.sequence = s.sequence
	s.sequence++
	s.queue = append(s.queue, r)
}

func (s *story) giveUp() {
	if len(s.queue) > 0 && !s.queue[0].inFlight {
		s.tell("give up %d", s.queue[0].name)
		s.queue, s.renumber = s.queue[1:], true
	}
}

func (s *story) send() {
	if s.renumber && len(s.live.unread) > 0 {
		return
	}
	if s.renumber {
		waiting := s.queue
		s.queue, s.epoch, s.sequence, s.renumber = nil, s.epoch+1, 0, false
		for _, r := range waiting {
			s.enqueue(r)
		}
	}
	for _, r := range s.queue {
		if r.inFlight {
			continue
		}
		batch := wire.NewBatch(r.Record)
		batch.Mark(wire.Producer{ID: 1, Epoch: s.epoch, Sequence: r.sequence})
		s.live.door.FromClient(s.now, protocol.Request{Body: &kmsg.ProduceRequest{Version: 9, Acks: -1,
			Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}}}},
		}})
		s.live.forwarded = append(s.live.forwarded, forwarded{appendIn(s.live.door.Flush(s.now).ToReplica), r})
		s.live.unread = append(s.live.unread, r)
		r.inFlight = true
	}
}

func appendIn(messages []wire.Message) *wire.AppendRequest {
	for _, message := range messages {
		if request, isAppend := message.(*wire.AppendRequest); isAppend {
			return request
		}
	}
	return nil
}

func readIn(messages []wire.Message) *wire.ReadRequest {
	for _, message := range messages {
		if request, isRead := message.(*wire.ReadRequest); isRead {
			return request
		}
	}
	return nil
}

func (s *story) readBack(request *wire.ReadRequest) wire.Message {
	from := wire.Offset(request.From)
	if back := request.ReadBack; back != nil {
		offsets, _ := s.state.Producers.LatestBatches(back.Producer, "", back.Stream)
		if back.Back >= len(offsets) {
			return &wire.Result{ID: request.ID, Code: wire.OK}
		}
		from = offsets[back.Back]
	}
	entries := &wire.Entries{ID: request.ID}
	entries.Lend([]wire.Delivery{{Stream: "t", Batch: s.batches[from]}})
	return entries
}

func (s *story) deliver() { s.deliverFrom(s.live) }

func (s *story) deliverLate() {
	s.deliverFrom(s.links[s.random.IntN(len(s.links))])
}

func (s *story) deliverFrom(l *link) {
	if len(l.forwarded) == 0 {
		return
	}
	sent := l.forwarded[0]
	l.forwarded = l.forwarded[1:]
	sent.Check()
	mark, _ := sent.Batches[0].Batch.Producer()
	decision := s.planner.Append(sent.AppendRequest, true)
	s.tell("connection %d: batch %d (%s at %d) as %d:%d, past doubts %v: %v", slices.Index(s.links, l)+1, sent.record.name,
		sent.record.Value, sent.record.Time, mark.Epoch, mark.Sequence, sent.RetryHints.PastDoubts, decision.Result.Code)
	s.commit(decision)
	if decision.Entries > 0 {
		if slices.Contains(s.log, sent.record) {
			s.fail("batch %d is saved twice", sent.record.name)
		}
		s.log, s.batches = append(s.log, sent.record), append(s.batches, sent.Batches[0].Batch)
	}
	if l == s.live {
		s.answer(l, sent, decision.Result)
	}
}

// timeOut has the door give up on a request, which may still reach the leader.
func (s *story) timeOut() {
	l := s.live
	if len(l.forwarded) == 0 {
		return
	}
	sent := l.forwarded[0]
	l.forwarded = l.forwarded[1:]
	s.links = append(s.links, &link{forwarded: []forwarded{sent}})
	s.tell("batch %d times out, and is connection %d", sent.record.name, len(s.links))
	s.answer(l, sent, wire.Result{Code: wire.Unknown})
}

func (s *story) answer(l *link, sent forwarded, result wire.Result) {
	result.ID, sent.record.noRow = sent.ID, result.NoRow
	l.door.FromReplica(s.now, &result)
	out := l.door.Flush(s.now)
	if readIn(out.ToReplica) != nil {
		for read := readIn(out.ToReplica); read != nil; read = readIn(out.ToReplica) {
			l.door.FromReplica(s.now, s.readBack(read))
			out = l.door.Flush(s.now)
		}
		if again := appendIn(out.ToReplica); again != nil { // Anything can happen before it is decided.
			l.forwarded = slices.Insert(l.forwarded, 0, forwarded{again, sent.record})
			return
		}
	}
	for appendIn(out.ToReplica) != nil { // The door tries again by itself, and fares no better.
		result.ID = appendIn(out.ToReplica).ID
		l.door.FromReplica(s.now, &result)
		out = l.door.Flush(s.now)
	}
	l.answers = append(l.answers, out.ToClient[0].Body.(*kmsg.ProduceResponse).Topics[0].Partitions[0])
}

func (s *story) read() {
	l := s.live
	if len(l.answers) == 0 {
		return
	}
	r, answer := l.unread[0], l.answers[0]
	l.unread, l.answers, r.inFlight = l.unread[1:], l.answers[1:], false
	switch answer.ErrorCode {
	case protocol.None:
		if s.log[answer.BaseOffset] != r {
			s.fail("batch %d is acknowledged at offset %d, which holds another", r.name, answer.BaseOffset)
		}
	case protocol.UnknownServerError:
		s.renumber = true
		if r.noRow && len(s.queue) == 1 && s.random.IntN(4) > 0 {
			s.tell("the application sends %d again", r.name)
			return
		}
	case protocol.OutOfOrderSequenceNumber, protocol.UnknownProducerID:
		s.renumber = s.renumber || r == s.queue[0]
		return
	case protocol.RequestTimedOut, protocol.NotEnoughReplicas:
		return
	default:
		s.fail("batch %d got code %d", r.name, answer.ErrorCode)
	}
	s.queue = slices.DeleteFunc(s.queue, func(other *record) bool { return other == r })
}

// goOn ends the faults, and sends equal records. If the producer is forgotten, only their dates can show that they are not retries.
func (s *story) goOn() {
	s.connect()
	s.renumber = true
	next := record{Record: wire.Record{Value: []byte("0"), Time: 1}, name: -1}
	for saved, failures := len(s.log), 0; len(s.log) == saved; failures++ {
		if failures > wire.ProducerWindow {
			s.fail("the producer is stuck")
		}
		sent := new(next)
		s.queue = nil
		s.enqueue(sent)
		s.send()
		for len(s.live.forwarded) > 0 {
			s.deliver()
		}
		s.read()
		if sent.noRow {
			next.Time++
		}
	}
}
