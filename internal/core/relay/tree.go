package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/wire"
)

// Config is fixed for one run of a node.
type Config struct {
	Self wire.Member // Of a replica, only the ID is needed.
	Zone string
	// Newest is the newest format that the node's release knows.
	Newest wire.Format
	// Follow is the source that a relay prefers, if any. Seeds are replicas to call on, beside the members that it knows.
	Follow wire.NodeID
	Seeds  []wire.NodeID
	// Remembered is the last ToSave of an earlier run.
	Remembered  []wire.RelaySeen
	WindowBytes int
	Shape
}

// Shape is the sizes of the tree. Zero means the default. The simulator shrinks them, so that a few relays behave as many do.
type Shape struct {
	Fanout int // The relays that a replica usually feeds. A relay's places follow from it.
	// Few is the most relays that all visit the replicas, take writes, and are named in a Kafka broker's metadata.
	Few int
}

const (
	usualFanout, usualFew = 4, 32
	// maxDepth is far beyond what a balanced tree reaches. It bounds a beacon.
	maxDepth = 24
)

// Host is the node of which a Tree is a part.
type Host interface {
	SendTo(id wire.NodeID, incarnation wire.Incarnation, body wire.Body)
	// Beacon says what this node knows of the log and the leader.
	Beacon() *wire.Beacon
	Leader() wire.NodeID
	Members() []wire.Member
	Removed() []wire.NodeID
	Standing() wire.Standing

	CommitProof() wire.CommitProof
	// HearProof takes in a relay's proof, and reports whether it is false.
	HearProof(wire.CommitProof) bool
	// BeginQuery starts a linearizable read, which is ready once QueriesReady has reached its ticket.
	BeginQuery() (ticket uint64)
	QueriesReady() uint64

	// Commit is the end of the committed log, and CacheStart where the part of it in memory starts.
	Commit() wire.Tip
	CacheStart() wire.Position
	// Contradicts reports whether the committed log reaches a tip and differs from it. Supersedes reports whether it has
	// gone on to a later term without passing a mark.
	Contradicts(wire.Tip) bool
	Supersedes(wire.LogID) bool
	// FramesAfter is the cached, committed frames that fit in one message and in so many bytes, but at least one. It is none if the
	// log does not pass the mark.
	FramesAfter(mark wire.LogID, bytes int) []wire.Frame
	BytesBetween(from, to wire.Position) int
}

// Tree is one node's part in the tree. Every node can be a source. A relay also has an Uplink.
type Tree struct {
	config Config
	host   Host
	timers *timing.Timers
	board  *notice.Board
	random *rand.Rand
	now    time.Duration
	format wire.Format

	uplink   *Uplink // Nil on a replica.
	visitors []*visitor
	team     team
	// What the visitors were last told.
	announcedLeader wire.NodeID
	announcedPath   []wire.Contact
	// The last child that was sent up to a vacant place. The next waits until that would be known to be filled.
	lifted   wire.NodeID
	liftedAt time.Duration

	survey
	recall
}

// New makes a node's part. The timers may change under it.
func New(config Config, host Host, timers *timing.Timers, board *notice.Board, random *rand.Rand) *Tree {
	config.Fanout, config.Few = cmp.Or(config.Fanout, usualFanout), cmp.Or(config.Few, usualFew)
	t := &Tree{config: config, host: host, timers: timers, board: board, random: random}
	if t.team.tree = t; t.id().IsRelay() {
		t.uplink = &Uplink{tree: t}
	}
	t.hearOfRelays(config.Remembered)
	return t
}

// SetFormat tells the tree the cluster's.
func (t *Tree) SetFormat(format wire.Format) { t.format = format }

// HasTeams reports whether sources deal the log out.
func (t *Tree) HasTeams() bool { return t.format >= teamsFormat }

// Uplink is nil on a replica.
func (t *Tree) Uplink() *Uplink { return t.uplink }

// SetTime tells the tree how long the node has been running.
func (t *Tree) SetTime(now time.Duration) { t.now = now }

// Advance forgets the relays that have stopped visiting, and keeps the census up to date.
func (t *Tree) Advance() {
	if t.now < t.surveyAt {
		return
	}
	t.surveyAt = t.now + 2*t.timers.Heartbeat
	departed := func(v *visitor) bool { return t.now-v.heardAt > t.visitorLife() }
	if slices.ContainsFunc(t.visitors, departed) {
		t.visitors = slices.DeleteFunc(t.visitors, departed)
		t.stale, t.contactsChanged = true, true
	}
	t.reviseCensus()
	if t.edges = t.pooledEdges(); t.edges == nil {
		t.edges = t.listEdges()
	}
	t.chooseAbsentRelays()
}

// Emit sends what the relays below this node are owed.
func (t *Tree) Emit() {
	t.announce()
	t.team.deal()
	for _, v := range t.visitors {
		t.sendCommitted(v)
		t.answerQueries(v)
	}
	t.callOnAbsentRelays()
}

// Incarnation is the latest known run of a node that visits this one or is visited by it, or 0.
func (t *Tree) Incarnation(id wire.NodeID) wire.Incarnation {
	if t.uplink != nil {
		if p := t.uplink.find(id); p != nil && p.incarnation != 0 {
			return p.incarnation
		}
	}
	if v := t.visitor(id); v != nil {
		return v.incarnation
	}
	return 0
}

// Zone is this node's.
func (t *Tree) Zone() string { return t.config.Zone }

func (t *Tree) id() wire.NodeID { return t.config.Self.ID }

// visitPause is the time between a relay's visits to its source.
func (t *Tree) visitPause() time.Duration { return 2 * t.timers.Heartbeat }

// tourPause is the time between a relay's visits to a node that is not its source.
func (t *Tree) tourPause() time.Duration { return 10 * t.timers.Heartbeat }

// visitorLife is how long a silent visitor is remembered.
func (t *Tree) visitorLife() time.Duration { return 8 * t.tourPause() }

// path leads from this node's source to a replica.
func (t *Tree) path() []wire.Contact {
	if t.uplink == nil {
		return nil
	}
	return t.uplink.path
}
