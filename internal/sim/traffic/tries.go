package traffic

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// tries watches one client's appends on the wire. An append that takes a second number while a try under the first may
// yet land can be saved twice, though it seldom is.
type tries struct {
	inDoubt map[*byte]*numbering // By the append's first byte, which every try shares.
	sent    map[wire.RequestID]*byte
	// A caller that numbers for a named ID asks where to go on, and must then use no number that it was told of.
	// It may ask several nodes, and goes by the answer to any of those tries.
	asking []wire.RequestID
	taken  wire.Sequence
}

type numbering struct {
	client   string
	sequence wire.Sequence
	open     int
}

func newTries() tries {
	return tries{inDoubt: map[*byte]*numbering{}, sent: map[wire.RequestID]*byte{}}
}

func (c *client) noteSent(message wire.Message) {
	if asked, asks := message.(*wire.ClientRequest); asks && asked.Action == wire.LastSequence && c.resumes {
		c.asking = append(c.asking, asked.ID)
	}
	request, appends := message.(*wire.AppendRequest)
	if !appends || c.stopped {
		return
	}
	c.asking = nil // It has had its answer. A later one may count the appends that it sends from now on.
	if request.Sequence <= c.taken {
		c.wrong("was told that %q had reached %d, and sent number %d", request.Client, c.taken, request.Sequence)
	}
	key := &request.Batches[0].Batch[0]
	first := c.inDoubt[key]
	if first == nil {
		first = &numbering{client: request.Client, sequence: request.Sequence}
	} else if first.client != request.Client || first.sequence != request.Sequence {
		failure.Raise(failure.KeepsNumber, "%s sent number %d of %q again as number %d of %q",
			c.name, first.sequence, first.client, request.Sequence, request.Client)
	}
	first.open++
	c.inDoubt[key], c.sent[request.ID] = first, key
}

func (c *client) noteReceived(message wire.Message) {
	if result, isResult := message.(*wire.Result); isResult && slices.Contains(c.asking, result.ID) {
		isLatest := result.ID == c.asking[len(c.asking)-1]
		if isLatest || result.Code == wire.OK {
			c.taken = result.Sequence
		}
		if isLatest && result.Code == wire.OK {
			c.asking = nil
		}
	}
	if result, isResult := message.(*wire.Result); isResult && result.Code != wire.Unknown && c.sent[result.ID] != nil {
		key := c.sent[result.ID]
		delete(c.sent, result.ID)
		if c.inDoubt[key].open--; c.inDoubt[key].open == 0 {
			delete(c.inDoubt, key)
		}
	}
}
