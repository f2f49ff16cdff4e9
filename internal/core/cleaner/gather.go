package cleaner

import (
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// A busy partition's batches lie all through the log, so to carry it from the archive would read all of that, once for each partition.
// So one that is going to be carried is gathered while this disk still has it: its base is extended by its newest entries, and is not
// copied for that. See journal/decisions/removal/carrying-a-topic.md.

// gather begins a pass if half of what the disk keeps has been written since the base's end, and the partition has enough in that.
func (m *compaction) gather(c *Cleaner, stream string, policy topicconfig.Policy) {
	const bytesForEachEntry = 1 << 10 // A pack's worth of those is one round trip to the archive, so fewer can wait.
	base := c.State.Base(stream)
	entries := c.State.Rescues.Floor().Between(max(base.Tree.End.Offset, c.State.Start(stream)), c.State.EndOffset(stream))
	if !c.mustCarry(policy) || int64(entries) <= int64(c.config.PackBytes/bytesForEachEntry) || c.config.RetainBytes == 0 || c.order.Room == 0 ||
		base.Reaches >= c.State.RetainedFrom(c.config.RetainBytes/2, c.config.SegmentBytes).Start() || !c.expectsToCarry(policy) {
		return
	}
	job := m.begin(c, stream, topicconfig.Policy{})
	job.mustCover = ^wire.Position(0)
	if _, mayBeLost := base.MayBeLost(c.State.GivenUp); base.Tree.End.Index > 0 && !mayBeLost {
		job.writer.Template.Extends = base.Root
		job.at, job.offset = base.Tree.End.Index, base.Tree.End.Offset
		job.rebase.Records, job.rebase.Tombstones = base.Records, base.Tombstones
	}
}

// expectsToCarry reports whether the archive's rule will reach a topic's entries before its own retention does, at the log's rate so far.
func (c *Cleaner) expectsToCarry(policy topicconfig.Policy) bool {
	log, keptBytes := &c.State.Summary, int64(0)
	for _, terms := range log.ArchiveTerms {
		keptBytes = max(keptBytes, int64(terms.Bytes))
	}
	if policy.PromisedMillis == topicconfig.Unlimited || keptBytes == 0 || len(log.Milestones) == 0 {
		return true
	}
	since := log.Milestones.Ago(c.order.Present, policy.PromisedMillis)
	if since.Time == 0 {
		since = log.Milestones[0]
	}
	bytes := log.BytesIn(since.Segment, log.LogID.End.Segment(), c.config.SegmentBytes) - log.Cleaning.CopiedBytes()
	perMilli := bytes / max(c.order.Present.Uptime-since.Uptime, 1)
	return perMilli > 0 && keptBytes/perMilli < policy.PromisedMillis
}
