package main

// The members of Kafka's groups, and what the log remembers of Kafka's producers.

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// member makes each request itself, so that no client's recovery hides what it is told.
type member struct {
	kafka      *kgo.Client
	group, id  string
	instance   *string
	session    Time
	generation atomic.Int32
	upsets     atomic.Int32 // Heartbeats that were told to join again.
	beats      atomic.Int32 // Those that succeeded.
}

func newMember(c *cluster, group string, instance *string, session Time) *member {
	return &member{kafka: c.franz(group, time.Second), group: group, instance: instance, session: session}
}

func (m *member) join(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		join := kmsg.NewPtrJoinGroupRequest()
		join.Group, join.MemberID, join.InstanceID, join.ProtocolType = m.group, m.id, m.instance, "consumer"
		join.SessionTimeoutMillis, join.RebalanceTimeoutMillis = int32(m.session.Milliseconds()), 5000
		join.Protocols = []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: (&kmsg.ConsumerMemberMetadata{Topics: []string{"k"}}).AppendTo(nil)}}
		joined, err := join.RequestWith(ctx, m.kafka)
		if err != nil {
			continue
		}
		if joined.ErrorCode == 0 || joined.ErrorCode == kerr.MemberIDRequired.Code {
			m.id = joined.MemberID
		} else if joined.ErrorCode == kerr.UnknownMemberID.Code {
			m.id = ""
		}
		if joined.ErrorCode != 0 {
			continue
		}
		request := kmsg.NewPtrSyncGroupRequest()
		request.Group, request.MemberID, request.InstanceID, request.Generation = m.group, m.id, m.instance, joined.Generation
		for _, other := range joined.Members {
			request.GroupAssignment = append(request.GroupAssignment, kmsg.SyncGroupRequestGroupAssignment{
				MemberID: other.MemberID, MemberAssignment: new(kmsg.ConsumerMemberAssignment).AppendTo(nil),
			})
		}
		if synced, err := request.RequestWith(ctx, m.kafka); err == nil && synced.ErrorCode == 0 {
			m.generation.Store(joined.Generation)
			return
		}
	}
}

// live joins and sends heartbeats until it is stopped. It then goes without a word.
func (m *member) live() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var living sync.WaitGroup
	living.Go(func() {
		for m.join(ctx); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			request := kmsg.NewPtrHeartbeatRequest()
			request.Group, request.MemberID, request.InstanceID, request.Generation = m.group, m.id, m.instance, m.generation.Load()
			response, err := request.RequestWith(ctx, m.kafka)
			if err != nil {
				continue
			}
			switch response.ErrorCode {
			case 0:
				m.beats.Add(1)
			case kerr.RebalanceInProgress.Code, kerr.UnknownMemberID.Code, kerr.IllegalGeneration.Code, kerr.FencedInstanceID.Code:
				m.upsets.Add(1)
				m.join(ctx)
			}
		}
	})
	return func() { cancel(); living.Wait() }
}

// awaitBeats waits until the members are in one generation, and each has had some more heartbeats answered.
func awaitBeats(members ...*member) bool {
	deadline := time.Now().Add(20 * time.Second)
	for _, m := range members {
		for was := m.beats.Load(); m.beats.Load() < was+3 || m.generation.Load() != members[0].generation.Load(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				return false
			}
		}
	}
	return true
}

// headcount is how many members the coordinator lists in this member's group.
func (m *member) headcount() int {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		response, err := (&kmsg.DescribeGroupsRequest{Groups: []string{m.group}}).RequestWith(ctx, m.kafka)
		if err == nil && len(response.Groups) == 1 && response.Groups[0].ErrorCode == 0 {
			return len(response.Groups[0].Members)
		}
	}
	panic(unstaged("no coordinator described the group " + m.group))
}

func loneMember(c *cluster, group string, session Time) *member {
	m := newMember(c, group, nil, session)
	stop := m.live()
	joined := awaitBeats(m)
	if stop(); !joined || m.headcount() != 1 {
		panic(unstaged("nobody could join the group " + group))
	}
	return m
}

