package main

// Kafka's transactions: tellers move money between partitions, and a group copies their records, while they and the nodes fail.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"tideline/client"
)

const bankTopic, mirrorTopic, accounts = "bank", "mirror", 4

var bankTopics = []string{bankTopic, mirrorTopic}

// Ledger is all that the bank's clients sent and got back.
type Ledger struct {
	Transfers  []*Transfer // By ID.
	Statements []*Statement
	Final      []Line // Both topics, once every writer had ended.
}

// Transfer is one transaction. It is Refused until its commit is asked for.
type Transfer struct {
	ID            int
	Writer, Topic string
	Legs          []Leg
	Asked, End    Time // Of its commit.
	Outcome       Outcome
	Ending        string
}

type Leg struct {
	Partition int32
	Size      int
	Amount    int64 // A teller's legs add up to nothing.
	Source    int64 // In the mirror, the offset that it copies from the same partition of the bank.
	Forecast  int64
}

// Statement is one read of both topics from their start.
type Statement struct {
	Who, Door  string
	Begin      Time
	IsComplete bool // It was linearizable, and came to the log's end.
	Lines      []Line
}

type Line struct {
	Stream        string
	Index, Offset int64 // The index is -1 at Kafka's door.
	Transfer, Leg int   // The transfer is -1 for bytes that nobody sent.
	At            Time
}

func (t *Transfer) String() string {
	return fmt.Sprintf("transfer %d of %s [%d legs, %s to %s: %s]", t.ID, t.Writer, len(t.Legs), seconds(t.Asked), seconds(t.End), t.Ending)
}

func legValue(transfer, leg, size int) []byte {
	return fmt.Appendf(nil, "%d %d %d %s", transfer, leg, size, filler(transfer, leg, size))
}

func (h *History) line(stream string, index, offset int64, value []byte) Line {
	l, size := Line{Stream: stream, Index: index, Offset: offset, At: h.now()}, 0
	if _, err := fmt.Sscan(string(value[:min(len(value), 40)]), &l.Transfer, &l.Leg, &size); err != nil || string(value) != string(legValue(l.Transfer, l.Leg, size)) {
		l.Transfer = -1
	}
	return l
}

func bankFaults(c *cluster) {
	topicFaults(c)
	for range 6 {
		c.during(c.down(c.ranked()[0]), func() { c.sleep(0, 0.3) })
		c.sleep(0.5, 1.5)
	}
	emptyEach(c) // Staged records are then only in snapshots.
	c.during(c.hide(c.ranked()[0]), func() { c.sleep(2, 3) })
	c.during(c.mute(c.ranked()[0]), func() { c.sleep(2, 3) })
}

// withBank plays some faults under the bank's clients. The clients of withTopics compete with them for places in the log.
func withBank(faults func(*cluster)) func(*cluster) {
	return withTopics(func(c *cluster) {
		c.Bank = new(Ledger)
		admin := c.franz("admin", 0)
		defer admin.Close()
		for _, topic := range bankTopics {
			request := &kmsg.CreateTopicsRequest{TimeoutMillis: 10000, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: accounts, ReplicationFactor: -1}}}
			must(kerr.ErrorForCode(c.askKafka(admin, request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode))
		}
		start := func(name string, count int, act func(*actor)) (stop func()) {
			var group sync.WaitGroup
			ctx, cancel := context.WithCancel(c.clients.writing)
			c.clients.spawn(ctx, &group, name, count, act)
			return both(cancel, group.Wait)
		}
		stopTellers, stopCopiers := start("teller", 6, (*actor).tell), start("copier", 3, (*actor).copyBank)
		defer both(stopTellers, stopCopiers, start("audit", 2, (*actor).audit), start("watch", 2, (*actor).watchBank), start("consume", 2, (*actor).consumeBank))()
		commitHeld := both(holdOpen(c, "held-new"), holdOpen(c, "held-old", kgo.MaxVersions(kversion.V3_7_0())))
		faults(c)
		c.settle()
		commitHeld()
		stopTellers()
		c.sleep(2, 2) // For commits whose outcome was unknown.
		log := c.connect("", 10*time.Second)
		defer log.Close()
		for began, behind := c.now(), 1; behind > 0 && c.now() < began+time.Minute; time.Sleep(500 * time.Millisecond) {
			s := c.statement(context.Background(), log, "final", client.Query{Linearizable: true})
			if !s.IsComplete {
				panic(unstaged("the bank could not be read"))
			}
			c.Bank.Final, behind = s.Lines, 0
			for _, l := range s.Lines {
				behind += map[bool]int{true: 1, false: -1}[l.Stream[0] == bankTopic[0]]
			}
		}
		// The readers that still run must not get beyond the final read, so the copiers have a moment to copy something twice first.
		c.sleep(1, 1)
		stopCopiers()
		c.sleep(1, 1)
		c.Bank.Final = c.statement(context.Background(), log, "final", client.Query{Linearizable: true}).Lines
	})
}

