package group

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// phase is where a group stands in the round that the package comment draws.
type phase uint8

const (
	empty phase = iota
	gathering
	assigning
	stable
)

// String is Kafka's name for the phase.
func (p phase) String() string {
	return [...]string{"Empty", "PreparingRebalance", "CompletingRebalance", "Stable"}[p]
}

type group struct {
	coordinator *Coordinator
	creator     string // The user who is charged for the group. Empty if it was loaded, since the log then knows.
	name        string
	shard       wire.Shard
	roster
	reconciliation
	logged              loggedRoster
	loadedGeneration    int
	departures          departures
	phase               phase
	deadline            time.Duration // When the phase has lasted too long.
	heldUntil           time.Duration // If not 0, when its first gathering may end.
	saving              bool          // This generation's assignments are on their way to the log.
	invited             []invitation
	hasCommittedOffsets bool
}

// isIdle reports whether the group has no members, and no roster is still to be written, which would revive it.
func (g *group) isIdle() bool { return g.phase == empty && len(g.departures.next) == 0 && !g.isSaving }

// state is Kafka's name for where the group stands.
func (g *group) state() string {
	if g.isReconciled && slices.ContainsFunc(g.members, func(m *member) bool { return g.held == nil || !m.isSettled() }) {
		return "Reconciling"
	}
	return g.phase.String()
}

// invitation is a member ID that was handed out, and that has not yet been used to join.
type invitation struct {
	id    string
	until time.Duration
	user  string
}

// roster is what the log keeps of a generation.
type roster struct {
	generation   int       // With KIP-848, the latest epoch of any member.
	isReconciled bool      // It has that protocol.
	kind         string    // Of client: "consumer", nearly always.
	strategy     string    // The way of assigning that the members agreed on.
	members      []*member // The first assigns for all.
}

type member struct {
	*consumer               // Nil in a classic group.
	id, instance     string // An instance is a name that a member keeps across its restarts.
	client, host     string
	sessionTimeout   time.Duration
	rebalanceTimeout time.Duration
	strategies       []kmsg.JoinGroupRequestProtocol // In order of preference, each with the member's subscription.
	assignment       []byte

	user         string // Who is charged for it.
	requestBytes int    // The size of its JoinGroup.
	heardAt      time.Duration
	unheard      bool // It was loaded from the log, and has not spoken to this coordinator.
	restored     bool // It was loaded from the log, and has not had its assignment from this coordinator.
	scrutiny     scrutiny
	// The request that the member is waiting on, if any. It cannot send heartbeats meanwhile.
	joining, syncing *Call
}

func (r *roster) Fields(c *wire.Codec) {
	signed := r.generation // Its complement marks the newer protocol, so a classic roster is as it always was.
	if r.isReconciled {
		signed = ^signed
	}
	wire.Int(c, &signed)
	r.generation, r.isReconciled = max(signed, ^signed), signed < 0
	c.Text(&r.kind)
	c.Text(&r.strategy)
	wire.Each(c, &r.members, func(c *wire.Codec, slot **member) {
		if c.Decoding() {
			*slot = new(member)
		}
		m := *slot
		c.Text(&m.id)
		c.Text(&m.instance)
		c.Text(&m.client)
		c.Text(&m.host)
		wire.Int(c, &m.sessionTimeout)
		wire.Int(c, &m.rebalanceTimeout)
		wire.Each(c, &m.strategies, func(c *wire.Codec, strategy *kmsg.JoinGroupRequestProtocol) {
			c.Text(&strategy.Name)
			c.Bytes(&strategy.Metadata)
		})
		c.Bytes(&m.assignment)
		if r.isReconciled {
			m.consumer = cmp.Or(m.consumer, new(consumer))
			m.consumer.Fields(c)
		}
	})
}

// subscription is what the member said along with a strategy, if it offered that one.
func (m *member) subscription(strategy string) (metadata []byte, offered bool) {
	for _, offer := range m.strategies {
		if offer.Name == strategy {
			return offer.Metadata, true
		}
	}
	return nil, false
}

// topics is what the member subscribes to under a strategy, if it speaks as consumers do. It reads no further than the
// topics, with which every version of a subscription begins.
func (m *member) topics(strategy string) (names []string, known bool) {
	if m.consumer != nil {
		for _, topic := range m.matches {
			names = append(names, topic.Name)
		}
		return names, true
	}
	metadata, _ := m.subscription(strategy)
	reader := kbin.Reader{Src: metadata}
	reader.Int16() // The version.
	count := reader.ArrayLen()
	if count > wire.MaxCatalogTopics {
		return nil, false
	}
	for i := int32(0); i < count && reader.Ok(); i++ {
		names = append(names, reader.String())
	}
	return names, reader.Ok()
}

