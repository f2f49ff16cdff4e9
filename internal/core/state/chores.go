package state

import (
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
	packing        map[string]bool // Streams that are due a block or have one in flight. Each has at most one.
	due            []string
	behind         map[string]bool // Streams with more loose pointers than one block takes. Each is also in packing.
	placed         int             // Batches planned that IndexBlocks has yet to account for,
	placedBytes    int             // and the most that they can add to blocks.
	streamCursor   int
	clientCursor   int
	producerCursor int
	awaitedAge     int64 // When the rows that are in a refused user's way may expire.
}

func surplusPointers(tree *index.Tree) int { return max(tree.Loose()-rowPointers, 0) }

// noteBatch follows the planning of each batch.
func (p *Planner) noteBatch(stream string, head index.Head) {
	p.placed++
	p.placedBytes += pointerBytes + (pointerBytes+len(stream))/rowPointers
	p.notePointers(stream, head)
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
		if looked%PrefetchGroup == 0 {
			p.state.prefetchNames(p.due[:min(len(p.due), PrefetchGroup)])
		}
		block := &wire.IndexBlock{Stream: p.due[0], Data: p.state.packStream(p.due[0], p.maxBlockPointers())}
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
	_, head, _ := p.state.streamHead(keyOf(stream)) // The whole log has no row, and IndexBlocks sees to it.
	p.notePointers(stream, head)
}

// sweepStreams finds the streams that have gone quiet with a surplus.
func (p *Planner) sweepStreams(rows int) {
	streams := &p.state.streams
	for range min(streams.used, rows) {
		p.streamCursor = (p.streamCursor + 1) % streams.used
		if stream := streams.at(p.streamCursor); surplusPointers(&stream.value.Tree) > 0 {
			p.schedule(stream.name)
		}
	}
}
