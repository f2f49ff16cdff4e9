package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
)

const trimmedPartitions = ledger.TrimmedPartitions

// Each value of the topic ends with its number between these, so that a disk can be searched for it.
const MarkStart, MarkEnd = "<value ", '>'

// trimmer is a user who writes to one topic and reads it, changes its settings, trims it and deletes it. The ledger judges
// each removal, and all readers meet the gaps.
type trimmer struct {
	writer, admin *client
	reader        *reader
	written, keys int
	erases        bool
	foundFull     bool // At its last append.
	// compacts makes it keep the topic compacted for most of the time.
	compacts bool
	// spares makes it only erase, for its first so many turns, so that those erasures can be blanked.
	spares int
	ends   [trimmedPartitions]wire.Offset // As far as acknowledgements show.
}

// StartTrimmer sets its clients going.
func (t *Traffic) StartTrimmer(erasesFirst int) {
	u := &trimmer{writer: t.newClient("trimmed-writer", 0), admin: t.newClient("trimmer", 1)}
	u.reader = t.newReader(t.newClient("trimmed-reader", 0))
	u.keys, u.erases, u.compacts = chance.Scale(u.admin.random, 2, 100), u.admin.random.OneIn(2), u.admin.random.OneIn(2)
	u.spares, u.erases = erasesFirst, u.erases || erasesFirst > 0
	t.trimmer = u
	u.writer.restart("")
	u.admin.restart("")
	repeat(u.writer, 3, u.write)
	repeat(u.admin, 20, u.administer)
	repeat(u.reader.client, 8, u.read)
	t.startLookers(u.keys)
}

