package main

// Rounds in which nothing fails, but a setting or a request tempts the log to forget what it must keep.

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

// purges has a default franz-go producer start a topic afresh. It keeps its ID, and numbers its batches from zero again.
func purges(c *cluster) {
	admin, producer := c.franz("admin", 0), c.franz("purging", 0)
	defer admin.Close()
	defer producer.Close()
	send := func(records int) {
		saved := count(records, 1, func(int) bool {
			add := c.newAppend("kafka-recreating", 20, "again")
			add.Stamp = 0
			_, value, _ := add.entry(0)
			call := c.call(add, "kafka", 0, 0)
			offset, err := produceOne(producer, "again", value)
			if err == nil {
				call.Outcome, call.Offset = Saved, offset
			} else {
				call.Detail = err.Error()
			}
			return c.ended(call).Outcome == Saved
		})
		c.probe("P5", saved > 0, "a producer that started its topic afresh had none of %d records saved", records)
	}
	afresh := func() { c.fault("topic purged"); producer.PurgeTopicsFromClient("again"); send(3 + c.random.IntN(12)) }
	must(kerr.ErrorForCode(create(c, admin, "again")))
	send(8)
	c.inTurn(func([]*node) { afresh() }, func(n []*node) { c.handover(n[1]); afresh() })
}

func produceOne(producer *kgo.Client, topic string, value []byte) (offset int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	r, err := producer.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: value}).First()
	return max(r.Offset, -1), err
}

// recreate is purges for a topic that is deleted and created again. A deletion removes the records, so each life of the topic
// is read back before it ends.
func recreate(c *cluster) {
	const topic = "reborn"
	admin, producer, log := c.franz("admin", 0), c.franz("recreating", 0), c.connect("", 10*time.Second)
	defer admin.Close()
	defer producer.Close()
	defer log.Close()
	lives := 0
	live := func(records int) {
		lives++
		sent, confirmed := map[string]bool{}, map[string]int64{}
		for i := range records {
			value := fmt.Sprint(lives, ".", i)
			sent[value] = true
			if offset, err := produceOne(producer, topic, []byte(value)); err == nil {
				confirmed[value] = offset
			}
		}
		c.probe("P5", len(confirmed) > 0, "a producer that started its topic afresh had none of %d records saved", records)
		found := map[string]int64{}
		for entry, err := range log.Read(context.Background(), client.Query{Streams: []string{topic}, Linearizable: true}) {
			must(err)
			value := string(entry.Value)
			_, twice := found[value]
			c.probe("P4", !twice, "the record %s is in the topic twice", value)
			c.probe("P43", sent[value], "life %d of the topic has the record %s", lives, value)
			found[value] = int64(entry.Offset)
		}
		for value, offset := range confirmed {
			at, has := found[value]
			c.probe("P1", has && (offset < 0 || at == offset), "the record %s was confirmed at offset %d, and the topic has %v", value, offset, found)
		}
	}
	again := func() {
		c.fault("topic deleted")
		request := &kmsg.DeleteTopicsRequest{TimeoutMillis: 10000, TopicNames: []string{topic}, Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new(topic)}}}
		must(kerr.ErrorForCode(c.askKafka(admin, request).(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode))
		must(kerr.ErrorForCode(create(c, admin, topic)))
	}
	afresh := func() { c.fault("topic purged"); producer.PurgeTopicsFromClient(topic); live(3 + c.random.IntN(12)) }
	must(kerr.ErrorForCode(create(c, admin, topic)))
	live(8)
	c.inTurn(
		func([]*node) { again(); afresh() },
		func(n []*node) { again(); c.handover(n[1]); afresh() },
		func([]*node) { again(); live(4) },
	)
}

func (c *cluster) flood() { c.clients.burst(func() { c.sleep(1.5, 2) }); c.sleep(1, 2) }

// restart stops a node in good order and starts it with these settings. It reports whether the node then serves.
func (c *cluster) restart(n *node, settings string) bool {
	c.stop(n)
	c.configure(n, settings)
	c.start(n)
	n.mayExit.Store(true) // It may fairly refuse the settings.
	serves := c.await(8*time.Second, []*node{n}, c.fit)
	n.mayExit.Store(!serves)
	return serves
}

// keepsTheStart requires that the first entry can still be read at these nodes.
func keepsTheStart(c *cluster, why string, nodes ...*node) {
	for _, n := range nodes {
		r := &Read{Who: "the start", Start: "index", Until: 1}
		c.web().read(n, r)
		c.probe("P27", r.Reason != "gone", "node %v says that entry 0 is gone, %s", n, why)
	}
}