// holdOpen stages half of a transaction of 3 MB, and gives what finishes it. No fault in between may abort it.
func holdOpen(c *cluster, id string, options ...kgo.Opt) (commit func()) {
	kafka := c.franz(id, 0, append(options, kgo.TransactionalID(id), kgo.TransactionTimeout(time.Hour), kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
	var legs []Leg
	for i := range int32(12) {
		legs = append(legs, Leg{Partition: i % accounts, Size: 250_000, Amount: int64(2*i - 11)})
	}
	t := c.newTransfer(id, bankTopic, legs)
	if must(kafka.BeginTransaction()); !t.stage(kafka, 0, 6) {
		panic(unstaged("a sound cluster staged nothing"))
	}
	return func() {
		defer kafka.Close()
		isStaged := t.stage(kafka, 6, len(legs))
		t.Asked = c.now()
		err := kafka.EndTransaction(context.Background(), kgo.TransactionEndTry(isStaged))
		t.End, t.Outcome, t.Ending = c.now(), Unknown, "held open"
		if c.probe("P159", isStaged && err == nil, "%v did not outlast the faults: %v", t, err) {
			t.Outcome = Saved
		}
	}
}

// mortal gives a Kafka client's options, and what ends it as a kill would: with no word to the cluster.
func (a *actor) mortal(id string) (options []kgo.Opt, kill func()) {
	life, kill := context.WithCancel(context.Background())
	dialer := &wary{patience: time.Second}
	options = []kgo.Opt{kgo.TransactionalID(id), kgo.TransactionTimeout(3 * time.Second), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.WithContext(life),
		kgo.Dialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.dial(ctx, network, addr)
			if err == nil {
				context.AfterFunc(life, func() { conn.Close() })
			}
			return conn, err
		})}
	if a.chance(0.5) { // One epoch for many transactions.
		options = append(options, kgo.MaxVersions(kversion.V3_7_0()))
	}
	return options, kill
}

func (h *History) newTransfer(writer, topic string, legs []Leg) *Transfer {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := &Transfer{ID: len(h.Bank.Transfers), Writer: writer, Topic: topic, Legs: legs, Asked: forever, End: forever, Outcome: Refused, Ending: "abandoned"}
	h.Bank.Transfers = append(h.Bank.Transfers, t)
	return t
}

// stage sends some legs, and reports whether all were taken.
func (t *Transfer) stage(kafka *kgo.Client, from, to int) bool {
	var failed atomic.Bool
	var pending sync.WaitGroup
	for i := from; i < to; i++ {
		pending.Add(1)
		kafka.Produce(context.Background(), &kgo.Record{Topic: t.Topic, Partition: t.Legs[i].Partition, Value: legValue(t.ID, i, t.Legs[i].Size)}, func(r *kgo.Record, err error) {
			if err != nil {
				failed.Store(true)
			} else {
				t.Legs[i].Forecast = r.Offset
			}
			pending.Done()
		})
	}
	pending.Wait()
	return !failed.Load()
}

