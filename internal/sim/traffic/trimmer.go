package traffic

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
)

const trimmedPartitions = 2

// trimmer is a user who writes to one topic and reads it, changes its settings, trims it and deletes it. The ledger judges
// each removal, and all readers meet the gaps.
type trimmer struct {
	writer, admin *client
	reader        *reader
	written       int
	ends          [trimmedPartitions]wire.Offset // As far as acknowledgements show.
}

// StartTrimmer sets its clients going.
func (t *Traffic) StartTrimmer() {
	u := &trimmer{writer: t.newClient("trimmed-writer", 0), admin: t.newClient("trimmer", 1)}
	u.reader = t.newReader(t.newClient("trimmed-reader", 0))
	u.writer.restart("")
	u.admin.restart("")
	u.repeat(u.writer, 3, u.write)
	u.repeat(u.admin, 20, u.administer)
	u.repeat(u.reader.client, 8, u.read)
}

// repeat does one thing at a time, with about so many of the usual pauses between.
func (u *trimmer) repeat(c *client, pauses time.Duration, do func(then func())) {
	var next func()
	next = func() {
		c.Timeline.After(c.random.Latency(pauses*c.mix.Pause), func() {
			if c.paused {
				next()
			} else {
				do(next)
			}
		})
	}
	next()
}

func (u *trimmer) write(then func()) {
	const mostRecords, mostPadding = 4, 200
	c := u.writer
	var records []wire.Record
	for range 1 + c.random.Below(mostRecords) {
		u.written++
		record := wire.Record{Value: strconv.AppendInt(make([]byte, c.random.Below(mostPadding)), int64(u.written), 10)}
		if !c.random.OneIn(10) {
			record.Key = []byte("key")
		}
		records = append(records, record)
	}
	partition, request := c.random.Below(trimmedPartitions), new(wire.AppendRequest)
	request.AddBatch(wire.AddressOf("", ledger.TrimmedTopic, &partition), wire.NewBatch(records...))
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		if outcome.Verdict == caller.Succeeded {
			u.ends[partition] = outcome.Result.Offset + wire.Offset(len(records))
		}
		if outcome.Result.Code == wire.NoTopic {
			u.ask(&wire.TopicRequest{Action: wire.CreateTopic, Partitions: trimmedPartitions, Changes: u.drawSettings()}, then)
		} else {
			then()
		}
	}})
}

func (u *trimmer) drawSettings() (changes []wire.SettingChange) {
	random := u.admin.random
	for _, setting := range []wire.Setting{
		{Name: "retention.ms", Value: chance.Pick(random, "-1", "0", "300", "2000", "5000", "3600000")},
		{Name: "retention.bytes", Value: chance.Pick(random, "-1", "0", "500", "3000")},
		{Name: "cleanup.policy", Value: chance.Pick(random, "delete", "compact", "compact,delete")},
		{Name: "max.message.bytes", Value: chance.Pick(random, "400", "100000")},
	} {
		if random.OneIn(2) {
			changes = append(changes, wire.SettingChange{Setting: setting})
		}
	}
	return changes
}

func (u *trimmer) administer(then func()) {
	random := u.admin.random
	request := &wire.TopicRequest{Action: chance.Pick(random, wire.ChangeSettings, wire.ReplaceSettings), Changes: u.drawSettings()}
	if random.OneIn(12) {
		request = &wire.TopicRequest{Action: wire.DeleteTopic}
	} else if random.OneIn(3) {
		partition := random.Below(trimmedPartitions)
		request = &wire.TopicRequest{Action: wire.TrimTopic, Partition: uint32(partition), Before: u.lately(random, partition)}
	}
	u.ask(request, then)
}

func (u *trimmer) lately(random *chance.Stream, partition int) wire.Offset {
	const reach = 20
	return u.ends[partition] - min(wire.Offset(random.Below(reach)), u.ends[partition])
}

func (u *trimmer) ask(request *wire.TopicRequest, then func()) {
	request.Name = ledger.TrimmedTopic
	u.admin.Ledger.Requested(request)
	u.admin.submit(&caller.Call{Request: request, Timeout: u.admin.timeout()}, handlers{done: func(*caller.Outcome) { then() }})
}

func (u *trimmer) read(then func()) {
	r := u.reader
	partition := r.random.Below(trimmedPartitions)
	request := &wire.ReadRequest{
		Streams: []string{wire.PartitionStream(ledger.TrimmedTopic, partition)}, SkipRemoved: r.random.OneIn(2),
		Origin: chance.Pick(r.random, wire.FromOldest, wire.FromIndex, wire.FromOffset), From: r.recent(uint64(r.end)),
	}
	if request.Origin == wire.FromOffset {
		request.From = uint64(u.lately(r.random, partition))
	} else if r.random.OneIn(2) {
		request.Streams = append(request.Streams, wire.PartitionStream(ledger.TrimmedTopic, (partition+1)%trimmedPartitions))
	}
	r.read(&caller.Call{Request: request, Timeout: r.timeout()}, 0, func(*caller.Outcome) { then() })
}

// removedEntries is what a message reports as removed, in order. The audit is shown the ledger's copies in their places, so it
// still holds the read to every index.
func (r *read) removedEntries(entries *wire.Entries) (removed []audit.Entry) {
	for _, removal := range entries.Removed {
		some, justified := r.Ledger.RemovedEntries(removal)
		if !justified || !r.request.SkipRemoved && r.request.Origin != wire.FromOldest {
			r.wrong("read %+v and was taken over %+v", r.request, removal)
		}
		removed = append(removed, some...)
	}
	slices.SortFunc(removed, func(a, b audit.Entry) int { return cmp.Compare(a.Index, b.Index) })
	return removed
}

// stopsAtRemoved reports whether a read was right to end at an index.
func (r *read) stopsAtRemoved(index wire.Index) bool {
	entries, justified := r.Ledger.RemovedEntries(wire.Removal{From: index, Until: index + 1})
	return justified && !r.request.SkipRemoved && r.request.Origin != wire.FromOldest && (r.record == nil || index >= r.record.Next) &&
		(len(r.request.Streams) == 0 || slices.Contains(r.request.Streams, entries[0].Stream))
}

// hasNothingBefore reports whether all that the read's streams have before an index is removed or deleted.
func (r *read) hasNothingBefore(index wire.Index) bool {
	oldest := r.Ledger.Oldest()
	for _, stream := range r.request.Streams {
		if r.Ledger.FirstBatch([]string{stream}, oldest, 0) < index {
			if _, justified := r.Ledger.RemovedEntries(wire.Removal{Stream: stream, From: oldest, Until: index}); !justified {
				return false
			}
		}
	}
	return len(r.request.Streams) > 0 || index <= r.firstBatch(oldest, 0)
}
