package main

// Streams and client IDs whose rows leave memory. Each parcel has a stream, a client ID and one owner, who settles each call before the
// next. So every answer follows from those before it. A flood of new names meanwhile pushes the rows out to the files.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
)

// Memory keeps 65,536 named IDs, and at most 400,000 streams of the flood's names.
const floodIDs, floodStreams = 80_000, 1_500_000

// Parcel is one stream's calls, in order.
type Parcel struct {
	Name      string
	MayExpire bool
	Issued    string // Its client ID, if that is not its name.
	Producer  int64  // The Kafka producer that makes all its appends, if any.
	Steps     []*Step

	state parcelState // As its owner knows it.
}

func (p *Parcel) isDormant() bool { return p.Issued != "" || p.Producer != 0 }

// Step is a call that was repeated until its answer was certain, or else is its parcel's last.
type Step struct {
	Kind   string // "append", "repeat" (of the last numbered append), "close", "delete", "end", "last", "list" or "read".
	Door   string
	If     int64 // Where the stream must end, or -1.
	At     Time
	Tries  int
	Answer string // "ok", the reason for a refusal, or nothing.
	Detail string
	Number int64 // The offset or sequence number that it was told, or -1.
	Got    []Got // Put is the step that appended the entry.
}

// shipper makes the calls for some parcels.
type shipper struct {
	*actor
	web    *web
	log    *client.Client
	kafka  *kgo.Client
	direct *direct

	produced map[string]bool // The topics that kafka has written to.
}

func shipments(c *cluster) {
	var ids, streams atomic.Int64
	underClients(c, func(l *load) {
		l.write("id", 256, func(a *actor) { a.floodIDs(&ids) })
		l.write("name", 2, func(a *actor) { a.floodNames(&streams) })
		l.write("parcel", 12, (*actor).ship)
	}, func(c *cluster) {
		until := func(count *atomic.Int64, least int64) {
			for began := c.now(); count.Load() < least; time.Sleep(100 * time.Millisecond) {
				if c.now() > began+2*time.Minute {
					panic(unstaged(fmt.Sprintf("the flood made only %d IDs and %d streams", ids.Load(), streams.Load())))
				}
			}
		}
		until(&ids, floodIDs)
		until(&streams, floodStreams/3)
		if c.plan.archive && c.plan.deletes() { // Each new leader begins the trimming afresh.
			c.await(90*time.Second, c.replicas()[:1], func(*node, *status) bool { return c.objects(c.id)[0] != "" })
		}
		topicFaults(c)
		c.ruin(damageRows, nothing, c.ranked()[:2]...)
		emptyEach(c)
		until(&streams, floodStreams*2/3)
	})
	if files, _ := filepath.Glob(c.ranked()[0].data() + "/rows-*"); len(files) == 0 {
		panic(unstaged("no row left memory"))
	}
	revisit(c)
	if c.plan.archive {
		restoreAll(c)
		revisit(c)
	}
}

// damageRows changes a byte in each file of rows.
func damageRows(c *cluster, n *node) func() {
	return func() {
		c.fault("damage", n)
		sh(`for f in %s/rows-*; do [ -s $f ] || continue; printf '?' | dd of=$f bs=1 seek=$((%d %% $(stat -c %%s $f))) conv=notrunc,fsync; done`, n.data(), c.random.Int32())
	}
}

func (a *actor) floodIDs(made *atomic.Int64) {
	for web, n, i := a.web(), pick(a, a.replicas()), 0; a.ctx.Err() == nil && (made.Load() < floodIDs || a.pace(500)); i++ {
		body := fmt.Appendf(nil, `{"client": "%s-%d", "sequence": 1, "entries": [{"stream": "bulk"}]}`, a.name, i)
		if code, _ := web.json(n, time.Second, "POST", "/v1/append", body, new(any)); code == 200 {
			made.Add(1)
		} else if a.pace(10) {
			n = pick(a, a.replicas())
		}
	}
}

// floodNames begins streams whose names lie among the parcels'.
func (a *actor) floodNames(made *atomic.Int64) {
	log, records := a.connect("", 2*time.Second), make([]client.Record, 500)
	defer log.Close()
	for ; a.ctx.Err() == nil && made.Load() < floodStreams; time.Sleep(70 * time.Millisecond) {
		for i := range records {
			records[i].Stream = fmt.Sprintf("%016x/%s", a.dice.Uint64(), plainText[:230])
		}
		if _, err := log.Append(a.ctx, records...); err == nil {
			made.Add(int64(len(records)))
		}
	}
}