func deleteOld(c *cluster) {
	c.flood()
	odd := c.ranked()[1]
	c.fault("odd settings", odd)
	if c.restart(odd, c.plan.settings+"\nretain_mb = 4\ndelete_old = true") {
		c.handover(odd)
	}
	c.flood()
	c.sleep(3, 4)
	keepsTheStart(c, "though only another replica has delete_old", without(c.everyone(), odd)...)
	c.restart(odd, c.plan.settings)
}

const deleting = "retain_mb = 1000\ndelete_old = true"

func resize(c *cluster) {
	c.flood()
	for _, n := range c.everyone() {
		c.fault("odd settings", n)
		c.restart(n, "segment_mb = 100\n"+deleting)
	}
	c.sleep(4, 5)
	keepsTheStart(c, "though the log is far smaller than retain_mb", c.everyone()...)
}

// unmounted has two replicas find an empty directory of their own where the shared archive should be.
func unmounted(c *cluster) {
	c.flood()
	odd := c.ranked()[1:3]
	for _, n := range odd {
		c.fault("archive not mounted", n)
		n.archive = fmt.Sprint("bare-", n)
		must(os.Mkdir(n.archive, 0o755))
		c.restart(n, c.plan.settings)
	}
	c.flood()
	c.flood()
	for _, n := range odd {
		n.archive = "archive"
		c.restart(n, c.plan.settings)
	}
	c.flood()
	if !c.await(20*time.Second, c.replicas(), func(_ *node, s *status) bool { return s.FirstLocal > 0 }) {
		panic(unstaged("no segment was dropped"))
	}
	c.during(c.down(c.everyone()...), nothing) // So small a log would otherwise be read from memory.
}

// expiry has one client ask for more IDs than the log keeps. Writers that never rest must keep theirs, and an append
// that is repeated afterwards under an idle ID must not be saved again.
func expiry(c *cluster) {
	defer c.span("void", 0, "")()
	web, leader := c.web(), c.ranked()[0]
	issue := func() string {
		for range 5 {
			if id := web.issue(leader); id != "" {
				return id
			}
		}
		panic(unstaged("the log issued no ID"))
	}
	idle := c.newAppend("idle", 10, "s1")
	idle.Client, idle.Seq = issue(), 1
	web.append(leader, idle, 5*time.Second)
	// These are neighbours in the log's table, with no idle ID among them.
	c.clients.hushed.Store(true)
	c.sleep(1, 1)
	var busy []string
	for range 512 {
		busy = append(busy, issue())
	}
	c.clients.hushed.Store(false)
	for _, id := range busy {
		c.clients.write("busy"+id, 1, func(a *actor) {
			for web, seq := a.web(), uint64(1); a.pace(1000); seq++ {
				add := a.newAppend(a.name, 10, "s1")
				add.Client, add.Seq = id, seq
				for web.append(pick(a, a.replicas()), add, time.Second).Outcome != Saved {
					if !a.pace(200) {
						return
					}
				}
			}
		})
	}
	c.fault("flood of IDs")
	asked, issued := takeIDs(leader, 1<<20+100_000, 4*time.Minute)
	c.note("asked for %d IDs, and got %d", asked, issued)
	if asked < 1<<20 {
		panic(unstaged(fmt.Sprintf("only %d IDs could be asked for in time", asked)))
	}
	c.sleep(10, 10)
	web.append(leader, idle, 5*time.Second)
}

// takeIDs sends so many of Kafka's InitProducerId, which each take an issued ID.
func takeIDs(n *node, count int64, limit Time) (int64, int64) {
	const window = 20
	requests := slices.Repeat(new(kmsg.RequestFormatter).AppendRequest(nil, &kmsg.InitProducerIDRequest{}, 1), window)
	var asked, issued atomic.Int64
	var crowd sync.WaitGroup
	deadline := time.Now().Add(limit)
	ask := func() {
		conn, err := net.DialTimeout("tcp", n.kafka(), time.Second)
		if err != nil {
			return
		}
		defer conn.Close()
		conn.SetDeadline(deadline)
		for answers := bufio.NewReader(conn); asked.Load() < count; {
			conn.Write(requests)
			for range window {
				var answer [24]byte // Its length, correlation ID, throttle, error, ID and epoch.
				if _, err := io.ReadFull(answers, answer[:]); err != nil {
					return
				}
				if asked.Add(1); binary.BigEndian.Uint16(answer[12:]) == 0 {
					issued.Add(1)
				}
			}
		}
	}
	for range 500 {
		crowd.Go(func() {
			for ; asked.Load() < count && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				ask()
			}
		})
	}
	crowd.Wait()
	return asked.Load(), issued.Load()
}
