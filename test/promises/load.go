package main

// The clients. Every round has all of them, except where its plan adds more.

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline/client"
)

// loadLimit ends the clients of a round that hangs.
const loadLimit = 8 * time.Minute

type load struct {
	*cluster
	writing, reading         context.Context
	stopWriting, stopReading func()
	writers, readers         sync.WaitGroup
	followers                []*follower
	endLoad                  func()
	flooding, hushed         atomic.Bool
}

// follower is how far an endless reader has come. The last append has an entry in every stream.
type follower struct {
	name    string
	node    *node
	reached atomic.Int64
}

// actor is one client's goroutine.
type actor struct {
	*load
	name string
	ctx  context.Context
	dice *rand.Rand
}

func (l *load) spawn(ctx context.Context, group *sync.WaitGroup, name string, count int, act func(*actor)) {
	for i := range count {
		a := &actor{l, fmt.Sprintf("%s-%d", name, i), ctx, rand.New(rand.NewPCG(l.random.Uint64(), 0))}
		group.Go(func() { act(a) })
	}
}

func (l *load) write(name string, count int, act func(*actor)) {
	l.spawn(l.writing, &l.writers, name, count, act)
}
func (l *load) read(name string, count int, act func(*actor)) {
	l.spawn(l.reading, &l.readers, name, count, act)
}

// pace waits for about so many milliseconds, and says whether to go on.
func (a *actor) pace(milliseconds float64) bool {
	select {
	case <-a.ctx.Done():
		return false
	case <-time.After(Time(milliseconds / options.load * (0.5 + a.dice.Float64()) * 1e6)):
	}
	for a.hushed.Load() && a.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return a.ctx.Err() == nil
}

func (a *actor) chance(p float64) bool { return a.dice.Float64() < p }

func pick[T any](a *actor, list []T) T { return list[a.dice.IntN(len(list))] }

func (a *actor) owesPromise5(narrowing string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Steady[a.name] = narrowing
}

// draw makes an append of one to six entries, in several streams.
func (a *actor) draw(first ...string) *Append {
	streams := first
	for len(streams) == 0 || len(streams) < 6 && a.chance(0.4) {
		streams = append(streams, pick(a, plainStreams))
	}
	if a.chance(0.002) {
		streams = append(streams, "rare")
	}
	size := a.dice.IntN(300)
	if a.chance(0.004) {
		size = a.dice.IntN(bulkBytes)
	}
	return a.newAppend(a.name, size, streams...)
}

// fickle is a timeout from 1 ms to 1 s, which makes for many unknown outcomes.
func (a *actor) fickle() Time { return time.Millisecond << a.dice.IntN(11) }

func (c *cluster) startLoad() {
	l := &load{cluster: c}
	c.clients = l
	limit, cancel := context.WithTimeout(context.Background(), loadLimit)
	l.writing, l.stopWriting = context.WithCancel(limit)
	l.reading, l.stopReading = limit, cancel
	l.prepareKafka()
	l.write("pipelined", 4, func(a *actor) { a.pipelined(5) })
	l.write("small", c.plan.crowd, func(a *actor) { a.pipelined(60) })
	l.write("flood", 2, (*actor).flood)
	l.write("impatient", 3, (*actor).impatient)
	l.write("http-once", 3, (*actor).httpOnce)
	l.write("http-steady", 3, (*actor).httpSteady)
	l.write("named", 5, func(a *actor) {
		if a.plan.earlier == firstRelease {
			<-a.upgraded // It could not settle an unknown append before that upgrade, since half of its tries need a Go client.
		}
		a.named()
	})
	l.write("restarting", 2, (*actor).restarting)
	l.write("conditional", 4, (*actor).conditional)
	l.write("twin", 2, (*actor).unnumberedTwin)
	l.write("command", 1, (*actor).commandLine)
	if c.plan.twins {
		l.write("numbered-twin", 4, (*actor).numberedTwin)
	}
	l.write("kafka", 3, (*actor).tunedProducer)
	l.write("kafka-default", 2, (*actor).defaultProducer)
	l.write("kafka-once", 2, (*actor).produceOnce)
	l.write("offsets", 1, (*actor).offsetRegister)
	for _, n := range c.everyone() {
		l.readAt(n)
	}
	l.read("roaming", 2, func(a *actor) { a.readSome(nil) })
	l.read("follow", 3, func(a *actor) { a.follow(nil) })
	l.read("events", 2, (*actor).events)
	l.read("kafka-all", 1, func(a *actor) { a.consume("_all") })
	l.read("kafka-topics", 1, func(a *actor) { a.consume("k", "s0") })
	l.startGroup()
	time.Sleep(2 * time.Second)
	l.endLoad = c.span("load", 0, "")
}