func (a *actor) drawTransfer() *Transfer {
	legs, size := make([]Leg, 2+a.dice.IntN(6)), 200
	if a.chance(0.003) { // It is decided in slices.
		legs, size = make([]Leg, 1500), 40
	} else if a.chance(0.005) {
		size = 200_000
	}
	for i := range legs {
		legs[i].Partition, legs[i].Size = a.dice.Int32N(accounts), 1+a.dice.IntN(size)
		if i > 0 {
			legs[i].Amount = 1 + a.dice.Int64N(1000)
			legs[0].Amount -= legs[i].Amount
		}
	}
	return a.newTransfer(a.name, bankTopic, legs)
}

// tell lives many lives under one transactional ID.
func (a *actor) tell() {
	for a.pace(20) {
		options, kill := a.mortal(a.name)
		kafka := a.franz(a.name, time.Second, options...)
		for goOn := true; goOn && a.pace(15); {
			watchdog := time.AfterFunc(15*time.Second, both(kill, kafka.Close))
			goOn = kafka.BeginTransaction() == nil && a.transfer(kafka, kill)
			watchdog.Stop()
		}
		kill()
		kafka.Close()
	}
}

// transfer makes one transaction, and reports whether the producer may make another.
func (a *actor) transfer(kafka *kgo.Client, kill func()) bool {
	t, ctx := a.drawTransfer(), context.Background()
	half, roll := len(t.Legs)/2, a.dice.Float64()
	if !t.stage(kafka, 0, half) || roll < 0.02 {
		return false
	}
	if roll < 0.05 { // A successor takes the ID, and this one goes on as a zombie.
		successor := a.franz(a.name, time.Second, kgo.TransactionalID(a.name))
		defer successor.Close()
		if _, _, err := successor.ProducerID(a.ctx); err == nil {
			t.Ending = "fenced"
			t.stage(kafka, half, half+a.dice.IntN(2))
			err = kafka.EndTransaction(ctx, kgo.TryCommit)
			a.probe("P160", err != nil, "%v was committed after its ID had been initialised again", t)
		}
		return false
	}
	if !t.stage(kafka, half, len(t.Legs)) {
		return false
	}
	switch {
	case roll < 0.2:
		t.Ending = "aborted"
		return kafka.EndTransaction(ctx, kgo.TryAbort) == nil
	case roll < 0.21: // It stays open through a fault, or until about its timeout.
		time.Sleep(Time(a.dice.IntN(4500)) * time.Millisecond)
	case roll < 0.23: // It dies with its commit on the way.
		time.AfterFunc(Time(a.dice.IntN(4000))*time.Microsecond, kill)
	}
	t.Outcome, t.Asked = Unknown, a.now()
	err := kafka.EndTransaction(ctx, kgo.TryCommit)
	switch t.End = a.now(); {
	case err == nil:
		t.Outcome, t.Ending = Saved, "committed"
	case errors.Is(err, kerr.ProducerFenced):
		t.Outcome, t.Ending = Refused, "told that it is fenced"
	default:
		t.Ending = "unknown"
	}
	return err == nil && roll >= 0.23
}

// copyBank consumes, transforms and produces, with its offsets in the transaction. It dies, aborts, and sleeps with its output staged.
func (a *actor) copyBank() {
	for a.pace(50) {
		options, kill := a.mortal(a.name)
		session, err := kgo.NewGroupTransactSession(a.franzOptions(a.name, time.Second, append(options, kgo.ConsumerGroup("copiers"), kgo.ConsumeTopics(bankTopic),
			kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(200*time.Millisecond),
			kgo.SessionTimeout(3*time.Second), kgo.HeartbeatInterval(300*time.Millisecond), kgo.RebalanceTimeout(3*time.Second))...)...)
		must(err)
		life, cancel := context.WithTimeout(a.ctx, Time(4+a.dice.IntN(16))*time.Second)
		isKilled := a.chance(0.5)
		context.AfterFunc(life, func() {
			time.AfterFunc(map[bool]Time{false: 3 * time.Second}[isKilled], both(kill, session.Client().Close))
		})
		for life.Err() == nil && a.copySome(life, session) {
		}
		cancel()
		session.Close()
	}
}

