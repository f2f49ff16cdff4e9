package main

// Old things that must not pass for new: HTTP's changes that arrive again after later ones, the copy of a node that is cut off,
// and the places of entries that a restore has lost.

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// staleCopies cuts off a follower and the relay, and then the leader.
func staleCopies(c *cluster) {
	readAt := func(nodes ...*node) {
		defer c.isolate(nodes...)()
		c.sleep(6, 6)
		for _, n := range nodes {
			plain, _ := c.web().json(n, 10*time.Second, "GET", "/v1/read?stream=s1&timeout=2s", nil, new(any))
			stale, _ := c.web().json(n, 10*time.Second, "GET", "/v1/read?stream=s1&stale=true", nil, new(any))
			c.probe("P247", plain == 503 && stale == 200, "cut off for 6 s, node %v gave a plain read status %d, and a stale one %d", n, plain, stale)
		}
	}
	c.inTurn(func(n []*node) { readAt(n[1], c.relay()) }, func(n []*node) { readAt(n[0]) })
}

// reviser is the only one who changes the topic or the cursor of its name. It sends its old requests again, as a slow proxy might.
type reviser struct {
	*actor
	web     *web
	old     []oldRequest
	changes int
}

type oldRequest struct{ method, path string }

// reviserKinds each make one change, send an old request again, and require that nothing was undone.
var reviserKinds = map[string]func(*reviser){"setting": (*reviser).setting, "cursor": (*reviser).cursor, "erasure": (*reviser).erasure}

func lateRequests(c *cluster) {
	revisers := map[string]*reviser{}
	for kind := range reviserKinds {
		revisers[kind] = &reviser{web: c.web()}
	}
	createPair(c, "setting-0")
	revise := func(l *load) {
		for kind, step := range reviserKinds {
			l.write(kind, 1, func(a *actor) {
				r := revisers[kind]
				for r.actor = a; a.pace(5); r.changes++ {
					step(r)
				}
			})
		}
	}
	underClients(c, revise, topicFaults)
	erasingAtASilentRelay(c)
	losingTheLast(c)
	c.dismiss(c.relay(), nothing) // It belongs to the dead cluster.
	underClients(c, revise, (*cluster).long)
}

// ask tries the running nodes until one gives a certain answer.
func (r *reviser) ask(method, path string, body []byte, into any, header ...string) int {
	for began := r.now(); r.now() < began+time.Minute; time.Sleep(50 * time.Millisecond) {
		if code, _ := r.web.json(pick(r.actor, r.everyone()), 2*time.Second, method, path, body, into, header...); code != 0 && code < 500 {
			return code
		}
	}
	r.probe("P18", false, "%s %s had no certain answer in a minute", method, path)
	return 0
}

// change remembers a request, and then sends an earlier one too.
func (r *reviser) change(method, path string) (code int, again oldRequest) {
	code = r.ask(method, path, nil, new(any))
	r.old = append(r.old, oldRequest{method, path})
	return code, r.replay()
}

func (r *reviser) replay() oldRequest {
	again := pick(r.actor, r.old)
	if r.chance(0.5) {
		again = pick(r.actor, r.old[max(0, len(r.old)-3):])
	}
	r.ask(again.method, again.path, nil, new(any))
	return again
}

func (r *reviser) setting() {
	var end struct{ Revision string }
	r.ask("GET", "/v1/end", nil, &end)
	value := fmt.Sprint(1_000_000_000 + r.changes)
	code, again := r.change("PATCH", fmt.Sprintf("/v1/topics/%s?set=retention.ms=%s&revision=%s", r.name, value, end.Revision))
	log := r.connect("", 5*time.Second)
	defer log.Close()
	if topic, err := log.Topic(context.Background(), r.name); err == nil && code == 200 {
		got := topic.Settings["retention.ms"]
		r.probe("P241", got == value, "retention.ms was set to %s, and after %v it is %s", value, again, got)
	}
}

