package group

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Heartbeats are not logged, so a new coordinator cannot tell who has stopped sending them. If it gave every member a
// fresh session, a dead one would keep its partitions for as long as leaders changed more often than that. So once a
// member is suspiciously silent, its silence is logged with the roster, and the next coordinator counts on from there.
// A group whose members are all alive costs no writes.

const (
	// findingTime is how long members get to find a new coordinator before they are suspected. Clients send a heartbeat
	// every 3 s by default.
	findingTime = 4 * time.Second
	// silenceSteps is how many times at most one session's silence is logged. A change of leader loses up to one step.
	silenceSteps = 16
	// departed is logged as the silence of a member that has left. It is longer than any session.
	departed = 2 * maxSession
)

// loggedRoster is the roster that was last sent to the log. During a rebalance it is not the one in memory.
type loggedRoster struct {
	encoded []byte
	holders wire.Holders
	workers workerHistory
	// silences has an entry for each of its members. It is 0 unless the member is suspected.
	silences map[string]time.Duration
}

func (l *loggedRoster) noteDeparture(id string) {
	if _, isLogged := l.silences[id]; isLogged {
		l.silences[id] = departed
	}
}

// savedRoster is the format in the log: a roster, followed by its suspects if it has any.
type savedRoster struct {
	roster   *roster
	suspects suspectList
}

type suspect struct {
	id      string
	silence time.Duration
}

func (s *suspect) Fields(c *wire.Codec) {
	c.Text(&s.id)
	wire.Int(c, &s.silence)
}

// suspectList is the second part of a savedRoster.
type suspectList []suspect

func (l *suspectList) Fields(c *wire.Codec) { wire.List(c, (*[]suspect)(l)) }

// Fields only decodes. The two parts are encoded at different times.
func (s *savedRoster) Fields(c *wire.Codec) {
	s.roster.Fields(c)
	if !c.Failed() && len(c.Rest()) > 0 {
		s.suspects.Fields(c)
	}
}

// restore loads a group that an earlier coordinator saved.
func (g *group) restore(saved wire.Group) {
	g.hasCommittedOffsets = len(saved.CommittedOffsets) > 0
	decoded := savedRoster{roster: &g.roster}
	if wire.Unmarshal(saved.Roster, &decoded) != nil {
		g.roster = roster{generation: int(g.coordinator.deal.BaseGeneration)} // A group that has only ever committed offsets has none.
		return
	}
	g.noteRoster()
	g.loadedGeneration = g.generation
	for _, s := range decoded.suspects {
		g.logged.silences[s.id] = s.silence
	}
	for _, m := range g.members {
		g.phase = stable
		m.heardAt = g.coordinator.now - g.logged.silences[m.id]
		m.unheard = true
		if g.isReconciled {
			m.target, m.revokeBy = m.assigned, g.coordinator.now+m.rebalanceTimeout
		}
		m.restored = true
		m.scrutiny = newPartitions // It may have restarted, and been answered by the last coordinator.
	}
	g.dismiss(protocol.UnknownMemberID, func(m *member) bool { return g.logged.silences[m.id] == departed })
}

// noteRoster makes the roster in memory the logged one.
func (g *group) noteRoster() {
	workers := g.logged.workers.followedBy(g.workers(g.name))
	g.logged = loggedRoster{encoded: wire.Marshal(nil, &g.roster), silences: make(map[string]time.Duration, len(g.members))}
	g.logged.holders, g.logged.workers = g.holders(), workers
	for _, m := range g.members {
		g.logged.silences[m.id] = 0
	}
}

// saveRoster logs the roster in memory.
func (g *group) saveRoster(then func(protocol.Code)) {
	g.noteRoster()
	g.noteSilences()
	g.saveLogged(then)
}

// saveSilences logs the members' silences if they have changed by enough. If that is lost, the next step makes up for it.
func (g *group) saveSilences() {
	if g.noteSilences() {
		g.saveLogged(func(protocol.Code) {})
	}
}

func (g *group) noteSilences() (changed bool) {
	for _, m := range g.members {
		logged, isLogged := g.logged.silences[m.id]
		silence := m.suspiciousSilence(g.coordinator.now)
		if isLogged && (silence < logged || silence > logged+m.sessionTimeout/silenceSteps) {
			g.logged.silences[m.id] = silence
			changed = true
		}
	}
	return changed
}

// suspiciousSilence is how long a member has been silent, or 0 if that is still normal.
func (m *member) suspiciousSilence(now time.Duration) time.Duration {
	normal := m.sessionTimeout / 2 // Kafka advises a heartbeat at least every third of a session.
	if m.unheard {
		normal = min(normal, findingTime)
	}
	isWaiting := m.joining != nil || m.syncing != nil
	if isWaiting || now-m.heardAt < normal {
		return 0
	}
	return now - m.heardAt
}

func (g *group) saveLogged(then func(protocol.Code)) {
	var suspects suspectList
	for _, id := range slices.Sorted(maps.Keys(g.logged.silences)) {
		if silence := g.logged.silences[id]; silence != 0 {
			suspects = append(suspects, suspect{id, silence})
		}
	}
	encoded := g.logged.encoded
	if len(suspects) > 0 {
		encoded = wire.Marshal(slices.Clip(encoded), &suspects)
	}
	change := wire.ChangeGroup{Name: g.name, Owner: g.creator, Group: wire.Group{Roster: encoded}}
	if len(g.logged.holders)+len(g.logged.workers.former) > 0 { // Each time, since the first save of this roster may have been refused.
		change.Txn = &wire.GroupTxn{Holders: g.logged.holders, FormerWorkers: slices.Sorted(slices.Values(g.logged.workers.former))}
	}
	g.save(change, then)
}
