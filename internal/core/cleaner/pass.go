package cleaner

import (
	"time"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// pass is the cleaner's side of the making of a base. While a job runs, only that may touch the writer.
type pass struct {
	head   wire.Pack // The writer's template, as of the next pack to be committed.
	writer packs.Writer
	// queue is the packs from that one on. So many have been sent, and are sent again at resendAt unless one commits.
	queue    []*wire.Pack
	sent     int
	resendAt time.Duration
	isHeld   bool // It may send none yet, and reads only until it has some.

	job      copier // Nil while the pass waits for something else.
	busy     bool
	failures int  // Of jobs, in a row.
	isBehind bool // The last was overtaken by a deletion.
	readAt   time.Duration
}

// copier is the work of a pass.
type copier interface {
	// step reads on, and writes packs. Its last call finishes with a rebase.
	step(*store.Reader) error
	// prepare runs between steps, on the replica's thread. It reports whether the next can begin.
	prepare(*Cleaner) bool
	// skipExpired has it leave out what the operator's rule has deleted. It returns how far it then knows the log to be deleted.
	skipExpired(floor wire.Position) (deleted wire.Position)
}

type outcome uint8

const (
	underWay outcome = iota
	rebased
	abandoned
)

func (c *Cleaner) newPass(stream string, began wire.Position) *pass {
	head := wire.Pack{Stream: stream, Worker: c.config.Node, Pass: c.Random.Uint64() | 1, Began: began, Previous: c.State.Base(stream).Began}
	head.Erasures = c.State.Cleaning.Erasures.Count()
	return &pass{head: head, writer: packs.Writer{Template: head, PackBytes: c.config.PackBytes}}
}

func (p *pass) advance(c *Cleaner) outcome {
	const mostFailures = 8
	cleaning, base := &c.State.Cleaning, c.State.Base(p.head.Stream)
	if base.Pass == p.head.Pass {
		return rebased
	}
	for ; len(p.queue) > 0 && cleaning.Has(&p.head); p.head.Number++ {
		p.queue[0] = nil
		p.queue, p.sent, p.resendAt = p.queue[1:], max(p.sent-1, 0), c.now+c.config.period()
		p.head.Began = cleaning.PassOf(p.head.Stream).Began // The leader may have moved a cut.
	}
	switch {
	case cleaning.IsStale(&p.head, base, c.State.Deleted):
		return abandoned
	case p.failures == mostFailures:
		c.unfitUntil = c.now + 2*leasePeriods*c.config.period()
		return abandoned
	case !p.busy:
		p.queue, p.writer.Ready, p.writer.Template.Began = append(p.queue, p.writer.Ready...), nil, p.head.Began
	}
	if !p.isHeld {
		p.send(c)
	}
	if p.isHeld && len(p.queue) > 0 || p.busy || p.job == nil || len(p.queue) > archiveSteps*stepPacks || len(p.queue) > 0 && p.queue[len(p.queue)-1].Rebase != nil {
		return underWay
	}
	deleted := p.job.skipExpired(cleaning.Expired.Start())
	if p.isBehind && deleted < c.State.Deleted.Start() {
		return abandoned // A collection has moved what it was reading, and a new pass will know where to.
	}
	if c.wakeBy(p.readAt); p.job.prepare(c) && c.now >= p.readAt {
		p.read(c, deleted)
	}
	return underWay
}

func (p *pass) send(c *Cleaner) {
	if p.sent == 0 || c.now >= p.resendAt {
		p.sent, p.resendAt = 0, c.now+c.config.period()
	}
	for ; p.sent < min(len(p.queue), c.window()); p.sent++ {
		c.tell(c.Node.Leader(), p.queue[p.sent])
	}
}

func (p *pass) read(c *Cleaner, deleted wire.Position) {
	began := c.now
	p.busy = true
	c.readAsOf(deleted, p.job.step, func(err error) {
		p.busy, p.readAt = false, c.now+min((c.now-began)/2, 2*slicePause) // It leaves a disk free for a third of the time.
		if p.isBehind = err == errOvertaken; err == nil {
			p.failures = 0
		} else if !p.isBehind {
			p.failures++
			p.readAt += c.config.period()
		}
	})
}

// removals is what the committed log had taken from one stream, when a pass looked.
type removals struct {
	start  wire.Offset
	erased wire.OffsetRanges
}

func (r *removals) causeAt(offset wire.Offset) wire.Cause { return r.causeOf(offset, offset+1) }

// causeOf is Live unless one cause has taken all of [from, until).
func (r *removals) causeOf(from, until wire.Offset) wire.Cause {
	switch {
	case until <= r.start:
		return wire.CauseTrimmed
	case r.erased.Cover(from, until):
		return wire.CauseErased
	}
	return wire.Live
}

// touch reports whether they take any entry of a batch.
func (r *removals) touch(item packs.Item) bool {
	return item.FirstOffset < r.start || len(r.erased.Within(item.FirstOffset, item.End.Offset)) > 0
}

// piece is an item with its bytes.
type piece struct {
	packs.Item
	data   []byte
	losses []packs.Loss // Of a gap in the whole log's old base.
}

// cut appends what judge makes of a batch.
func cut(pieces []piece, whole piece, judge func(wire.Offset, *wire.RawRecord) wire.Cause) ([]piece, error) {
	before := len(pieces)
	err := wire.Batch(whole.data).Cut(judge, func(section wire.Section) {
		part := whole.Part(section.Skip, section.Count)
		if section.Cause != wire.Live {
			part = part.Removed(section.Cause)
		}
		pieces = append(pieces, piece{Item: part, data: section.Batch})
	})
	discount(pieces[before:], len(whole.data)-int(whole.Excess))
	return pieces, err
}

// discount makes the pieces of a batch count for no more than it did. Each has a header of its own, and compresses worse or not at all.
func discount(pieces []piece, counted int) {
	stored := 0
	for _, one := range pieces {
		stored += len(one.data)
	}
	excess := max(stored-counted, 0)
	for i := 0; stored > 0; i++ {
		share := int(int64(excess) * int64(len(pieces[i].data)) / int64(stored))
		pieces[i].Excess, excess, stored = uint32(share), excess-share, stored-len(pieces[i].data)
	}
}

// fetch reads what some items lead to.
func fetch(source index.Source, items []packs.Item) ([]piece, error) {
	var pointers []index.Pointer
	for _, item := range items {
		if !item.IsGap() {
			pointers = append(pointers, item.Pointer)
		}
	}
	data, err := index.FetchUnordered(source, pointers, packs.IsItem)
	if err != nil {
		return nil, err
	}
	pieces := make([]piece, len(items))
	for i, item := range items {
		if pieces[i].Item = item; !item.IsGap() {
			pieces[i].data, data = data[0], data[1:]
		}
	}
	return pieces, nil
}
