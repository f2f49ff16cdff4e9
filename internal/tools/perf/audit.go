package perf

import (
	"errors"
	"fmt"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// copyPatience is how long a voter may give the final audit nothing. It may have a whole log to rebuild first.
const copyPatience = 2 * time.Minute

// audit reads every voter's own copy. The first is checked against the history, and the others against it. Relays are
// audited only by what they gave their readers, since to read theirs too would double the time that a run takes.
func (r *run) audit() audit.Verdict {
	var end wire.Index
	found := false
	r.newClient(0).sightEnd("the auditor", nil, func(index wire.Index, _ uint64) {
		end = index
		found = true
	})
	if !r.runUntil(patience, func() bool { return found }) {
		r.fail(errors.New("the cluster did not say where the log ends"))
		return audit.Verdict{}
	}
	r.say("auditing %d entries on each voter", end)

	var ids []wire.NodeID
	for _, n := range r.nodes[:voters] {
		ids = append(ids, n.id)
	}
	r.history.Connected = audit.ConnectedSpans(ids, r.outages(), audit.Span{From: r.started, Until: r.now()})
	checker := audit.NewChecker(audit.Scope{}, r.history)
	readers := []*copyReader{r.readCopy(ids[0], end, checker.Next)}
	var copies []*audit.Read
	for _, id := range ids[1:] {
		own := audit.NewRead(fmt.Sprintf("replica %d", id), nil, 0)
		copies = append(copies, own)
		readers = append(readers, r.readCopy(id, end, func(entry *audit.Entry) { _ = own.Deliver(entry) }))
	}
	for _, reader := range readers {
		stuck := func() bool { return r.now()-reader.advancedAt > copyPatience }
		r.runUntil(24*time.Hour, func() bool { return reader.next >= end || stuck() })
		if reader.next < end {
			r.fail(fmt.Errorf("replica %d gave its copy only as far as index %d of %d", reader.node, reader.next, end))
		}
	}
	verdict := checker.Finish(copies...)
	verdict.Copies++ // The one that served as the log.
	return verdict
}

// copyReader visits one voter's entries up to an index, and goes on from where it was if the voter is not ready.
type copyReader struct {
	*client
	node        wire.NodeID
	next, until wire.Index
	advancedAt  time.Duration
	visit       func(*audit.Entry)
	call        *caller.Call
}

func (r *run) readCopy(node wire.NodeID, until wire.Index, visit func(*audit.Entry)) *copyReader {
	reader := &copyReader{client: r.newClient(0), node: node, until: until, advancedAt: r.now(), visit: visit}
	reader.open()
	return reader
}

func (c *copyReader) open() {
	if c.next >= c.until {
		return
	}
	request := &wire.ReadRequest{Origin: wire.FromIndex, From: uint64(c.next), Until: c.until}
	c.call = &caller.Call{Request: request, Node: c.node, Timeout: patience, Tag: c}
	c.submit(c.call)
}

func (c *copyReader) deliver(entries *wire.Entries) {
	c.run.unpack(entries, c.visit)
	if entries.Next > c.next {
		c.next = entries.Next
		c.advancedAt = c.run.now()
	}
	c.consumed(c.call, len(entries.Data))
}

func (c *copyReader) finish(*caller.Outcome) { c.run.clock.After(time.Second, c.open) }
