package main

// Kafka's producers, issued client IDs and groups' offsets that rest until they have left memory, and are woken among faults.

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

// A flood of IDs fills this, so that rows are shelved after 21 idle seconds and not six minutes.
const littleState = "[quotas]\ntotal_state_mb = 2\n"

// No request shows whether a row is shelved. So these are the names that the rounds' rows take there, by which a round knows that it is staged.
const shelvedID, shelvedProducer, shelvedGroup = `\x01c`, `(?s)\x01p.{1,12}[0-9a-f]{16}\.parcel`, `\x01ggroup-\d`

// everShelved counts such names in one of a replica's checkpoints.
func (c *cluster) everShelved(pattern string) int {
	state, _ := os.ReadFile(c.replicas()[0].data() + "/checkpoint-0")
	other, _ := os.ReadFile(c.replicas()[0].data() + "/checkpoint-1")
	names := regexp.MustCompile(pattern)
	return max(len(names.FindAllIndex(state, -1)), len(names.FindAllIndex(other, -1)))
}

func dormant(c *cluster) {
	var begun sync.WaitGroup
	begun.Add(16)
	underClients(c, func(l *load) {
		beginQuietStreams(c)
		l.write("sleeper", 16, func(a *actor) { a.sleepAndWake(begun.Done) })
		begun.Wait()
		l.write("id", 1, func(a *actor) {
			for ; a.ctx.Err() == nil; time.Sleep(4 * time.Second) {
				takeIDs(a.ranked()[0], 5000, 2*time.Second)
			}
		})
	}, func(c *cluster) {
		c.sleep(45, 45)
		ids, producers := c.everShelved(shelvedID+regexp.QuoteMeta(c.Parcels[0].Issued[:2])), c.everShelved(shelvedProducer)
		if c.note("a checkpoint has %d names of shelved IDs, and %d of producers", ids, producers); producers == 0 {
			panic(unstaged("no producer was shelved"))
		}
		for _, n := range c.ranked()[:4] {
			cutInCheckpoint(c, n, n)
		}
		c.sleep(20, 20) // A run's first two checkpoints are whole.
		cutInCheckpoint(c, c.ranked()[0], c.everyone()...)
		topicFaults(c)
		c.ruin(damageRows, nothing, c.ranked()[:2]...)
		emptyEach(c)
	})
	var taken atomic.Int64
	c.clients.spawn(context.Background(), &c.clients.writers, "last", 16, func(a *actor) {
		s, done := a.newShipper()
		defer done()
		for i := taken.Add(1); i <= int64(len(c.Parcels)); i = taken.Add(1) {
			s.settle(c.Parcels[i-1], "repeat", -1)
			s.settle(c.Parcels[i-1], "read", -1)
		}
	})
	c.clients.writers.Wait()
	files, _ := filepath.Glob(c.ranked()[0].data() + "/rows-*")
	c.note("the leader has %d files of rows", len(files))
}

// beginQuietStreams gives the state a part that does not change, so that checkpoints have pieces to leave out.
func beginQuietStreams(c *cluster) {
	log, records := c.connect("", 10*time.Second), make([]client.Record, 500)
	defer log.Close()
	for range 20 {
		for i := range records {
			records[i].Stream = fmt.Sprintf("%016x/%s", c.random.Uint64(), plainText[:230])
		}
		_, err := log.Append(context.Background(), records...)
		must(err)
	}
}

// dormantInFiles adds the flood of names that pushes shelved rows on to the files.
func dormantInFiles(c *cluster) {
	var streams atomic.Int64
	var flooding sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	defer both(stop, flooding.Wait)()
	c.clients.spawn(ctx, &flooding, "name", 1, func(a *actor) { a.floodNames(&streams) })
	dormant(c)
	if files, _ := filepath.Glob(c.ranked()[0].data() + "/rows-*"); len(files) == 0 {
		panic(unstaged("no row left memory"))
	}
}