// repeat does one thing at a time, with about so many of the usual pauses between.
func repeat(c *client, pauses time.Duration, do func(then func())) {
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

// StockTrimmedTopic takes the topic's settings away, and makes so many large appends to it, or fewer if the disks are full.
func (t *Traffic) StockTrimmedTopic(count int, then func()) {
	const padding = 4000
	u := t.trimmer
	var next func()
	next = func() {
		if count--; count < 0 || u.foundFull {
			then()
		} else {
			u.writePadded(padding, next)
		}
	}
	u.ask(&wire.TopicRequest{Action: wire.CreateTopic, Partitions: trimmedPartitions}, func() {
		u.ask(&wire.TopicRequest{Action: wire.ReplaceSettings}, next)
	})
}

// DeleteTrimmedTopic tries once.
func (t *Traffic) DeleteTrimmedTopic(succeeded func()) {
	t.trimmer.askWith(&wire.TopicRequest{Action: wire.DeleteTopic}, func(outcome *caller.Outcome) {
		if outcome.Verdict == caller.Succeeded {
			succeeded()
		}
	})
}

func (u *trimmer) write(then func()) { u.writePadded(200, then) }

func (u *trimmer) writePadded(mostPadding int, then func()) {
	const mostRecords = 4
	c := u.writer
	var records []wire.Record
	for range 1 + c.random.Below(mostRecords) {
		u.written++
		record := wire.Record{Value: fmt.Appendf(make([]byte, c.random.Below(mostPadding)), "%s%d%c", MarkStart, u.written, MarkEnd)}
		if !c.random.OneIn(20) {
			record.Key = fmt.Append(nil, "key", c.random.Below(u.keys))
		}
		if c.random.OneIn(5) {
			record.Value = nil
		} else if u.written%10 == 0 { // It is no tombstone, and nothing supersedes it.
			record.Key, record.Value = fmt.Append(nil, "empty", u.written), []byte{}
		}
		records = append(records, record)
	}
	partition, request := c.random.Below(trimmedPartitions), new(wire.AppendRequest)
	request.AddBatch(wire.AddressOf("", ledger.TrimmedTopic, &partition), wire.NewBatch(records...))
	c.submit(&caller.Call{Request: request, Timeout: c.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		if u.foundFull = outcome.Result.Code == wire.DiskFull; outcome.Verdict == caller.Succeeded {
			u.ends[partition] = outcome.Result.Offset + wire.Offset(len(records))
			if u.erases && len(records) > 1 && c.random.OneIn(20) {
				u.eraseLastTwo(partition)
			}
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
	if u.spares > 0 {
		return nil
	}
	for _, setting := range []wire.Setting{
		{Name: "retention.ms", Value: chance.Pick(random, "-1", "0", "300", "2000", "5000", "3600000")},
		{Name: "retention.bytes", Value: chance.Pick(random, "-1", "0", "500", "3000")},
		{Name: "cleanup.policy", Value: chance.Pick(random, "delete", "compact", "compact,delete")},
		{Name: "delete.retention.ms", Value: chance.Pick(random, "0", "1000", "4000")},
		{Name: "min.compaction.lag.ms", Value: chance.Pick(random, "0", "0", "3000")},
		{Name: "min.cleanable.dirty.ratio", Value: chance.Pick(random, "0", "0.1")},
		{Name: "max.message.bytes", Value: chance.Pick(random, "400", "100000")},
	} {
		if isKept := u.compacts && setting.Name == "cleanup.policy" && !random.OneIn(6); isKept || random.OneIn(2) {
			if isKept {
				setting.Value = "compact"
			}
			changes = append(changes, wire.SettingChange{Setting: setting})
		}
	}
	return changes
}

func (u *trimmer) administer(then func()) {
	random := u.admin.random
	request := &wire.TopicRequest{Action: chance.Pick(random, wire.ChangeSettings, wire.ReplaceSettings), Changes: u.drawSettings()}
	u.spares--
	if partition := random.Below(trimmedPartitions); u.erases && random.OneIn(4) || u.spares > 0 {
		from := u.lately(random, partition)
		if u.spares > 0 && random.OneIn(2) {
			from = wire.Offset(random.Below(int(u.ends[partition]) + 1))
		}
		request = &wire.TopicRequest{Action: wire.EraseStream, Name: wire.PartitionStream(ledger.TrimmedTopic, partition)}
		for ; from < u.ends[partition] && !random.OneIn(4); from += 5 {
			request.Ranges = append(request.Ranges, wire.OffsetRange{From: from, Until: from + 1 + wire.Offset(random.Below(4))})
		}
	} else if !u.compacts && random.OneIn(3) {
		u.shortenAndRegret(then)
		return
	} else if u.compacts && !random.OneIn(4) {
		then()
		return
	} else if random.OneIn(12) {
		request = &wire.TopicRequest{Action: wire.DeleteTopic}
	} else if random.OneIn(3) {
		partition := random.Below(trimmedPartitions)
		request = &wire.TopicRequest{Action: wire.TrimTopic, Partition: uint32(partition), Before: u.lately(random, partition)}
	}
	u.ask(request, then)
}

// eraseLastTwo gives one collection two erasures of a stream. Those of older entries mostly find them trimmed already.
func (u *trimmer) eraseLastTwo(partition int) {
	for from := u.ends[partition] - 2; from < u.ends[partition]; from++ {
		name, ranges := wire.PartitionStream(ledger.TrimmedTopic, partition), wire.OffsetRanges{{From: from, Until: from + 1}}
		u.ask(&wire.TopicRequest{Action: wire.EraseStream, Name: name, Ranges: ranges}, func() {})
	}
}

// shortenAndRegret raises the retention again while a survey may be acting on the short one.
func (u *trimmer) shortenAndRegret(then func()) {
	retain := func(bytes string, then func()) {
		change := wire.SettingChange{Setting: wire.Setting{Name: "retention.bytes", Value: bytes}}
		u.ask(&wire.TopicRequest{Action: wire.ReplaceSettings, Changes: []wire.SettingChange{change}}, then)
	}
	retain("0", func() {
		u.admin.Timeline.After(u.admin.random.Latency(time.Second), func() { retain("1000000", then) })
	})
}

func (u *trimmer) lately(random *chance.Stream, partition int) wire.Offset {
	const reach = 20
	return u.ends[partition] - min(wire.Offset(random.Below(reach)), u.ends[partition])
}

func (u *trimmer) ask(request *wire.TopicRequest, then func()) {
	u.askWith(request, func(*caller.Outcome) { then() })
}

func (u *trimmer) askWith(request *wire.TopicRequest, then func(*caller.Outcome)) {
	request.Name = cmp.Or(request.Name, ledger.TrimmedTopic)
	u.admin.Ledger.Requested(request)
	u.admin.submit(&caller.Call{Request: request, Timeout: u.admin.timeout()}, handlers{done: then})
}

func (u *trimmer) read(then func()) {
	r := u.reader
	partition := r.random.Below(trimmedPartitions)
	request := &wire.ReadRequest{
		Streams: []string{wire.PartitionStream(ledger.TrimmedTopic, partition)}, SkipRemoved: r.random.OneIn(2), Since: wire.SinceNow,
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
	r.since = cmp.Or(r.since, entries.Since)
	var events []audit.Entry
	for _, removal := range entries.Removed {
		if removal.IsOfTrail() {
			some := r.Ledger.Events(removal.From, removal.Until)
			if events = append(events, some...); !r.request.SkipDeleted || len(some) != int(removal.Until-removal.From) {
				r.wrong("read %+v and was told of events at %+v", r.request, removal)
			}
			continue
		}
		some, justified := r.Ledger.RemovedEntries(removal)
		if !justified || !r.request.SkipRemoved && r.request.Origin != wire.FromOldest && removal.Cause != wire.CauseSuperseded {
			r.wrong("read %+v and was taken over %+v", r.request, removal)
		}
		wasThere := func(entry audit.Entry) bool { return r.Ledger.Cleaning.WasKept(entry.Stream, entry.Offset, r.since) }
		if r.request.Since != 0 && !removal.Overtook && slices.ContainsFunc(some, wasThere) {
			r.wrong("read %+v from position %v, and was not told that %+v had overtaken it", r.request, r.since, removal)
		}
		removed = append(removed, some...)
	}
	if r.request.SkipDeleted {
		removed = append(removed, events...)
	} else if len(r.request.Streams) == 0 { // It passes the audit trail without a word.
		removed = slices.DeleteFunc(removed, func(entry audit.Entry) bool { return entry.Stream == wire.AuditStream })
		removed = append(removed, r.Ledger.Events(entries.From, entries.Next)...)
	}
	slices.SortFunc(removed, func(a, b audit.Entry) int { return cmp.Compare(a.Index, b.Index) })
	return removed
}

// stopsAtRemoved reports whether a read was right to end at an index.
func (r *read) stopsAtRemoved(index wire.Index) bool {
	// Where the index has been freed, a replica knows only that a stream's next entry is removed, and not where that is.
	return r.isAtRemoved(index) || r.Ledger.Cleaning.HasRebased && slices.ContainsFunc(r.request.Streams, func(stream string) bool {
		next := r.Ledger.FirstBatch([]string{stream}, index, 0)
		return next != wire.Forever && r.isAtRemoved(next)
	})
}

func (r *read) isAtRemoved(index wire.Index) bool {
	entries, justified := r.Ledger.RemovedEntries(wire.Removal{From: index, Until: index + 1})
	return justified && r.Ledger.Cleaning.HasLossFrom(index) && !r.request.SkipRemoved && r.request.Origin != wire.FromOldest &&
		(r.record == nil || index >= r.record.Next) &&
		(len(r.request.Streams) == 0 || slices.Contains(r.request.Streams, entries[0].Stream))
}

// mayMeetTheRule reports whether the operator's rule may have deleted any of the read's entries, or the index of those that were removed.
func (r *read) mayMeetTheRule() bool {
	isExposed := func(stream string) bool {
		return r.Ledger.Cleaning.OldestOf(stream) > 0 || r.Ledger.Start(stream, r.Ledger.End()) > 0
	}
	return r.Ledger.Oldest() > 0 && (len(r.request.Streams) == 0 || slices.ContainsFunc(r.request.Streams, isExposed))
}

// hasNothingBefore reports whether all that the read's streams have before an index is removed or deleted.
func (r *read) hasNothingBefore(index wire.Index) bool {
	for _, stream := range r.request.Streams {
		if oldest := r.Ledger.Cleaning.OldestOf(stream); r.Ledger.FirstBatch([]string{stream}, oldest, 0) < index {
			if _, justified := r.Ledger.RemovedEntries(wire.Removal{Stream: stream, From: oldest, Until: index}); !justified {
				return false
			}
		}
	}
	return len(r.request.Streams) > 0 || index <= r.firstBatch(r.Ledger.Oldest(), 0)
}

// isToldOfAllBefore reports whether a read from the oldest has heard of each of its streams that had entries before its start.
func (r *read) isToldOfAllBefore(first *wire.Entries) bool {
	return !slices.ContainsFunc(r.request.Streams, func(stream string) bool {
		isOwn := func(removal wire.Removal) bool { return removal.Stream == stream }
		return r.Ledger.FirstBatch([]string{stream}, 0, 0) < first.From && !slices.ContainsFunc(first.Before, isOwn)
	})
}