func (a *actor) copySome(life context.Context, session *kgo.GroupTransactSession) bool {
	var legs []Leg
	for r := range session.PollRecords(life, 300).RecordsAll() {
		legs = append(legs, Leg{Partition: r.Partition, Source: r.Offset, Size: 10})
	}
	if len(legs) == 0 {
		return a.pace(5)
	}
	t := a.newTransfer(a.name, mirrorTopic, legs)
	if session.Begin() != nil || !t.stage(session.Client(), 0, len(legs)) {
		return false
	}
	if a.chance(0.05) {
		t.Ending = "aborted"
		_, err := session.End(context.Background(), kgo.TryAbort)
		return err == nil
	} else if a.chance(0.005) {
		time.Sleep(Time(a.dice.IntN(4000)) * time.Millisecond)
	}
	t.Outcome, t.Ending, t.Asked = Unknown, "unknown", a.now()
	committed, err := session.End(context.Background(), kgo.TryCommit)
	if t.End = a.now(); committed {
		t.Outcome, t.Ending = Saved, "committed"
	} else if err == nil {
		t.Outcome, t.Ending = Refused, "aborted by its library"
	}
	return err == nil
}

func (c *cluster) statement(ctx context.Context, log *client.Client, who string, query client.Query) *Statement {
	s := &Statement{Who: who, Door: "native", Begin: c.now(), IsComplete: query.Linearizable}
	query.Topics = bankTopics
	for entry, err := range log.Read(ctx, query) {
		if err != nil {
			s.IsComplete = false
			break
		}
		s.Lines = append(s.Lines, c.line(entry.Stream, int64(entry.Index), int64(entry.Offset), entry.Value))
	}
	return s
}

// audit reads all the books at one node, by Go or by HTTP.
func (a *actor) audit() {
	web, log := a.web(), a.connect("", time.Second)
	defer log.Close()
	for a.pace(500) {
		n := pick(a, a.everyone())
		if a.chance(0.5) {
			ctx, cancel := context.WithTimeout(a.ctx, 3*time.Second)
			record(a.History, &a.Bank.Statements, a.statement(ctx, log, a.name, client.Query{Linearizable: true, Node: n.id}))
			cancel()
			continue
		}
		s, answer := &Statement{Who: a.name, Door: "http", Begin: a.now()}, new(webAnswer)
		code, garbled := web.json(n, 3*time.Second, "GET", "/v1/read?linearizable=true&topic="+bankTopic+"&topic="+mirrorTopic, nil, answer)
		s.IsComplete = code == 200 && garbled == nil && answer.Next >= answer.End
		for _, e := range answer.Entries {
			s.Lines = append(s.Lines, a.line(e.Stream, e.Index, e.Offset, []byte(e.Value)))
		}
		record(a.History, &a.Bank.Statements, s)
	}
}

func (a *actor) watchBank() {
	log := a.connect("", 0)
	defer log.Close()
	for a.pace(100) {
		record(a.History, &a.Bank.Statements, a.statement(a.ctx, log, a.name, client.Query{Follow: true}))
	}
}

// consumeBank is a Kafka consumer. One of the two asks for uncommitted records too.
func (a *actor) consumeBank() {
	isolation := map[bool]kgo.IsolationLevel{true: kgo.ReadUncommitted(), false: kgo.ReadCommitted()}[a.name == "consume-0"]
	kafka := a.franz(a.name, time.Second, kgo.ConsumeTopics(slices.Clone(bankTopics)...), kgo.FetchIsolationLevel(isolation),
		kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()), kgo.FetchMaxWait(200*time.Millisecond))
	defer kafka.Close()
	s := record(a.History, &a.Bank.Statements, &Statement{Who: a.name, Door: "kafka", Begin: a.now()})
	for a.ctx.Err() == nil {
		fetches := kafka.PollFetches(a.ctx)
		a.judgeFetchErrors(fetches)
		for r := range fetches.RecordsAll() {
			s.Lines = append(s.Lines, a.line(streamOf(r.Topic, r.Partition), -1, r.Offset, r.Value))
		}
	}
}
