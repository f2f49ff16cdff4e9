package fences

import (
	"slices"

	"tideline/internal/core/wire"
)

// keptPrecedents is how many keys are remembered at least. Twice as many take about 6 MB.
const keptPrecedents = 1 << 15

// Precedents says where in the log each thing was last done that a late call could undo. Every replica keeps it, since any may
// come to lead. It is not stored: to forget a precedent can only have a call refused, and never lets one through.
type Precedents struct {
	recent, older map[uint64]precedent
	last          precedent // Of all keys together.
	// Calls about anything may have come up to horizon. Those in older came up to olderUntil.
	Horizon, olderUntil wire.LogID
}

// precedent is the latest call under a key, and the latest of any other connection than that one's.
type precedent struct {
	connection    uint64
	latest, other wire.LogID
}

func (p precedent) with(connection uint64, at wire.LogID) precedent {
	if p.connection != connection {
		p.other = p.latest
	}
	return precedent{connection, laterOf(p.latest, at), p.other}
}

func (p precedent) rivalOf(connection uint64) wire.LogID {
	if p.connection == connection {
		return p.other
	}
	return p.latest
}

func (p *Precedents) find(key uint64) precedent {
	if found, isRecent := p.recent[key]; isRecent {
		return found
	}
	return p.older[key]
}

func (p *Precedents) Add(call *wire.Precedent, at wire.LogID) {
	for _, key := range call.Keys {
		if p.recent == nil {
			p.recent = make(map[uint64]precedent)
		} else if len(p.recent) >= keptPrecedents {
			p.Horizon, p.olderUntil = laterOf(p.Horizon, p.olderUntil), p.last.latest
			p.older, p.recent = p.recent, make(map[uint64]precedent)
		}
		p.recent[key], p.last = p.find(key).with(call.Connection, at), p.last.with(call.Connection, at)
	}
}

// hasAny reports whether a call may have been followed by any of its rivals.
func (p *Precedents) hasAny(undone rivals, origin *wire.CallOrigin) bool {
	if len(undone.grave) > 0 && (p.Horizon.Compare(origin.Proven) > 0 || p.hasAnySince(undone.grave, origin.Connection, origin.Proven)) {
		return true
	}
	since := origin.Arrived
	if origin.Repeats {
		since = origin.Proven
	}
	return len(undone.slight) > 0 && (p.Horizon.Compare(since) > 0 || p.hasAnySince(undone.slight, origin.Connection, since))
}

// hasAnySince reports whether another connection's call, under any of the keys, came after a frame.
func (p *Precedents) hasAnySince(keys []uint64, connection uint64, since wire.LogID) bool {
	return slices.ContainsFunc(keys, func(key uint64) bool { return p.find(key).rivalOf(connection).Compare(since) > 0 })
}

func laterOf(a, b wire.LogID) wire.LogID {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

// Last changes whenever an Exposure may have been overtaken.
func (p *Precedents) Last() wire.LogID { return p.last.latest }
