package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// The one echo of recovery_reverted.go shows only a forgotten peer status, and only until a later peer status replaces it. Reminders cover the rest.
//
// An envelope is stamped with the time at which it was made, and a digest of its contents. Its receiver keeps the stamp, and
// echoes all that it keeps in every envelope to that run. It drops a stamp only for a later one whose sender is known to have
// remembered it. A run that has forgotten the first has then forgotten the second too. That is known in two ways:
//
//   - the later envelope names the stamp as its previous one, which is the usual case; or
//   - after a loss, it is a peer status that answers one of this replica's which echoed the stamp.
//
// Nothing here can accuse a sound run, however envelopes are lost, delayed or repeated. A stamp goes back only to the run
// that made it, and that run had recorded it before it was sent.

const (
	// rememberedStamps covers minutes on a quiet log, and about a second at full load. An echo from before them is taken on trust.
	rememberedStamps = 1 << 14
	// maxKeptStamps is reached only if many envelopes are lost, while no peer status gets through in the other direction.
	maxKeptStamps = 32
	// maxAcquaintances is how many runs of one peer are remembered. All but one have ended, and are heard only in late envelopes.
	maxAcquaintances = 8
)

// Envelopes that arrive in order are in one chain. Each lane has one, and so do frames, which may wait for their bundles.
const frameChain, chains = int(wire.LaneCount), int(wire.LaneCount) + 1

// acquaintance is what this replica has had from one run of a peer, and has sent to it.
type acquaintance struct {
	incarnation wire.Incarnation
	kept        []keptStamp
	lastSent    [chains]wire.Stamp
	// unremindedAt is when that peer was last sent a peer status without these echoes. This run may have had it all the same.
	unremindedAt time.Duration
}

type keptStamp struct {
	stamp   wire.Stamp
	heardAt time.Duration
}

func (p *peer) acquaintanceOf(incarnation wire.Incarnation) *acquaintance {
	for _, a := range p.acquaintances {
		if a.incarnation == incarnation {
			return a
		}
	}
	return nil
}

// acquaint finds or adds a run, and puts it first.
func (p *peer) acquaint(incarnation wire.Incarnation) *acquaintance {
	a := p.acquaintanceOf(incarnation)
	if a == nil {
		a = &acquaintance{incarnation: incarnation}
	} else if a == p.acquaintances[0] {
		return a
	}
	others := slices.DeleteFunc(p.acquaintances, func(other *acquaintance) bool { return other == a })
	p.acquaintances = slices.Insert(others[:min(len(others), maxAcquaintances-1)], 0, a)
	return a
}

// keepStamp is called for each envelope from a peer.
func (m *memory) keepStamp(from *peer, envelope *wire.Envelope) {
	a := from.acquaint(envelope.FromIncarnation)
	stamp := envelope.Reminder.Stamp
	var checkedUntil time.Duration
	if peerStatus, isPeerStatus := envelope.Body.(*wire.PeerStatus); isPeerStatus {
		if answered := time.Duration(peerStatus.Echo); envelope.ToIncarnation == m.config.Incarnation && answered > a.unremindedAt {
			checkedUntil = answered
		}
	}
	if stamp.At == 0 {
		return
	}
	a.kept = slices.DeleteFunc(a.kept, func(k keptStamp) bool {
		return k.stamp == stamp || k.stamp == envelope.Reminder.Previous || k.heardAt < checkedUntil
	})
	if len(a.kept) == maxKeptStamps {
		a.kept = slices.Delete(a.kept, maxKeptStamps/2, maxKeptStamps/2+1) // The earliest and the latest stay.
	}
	a.kept = append(a.kept, keptStamp{stamp: stamp, heardAt: m.now})
}

