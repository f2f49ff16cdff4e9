// Package blocks decides when a stream's loose pointers are packed into an index block and logged. That keeps its row small.
package blocks

import (
	"slices"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

const (
	// BacklogRows is how many blocks may be due, or rows be waiting for the sweep, before that is a backlog. A wide append
	// can leave many times more than one call should do.
	BacklogRows = 2048
	// maxBlockFanouts bounds a block, in multiples of the usual size. A stream gets one block for each round of
	// commits, so one that gets more batches than that outruns its index. See [Plan.IsBehind].
	maxBlockFanouts = 512
	// pointerBytes is more than a pointer takes in a block, or a block's framing.
	pointerBytes = 24
)

// Plan is a leader's schedule of blocks.
type Plan struct {
	limits  *parts.Limits
	streams *streams.Table
	whole   *index.Tree // The index of frames, whose stream has the empty name.
	entries *wire.Index // The planner's next.

	pending
	young, older    table.Prefetcher[streams.Row]
	looksLeftToLoan int // How many more calls of Due leave the grown streams to the next loan.
	placed          int // Batches planned that Due has yet to account for,
	placedBytes     int // and the most that they can add to blocks.
	streamCursor    int
}

// NewPlan makes the plan for a term.
func NewPlan(rows *streams.Table, whole *index.Tree, limits *parts.Limits, entries *wire.Index) Plan {
	return Plan{limits: limits, streams: rows, whole: whole, entries: entries, pending: newPending()}
}

// Lend moves what is pending to a plan that goes with the state to another thread, and serves only for PackAhead.
func (p *Plan) Lend(to *Plan, rows *streams.Table, entries *wire.Index) {
	to.limits, to.streams, to.entries = p.limits, rows, entries
	to.pending, p.pending = p.pending, pending{}
}

// TakeBack undoes Lend.
func (p *Plan) TakeBack(from *Plan) {
	const framesBetweenLoans = 32 // At most, under a load that is worth any.
	from.grown = append(from.grown, p.grown...)
	p.pending, from.pending, p.looksLeftToLoan = from.pending, pending{}, framesBetweenLoans
}

// pending is the streams whose loose pointers are on their way into the log. It is lent together with the state.
type pending struct {
	grown   []string        // Familiar streams that may be due a block.
	packing map[string]bool // Streams that are due a block or have one in flight. Each has at most one.
	due     []string
	Packed  map[string]packedBlock // For some of those.
	behind  map[string]bool        // Streams with more loose pointers than one block takes. Each is also in packing.
}

// packedBlock was made ahead of time, and holds while its tree has only grown.
type packedBlock struct {
	of   index.Tree
	data []byte
}

func newPending() pending {
	return pending{packing: make(map[string]bool), Packed: make(map[string]packedBlock), behind: make(map[string]bool)}
}

// NoteBatch follows the planning of each batch.
func (p *Plan) NoteBatch(stream string, head index.Head) {
	p.CountBatch(stream)
	p.NotePointers(stream, head)
}

func (p *Plan) CountBatch(stream string) {
	p.placed++
	p.placedBytes += pointerBytes + (pointerBytes+len(stream))/streams.RowPointers
}

// lookAtGrown does for familiar streams what NoteBatch does for others.
func (p *Plan) lookAtGrown() {
	for group := range slices.Chunk(p.grown, table.PrefetchGroup) {
		p.streams.PrefetchNames(group, &p.young, &p.older)
		for _, name := range group {
			if _, head, isYoung := p.streams.YoungHead(table.KeyOf(name)); isYoung {
				p.NotePointers(name, head)
			}
		}
	}
	clear(p.grown)
	p.grown = p.grown[:0]
}

// PackAhead does most of the work of the next Due. A row that is not cached is nearly a block as it lies.
func (p *Plan) PackAhead() {
	p.lookAtGrown()
	for _, name := range p.due[:min(len(p.due), BacklogRows)] {
		if cached := p.streams.Young.Cached(table.KeyOf(name)); cached != nil && cached.Value.Loose() > 0 && p.Packed[name].data == nil {
			tree := &cached.Value.Tree
			p.Packed[name] = packedBlock{*tree, tree.Pack(p.maxBlockPointers())}
		}
	}
}

// nextBlock is nil if the stream has none to make.
func (p *Plan) nextBlock(stream string) []byte {
	if ready, isPacked := p.Packed[stream]; isPacked {
		delete(p.Packed, stream)
		if cached := p.streams.Young.Cached(table.KeyOf(stream)); cached != nil && cached.Value.HasOnlyGrownSince(&ready.of) {
			return ready.data
		}
	}
	if stream == "" {
		return streams.PackLoose(*p.whole, p.maxBlockPointers())
	}
	return p.streams.Pack(table.KeyOf(stream), p.maxBlockPointers())
}

// NotePointers schedules a stream's next block if it has a full one. When there are very many streams, it does not wait for
// a quiet stream to fill one. Its row is at hand now, and this spreads the work evenly over the appends that cause it.
func (p *Plan) NotePointers(stream string, head index.Head) {
	full := head.Loose >= p.limits.IndexFanout
	crowded := p.streams.SurplusPointers > p.limits.LoosePointers/2
	quiet := head.Loose >= streams.RowPointers && *p.entries-head.LooseSince > wire.Index(p.limits.LoosePointers)
	if full || crowded && quiet {
		p.schedule(stream)
	}
	if head.Loose > p.maxBlockPointers() {
		p.behind[stream] = true
	} else if len(p.behind) > 0 {
		delete(p.behind, stream)
	}
}

func (p *Plan) maxBlockPointers() int { return maxBlockFanouts * p.limits.IndexFanout }

// IsBehind reports whether appends have outrun the index. The leader must then hold large appends back while it commits
// the blocks that are due, or loose pointers would grow without bound in every node's memory.
func (p *Plan) IsBehind() bool { return len(p.behind) > 0 || p.HasBacklog() }

// HasBacklog reports whether Due has much more to do, and should be called again without waiting for a commit.
func (p *Plan) HasBacklog() bool { return len(p.due) > BacklogRows || p.placed > BacklogRows }

func (p *Plan) schedule(stream string) {
	if !p.packing[stream] {
		p.packing[stream] = true
		p.due = append(p.due, stream)
	}
}

// Due plans the blocks that are due. It stops at about maxBytes, and what the batches since the last call have added,
// so that it keeps up with appends of any shape. The work that a wide append leaves is spread over several calls.
func (p *Plan) Due(maxBytes int) []wire.Command {
	if p.looksLeftToLoan--; p.looksLeftToLoan < 0 {
		p.lookAtGrown()
	}
	if p.whole.Loose() >= p.limits.IndexFanout {
		p.schedule("")
	}
	batches := min(p.placed, BacklogRows)
	if p.streams.SurplusPointers > p.limits.LoosePointers && len(p.due) == 0 {
		p.sweepStreams(parts.SweepRows + batches)
	}
	if batches > 0 {
		share := p.placedBytes * batches / p.placed
		maxBytes += share
		p.placedBytes -= share
		p.placed -= batches
	}
	var blocks []wire.Command
	for looked := 0; len(p.due) > 0 && maxBytes > 0; p.due, looked = p.due[1:], looked+1 {
		if looked%table.PrefetchGroup == 0 {
			p.streams.PrefetchNames(p.due[:min(len(p.due), table.PrefetchGroup)], &p.young, &p.older)
		}
		block := &wire.IndexBlock{Stream: p.due[0], Data: p.nextBlock(p.due[0])}
		if block.Data == nil {
			delete(p.packing, block.Stream)
			delete(p.behind, block.Stream)
			continue
		}
		blocks, maxBytes = append(blocks, block), maxBytes-wire.EstimateSize(block)
	}
	return blocks
}

// Settle lets a stream have its next block.
func (p *Plan) Settle(stream string) {
	delete(p.packing, stream)
	if p.looksLeftToLoan > 0 && len(p.behind) == 0 {
		p.grown = append(p.grown, stream)
		return
	}
	_, head, _ := p.streams.YoungHead(table.KeyOf(stream)) // The whole log has no row, and Due sees to it.
	p.NotePointers(stream, head)
}

// sweepStreams finds the streams that have gone quiet with a surplus.
func (p *Plan) sweepStreams(rows int) {
	young := &p.streams.Young
	for range min(young.Slots(), rows) {
		p.streamCursor = (p.streamCursor + 1) % young.Slots()
		if stream := young.At(p.streamCursor); streams.Surplus(&stream.Value.Tree) > 0 {
			p.schedule(stream.Name)
		}
	}
}

// NoteGrown has a familiar stream looked at later. It does not touch the state.
func (p *Plan) NoteGrown(stream string) { p.grown = append(p.grown, stream) }

// IsPacking reports whether a stream is due a block, or has one in flight.
func (p *Plan) IsPacking(stream string) bool { return p.packing[stream] }

// HoldBack gives a stream no block until it is settled.
func (p *Plan) HoldBack(stream string) { p.packing[stream] = true }
