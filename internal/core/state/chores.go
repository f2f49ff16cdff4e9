package state

import (
	"slices"

	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

const (
	// sweepRows is how many rows one call looks at, so that no call is slow however large the tables are.
	sweepRows = 64
	// backlogRows is how many blocks may be due, or rows be waiting for the sweep, before that is a backlog. A wide append
	// can leave many times more than one call should do.
	backlogRows = 2048
	// maxBlockFanouts bounds a block, in multiples of the usual size. A stream gets one block for each round of
	// commits, so one that gets more batches than that outruns its index. See [Planner.IndexIsBehind].
	maxBlockFanouts = 512
	// rowPointers is how many loose pointers any stream may keep. To pack fewer would save nothing, since the block needs a
	// pointer too. Only those beyond are surplus, and count toward PlanLimits.LoosePointers.
	rowPointers = 3
	// pointerBytes is more than a pointer takes in a block, or a block's framing.
	pointerBytes = 24
)

// chores is a planner's housekeeping, which keeps the state's size bounded.
type chores struct {
	blocks
	looksLeftToLoan int // How many more calls of IndexBlocks leave the grown streams to the next loan.
	placed          int // Batches planned that IndexBlocks has yet to account for,
	placedBytes     int // and the most that they can add to blocks.
	streamCursor    int
	clientCursor    int
	producerCursor  int
	awaitedAge      int64 // When the rows that are in a refused user's way may expire.
	sparedUntil     int64 // The age from which rows may idle out again, after a write was shed.
}

// blocks is the streams whose loose pointers are on their way into the log. It is lent together with the state.
type blocks struct {
	grown   []string        // Familiar streams that may be due a block.
	packing map[string]bool // Streams that are due a block or have one in flight. Each has at most one.
	due     []string
	packed  map[string]packedBlock // For some of those.
	behind  map[string]bool        // Streams with more loose pointers than one block takes. Each is also in packing.
}

// packedBlock was made ahead of time, and holds while its tree has only grown.
type packedBlock struct {
	of   index.Tree
	data []byte
}

func newBlocks() blocks {
	return blocks{packing: make(map[string]bool), packed: make(map[string]packedBlock), behind: make(map[string]bool)}
}

func surplusPointers(tree *index.Tree) int { return max(tree.Loose()-rowPointers, 0) }

// noteBatch follows the planning of each batch.
func (p *Planner) noteBatch(stream string, head index.Head) {
	p.countBatch(stream)
	p.notePointers(stream, head)
}

func (c *chores) countBatch(stream string) {
	c.placed++
	c.placedBytes += pointerBytes + (pointerBytes+len(stream))/rowPointers
}

// lookAtGrown does for familiar streams what noteBatch does for others.
func (p *Planner) lookAtGrown() {
	for group := range slices.Chunk(p.grown, table.PrefetchGroup) {
		p.state.prefetchNames(group)
		for _, name := range group {
			if _, head, isYoung := p.state.streamHead(table.KeyOf(name)); isYoung {
				p.notePointers(name, head)
			}
		}
	}
	clear(p.grown)
	p.grown = p.grown[:0]
}

// packAhead does most of the work of the next IndexBlocks. A row that is not cached is nearly a block as it lies.
func (p *Planner) packAhead() {
	p.lookAtGrown()
	for _, name := range p.due[:min(len(p.due), backlogRows)] {
		if cached := p.state.streams.Cached(table.KeyOf(name)); cached != nil && cached.Value.Loose() > 0 && p.packed[name].data == nil {
			tree := &cached.Value.Tree
			p.packed[name] = packedBlock{*tree, tree.Pack(p.maxBlockPointers())}
		}
	}
}

// nextBlock is nil if the stream has none to make.
func (p *Planner) nextBlock(stream string) []byte {
	if ready, isPacked := p.packed[stream]; isPacked {
		delete(p.packed, stream)
		if cached := p.state.streams.Cached(table.KeyOf(stream)); cached != nil && cached.Value.HasOnlyGrownSince(&ready.of) {
			return ready.data
		}
	}
	return p.state.packStream(stream, p.maxBlockPointers())
}

// notePointers schedules a stream's next block if it has a full one. When there are very many streams, it does not wait for
// a quiet stream to fill one. Its row is at hand now, and this spreads the work evenly over the appends that cause it.
func (p *Planner) notePointers(stream string, head index.Head) {
	full := head.Loose >= p.limits.IndexFanout
	crowded := p.state.surplusPointers > p.limits.LoosePointers/2
	quiet := head.Loose >= rowPointers && p.entries-head.LooseSince > wire.Index(p.limits.LoosePointers)
	if full || crowded && quiet {
		p.schedule(stream)
	}
	if head.Loose > p.maxBlockPointers() {
		p.behind[stream] = true
	} else if len(p.behind) > 0 {
		delete(p.behind, stream)
	}
}

func (p *Planner) maxBlockPointers() int { return maxBlockFanouts * p.limits.IndexFanout }

// IndexIsBehind reports whether appends have outrun the index. The leader must then hold large appends back while it commits
// the blocks that are due, or loose pointers would grow without bound in every node's memory.
func (p *Planner) IndexIsBehind() bool { return len(p.behind) > 0 || p.HasIndexBacklog() }

// HasIndexBacklog reports whether IndexBlocks has much more to do, and should be called again without waiting for a commit.
func (p *Planner) HasIndexBacklog() bool { return len(p.due) > backlogRows || p.placed > backlogRows }

func (p *Planner) schedule(stream string) {
	if !p.packing[stream] {
		p.packing[stream] = true
		p.due = append(p.due, stream)
	}
}

// IndexBlocks plans the blocks that are due. It stops at about maxBytes, and what the batches since the last call have added,
// so that it keeps up with appends of any shape. The work that a wide append leaves is spread over several calls.
func (p *Planner) IndexBlocks(maxBytes int) []wire.Command {
	if p.looksLeftToLoan--; p.looksLeftToLoan < 0 {
		p.lookAtGrown()
	}
	if p.state.Whole.Loose() >= p.limits.IndexFanout {
		p.schedule("")
	}
	batches := min(p.placed, backlogRows)
	if p.state.surplusPointers > p.limits.LoosePointers && len(p.due) == 0 {
		p.sweepStreams(sweepRows + batches)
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
			p.state.prefetchNames(p.due[:min(len(p.due), table.PrefetchGroup)])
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

// settleBlock lets a stream have its next block.
func (p *Planner) settleBlock(stream string) {
	delete(p.packing, stream)
	if p.looksLeftToLoan > 0 && len(p.behind) == 0 {
		p.grown = append(p.grown, stream)
		return
	}
	_, head, _ := p.state.streamHead(table.KeyOf(stream)) // The whole log has no row, and IndexBlocks sees to it.
	p.notePointers(stream, head)
}

// sweepStreams finds the streams that have gone quiet with a surplus.
func (p *Planner) sweepStreams(rows int) {
	streams := &p.state.streams
	for range min(streams.Slots(), rows) {
		p.streamCursor = (p.streamCursor + 1) % streams.Slots()
		if stream := streams.At(p.streamCursor); surplusPointers(&stream.Value.Tree) > 0 {
			p.schedule(stream.Name)
		}
	}
}