func (l *load) readAt(n *node) {
	ctx, cancel := context.WithCancel(l.reading)
	context.AfterFunc(n.gone, cancel)
	l.spawn(ctx, &l.readers, "read-at-"+n.String(), 3, func(a *actor) { a.readSome(n) })
	l.spawn(ctx, &l.readers, "first-word-of-"+n.String(), 1, func(a *actor) { a.firstWord(n) })
	l.spawn(ctx, &l.readers, "follow-at-"+n.String(), 1, func(a *actor) { a.follow(n) })
	l.spawn(ctx, &l.readers, "latest-at-"+n.String(), 1, func(a *actor) { a.latestOffsets(n) })
}

func drain(log *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	log.Flush(ctx)
	log.Close()
}

// pipelined submits without waiting, under an ID that the log hands out.
func (a *actor) pipelined(every float64) {
	a.owesPromise5("")
	log := a.connect("", 0)
	defer drain(log)
	for a.pace(every) {
		add := a.draw()
		add.Lane = a.name
		a.submit(log, add, 10*time.Second)
	}
}

// flood keeps thousands of entries in flight, while the round asks for that.
func (a *actor) flood() {
	log := a.connect("", 0)
	defer drain(log)
	for a.pace(10) {
		for i := 0; i < 50 && a.flooding.Load(); i++ {
			add := a.newAppend(a.name, 1000, "bulk", "bulk")
			add.Lane = a.name
			a.submit(log, add, 10*time.Second)
		}
	}
}

func (l *load) burst(during func()) {
	l.flooding.Store(true)
	during()
	l.flooding.Store(false)
}

func (a *actor) impatient() {
	for a.ctx.Err() == nil {
		log := a.connect("", 0)
		for a.pace(10) && !a.chance(0.005) {
			add := a.draw()
			add.Lane = a.name
			a.submit(log, add, a.fickle())
		}
		hung := time.AfterFunc(20*time.Second, func() { a.probe("P55", false, "%s was still closing after 20 s", a.name) })
		if log.Close(); hung.Stop() {
			a.probe("P55", true, "")
		}
	}
}

// httpOnce sends each append once, with no client ID, to any node.
func (a *actor) httpOnce() {
	for web := a.web(); a.pace(15); {
		web.append(pick(a, a.everyone()), a.draw(), a.fickle())
	}
}

// httpSteady follows http.md: it repeats each numbered append round the replicas until it is saved.
func (a *actor) httpSteady() {
	a.owesPromise5("")
	web, turn := a.web(), a.dice.IntN(5)
	for seq := uint64(1); a.pace(10); seq++ {
		add := a.draw()
		add.Client, add.Seq = a.name, seq
		for {
			replicas := a.replicas()
			if web.append(replicas[turn%len(replicas)], add, 500*time.Millisecond).Outcome == Saved {
				break
			}
			if turn++; a.plan.earlier == firstRelease && a.hushed.Load() {
				time.Sleep(10 * time.Millisecond) // That upgrade asks writers to settle their unknown appends before they stop.
			} else if !a.pace(10) {
				return
			}
		}
		if a.chance(0.02) {
			turn++
		}
	}
}

