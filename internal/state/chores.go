package state

import (
	"tideline/internal/notice"
	"tideline/internal/wire"
)

const (
	// sweepRows is how many rows one call looks at, so that no call is slow however large the tables are.
	sweepRows = 64
	// maxBlockFanouts bounds a block, in multiples of the usual size, when a stream has run far ahead of its index.
	maxBlockFanouts = 8
)

// chores is a planner's housekeeping, which keeps the state's size bounded.
type chores struct {
	packing      map[string]bool // Streams that are due a block or have one in flight. Each has at most one.
	due          []string
	streamCursor int
	clientCursor int
}

func (p *Planner) notePointers(stream string, loose int) {
	if loose >= p.limits.IndexFanout {
		p.schedule(stream)
	}
}

func (p *Planner) schedule(stream string) {
	if !p.packing[stream] {
		p.packing[stream] = true
		p.due = append(p.due, stream)
	}
}

// IndexBlocks plans the blocks that are due, up to about maxBytes of them.
func (p *Planner) IndexBlocks(maxBytes int) []wire.Command {
	p.notePointers("", p.state.Whole.Loose())
	streams := &p.state.streams
	if p.state.loosePointers > p.limits.LoosePointers && len(p.due) == 0 {
		// Many quiet streams add up, so take them in turn. A page can be passed over quickly, hence the larger stride.
		for range min(streams.used, 16*sweepRows) {
			p.streamCursor = (p.streamCursor + 1) % streams.used
			if stream := streams.at(p.streamCursor); stream.value.Loose() > 0 {
				p.schedule(stream.name)
			}
		}
	}
	var blocks []wire.Command
	for ; len(p.due) > 0 && maxBytes > 0; p.due = p.due[1:] {
		tree := p.state.Stream(p.due[0])
		block := &wire.IndexBlock{Stream: p.due[0], Data: tree.Pack(maxBlockFanouts * p.limits.IndexFanout)}
		blocks, maxBytes = append(blocks, block), maxBytes-wire.EstimateSize(block)
	}
	return blocks
}

// Expiries plans the end of issued client IDs: those long idle, and while there are too many, the least recently
// used of each stretch that it looks at.
func (p *Planner) Expiries(now int64) []wire.Command {
	clients := &p.state.clients
	var commands []wire.Command
	expire := func(id string) {
		p.board.Trace(notice.ClientExpired)
		commands = append(commands, p.retire(id))
	}
	excess := p.state.liveIssued - p.limits.IssuedClients
	for range min(max(excess, 1), 16*sweepRows) {
		var oldest *row[client]
		for range min(clients.used, sweepRows) {
			p.clientCursor = (p.clientCursor + 1) % clients.used
			c := clients.at(p.clientCursor)
			if _, active := p.clients[c.name]; active || !wire.IsIssued(c.name) {
				continue
			}
			if now-c.value.usedAt > p.limits.ClientIdleMillis {
				expire(c.name)
			} else if oldest == nil || c.value.usedAt < oldest.value.usedAt {
				oldest = c
			}
		}
		if oldest != nil && len(commands) < excess {
			expire(oldest.name)
		}
	}
	return commands
}
