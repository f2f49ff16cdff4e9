package traffic

import (
	"math"
	"slices"
	"strconv"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
)

const mostPartitions = 12

// TopicUser addresses one topic by its name, as Go and HTTP clients do: it appends by key and follows all the partitions,
// while it adds more of them.
type TopicUser struct {
	writer, reader, admin *client

	streams          []string // Every partition that there may be.
	confirmed, asked int      // The topic has between these many partitions.
	sent             []*keyedAppend
	open             int
}

// keyedAppend has its place in TopicUser.sent as the value of each record.
type keyedAppend struct {
	records         int
	leastPartitions int // As confirmed before it was sent.
	refused         bool
}

// IsOfTopic reports whether a stream belongs to the TopicUser, and so is not in the History.
func IsOfTopic(stream string) bool {
	topic, _, _ := wire.StreamPartition(stream)
	return topic == ledger.RoutedTopic
}

// StartTopicUser sets its clients going.
func (t *Traffic) StartTopicUser() *TopicUser {
	u := &TopicUser{confirmed: 1, asked: 1}
	u.writer, u.reader, u.admin = t.newClient("topic-writer", 0), t.newClient("topic-reader", 1), t.newClient("topic-admin", 1)
	for partition := range mostPartitions {
		u.streams = append(u.streams, wire.PartitionStream(ledger.RoutedTopic, partition))
	}
	for _, c := range []*client{u.writer, u.reader, u.admin} {
		c.restart("")
	}
	u.write()
	u.follow()
	u.grow()
	return u
}

func (u *TopicUser) grow() {
	const pausesBetween = 24
	c := u.admin
	c.Timeline.After(c.random.Latency(pausesBetween*c.mix.Pause), u.grow)
	if c.paused || u.confirmed == mostPartitions {
		return
	}
	wanted := u.confirmed + 1
	u.asked = wanted
	request := &wire.TopicRequest{Action: wire.GrowTopic, Name: ledger.RoutedTopic, Partitions: uint32(wanted)}
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		if outcome.Verdict == caller.Succeeded || outcome.Result.Code == wire.Invalid { // It then has as many already.
			u.confirmed = max(u.confirmed, wanted)
		}
	}})
}

func (u *TopicUser) write() {
	const pausesBetween, mostOpen, mostRecords, keys = 4, 4, 6, 100
	c := u.writer
	c.Timeline.After(c.random.Latency(pausesBetween*c.mix.Pause), u.write)
	if c.paused || u.open == mostOpen {
		return
	}
	sent, request := &keyedAppend{records: 1 + c.random.Below(mostRecords), leastPartitions: u.confirmed}, new(wire.AppendRequest)
	for range sent.records {
		record := wire.Record{Key: []byte(strconv.Itoa(c.random.Below(keys))), Value: []byte(strconv.Itoa(len(u.sent)))}
		request.AddBatch(wire.AddressOf("", ledger.RoutedTopic, nil), wire.NewBatch(record))
	}
	u.sent = append(u.sent, sent)
	u.open++
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		u.open--
		sent.refused = outcome.Verdict == caller.Refused
		if code := outcome.Result.Code; code == wire.Invalid || code == wire.NoTopic {
			c.wrong("had a good append to its topic refused: %s", outcome.Result.Detail)
		}
	}})
}

func (u *TopicUser) follow() {
	c, request := u.reader, &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Forever}
	request.Select(nil, []string{ledger.RoutedTopic}, nil)
	call := &caller.Call{Request: request}
	c.submit(call, handlers{
		deliver: func(entries *wire.Entries) {
			u.checkWhole(entries)
			if c.caller.Consumed(call, len(entries.Data)) {
				c.flushSoon()
			}
		},
		done: func(outcome *caller.Outcome) {
			if outcome.Result.Code == wire.Gone {
				c.Timeline.After(c.random.Latency(c.mix.Pause), u.follow)
			} else if !c.stopped {
				c.wrong("followed its topic and was refused: %v: %s", outcome.Result.Code, outcome.Result.Detail)
			}
		},
	})
}

// checkWhole holds a message to having every batch that any partition has in its range, in order.
func (u *TopicUser) checkWhole(entries *wire.Entries) {
	c := u.reader
	if c.stopped {
		return
	}
	var given, committed []wire.Index
	c.judge(entries.Deliveries(func(delivery wire.Delivery) {
		if entries.From <= delivery.Index && delivery.Index < entries.Next {
			given = append(given, delivery.Index)
		}
	}))
	next := func(from wire.Index) wire.Index { return c.Ledger.FirstBatch(u.streams, from, math.MinInt64) }
	for at := next(entries.From); at < entries.Next; at = next(at + 1) {
		committed = append(committed, at)
	}
	if !slices.Equal(given, committed) {
		c.wrong("was given %v of its topic, which has %v in [%d, %d)", given, committed, entries.From, entries.Next)
	}
}

// Audit holds the log to having each record at most once, in a partition that its key can have had since it was sent.
func (u *TopicUser) Audit() {
	if u == nil {
		return
	}
	found := make([]int, len(u.sent))
	u.writer.Ledger.Entries(func(entry *audit.Entry) {
		if !IsOfTopic(entry.Stream) {
			return
		}
		number, _ := strconv.Atoi(string(entry.Value))
		sent, isPlaced := u.sent[number], false
		for partitions := sent.leastPartitions; partitions <= u.asked; partitions++ {
			isPlaced = isPlaced || entry.Stream == u.streams[int(wire.KeyHash(entry.Key))%partitions]
		}
		if found[number]++; found[number] > sent.records || sent.refused || !isPlaced {
			failure.Raise(failure.RightAnswer, "record %d of the append %+v has key %q, and is in %q at index %d",
				found[number], *sent, entry.Key, entry.Stream, entry.Index)
		}
	})
}