// named numbers its own appends, and keeps starting again as a new client, at either door. It also repeats old
// numbers, skips ahead, and in the end retires its ID and takes another.
func (a *actor) named() {
	web := a.web()
	for life := 0; a.ctx.Err() == nil; life++ {
		id := fmt.Sprintf("%s.%d", a.name, life)
		if life%3 == 2 { // One that the log hands out, which only the HTTP door can name.
			if id = web.issue(pick(a, a.everyone())); id == "" {
				continue
			}
		}
		var log *client.Client
		restart := func() {
			if log != nil {
				log.Close()
			}
			log = nil
		}
		send := func(add *Append, timeout Time) (call *Call) {
			if life%3 == 2 || a.chance(0.4) {
				return web.append(pick(a, a.everyone()), add, timeout)
			}
			if log == nil {
				log = a.connect(id, time.Second)
			}
			if call = a.appendNative(log, add, timeout); call.Outcome != Saved || a.chance(0.05) {
				restart()
			}
			return call
		}
		numbered := func(seq uint64, forbid string, streams ...string) *Append {
			add := a.draw(streams...)
			add.Client, add.Seq, add.Forbid = id, seq, forbid
			return add
		}
		var saved []*Append
		for a.pace(15) && (len(saved) == 0 || !a.chance(0.004)) {
			next := uint64(len(saved) + 1)
			switch roll := a.dice.Float64(); {
			case roll < 0.1 && len(saved) > 0:
				send(saved[max(0, len(saved)-1-a.dice.IntN(8))], time.Second)
			case roll < 0.12:
				send(numbered(next+1000, "P14"), time.Second)
			case roll < 0.2:
				web.last(pick(a, a.everyone()), id)
			case roll < 0.25 && log != nil:
				a.lastNative(log, id)
			default:
				var add *Append
				if end := (*Ask)(nil); roll < 0.4 {
					if end = web.end(pick(a, a.everyone()), "c1"); end == nil {
						continue
					}
					add = numbered(next, "", "c1")
					add.If = end.Ends
				} else {
					add = numbered(next, "")
				}
				// A condition that has failed stays failed, so then no earlier try can still be saved.
				for doubt := false; a.ctx.Err() == nil; a.pace(5) {
					call := send(add, a.fickle())
					if doubt = doubt || call.Outcome == Unknown; call.Outcome == Saved {
						saved = append(saved, add)
						break
					} else if call.Outcome == Refused && (!doubt || call.Reason == "condition_failed") {
						break
					}
				}
			}
		}
		for restart(); a.pace(20); {
			if code, _ := web.json(pick(a, a.everyone()), time.Second, "DELETE", "/v1/clients/"+id+"?timeout=800ms", nil, new(webAnswer)); code == 200 {
				for range 3 {
					send(numbered(uint64(len(saved)+1), "P14"), time.Second)
				}
				break
			}
		}
		restart()
	}
}

// restarting pipelines numbered appends, dies with many in flight, and sends again all that it has not seen saved.
func (a *actor) restarting() {
	var unsettled []*Append
	for seq := uint64(1); a.pace(30); {
		log := a.connect(a.name, time.Second)
		if a.lastNative(log, a.name) != nil {
			for range min(20, 200-len(unsettled)) {
				add := a.draw()
				add.Client, add.Seq = a.name, seq
				unsettled, seq = append(unsettled, add), seq+1
			}
			for _, add := range unsettled {
				a.submit(log, add, 5*time.Second)
			}
			a.pace(pick(a, []float64{2, 5, 10, 200}))
		}
		log.Close()
		for len(unsettled) > 0 && unsettled[0].Calls[len(unsettled[0].Calls)-1].Outcome == Saved {
			unsettled = unsettled[1:]
		}
	}
}

// conditional writers race for the ends of two streams.
func (a *actor) conditional() {
	web, log := a.web(), a.connect("", time.Second)
	defer log.Close()
	for a.pace(10) {
		streams, n := pick(a, [][]string{{"c0"}, {"c0"}, {"c0", "c1"}}), pick(a, a.everyone())
		end := a.endNative(log, streams...)
		if end == nil {
			continue
		}
		add := a.draw(pick(a, streams))
		if add.If = end.Ends; a.chance(0.5) {
			web.append(n, add, a.fickle()+10*time.Millisecond)
		} else {
			a.appendNative(log, add, a.fickle()+10*time.Millisecond)
		}
	}
}

// unnumberedTwin shares its client ID with another, and lets the client number its appends.
func (a *actor) unnumberedTwin() {
	for a.pace(50) {
		log := a.connect("twins", time.Second)
		for i := 0; i < 10 && a.pace(3); i++ {
			add := a.draw()
			add.Twin = "unnumbered"
			a.submit(log, add, 2*time.Second)
		}
		drain(log)
	}
}

// numberedTwin follows the documents' recipe, as two processes do that overlap in a rolling deploy.
func (a *actor) numberedTwin() {
	const id = "numbered-twins"
	for web := a.web(); a.pace(20); {
		log := a.connect(id, time.Second)
		if last := a.lastNative(log, id); last != nil {
			add := a.draw()
			if add.Client, add.Seq, add.Twin = id, uint64(last.Value+1), "numbered"; a.chance(0.5) {
				web.append(pick(a, a.replicas()), add, time.Second)
			} else {
				a.appendNative(log, add, time.Second)
			}
		}
		log.Close()
	}
}

