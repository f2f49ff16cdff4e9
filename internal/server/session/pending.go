package session

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/traffic"
)

// pending is a request that waits for its reply.
type pending struct {
	id    wire.RequestID
	size  int            // What it was charged.
	since time.Duration  // When it was submitted, if it is an append. Otherwise 0.
	topic *traffic.Topic // An append's.
}

// pendings are a session's unanswered requests. Every operation takes constant time on average, in whatever order the
// replies come.
type pendings struct {
	// Nearly all replies come in the order of their requests, and find theirs at the head of inOrder.
	inOrder []pending
	head    int
	// Any other reply moves all of inOrder here. A client that reuses an ID has several requests under it.
	overtaken map[wire.RequestID][]pending
}

func (p *pendings) add(request pending) {
	if p.head > len(p.inOrder)/2 {
		p.inOrder = slices.Delete(p.inOrder, 0, p.head)
		p.head = 0
	}
	p.inOrder = append(p.inOrder, request)
}

// settle takes out the request that a reply answers. It is zero if there is none.
func (p *pendings) settle(id wire.RequestID) pending {
	if p.head < len(p.inOrder) && p.inOrder[p.head].id == id {
		p.head++
		return p.inOrder[p.head-1]
	}
	if len(p.overtaken[id]) == 0 {
		p.moveToOvertaken()
	}
	sharing := p.overtaken[id]
	if len(sharing) == 0 {
		return pending{}
	}
	if len(sharing) > 1 {
		p.overtaken[id] = sharing[1:]
	} else {
		delete(p.overtaken, id)
	}
	if len(p.overtaken) == 0 {
		p.overtaken = nil // A map never gives its memory back.
	}
	return sharing[0]
}

func (p *pendings) moveToOvertaken() {
	for _, request := range p.inOrder[p.head:] {
		if p.overtaken == nil {
			p.overtaken = make(map[wire.RequestID][]pending)
		}
		p.overtaken[request.id] = append(p.overtaken[request.id], request)
	}
	p.inOrder = p.inOrder[:0]
	p.head = 0
}