// newMemberID ends in a term and a number, which put all of a group's IDs in order. The number begins with the grant, since a
// shard can have several coordinators in one term.
func (g *group) newMemberID(client string) string {
	held := &g.coordinator.tenures[g.shard]
	held.members++
	return fmt.Sprintf("%.64s-%d-%d", client, g.coordinator.term, held.Grant<<grantShift|uint64(held.members))
}

const grantShift = 32

// issueOf is a member ID's term and number. What no coordinator handed out has zeros, and so counts as the earliest.
func issueOf(id string) []uint64 {
	numberAt := strings.LastIndexByte(id, '-') + 1
	termAt := strings.LastIndexByte(id[:max(numberAt-1, 0)], '-') + 1
	var term, number uint64
	fmt.Sscanf(id[termAt:], "%d-%d", &term, &number)
	return []uint64{term, number}
}

// isLater reports whether one member ID was handed out after another.
func isLater(id, other string) bool {
	return id != other && slices.Compare(issueOf(id), issueOf(other)) > 0
}

// identify finds a member by its instance, if it has one, and otherwise by its ID.
func (g *group) identify(id string, instance *string) (*member, protocol.Code) {
	name := protocol.Text(instance)
	for _, m := range g.members {
		switch {
		case name != "" && m.instance == name && isLater(id, m.id):
			// The last coordinator gave the instance this ID, and went before the log had it. Being fenced is fatal to a
			// client, whereas an unknown member joins again.
			return nil, protocol.UnknownMemberID
		case name != "" && m.instance == name && m.id != id && id != "":
			return nil, protocol.FencedInstanceID
		case name != "" && m.instance == name, name == "" && m.id == id:
			return m, protocol.None
		}
	}
	return nil, protocol.UnknownMemberID
}

// hear notes a request from a member of the present generation, and refuses any other.
func (c *Coordinator) hear(name, id string, instance *string, generation int32) (*group, *member, protocol.Code) {
	g, code := c.find(name, protocol.UnknownMemberID)
	if g == nil {
		return nil, nil, code
	}
	m, code := g.identify(id, instance)
	switch {
	case m == nil:
		return nil, nil, code
	case m.id != id || g.isReconciled:
		return nil, nil, protocol.UnknownMemberID
	case int(generation) != g.generation:
		return nil, nil, protocol.IllegalGeneration
	}
	m.heardAt = c.now
	m.unheard = false
	return g, m, protocol.None
}

// turnAway ends every request that is waiting.
func (g *group) turnAway(code protocol.Code) {
	for _, m := range g.members {
		g.release(m, code)
	}
}

func (g *group) release(m *member, code protocol.Code) {
	if m.joining != nil {
		refuseJoin(*m.joining, m.id, code)
		m.joining, m.heardAt = nil, g.coordinator.now
	}
	if m.syncing != nil {
		g.answerSync(m, code)
	}
}

// dismiss removes the members that match, and has the others share out their work.
func (g *group) dismiss(code protocol.Code, matches func(*member) bool) {
	before := len(g.members)
	if g.remove(code, matches); len(g.members) < before {
		g.rebalance()
	}
}

func (g *group) remove(code protocol.Code, matches func(*member) bool) {
	g.members = slices.DeleteFunc(g.members, func(m *member) bool {
		gone := matches(m)
		if gone {
			g.release(m, code)
		}
		return gone
	})
}

func (g *group) expire() {
	c := g.coordinator
	g.invited = slices.DeleteFunc(g.invited, func(i invitation) bool { return c.now > i.until })
	late := c.now > g.deadline && (g.phase == gathering || g.phase == assigning && !g.saving)
	g.dismiss(protocol.UnknownMemberID, func(m *member) bool {
		clings := g.isReconciled && len(m.revoking) > 0 && c.now > m.revokeBy
		return m.joining == nil && m.syncing == nil && (late || clings || c.now-m.heardAt > m.sessionTimeout)
	})
	g.saveSilences()
	if g.isIdle() && c.now > g.deadline && !g.hasCommittedOffsets && len(g.invited) == 0 {
		g.delete(wire.CallOrigin{}, func(protocol.Code) {})
	}
}

// delete leaves the group in memory until the log has dropped it, so that a failure can be retried.
func (g *group) delete(origin wire.CallOrigin, then func(protocol.Code)) {
	c, had := g.coordinator, g.hasCommittedOffsets
	g.hasCommittedOffsets, g.deadline = false, c.now+emptyLife
	g.saveFor(origin, wire.ChangeGroup{Name: g.name, Delete: true}, func(code protocol.Code) {
		switch {
		case code != protocol.None:
			g.hasCommittedOffsets = g.hasCommittedOffsets || had
		case c.groups[g.name] == g && g.phase == empty && !g.hasCommittedOffsets && len(g.invited) == 0:
			delete(c.groups, g.name)
		}
		then(code)
	})
}
