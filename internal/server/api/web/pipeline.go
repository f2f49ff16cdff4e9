package web

import (
	"context"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// A client can have several numbered appends on their way, each on its own connection, so they arrive in any order. One that says how
// long it may wait is passed on after those before it. The log alone still decides: this only spares it most refusals for a gap.

// pipelines has the appends that are in progress here and may wait.
type pipelines struct {
	mutex  sync.Mutex
	places map[pipelined]*place
}

type pipelined struct {
	user, client string
	sequence     wire.Sequence
}

// place is cancelled in two steps, as its append is passed on and as it ends.
type place struct{ unsent, unfinished context.Context }

func (p *pipelines) set(key pipelined, own *place) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.places == nil {
		p.places = map[pipelined]*place{}
	}
	if p.places[key] = own; own == nil {
		delete(p.places, key)
	}
}

func (p *pipelines) before(key pipelined) *place {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key.sequence--
	return p.places[key]
}

// carry tries a numbered append until it no longer skips ahead, or has waited for so long.
func (p *pipelines) carry(v *visit, e *exchange, wait time.Duration) error {
	const pause = 20 * time.Millisecond // While the append before it is at another node, or has yet to arrive.
	key := pipelined{v.user.Name, e.ClientID, e.Request.(*wire.AppendRequest).Sequence}
	unfinished, finish := context.WithCancel(context.Background())
	unsent, markSent := context.WithCancel(unfinished)
	p.set(key, &place{unsent, unfinished})
	defer p.set(key, nil)
	defer finish()
	waiting, stopWaiting := context.WithTimeout(v.ctx, min(wait, v.timeLeft()/2))
	defer stopWaiting()
	await := func(ctx context.Context, limit time.Duration) {
		select {
		case <-ctx.Done():
		case <-waiting.Done():
		case <-time.After(limit):
		}
	}
	if earlier := p.before(key); earlier != nil {
		await(earlier.unsent, wait)
	}
	e.onSent = markSent
	for unused := *e; ; *e = unused {
		if err := v.carry(e); e.Outcome.Verdict != caller.Refused || e.Outcome.Result.Code != wire.SequenceGap {
			return err
		}
		if earlier := p.before(key); earlier != nil {
			await(earlier.unfinished, wait)
		} else {
			await(waiting, pause)
		}
		if waiting.Err() != nil {
			return refuse(wire.Busy, "the append before this one has yet to be saved: the client's last is number %d", e.Outcome.Result.Sequence)
		}
	}
}
