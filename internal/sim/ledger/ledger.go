// Package ledger is the simulator's own record of the log, kept by reading the bytes on the disks and on the wire.
//
// Every frame that any leader seals joins a tree, linked by the mark that each frame extends. The committed log is one
// path through that tree. When a replica says that more is committed, or acknowledges an append, the ledger looks at
// that instant for synced copies on a majority of the disks, and from then on it watches every write that could harm
// one. Replicas' beliefs only ever tell it where to look.
//
// One loss is excused, the one that no protocol can prevent: see excuse.go.
package ledger

import (
	"slices"
	"sort"
	"time"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

// Rules are what the cluster was founded with.
type Rules struct {
	Founders       place.Set
	StrictRecovery bool
	DeleteOld      bool
	HasUsers       bool
	LongLog        bool      // See plan.Settings.
	RetainBytes    int64     // The least that is kept before the newest segment. Zero keeps everything.
	ArchiveBytes   int64     // The same, of the archive.
	Keepers        place.Set // These keep everything, so nothing may be deleted while one of them votes.
	ArchiveAge     time.Duration
	LongKeepers    place.Set     // These keep twice ArchiveBytes.
	Archive        *disk.Archive // Nil if there is none.
	// An issued client ID may expire once it has been idle this long, or while there are more than this many.
	ClientIdle    time.Duration
	IssuedClients int
	ShelfBytes    int
	// Quotas are the users who have any. Only streams and client IDs are counted.
	Quotas map[string]quota.Quota
}

// Ledger watches one cluster.
type Ledger struct {
	// WasHastened says that some machine's steady clock has leapt or drifted.
	WasHastened bool
	Last        wire.LogID // Of the committed log.

	deletions      []deletion
	archivedStates []wire.Position // Where each ends.
	archivedAt     []wire.Position // By segment, the end of the frame that records its upload.
	Cleaning       Cleaning
	Clients        Clients
	Copies         Copies
	Knowledge      Knowledge

	// Impaired are the disks that a fault has wiped, rolled back or damaged, and that have not yet been made whole.
	Impaired   place.Set
	everHarmed place.Set
	// TwinOf is the replica that a second machine runs as.
	TwinOf [place.Limit]place.Set
	// RolledBack are those among them that could pass for intact.
	RolledBack place.Set
	// Retiring are the client IDs that their users have asked to retire.
	Retiring []string
	// LastChange is the end of the latest committed frame that has anything which a client asked for.
	LastChange wire.Position
	// Now tells the true time.
	Now func() time.Duration

	rules    Rules
	recorder *trace.Recorder

	sealed      []*sealed // In the order seen.
	seen        map[identity]bool
	byMark      map[wire.LogID]*sealed
	early       map[wire.LogID]wire.Frame // Written ahead of their parents, by the mark that they follow.
	latest      map[wire.Term]*sealed
	byContent   map[Content][]placement
	memberships []*sealed
	electorates []Sides // All that any frame has named.
	leaders     map[wire.Term]place.Place

	committed []*sealed
	implied
	excuses

	errands errands
}

// sealed is a frame that some leader sealed.
type sealed struct {
	stored
	order     int // Its place in Ledger.sealed.
	parent    *sealed
	voters    place.Set // As of this frame.
	sides     Sides
	learners  place.Set
	committed bool

	opening   *sealed       // The first frame of its term.
	changedAt wire.Position // The end of the last frame, up to this one, that changed the voters.

	holders     place.Set // Disks on which it was last seen synced.
	destroyed   place.Set // Disks on which it was synced until an injected fault.
	forgottenBy place.Set // Rolled-back replicas that had synced it, and started without it.
}

// identity tells a frame by its header, which spares reading each follower's copy of it.
type identity struct {
	start  wire.Position
	digest wire.Digest128
}

func identify(header wire.Frame) identity { return identity{header.Start(), header.Digest()} }

// New returns the ledger of a cluster that is about to be founded.
func New(rules Rules, recorder *trace.Recorder) *Ledger {
	l := &Ledger{
		rules: rules, recorder: recorder,
		Knowledge: newKnowledge(),
		implied:   implied{expiries: map[wire.ForgetProducer]int{}},
		Clients:   Clients{byID: map[string]*client{}, producers: map[wire.ForgetProducer]int64{}},
		byMark:    map[wire.LogID]*sealed{}, latest: map[wire.Term]*sealed{}, byContent: map[Content][]placement{},
		early:   map[wire.LogID]wire.Frame{},
		leaders: map[wire.Term]place.Place{}, seen: map[identity]bool{}, electorates: []Sides{{rules.Founders, rules.Founders}},
	}
	l.Clients.Ledger, l.Copies.Ledger, l.Knowledge.Ledger = l, l, l
	l.Cleaning = Cleaning{ledger: l, passes: map[uint64]*pass{}, asked: map[string][]wire.OffsetRange{}}
	return l
}

// Saw takes in a frame from the wire or a disk.
func (l *Ledger) Saw(frame wire.Frame) {
	if known := l.byMark[frame.LogID()]; known != nil {
		if !l.isCopy(known, frame) && !l.Forked() {
			l.fail(failure.OneFrame, "two frames end at %v", frame.LogID())
		}
		return
	}
	fresh := &sealed{order: len(l.sealed), parent: l.byMark[frame.After()], voters: l.rules.Founders}
	fresh.sides = Sides{fresh.voters, fresh.voters}
	if fresh.parent != nil {
		fresh.voters, fresh.learners, fresh.sides = fresh.parent.voters, fresh.parent.learners, fresh.parent.sides
	} else if frame.Start() != 0 {
		return // It has overtaken its parent. It cannot commit without being seen again, on a disk that has both.
	}
	fresh.stored = stored{Frame: frame, mark: frame.LogID(), length: len(frame), blob: l.Copies.pool.Share(frame)}
	if membership := frame.Membership(); membership != nil {
		fresh.voters, fresh.learners = SplitMembers(membership.Members)
		l.memberships = append(l.memberships, fresh)
		fresh.sides = Sides{fresh.voters, fresh.voters}
		if heir, sharing := membership.Heir(); sharing {
			fresh.sides = Sides{fresh.voters &^ place.SetOf(heir.ID), fresh.voters &^ place.SetOf(heir.Replaces)}
		}
	}
	l.checkChange(fresh)
	l.sealed, l.byMark[frame.LogID()] = append(l.sealed, fresh), fresh
	l.seen[identify(frame)] = true
	if latest := l.latest[frame.Term()]; latest == nil || latest.End() < frame.End() {
		l.latest[frame.Term()] = fresh
	}
	l.indexCommands(fresh)
	l.Copies.seeEarlyChild(frame)
}

// Leads notes that a process has become the leader of a term. The frames that it has sent must have been seen.
func (l *Ledger) Leads(leader place.Place, term wire.Term) {
	if earlier, taken := l.leaders[term]; taken && !l.Forked() {
		l.fail(failure.OneLeader, "replicas %v and %v both led term %d", earlier, leader, term)
	}
	l.leaders[term] = leader
}

// Believes checks a replica's commit position. It can have news only about the term that it led last.
func (l *Ledger) Believes(replica place.Place, commit wire.Position, led wire.Term, leading bool) {
	if leading && !l.Knowledge.established[led] {
		if last := l.latest[led].endingBy(commit); last != nil && last.Term() == led {
			l.Knowledge.checkResumption(replica, last)
		}
	}
	if l.Forked() || commit == 0 || commit <= l.End() && !leading {
		return
	}
	switch frame := l.latest[led].endingBy(commit); {
	case frame != nil && frame.End() == commit:
		if commit > l.End() && frame.Term() != led {
			l.fail(failure.CommitsOwnTerm, "replica %v, in term %d, committed up to %v", replica, led, frame.LogID())
		}
		l.commit(frame)
	case commit > l.End():
		l.fail(failure.CommitIsReal, "replica %v says %v is committed, but the log ends at %v", replica, commit, l.End())
	}
}

// MarkAt is the mark at a position in the log of a term's leader. It is zero if no frame is known to end there.
func (l *Ledger) MarkAt(term wire.Term, end wire.Position) wire.LogID {
	frame := l.byMark[wire.LogID{Term: term, End: end}]
	if frame == nil {
		frame = l.latest[term].endingBy(end)
	}
	if frame == nil || frame.End() != end {
		return wire.LogID{}
	}
	return frame.LogID()
}

// endingBy is the last frame on the way to this one that ends by a position, or nil.
func (s *sealed) endingBy(end wire.Position) *sealed {
	for s != nil && s.End() > end {
		s = s.parent
	}
	return s
}

func (l *Ledger) commit(last *sealed) {
	var news []*sealed
	for frame := last; frame != nil && !frame.committed; frame = frame.parent {
		news = append(news, frame)
	}
	for _, frame := range slices.Backward(news) {
		if frame.Start() < l.End() {
			rival := l.committed[l.find(frame.Start())]
			if !l.excuse(rival) && !l.excuse(frame) {
				l.fail(failure.OneFrame, "both %v and %v are committed at %v", rival.LogID(), frame.LogID(), frame.Start())
			}
			return
		}
		if l.Copies.look(frame); !l.Copies.onMajority(frame) && !l.excuse(frame) {
			l.fail(failure.SyncedAtCommit, "%s", l.Copies.describe(frame))
		}
		l.record(frame)
		l.checkInheritance(frame)
	}
}

// record adds a frame to the committed log.
func (l *Ledger) record(frame *sealed) {
	l.Last = frame.LogID()
	frame.committed, l.committed = true, append(l.committed, frame)
	l.recorder.Record(&trace.Event{Kind: trace.Committed, Frame: frame.Frame}, uint64(frame.Checksum()))
	l.apply(frame)
	frame.shed()
}

// find is the number of the first committed frame that ends after the position.
func (l *Ledger) find(position wire.Position) int {
	return sort.Search(len(l.committed), func(i int) bool { return l.committed[i].End() > position })
}

// End is where the committed log ends.
func (l *Ledger) End() wire.Position {
	if len(l.committed) == 0 {
		return 0
	}
	return l.committed[len(l.committed)-1].End()
}

// Frames is how many frames are committed.
func (l *Ledger) Frames() int { return len(l.committed) }

// Voters are the voters of the committed membership.
func (l *Ledger) Voters() place.Set {
	if len(l.committed) == 0 {
		return l.rules.Founders
	}
	return l.committed[len(l.committed)-1].voters
}

// CanElect reports whether some replicas are a majority by the committed membership, on both sides of a shared seat.
func (l *Ledger) CanElect(some place.Set) bool {
	if len(l.committed) == 0 {
		return Sides{l.rules.Founders, l.rules.Founders}.HaveMajorityIn(some)
	}
	return l.committed[len(l.committed)-1].sides.HaveMajorityIn(some)
}

// fail raises a failure, unless an excused loss has already forked the history so that nothing more can be judged.
func (l *Ledger) fail(check failure.Check, format string, arguments ...any) {
	if !l.Forked() {
		failure.Raise(check, format+"%s", append(arguments, l.refusal)...)
	}
}
