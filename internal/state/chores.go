package state

import (
	"tideline/internal/notice"
	"tideline/internal/wire"
)

const (
	// sweepRows is how many rows one call looks at, so that no call is slow however large the tables are.
	sweepRows = 64
	// maxBlockFanouts bounds a block, in multiples of the usual size. A stream gets one block for each round of
	// commits, so this must exceed the batches that can be uncommitted at once, or a busy stream outruns its index.
	maxBlockFanouts = 512
)

// chores is a planner's housekeeping, which keeps the state's size bounded.
type chores struct {
	packing        map[string]bool // Streams that are due a block or have one in flight. Each has at most one.
	due            []string
	streamCursor   int
	clientCursor   int
	producerCursor int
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

// Expiries plans the end of issued client IDs, and of what is known of Kafka producers.
func (p *Planner) Expiries() (commands []wire.Command) {
	idleBefore := p.state.clock.age - p.limits.ClientIdleMillis
	sweep(&p.state.clients, &p.clientCursor, p.state.liveIssued-p.limits.IssuedClients, idleBefore,
		func(c *row[client]) (int64, bool) {
			active := p.retiring[c.name] || p.sequences.find(c.name).planned > c.value.last
			return c.value.usedAt, !active && wire.IsIssued(c.name)
		}, func(id string) {
			p.board.Trace(notice.ClientExpired)
			commands = append(commands, p.retire(id))
		})
	producers := &p.state.producers
	sweep(producers, &p.producerCursor, producers.count()-producersPerClient*p.limits.IssuedClients, idleBefore,
		func(sender *row[producer]) (int64, bool) {
			_, active := p.producers.get(sender.name)
			return sender.value.usedAt, !active && sender.name != ""
		}, func(key string) { commands = append(commands, p.forgetProducer(key)) })
	return commands
}

// sweep expires rows that are long idle and, while there are too many, the least recently used of each stretch that
// it looks at. A row that has just expired must no longer be mortal.
func sweep[T any](
	rows *table[T], cursor *int, excess int, idleBefore int64,
	use func(*row[T]) (usedAt int64, mortal bool), expire func(name string),
) {
	for range min(max(excess, 1), 16*sweepRows) {
		oldest, oldestAt := "", int64(0)
		for range min(rows.used, sweepRows) {
			*cursor = (*cursor + 1) % rows.used
			candidate := rows.at(*cursor)
			switch usedAt, mortal := use(candidate); {
			case !mortal:
			case usedAt < idleBefore:
				expire(candidate.name)
				excess--
			case oldest == "" || usedAt < oldestAt:
				oldest, oldestAt = candidate.name, usedAt
			}
		}
		if oldest != "" && excess > 0 {
			expire(oldest)
			excess--
		}
	}
}