// remind stamps an envelope and gives it its echoes. To a run that has not been heard, only a peer status is stamped.
func (m *memory) remind(to *peer, envelope *wire.Envelope) {
	m.stampTimes.add(m.now, rememberedStamps)
	_, isPeerStatus := envelope.Body.(*wire.PeerStatus)
	if isPeerStatus {
		for _, a := range to.acquaintances {
			if a.incarnation != envelope.ToIncarnation {
				a.unremindedAt = m.now
			}
		}
	}
	a := to.acquaintanceOf(envelope.ToIncarnation)
	if a == nil {
		if isPeerStatus {
			envelope.Reminder.Stamp = m.stamps.add(m.now, envelope)
		}
		return
	}
	chain, reminder := int(envelope.Lane()), &envelope.Reminder
	switch envelope.Body.(type) {
	case *wire.BundleCopy, *wire.RepairRequest, *wire.Repair:
		return // These never reach the receiver's Node.
	case *wire.Replicate:
		chain = frameChain
	case *wire.HeartbeatReply:
		if f, following := m.role.(*follower); following && f.leader == to.id {
			reminder.Acked = f.mayHaveAcked()
		}
	}
	reminder.Previous = a.lastSent[chain]
	reminder.Echoes = make([]wire.Stamp, len(a.kept))
	for i, k := range a.kept {
		reminder.Echoes[i] = k.stamp
	}
	reminder.Stamp = m.stamps.add(m.now, envelope)
	a.lastSent[chain] = reminder.Stamp
}

func (m *memory) hasForgottenStamp(stamp wire.Stamp) bool {
	return m.stampTimes.lacks(stamp.At, rememberedStamps) || m.stamps.lacks(stamp)
}

// madeStamps are a run's latest stamps, in order of time. A round makes several, so they reach less far back than the times do.
type madeStamps struct {
	latest   []wire.Stamp
	since    uint64 // None from this time on has been dropped.
	digester wire.Digester
}

// add makes an envelope's stamp, and records it.
func (m *madeStamps) add(now time.Duration, envelope *wire.Envelope) wire.Stamp {
	if len(m.latest) == 2*rememberedStamps {
		m.since = m.latest[rememberedStamps-1].At + 1
		m.latest = slices.Delete(m.latest, 0, rememberedStamps)
	}
	stamp := wire.Stamp{At: uint64(now), Digest: m.digester.Digest(envelope)}
	m.latest = append(m.latest, stamp)
	return stamp
}

// lacks reports whether a stamp is missing, although it is too recent to have been dropped.
func (m *madeStamps) lacks(stamp wire.Stamp) bool {
	if stamp.At < m.since {
		return false
	}
	if isRecent(m.latest, stamp) {
		return false
	}
	first, _ := slices.BinarySearchFunc(m.latest, stamp.At, func(made wire.Stamp, at uint64) int { return cmp.Compare(made.At, at) })
	return !slices.Contains(m.latest[first:], stamp)
}

// sendingTimes are the latest times at which a run has sent something, in order.
type sendingTimes []time.Duration

// add keeps at least this many.
func (t *sendingTimes) add(now time.Duration, remembered int) {
	if len(*t) == 2*remembered {
		*t = slices.Delete(*t, 0, remembered)
	}
	if count := len(*t); count == 0 || (*t)[count-1] != now {
		*t = append(*t, now)
	}
}

// lacks reports whether a time is missing, although it is too recent to have been dropped.
func (t sendingTimes) lacks(sentAt uint64, remembered int) bool {
	if isRecent(t, time.Duration(sentAt)) {
		return false
	}
	at, found := slices.BinarySearch(t, time.Duration(sentAt))
	isTooOld := at == 0 && len(t) >= remembered
	return sentAt != 0 && !found && !isTooOld
}

// isRecent looks at the end of a list, where nearly every echo is found. A search of it all would miss the processor's cache at each step.
func isRecent[T comparable](list []T, wanted T) bool {
	const recent = 32
	return slices.Contains(list[max(len(list)-recent, 0):], wanted)
}