func (a *actor) newShipper() (s *shipper, done func()) {
	s = &shipper{a, a.web(), a.connect("", time.Second), a.franz(a.name, 500*time.Millisecond), &direct{actor: a}, map[string]bool{}}
	return s, func() { s.log.Close(); s.kafka.Close(); s.direct.close() }
}

func (a *actor) ship() {
	s, done := a.newShipper()
	defer done()
	for own := []*Parcel(nil); a.pace(10); {
		if len(own) == 0 || a.chance(0.15) {
			p := &Parcel{Name: fmt.Sprintf("%016x.parcel", a.dice.Uint64()), MayExpire: a.plan.deletes()}
			own = append(own, record(a.History, &a.Parcels, p))
			s.settle(p, "append", pick(a, []int64{0, -1}))
		}
		p := pick(a, own)
		kind := pick(a, strings.Fields("append append append append append append append append repeat repeat end last list read read delete delete close"))
		condition := pick(a, []int64{p.state.next(), p.state.next(), p.state.next() - 1, 0, -1})
		if kind == "delete" || kind == "close" {
			condition = max(condition, 0)
		}
		s.settle(p, kind, condition)
	}
}

// revisit has each parcel read, and appended to as if it were new and as it is.
func revisit(c *cluster) {
	var taken atomic.Int64
	c.clients.spawn(context.Background(), &c.clients.writers, "revisit", 16, func(a *actor) {
		s, done := a.newShipper()
		defer done()
		for i := taken.Add(1); i <= int64(len(c.Parcels)); i = taken.Add(1) {
			p := c.Parcels[i-1]
			s.settle(p, pick(a, []string{"read", "read", "list", "end"}), -1)
			s.settle(p, "append", 0)
			s.settle(p, "append", p.state.next())
		}
	})
	c.clients.writers.Wait()
}

func (s *shipper) settle(p *Parcel, kind string, condition int64) {
	if last := len(p.Steps) - 1; last >= 0 && p.Steps[last].Answer == "" {
		return
	}
	step := &Step{Kind: kind, If: condition, At: s.now()}
	p.Steps = append(p.Steps, step)
	if kind == "append" && condition < 0 && p.state.next() > 0 && !p.state.closed && !p.state.deleted && !p.MayExpire && !p.isDormant() && s.chance(0.3) {
		s.byKafka(p, step)
	}
	for ; step.Answer == "" && step.Door != "kafka" && s.now() < step.At+time.Minute; time.Sleep(Time(min(step.Tries-1, 10)) * 10 * time.Millisecond) {
		if step.Tries, step.Number, step.Got = step.Tries+1, -1, nil; p.Producer != 0 && (kind == "append" || kind == "repeat") {
			s.byProducer(p, step)
		} else if p.Issued == "" && s.chance(0.5) {
			s.byGo(p, step)
		} else {
			s.byHTTP(p, step)
		}
	}
	if p.state.apply(len(p.Steps)-1, step); kind == "delete" && step.Answer == "ok" && s.produced[p.Name] {
		s.kafka.Close() // franz-go never takes up a topic's new ID.
		s.kafka, s.produced = s.franz(s.name, 500*time.Millisecond), map[string]bool{}
	}
}

// appendOf gives the sequence number, the value and the condition that a parcel's last step sends.
func (p *Parcel) appendOf(step *Step) (sequence int64, value string, condition int64) {
	if step.Kind == "repeat" {
		return p.state.sequence, fmt.Sprint(p.state.numberedStep), p.Steps[p.state.numberedStep].If
	}
	return p.state.sequence + 1, fmt.Sprint(len(p.Steps) - 1), step.If
}

func (step *Step) see(stream string, offset int64, value string) {
	g := Got{stream, offset, -1}
	fmt.Sscan(value, &g.Put)
	step.Got = append(step.Got, g)
}

func (s *shipper) byKafka(p *Parcel, step *Step) {
	_, value, _ := p.appendOf(step)
	s.produced[p.Name] = true
	defer time.AfterFunc(time.Minute, s.kafka.Close).Stop()
	r, err := s.kafka.ProduceSync(context.Background(), &kgo.Record{Topic: p.Name, Value: []byte(value)}).First()
	if step.Door, step.Detail = "kafka", fmt.Sprint(err); err == nil {
		step.Answer, step.Number = "ok", r.Offset
	}
}

