package session

import (
	"slices"
	"time"

	"tideline/internal/wire"
)

// pending is a write that waits for its result.
type pending struct {
	id    wire.RequestID
	size  int           // What it was charged. 0 if it may be forwarded, and so may never be answered.
	since time.Duration // When it was submitted, if it is an append. Otherwise 0.
}

// mostPending is twice the smallest writes that a session may have unanswered, so only forwarded ones ever reach it.
const mostPending = 1 << 16

// pendings are a session's writes, oldest first. That is the order of nearly all results.
type pendings struct {
	writes   []pending
	answered int // How many at the front are done with.
}

func (p *pendings) add(write pending) {
	if len(p.writes)-p.answered >= mostPending {
		p.forgetForwarded(len(p.writes))
	}
	if p.answered > len(p.writes)/2 {
		p.writes, p.answered = slices.Delete(p.writes, 0, p.answered), 0
	}
	p.writes = append(p.writes, write)
}

// settle takes out the write that a result answers. It is zero if there is none.
func (p *pendings) settle(result *wire.Result) (write pending) {
	at := p.answered
	if at == len(p.writes) || p.writes[at].id != result.ID {
		// A refusal that overtakes other results is usually for one of the latest.
		for at = len(p.writes) - 1; at >= p.answered && p.writes[at].id != result.ID; {
			at--
		}
	}
	switch {
	case at < p.answered:
	case at == p.answered:
		write, p.answered = p.writes[at], at+1
	default:
		write = p.writes[at]
		if p.writes = slices.Delete(p.writes, at, at+1); write.since != 0 && result.Code.Saved() {
			p.forgetForwarded(at) // Appends are saved in order, so those were lost on the way.
		}
	}
	return write
}

func (p *pendings) forgetForwarded(before int) {
	kept := slices.DeleteFunc(p.writes[p.answered:before], func(write pending) bool { return write.size == 0 })
	p.writes = slices.Delete(p.writes, p.answered+len(kept), before)
}