func groups(c *cluster) {
	const session = 20 * time.Second
	static, dynamic := newMember(c, "steady", kmsg.StringPtr("pod-0"), session), newMember(c, "steady", nil, session)
	stopStatic := static.live()
	defer func() { stopStatic() }()
	defer dynamic.live()()
	//lint:ignore SA4000 Each call waits for one more heartbeat.
	if !awaitBeats(static, dynamic) || !awaitBeats(static, dynamic) {
		panic(unstaged("the group did not form"))
	}
	unmoved := func(what string, fault func(n []*node)) func([]*node) {
		return func(n []*node) {
			generation, upsets := dynamic.generation.Load(), static.upsets.Load()+dynamic.upsets.Load()
			fault(n)
			answered := awaitBeats(static, dynamic)
			upsets = static.upsets.Load() + dynamic.upsets.Load() - upsets
			c.probe("P50", answered && upsets == 0 && dynamic.generation.Load() == generation,
				"after %s, live members were told %d times to join again, and generation %d became %d. They go on: %v",
				what, upsets, generation, dynamic.generation.Load(), answered)
		}
	}
	restartStatic := func() {
		stopStatic()
		static.id = ""
		stopStatic = static.live()
		awaitBeats(static)
	}
	c.inTurn(
		unmoved("a leader's death", func(n []*node) { c.during(c.down(n[0]), c.short) }),
		unmoved("a leader's pause", func(n []*node) { c.during(c.freeze(n[0]), func() { c.sleep(2, 3) }) }),
		unmoved("a power cut", func(n []*node) { c.powerOff(n...); c.start(n...) }),
		unmoved("a static member's restart", func([]*node) { restartStatic() }),
		unmoved("that and a leader's death", func(n []*node) { restartStatic(); c.during(c.down(n[0]), c.short) }),
		unmoved("a handover and that", func(n []*node) { c.handover(n[1]); restartStatic() }),
		func(n []*node) { c.leaves("left-before-a-kill", func() { c.during(c.down(n[0]), nothing) }) },
		func(n []*node) { c.leaves("left-before-a-power-cut", func() { c.powerOff(n...); c.start(n...) }) },
		unmoved("elections every 5 s", func([]*node) {
			// No term is as long as its session. The documents allow it half a session more, and a sixteenth for each term.
			dead := loneMember(c, "dying", 8*time.Second)
			for range 4 {
				c.sleep(5, 5)
				c.handover(c.ranked()[1])
			}
			c.probe("P50", dead.headcount() == 0, "a member with a session of 8 s was still listed after 20 s of silence and four elections")
		}),
	)
}

func (c *cluster) leaves(group string, fault func()) {
	m := loneMember(c, group, time.Minute)
	request := &kmsg.LeaveGroupRequest{Group: group, MemberID: m.id, Members: []kmsg.LeaveGroupRequestMember{{MemberID: m.id}}}
	response, err := request.RequestWith(c.clients.writing, m.kafka)
	must(err)
	must(kerr.ErrorForCode(response.ErrorCode))
	fault()
	c.probe("P50", m.headcount() == 0, "the member of %s came back", group)
}

// producer is an idempotent one that numbers and dates its own batches, each of one record.
type producer struct {
	*cluster
	kafka *kgo.Client
	id    int64
	epoch int16
	sent  []*Append
}

func newProducer(c *cluster, more ...kgo.Opt) *producer {
	p := &producer{cluster: c, kafka: c.franz("by-hand", time.Second, more...)}
	response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(c.clients.writing, p.kafka)
	must(err)
	must(kerr.ErrorForCode(response.ErrorCode))
	p.id, p.epoch = response.ProducerID, response.ProducerEpoch
	return p
}