func (s *shipper) byGo(p *Parcel, step *Step) {
	ctx, err := context.Background(), error(nil)
	switch step.Door = "native"; step.Kind {
	case "append", "repeat":
		sequence, value, condition := p.appendOf(step)
		batch := client.Batch{Sequence: uint64(sequence), Records: []client.Record{{Stream: p.Name, Value: []byte(value)}}}
		if condition >= 0 {
			batch.If = []client.Condition{{Stream: p.Name, NextOffset: uint64(condition)}}
		}
		log := s.connect(p.Name, time.Second)
		defer log.Close()
		var receipt client.Receipt
		receipt, err = log.AppendBatch(ctx, batch)
		step.Number = int64(receipt.Offset)
	case "close":
		err = s.log.CloseStream(ctx, p.Name, uint64(step.If))
	case "delete":
		err = s.log.DeleteStream(ctx, p.Name, uint64(step.If))
	case "end":
		var end client.End
		if end, err = s.log.End(ctx, p.Name); err == nil {
			step.Number = int64(end.Offsets[0])
		}
	case "last":
		var last uint64
		last, err = s.log.LastSequence(ctx, p.Name)
		step.Number = int64(last)
	case "list":
		for stream, trouble := range s.log.StreamsWithPrefix(ctx, p.Name) {
			step.Number, err = int64(stream.NextOffset), trouble
		}
	case "read":
		for entry, trouble := range s.log.Read(ctx, client.Query{Streams: []string{p.Name}, Linearizable: true, Node: pick(s.actor, s.everyone()).id}) {
			if err = trouble; err == nil {
				step.see(entry.Stream, int64(entry.Offset), string(entry.Value))
			}
		}
	}
	refusal := new(client.Error)
	switch errors.As(err, &refusal); {
	case err == nil:
		step.Answer = "ok"
		return
	case errors.Is(err, client.ErrStreamEnded):
		step.Answer = "stream_ended"
	case errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrSequenceGap), errors.Is(err, client.ErrSequenceConflict), errors.Is(err, client.ErrUnchecked):
		step.Answer = reasonOf(err)
	}
	step.Number, step.Detail = int64(refusal.NextOffset), err.Error()
}

func (s *shipper) byHTTP(p *Parcel, step *Step) {
	var answer webAnswer
	code := 0
	ask := func(method, path string, body []byte) {
		code, _ = s.web.json(pick(s.actor, s.everyone()), 1200*time.Millisecond, method, path+"timeout=1s", body, &answer)
	}
	switch step.Door = "http"; step.Kind {
	case "append", "repeat":
		sequence, value, condition := p.appendOf(step)
		request := map[string]any{"client": cmp.Or(p.Issued, p.Name), "sequence": sequence, "entries": []map[string]string{{"stream": p.Name, "value": value}}}
		if condition >= 0 {
			request["if"] = []map[string]any{{"stream": p.Name, "next_offset": condition}}
		}
		body, _ := json.Marshal(request)
		if ask("POST", "/v1/append?", body); answer.Offset != nil {
			step.Number = *answer.Offset
		}
	case "close", "delete":
		ask("POST", fmt.Sprintf("/v1/%s/%s?next_offset=%d&", step.Kind, p.Name, step.If), nil)
	case "end":
		ask("GET", "/v1/end?stream="+p.Name+"&", nil)
		step.Number = answer.NextOffsets[p.Name]
	case "last":
		ask("GET", "/v1/clients/"+cmp.Or(p.Issued, p.Name)+"?", nil)
		step.Number = answer.LastSequence
	case "list":
		if ask("GET", "/v1/streams?prefix="+p.Name+"&", nil); len(answer.NextOffsets) > 0 {
			step.Number = answer.NextOffsets[p.Name]
		}
	case "read":
		ask("GET", "/v1/read?linearizable=true&stream="+p.Name+"&", nil)
		for _, e := range answer.Entries {
			step.see(e.Stream, e.Offset, e.Value)
		}
	}
	switch step.Detail = answer.Detail; {
	case code == 200:
		step.Answer = "ok"
	case code/100 == 4 || answer.Reason == "unchecked":
		step.Answer, step.Number = answer.Reason, answer.NextOffset
	}
}
