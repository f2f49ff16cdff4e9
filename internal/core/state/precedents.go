package state

import (
	"strings"
	"time"

	"tideline/internal/core/wire"
)

const (
	// keptPrecedents is far more than succeed while one call waits, in any ordinary use.
	keptPrecedents = 1 << 12
	// A cursor is at rest once it has not moved for cursorRest.
	cursorRest = time.Second
)

// precedents is what the latest changes were about, and when they were made. Every replica keeps it, since any may come to lead.
// It is not stored: its times are on this process's steady clock, because a frame's date may be from a clock that is wrong.
type precedents struct {
	calls   []precedent
	undated int // How many of the last calls.
	// unknownUntil is the latest that a call can have begun which is not listed. It is 0 if there was none.
	unknownUntil time.Duration
	hasBegun     bool

	motions map[string]*motion // By cursor.
	moving  []*motion          // Those with a move that is not dated yet.
}

type precedent struct {
	keys    []uint64
	topic   string // In place of keys, which would cost a request about thousands of topics a hash for each.
	age     time.Duration
	beganBy time.Duration
}

// motion is a cursor's first and last move since it was at rest.
type motion struct {
	first, last time.Duration
	isUndated   bool
}

func (m motion) with(now time.Duration) motion {
	if m.last == 0 || now-m.last >= cursorRest {
		m.first = now
	}
	return motion{first: m.first, last: now}
}

// NoteApplied says that all which the state holds was applied by now. It must come before NewPlanner.
func NoteApplied(s *State, now time.Duration) {
	if s.isLent {
		return
	}
	p := &s.precedents
	if !p.hasBegun && s.receipts.date != 0 || p.undated > len(p.calls) {
		p.unknownUntil = now
	}
	for i := max(len(p.calls)-p.undated, 0); i < len(p.calls); i++ {
		p.calls[i].beganBy = max(now-p.calls[i].age, 1)
	}
	for _, m := range p.moving {
		*m = m.with(now)
	}
	p.hasBegun, p.undated, p.moving = true, 0, p.moving[:0]
}

func notePrecedent(s *State, call precedent) {
	p := &s.precedents
	if s.receipts.date = s.clock.date; len(p.calls) == keptPrecedents {
		for _, old := range p.calls[:keptPrecedents/2] {
			p.unknownUntil = max(p.unknownUntil, old.beganBy)
		}
		p.calls = append(p.calls[:0], p.calls[keptPrecedents/2:]...)
	}
	p.calls = append(p.calls, call)
	p.undated++
}

func noteTopicChange(s *State, name string) { notePrecedent(s, precedent{topic: strings.Clone(name)}) }

func noteReceipt(s *State, receipt *wire.Receipt) {
	if p := &s.precedents; p.undated > 0 && len(receipt.Keys) == 1 {
		if last := &p.calls[len(p.calls)-1]; last.keys == nil && topicSubject(last.topic).key() == receipt.Keys[0] {
			*last = precedent{keys: receipt.Keys, age: receipt.Age} // That was its own command.
			return
		}
	}
	notePrecedent(s, precedent{keys: receipt.Keys, age: receipt.Age})
}

func (p *precedents) noteMove(cursor string) {
	m := p.motions[cursor]
	if m == nil {
		if m = new(motion); p.motions == nil {
			p.motions = make(map[string]*motion)
		}
		p.motions[strings.Clone(cursor)] = m
	}
	if !m.isUndated {
		m.isUndated, p.moving = true, append(p.moving, m)
	}
}

// inherit takes in the calls that succeeded under earlier leaders.
func (p *plannedTickets) inherit(earlier *precedents) {
	p.unknownUntil = earlier.unknownUntil
	for _, call := range earlier.calls {
		if call.topic != "" {
			call.keys = []uint64{topicSubject(call.topic).key()}
		} else if len(call.keys) == 0 {
			p.unknownUntil = max(p.unknownUntil, call.beganBy)
		}
		for _, key := range call.keys {
			p.used[key] = spentTicket{beganBy: max(p.used[key].beganBy, call.beganBy)}
		}
	}
}