// cutInCheckpoint cuts the victims' power within a few flushes of when a node begins to write a checkpoint.
func cutInCheckpoint(c *cluster, n *node, victims ...*node) {
	paths, _ := filepath.Glob(n.data() + "/checkpoint-?")
	written := func() (latest int64) {
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				latest = max(latest, info.ModTime().UnixNano())
			}
		}
		return latest
	}
	for began, was := c.now(), written(); written() == was; time.Sleep(200 * time.Microsecond) {
		if c.now() > began+150*time.Second {
			panic(unstaged(fmt.Sprintf("node %v wrote no checkpoint", n)))
		}
	}
	c.sleep(0, 0.008)
	c.powerOff(victims...)
	c.fault("power loss in a checkpoint", n)
	c.start(victims...)
	c.settle()
}

// sleepAndWake owns parcels whose appends are numbered under an issued ID, or by a Kafka producer. Each rests for half a minute on average.
func (a *actor) sleepAndWake(begun func()) {
	s, done := a.newShipper()
	defer done()
	var own []*Parcel
	for len(own) < 100 && a.ctx.Err() == nil {
		p, leader := &Parcel{Name: fmt.Sprintf("%016x.parcel", a.dice.Uint64())}, pick(a, a.replicas())
		if len(own)%2 == 0 {
			p.Issued = s.web.issue(leader)
		} else if id, _ := s.direct.ask(leader, kmsg.NewPtrInitProducerIDRequest()).(*kmsg.InitProducerIDResponse); id != nil && id.ErrorCode == 0 {
			if _, made := attempt(func() { must(kerr.ErrorForCode(create(a.cluster, s.kafka, p.Name))) }); made {
				p.Producer = id.ProducerID
			}
		}
		if p.isDormant() {
			own = append(own, record(a.History, &a.Parcels, p))
			s.settle(p, "append", -1)
		}
	}
	for begun(); a.ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		p, condition := pick(a, own), int64(-1)
		kind := pick(a, strings.Fields("append append repeat repeat repeat read last"))
		if p.Issued != "" {
			condition = pick(a, []int64{p.state.next(), p.state.next() - 1, 0, -1})
		} else if kind == "last" {
			kind = "end"
		}
		s.settle(p, kind, condition)
	}
}

// byProducer sends a batch once. It is dated anew each time, so only the producer's row can show that it is a retry.
func (s *shipper) byProducer(p *Parcel, step *Step) {
	sequence, value, _ := p.appendOf(step)
	batch := kmsg.RecordBatch{FirstTimestamp: time.Now().UnixMilli(), ProducerID: p.Producer, FirstSequence: int32(sequence - 1)}
	step.Door = "producer"
	response, _ := s.direct.ask(pick(s.actor, s.everyone()), produceRecords(p.Name, batch, kmsg.Record{Value: []byte(value)})).(*kmsg.ProduceResponse)
	if response == nil || len(response.Topics) != 1 {
		return
	}
	answer := response.Topics[0].Partitions[0]
	if err := kerr.TypedErrorForCode(answer.ErrorCode); answer.ErrorCode == 0 {
		step.Answer, step.Number = "ok", answer.BaseOffset
	} else if step.Detail = err.Message; !err.Retriable {
		step.Answer = err.Message
	}
}

// Memory keeps 65,536 offsets, and the rest go after 337 idle seconds of one leader.
const restingGroups, restingPartitions, restingTopic = 208, 400, "resting"

// restingGroup commits to each partition at most once after it has begun, so a late try can undo nothing.
type restingGroup struct {
	name     string
	offsets  map[int32]int64
	next     int32
	hasStray bool // Some try had no answer, and may still arrive.
}