// commandLine appends with "tideline append", and goes by its exit code.
func (a *actor) commandLine() {
	if a.upgraded != nil {
		<-a.upgraded
	}
	for a.pace(300) {
		add := a.newAppend(a.name, 40, pick(a, plainStreams))
		add.Stamp = 0
		_, value, _ := add.entry(0)
		call := a.call(add, "command", 0, 0)
		out, code := a.command(10*time.Second, string(value)+"\n", "append", "--addr", a.addr(), "--stream", add.Streams[0],
			"--timeout", (a.fickle() + 4*time.Millisecond).String())
		index, err := strconv.ParseInt(out, 10, 64)
		switch {
		case code == 0 && err == nil:
			call.Outcome, call.Index = Saved, index
		case code == 3:
			call.Outcome, call.Reason = Refused, "other"
		}
		a.probe("P32", code == 0 && err == nil || code == 3 || code == 4, "append exited with %d: %s", code, out)
		a.ended(call)
	}
}

// readSome makes short reads of every kind, at one node or wherever the client likes.
func (a *actor) readSome(at *node) {
	web, log := a.web(), a.connect("", time.Second)
	defer log.Close()
	for a.pace(60) {
		known := a.known.Load()
		r := &Read{Who: a.name, Start: "index", From: max(0, known-a.dice.Int64N(60)), Linearizable: a.chance(0.5)}
		if a.chance(0.5) {
			r.Streams = []string{pick(a, allStreams[:len(allStreams)-1])}
		}
		switch roll := a.dice.Float64(); {
		case roll < 0.1 && known > 0:
			r.From = a.dice.Int64N(known)
			r.Until = min(known, r.From+1+a.dice.Int64N(300))
		case roll < 0.15:
			r.Start, r.From, r.Limit, r.Streams = "offset", a.dice.Int64N(known/40+1), 30, []string{pick(a, plainStreams)}
		case roll < 0.2:
			r.Start, r.From, r.Limit = "time", a.Began.UnixMilli()+a.dice.Int64N(a.now().Milliseconds()+1), 30
			if a.chance(0.2) { // No entry has reached it, and earlier ones are still to come.
				r.From = time.Now().UnixMilli() + a.dice.Int64N(200)
			}
		case roll < 0.21:
			r.From, r.Streams = 0, []string{"rare"}
		case roll < 0.3 && r.Streams != nil && r.Streams[0] != "s1":
			r.Streams = append(r.Streams, "s1")
		case roll < 0.4 && at != nil:
			web.end(at, pick(a, allStreams))
			continue
		}
		if at != nil && a.chance(0.5) {
			if web.read(at, r); !r.awaitsItsTime() {
				continue
			}
			// Its place must stand for the same time, at either door and any node.
			r = &Read{Who: a.name, Streams: r.Streams, Start: "time", From: r.From, Place: r.Next, Limit: r.Limit, Linearizable: true}
			if a.pace(200); a.chance(0.5) {
				web.read(pick(a, a.everyone()), r)
				continue
			}
		}
		if at != nil {
			r.Node = at.id
		}
		ctx, cancel := context.WithTimeout(a.ctx, 3*time.Second)
		a.readNative(ctx, log, r, nil)
		cancel()
	}
}

// firstWord keeps asking one node where its log ends, so as to catch its very first answer after a start.
func (a *actor) firstWord(n *node) {
	for web := a.web(); a.pace(15); {
		web.read(n, &Read{Who: a.name, Start: "index", Limit: 1, Streams: []string{"never"}})
	}
}

func (a *actor) newFollower(at *node) *follower {
	return record(a.History, &a.followers, &follower{name: a.name, node: at})
}

func (a *actor) someStreams() []string {
	if strings.HasSuffix(a.name, "-0") {
		return nil
	}
	return []string{pick(a, plainStreams), "c0", "rare"}
}

func (a *actor) follow(at *node) {
	log, f := a.connect("", 0), a.newFollower(at)
	defer log.Close()
	for streams := a.someStreams(); a.pace(100); {
		r := &Read{Who: a.name, Start: "index", From: f.reached.Load(), Streams: streams, Follow: true}
		if at != nil {
			r.Node = at.id
		}
		a.readNative(a.ctx, log, r, f.reached.Store)
	}
}