// try sends batch number seq once. One with no stamp is dated anew for each try, as kafkajs does.
func (p *producer) try(seq int) *Call {
	add, n := p.sent[seq], p.ranked()[0]
	batch := kmsg.RecordBatch{FirstTimestamp: add.Stamp, ProducerID: p.id, ProducerEpoch: p.epoch, FirstSequence: int32(seq)}
	if add.Stamp == 0 {
		batch.FirstTimestamp = time.Now().UnixMilli()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	call := p.call(add, "kafka", n.id, 0)
	response, err := produceRequestOf(add, batch).RequestWith(ctx, p.kafka.Broker(n.id))
	if err == nil && len(response.Topics) == 1 {
		switch answer := response.Topics[0].Partitions[0]; answer.ErrorCode {
		case 0:
			call.Outcome, call.Offset = Saved, answer.BaseOffset
		case kerr.RequestTimedOut.Code:
		case kerr.UnknownServerError.Code:
			call.Reason = "forgotten"
		default:
			call.Outcome, call.Reason, call.Detail = Refused, "other", kerr.TypedErrorForCode(answer.ErrorCode).Message
		}
	}
	return p.ended(call)
}

// insist tries until a batch is saved, and for longer than the five errors after which a node answers otherwise.
func (p *producer) insist(seq int) (call *Call) {
	for range 8 {
		if call = p.try(seq); call.Outcome == Saved {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return call
}

func (p *producer) send(redated bool) *Call {
	add := p.newAppend(fmt.Sprint("kafka-producer-", p.id), 20, "k#1")
	if redated {
		add.Stamp = 0
	}
	p.sent = append(p.sent, add)
	return p.insist(len(p.sent) - 1)
}

// With over half of these taken, rows expire after 337 idle seconds, by a clock of the log's own that nothing can hurry.
const fewIDs = "[quotas]\nclient_ids = 20000\ntotal_stream_mb = 1\n"

// fillShelf begins more producers than the disks will keep, since only then is any forgotten.
func fillShelf(c *cluster) {
	kafka := c.franz("filler", time.Second)
	defer kafka.Close()
	count(4000, 40, func(int) bool {
		response, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(c.clients.writing, kafka)
		return err == nil && response.ErrorCode == 0 && (&producer{cluster: c, kafka: kafka, id: response.ProducerID}).send(false).Outcome == Saved
	})
	c.sleep(10, 10)
}

func forgottenProducers(c *cluster) {
	fillShelf(c)
	oldVersions := kversion.Stable()
	oldVersions.SetMaxKeyVersion(int16(kmsg.Produce), 7)
	begin := func(batches int, redated bool, more ...kgo.Opt) *producer {
		p := newProducer(c, more...)
		for range batches {
			if call := p.send(redated); call.Outcome != Saved {
				panic(unstaged(fmt.Sprint("a producer could not begin: ", call)))
			}
		}
		return p
	}
	idle := []*producer{begin(1, false), begin(3, false), begin(8, false), begin(1, true, kgo.MaxVersions(oldVersions)), begin(3, true, kgo.MaxVersions(oldVersions))}
	resting, slow, began := begin(2, false), begin(1, false), c.now()
	until := func(second Time) { time.Sleep(began + second*time.Second - c.now()) }
	until(30) // These are younger, so the pressure lasts until the rows above have gone.
	c.fault("flood of IDs")
	_, issued := takeIDs(c.ranked()[0], 3000, 20*time.Second)
	for issued < 11_000 && c.now() < began+80*time.Second {
		_, more := takeIDs(c.ranked()[0], 1000, 10*time.Second)
		issued += more
	}
	c.note("got %d IDs", issued)
	for _, second := range []Time{90, 190, 290} {
		until(second)
		c.during(c.down(c.ranked()[0]), c.short)
		c.settle()
		call := slow.send(false)
		c.probe("P44", call.Outcome == Saved, "a producer that writes every 100 s was forgotten: %v", call)
	}
	call := resting.insist(1)
	c.probe("P44", call.Outcome == Saved, "a producer was forgotten within five idle minutes: %v", call)
	until(360)
	forgotten := 0
	for _, p := range idle {
		if call = p.insist(len(p.sent) - 1); call.Outcome != Saved {
			forgotten++
		}
		c.note("the retry of batch %d: %v", len(p.sent)-1, call)
	}
	call = slow.send(false)
	c.probe("P44", call.Outcome == Saved, "a producer that writes every 100 s was forgotten: %v", call)
	if forgotten == 0 {
		panic(unstaged("no producer was forgotten"))
	}
}
