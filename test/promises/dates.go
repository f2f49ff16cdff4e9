package main

// Reads from a time, at every door, before and after retention has deleted what they ask for.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

const datedStream, gone = "dated", -1

// writeDated saves entries whose dates mostly rise, and often fall back. They are from 10 to 50 minutes ahead, so no other entry is as late.
func writeDated(c *cluster) (entries []webEntry) {
	web, leader := c.web(), c.ranked()[0]
	earliest := time.Now().Add(10 * time.Minute).UnixMilli()
	for i := range 60 {
		entry := webEntry{Stream: datedStream, Time: earliest + int64(i)*30_000 + c.random.Int64N(300_000), Value: string(plainText[:400_000])}
		body, _ := json.Marshal(map[string]any{"entries": []webEntry{entry}})
		var answer webAnswer
		if code, _ := web.json(leader, 12*time.Second, "POST", "/v1/append", body, &answer); code != 200 {
			panic(unstaged("a dated entry was not saved"))
		}
		entries = append(entries, webEntry{Index: *answer.Index, Offset: *answer.Offset, Time: entry.Time})
	}
	return entries
}

// seeker asks one node where a time is. Each door gives an offset of the dated stream, or gone, and whether it answered.
type seeker struct {
	at    *node
	web   *web
	log   *client.Client
	kafka *direct
}

func (s seeker) overHTTP(streams []string, when int64) (offset int64, answered bool) {
	r := Read{Streams: streams, Start: "time", From: when, Limit: 1, Linearizable: true}
	var answer webAnswer
	code, _ := s.web.json(s.at, 10*time.Second, "GET", "/v1/read?"+r.query().Encode(), nil, &answer)
	switch {
	case code == 200 && len(answer.Entries) == 0:
		return int64(forever), true
	case code == 200:
		return answer.Entries[0].Offset, true
	}
	return gone, code == 410
}

func (s seeker) natively(streams []string, when int64) (offset int64, answered bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for entry, err := range s.log.Read(ctx, client.Query{Streams: streams, From: client.AtTime(time.UnixMilli(when)), Linearizable: true, Node: s.at.id}) {
		if err != nil {
			return gone, reasonOf(err) == "gone"
		}
		return int64(entry.Offset), true
	}
	return int64(forever), true
}

func (s seeker) overKafka(when int64) (offset int64, answered bool) {
	request, partition := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	partition.Timestamp = when
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: datedStream, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	response, _ := s.kafka.ask(s.at, request).(*kmsg.ListOffsetsResponse)
	if response == nil || len(response.Topics) != 1 || response.Topics[0].Partitions[0].ErrorCode != 0 {
		return 0, false
	}
	return response.Topics[0].Partitions[0].Offset, true
}

// firstKept is the offset of the oldest dated entry that a node still has.
func (s seeker) firstKept() int64 {
	var answer webAnswer
	s.web.json(s.at, 10*time.Second, "GET", "/v1/read?linearizable&limit=1&stream="+datedStream, nil, &answer)
	if len(answer.Entries) == 0 {
		panic(unstaged(fmt.Sprintf("node %v gave no dated entry: %s", s.at, answer.Detail)))
	}
	return answer.Entries[0].Offset
}

// seekEverywhere asks each node for some of the dates, and for a millisecond after them. It gives how many were told of a deletion.
func seekEverywhere(c *cluster, entries []webEntry, phase string) (deleted int) {
	log, kafka := c.connect("", 0), &direct{actor: &actor{load: c.clients, name: "seeker"}}
	defer log.Close()
	defer kafka.close()
	firstAsLate := func(from, when int64) int64 {
		if i := slices.IndexFunc(entries[from:], func(e webEntry) bool { return e.Time >= when }); i >= 0 {
			return from + int64(i)
		}
		return int64(forever)
	}
	asked, answers := 0, 0
	for _, n := range c.everyone() {
		s := seeker{n, c.web(), log, kafka}
		for range 12 {
			when, kept := entries[c.random.IntN(len(entries))].Time+c.random.Int64N(2), s.firstKept()
			want, wantOfKafka := firstAsLate(0, when), firstAsLate(kept, when) // Kafka's protocol cannot tell of a deletion.
			if want < kept {
				want, deleted = gone, deleted+1
			}
			if wantOfKafka == int64(forever) {
				wantOfKafka = -1
			}
			var got [5]int64
			var answered [5]bool
			got[0], answered[0] = s.overHTTP([]string{datedStream}, when)
			got[1], answered[1] = s.overHTTP(nil, when)
			got[2], answered[2] = s.natively([]string{datedStream}, when)
			got[3], answered[3] = s.natively(nil, when)
			got[4], answered[4] = s.overKafka(when)
			isSteady := s.firstKept() == kept // Or else retention has changed the right answer meanwhile.
			for i, door := range []string{"HTTP", "HTTP, in the whole log", "Go", "Go, in the whole log", "Kafka"} {
				if door == "Kafka" {
					want = wantOfKafka
				}
				if asked++; answered[i] && isSteady {
					answers++
					c.probe("P98", got[i] == want, "%s, node %v kept offsets from %d, and found %d at offset %d and not %d (%s)", phase, n, kept, when, got[i], want, door)
				}
			}
		}
	}
	if c.note("%s, %d of %d searches were answered, and %d dates were deleted", phase, answers, asked, deleted); answers < asked*9/10 {
		panic(unstaged("too few searches were answered " + phase))
	}
	return deleted
}

// dates comes after the final log, since the judge needs all of that.
func dates(c *cluster) {
	entries := writeDated(c)
	seekEverywhere(c, entries, "at first")
	c.kill(c.everyone()...)
	for _, n := range c.everyone() {
		c.configure(n, "segment_mb = 1\nretain_mb = 12\ndelete_old = true")
	}
	c.start(c.everyone()...)
	c.settle()
	if !c.await(30*time.Second, c.everyone(), func(n *node, _ *status) bool { return seeker{at: n, web: c.web()}.firstKept() > 15 }) {
		panic(unstaged("too little was deleted"))
	}
	c.sleep(3, 3)
	deleted := seekEverywhere(c, entries, "after deletions")
	c.ruin(wipe, nothing, c.ranked()[0], c.relay())
	c.powerOff(c.everyone()...)
	c.start(c.everyone()...)
	c.settle()
	if deleted += seekEverywhere(c, entries, "after two wipes and a power cut"); deleted == 0 {
		panic(unstaged("no search was for a deleted entry"))
	}
}