func (r *reviser) cursor() {
	var before, after struct{ Generation, Position int64 }
	path, position := "/v1/cursors/"+r.name, int64(r.changes%3) // So each position comes back.
	if r.ask("GET", path, nil, &before) != 200 {
		r.change("PUT", path+"?position=0")
		return
	}
	seen := fmt.Sprintf("?if_generation=%d&if_position=%d", before.Generation, before.Position)
	if r.chance(0.2) {
		r.change("DELETE", path+seen)
		return
	}
	// Only an earlier try of its own can have this refused.
	_, again := r.change("PUT", fmt.Sprintf("%s%s&position=%d", path, seen, position))
	code := r.ask("GET", path, nil, &after)
	isKept := code == 200 && after.Position == position && after.Generation != before.Generation
	r.probe("P241", isKept, "a cursor at %+v was set to %d, and after %v it has status %d and is %+v", before, position, again, code, after)
}

// erasure appends under one key between erasures of that key.
func (r *reviser) erasure() {
	var end, read webAnswer
	if r.changes%8 == 1 { // Each sets off a collection.
		r.ask("GET", "/v1/end", nil, &end)
		r.change("POST", fmt.Sprintf("/v1/erase/%s?key=k&until=%d", r.name, end.End))
	}
	value := fmt.Sprint(r.changes)
	r.ask("POST", "/v1/append/"+r.name+"?key=k", []byte(value), new(any), "Idempotency-Key", r.name+"-"+value)
	if r.old == nil {
		return
	}
	again := r.replay()
	if r.ask("GET", "/v1/read?linearizable=true&stream="+r.name, nil, &read) != 200 {
		return
	}
	got, want := read.values(), []string(nil)
	for i := r.changes - (r.changes-1)%8; i <= r.changes; i++ {
		want = append(want, fmt.Sprint(i))
	}
	r.probe("P241", slices.Equal(got, want), "%v were appended since the last erasure, and after %v the stream has %v", want, again, got)
}

func erasingAtASilentRelay(c *cluster) {
	c.Store = &Store{}
	item := c.newItem(&Item{Stream: "secret", Key: "k"})
	c.command(30*time.Second, string(item.value())+"\n", "append", "--addr", c.addr(), "--stream", item.Stream)
	c.mustCommand("read", "--addr", c.relay().native(), "--node", c.relay().String(), "--stream", item.Stream, "--linearizable")
	erase := []string{"erase", item.Stream, "--from", "0", "--until", "1", "--addr", c.addr()}
	c.during(c.freeze(c.relay()), func() {
		c.sleep(5, 5)
		out, code := c.command(30*time.Second, "", erase...)
		c.probe("P248", code != 0, "erase returned while the relay was paused: %s", out)
	})
	out, code := c.command(2*time.Minute, "", erase...)
	c.probe("P168", code == 0, "with every node sound, erase exited with %d: %s", code, out)
	c.search(c.relay().data())
	found := c.Store.Searches[0].Found
	c.probe("P248", code != 0 || len(found) == 0, "erase returned, and the relay has the bytes: %v", found)
	c.Store = nil
}

// losingTheLast loses every disk just after an append, and goes on reading from the place after that.
func losingTheLast(c *cluster) {
	n, web := c.replicas()[0], c.web()
	put := func(value string) (saved webAnswer) {
		if code, _ := web.json(n, 15*time.Second, "POST", "/v1/append/leaping", []byte(value), &saved); code != 200 {
			panic(unstaged("a sound cluster saved no append: " + saved.Detail))
		}
		return saved
	}
	put("kept")
	awaitArchive(c)
	lost := put("lost")
	loseAll(c)
	first := put("first")
	put("second")
	c.probe("P249", *first.Index > *lost.Index && *first.Offset > *lost.Offset, "a restore gave out index %d and offset %d, after %d and %d",
		*first.Index, *first.Offset, *lost.Index, *lost.Offset)
	for _, from := range []string{fmt.Sprint("from=", *lost.Index+1), fmt.Sprint("from_offset=", *lost.Offset+1)} {
		var read webAnswer
		web.json(n, 15*time.Second, "GET", "/v1/read?stream=leaping&linearizable=true&"+from, nil, &read)
		c.probe("P249", slices.Equal(read.values(), []string{"first", "second"}), "after a restore, a read with %s gave %q", from, read.values())
	}
}