func dormantGroups(c *cluster) {
	admin := c.franz("admin", 0)
	defer admin.Close()
	c.askKafka(admin, &kmsg.CreateTopicsRequest{TimeoutMillis: 10000, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: restingTopic, NumPartitions: restingPartitions, ReplicationFactor: -1}}})
	var groups []*restingGroup
	var isShelved atomic.Bool
	underClients(c, func(l *load) {
		l.write("parcel", 24, (*actor).ship) // A frame ages the log by at most 100 ms.
		l.write("group", 8, func(a *actor) {
			d, own := &direct{actor: a}, []*restingGroup(nil)
			defer d.close()
			for i := range restingGroups / 8 {
				own = append(own, record(a.History, &groups, &restingGroup{name: fmt.Sprint(a.name, "-", i), offsets: map[int32]int64{}}))
				own[i].commit(d, 0, restingPartitions)
			}
			for ; a.ctx.Err() == nil; time.Sleep(time.Second) {
				if g := pick(a, own); isShelved.Load() {
					g.wake(d)
				}
			}
		})
	}, func(c *cluster) {
		for began := c.now(); c.everShelved(shelvedGroup) == 0; c.sleep(3, 3) {
			if c.now() > began+400*time.Second {
				panic(unstaged("no group was shelved"))
			}
		}
		isShelved.Store(true)
		c.sleep(10, 10)
		c.note("a checkpoint has %d names of shelved groups", c.everShelved(shelvedGroup))
		var streams atomic.Int64
		c.clients.write("name", 3, func(a *actor) { a.floodNames(&streams) })
		c.sleep(20, 20)
		topicFaults(c)
	})
	d := &direct{actor: &actor{c.clients, "last", context.Background(), c.random}}
	defer d.close()
	for _, step := range []func(*cluster){func(*cluster) {}, restoreAll} {
		step(c)
		for _, g := range groups {
			g.check(d)
		}
	}
}

func (g *restingGroup) wake(d *direct) {
	if d.chance(0.1) && !g.hasStray {
		g.insist(d, &kmsg.DeleteGroupsRequest{Groups: []string{g.name}}, func(r kmsg.Response) bool {
			code := r.(*kmsg.DeleteGroupsResponse).Groups[0].ErrorCode
			return code == 0 || code == kerr.GroupIDNotFound.Code
		})
		if clear(g.offsets); g.hasStray {
			g.next = restingPartitions // A late deletion would fairly take any later commit.
		}
	}
	if d.chance(0.4) && g.next < restingPartitions {
		g.commit(d, g.next, g.next+1)
		g.next++
	}
	g.check(d)
}

// insist repeats a request at the group's coordinator until its answer is good.
func (g *restingGroup) insist(d *direct, request kmsg.Request, isGood func(kmsg.Response) bool) bool {
	var response kmsg.Response
	for began := d.now(); d.now() < began+time.Minute; time.Sleep(50 * time.Millisecond) {
		if response = d.ask(d.coordinator(pick(d.actor, d.replicas()), g.name), request); response != nil && isGood(response) {
			return true
		}
		g.hasStray = true
	}
	return d.probe("P18", false, "%s had no good answer in a minute: %.300s", g.name, fmt.Sprintf("%T %+[1]v", response))
}

func (g *restingGroup) commit(d *direct, from, to int32) {
	request, topic := kmsg.NewPtrOffsetCommitRequest(), kmsg.OffsetCommitRequestTopic{Topic: restingTopic}
	for number := from; number < to; number++ {
		g.offsets[number] = d.dice.Int64N(1e9)
		topic.Partitions = append(topic.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: number, Offset: g.offsets[number], LeaderEpoch: -1})
	}
	request.Group, request.Topics = g.name, []kmsg.OffsetCommitRequestTopic{topic}
	g.insist(d, request, func(r kmsg.Response) bool {
		topics := r.(*kmsg.OffsetCommitResponse).Topics
		return len(topics) == 1 && !slices.ContainsFunc(topics[0].Partitions, func(p kmsg.OffsetCommitResponseTopicPartition) bool { return p.ErrorCode != 0 })
	})
}

func (g *restingGroup) check(d *direct) {
	request, fetched := kmsg.NewPtrOffsetFetchRequest(), map[int32]int64{}
	request.Groups = []kmsg.OffsetFetchRequestGroup{{Group: g.name, MemberEpoch: -1}}
	isAnswered := g.insist(d, request, func(r kmsg.Response) bool {
		group := r.(*kmsg.OffsetFetchResponse).Groups[0]
		isGood := group.ErrorCode == 0
		clear(fetched)
		for _, topic := range group.Topics {
			for _, p := range topic.Partitions {
				fetched[p.Partition], isGood = p.Offset, isGood && p.ErrorCode == 0
			}
		}
		return isGood
	})
	if isAnswered {
		d.probe("P180", maps.Equal(fetched, g.offsets), "%s has committed %d offsets, and was given %d that differ", g.name, len(g.offsets), len(fetched))
	}
}