// events follows over HTTP, and moves from node to node by Last-Event-ID alone.
func (a *actor) events() {
	web, f, lastID := a.web(), a.newFollower(nil), ""
	r := &Read{Who: a.name, Door: "events", Begin: a.now(), Start: "index", Streams: a.someStreams(), Follow: true, Next: -1, LogEnd: -1}
	for a.pace(20) {
		ctx, cancel := context.WithTimeout(a.ctx, Time(500+a.dice.IntN(2000))*time.Millisecond)
		response, err := web.send(ctx, pick(a, a.everyone()), "GET", "/v1/follow?timeout=1s&"+r.query().Encode(), nil, "Last-Event-ID", lastID)
		if err == nil {
			fields := map[string]string{}
			for lines := bufio.NewReaderSize(response.Body, 1<<16); ; {
				line, err := lines.ReadString('\n')
				if err != nil {
					break
				}
				if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); line != "\n" {
					fields[name] = value
					continue
				}
				var entry webEntry
				var problem webAnswer
				if fields["event"] == "problem" {
					json.Unmarshal([]byte(fields["data"]), &problem)
					a.probe("P17", problem.Reason != "beyond_the_end" && problem.Reason != "gone", "a follow from %s was told %s", lastID, problem.Reason)
				} else if fields["data"] != "" && fields["event"] != "place" {
					json.Unmarshal([]byte(fields["data"]), &entry)
					r.Entries = append(r.Entries, a.seeWeb(entry))
					f.reached.Store(entry.Index + 1)
				}
				if fields["id"] != "" && fields["data"] != "" { // Some libraries drop an event without data, and its ID.
					lastID = fields["id"]
				}
				clear(fields)
			}
			a.probe("P17", response.StatusCode != 416 && response.StatusCode != 410, "a follow from %s got status %d", lastID, response.StatusCode)
			response.Body.Close()
		}
		cancel()
	}
	r.End = a.now()
	record(a.History, &a.Reads, r)
}

// conclude stops the writers, lets the readers catch up, and reads the whole log from every node.
func (l *load) conclude() {
	l.endLoad()
	l.stopWriting()
	l.writers.Wait()
	log := l.connect("", 10*time.Second)
	defer log.Close()
	last := l.appendNative(log, l.newAppend("last", 10, allStreams...), 10*time.Second)
	if last.Outcome == Saved && l.Fork == "" {
		l.awaitFollowers(last.Index)
	}
	l.stopReading()
	l.readers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var each sync.WaitGroup
	for _, n := range l.everyone() {
		if !n.running() {
			continue
		}
		each.Go(func() {
			r := l.readNative(ctx, log, &Read{Who: "whole copy", Node: n.id, Start: "index", Linearizable: true}, nil)
			promise := "P18"
			if s := n.status.Load(); s != nil && s.FirstLocal > 0 {
				promise = "P27"
			}
			l.probe(promise, r.Whole || l.Fork != "", "at the end, node %v gave only %d entries (%s). %s", n, len(r.Entries), r.Reason, l.describe([]*node{n}))
		})
	}
	each.Wait()
	ctx, cancel = context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	final := l.readNative(ctx, log, &Read{Who: "final", Start: "index", Linearizable: true}, nil)
	for entry, err := range log.Read(ctx, client.Query{Streams: []string{"__tideline_audit"}, Linearizable: true}) {
		if err == nil { // Any that is missed leaves a hole, which breaks P11.
			l.Trail = append(l.Trail, Event{int64(entry.Index), entry.Time.UnixMilli()})
		}
	}
	if l.Final, l.NoFinal = final.Entries, !final.Whole; l.Fork == "" && final.Whole {
		out, code := l.command(time.Minute, "", "verify", "--addr", l.addr())
		l.probe("P32", code == 0, "verify exited with %d: %s", code, out)
	}
}

func (l *load) awaitFollowers(index int64) {
	deadline := l.now() + 40*time.Second
	for _, f := range l.followers {
		if f.node != nil && f.node.gone.Err() != nil {
			continue
		}
		for f.reached.Load() <= index && l.now() < deadline {
			time.Sleep(20 * time.Millisecond)
		}
		l.probe("P29", f.reached.Load() > index, "%s was still at %d of %d, 40 s after the last append", f.name, f.reached.Load(), index)
	}
}
