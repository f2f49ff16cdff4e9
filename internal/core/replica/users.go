package replica

import (
	"slices"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// The users are in the log, but a node cannot go by its own copy alone. A gateway has none, and that of a node with an empty,
// old or full disk would let a removed user in for as long as it is behind. So every node also subscribes to its source's users,
// and goes by whichever are from later in the log. Until one or the other is known to be current, it takes no writes.

// maxSubscribers is more than the members and the visitors of one node.
const maxSubscribers = 512

// userFeed is a node's part in that. Without security it does nothing.
type userFeed struct {
	*parts

	latest    wire.UsersReport
	isCurrent bool // They have been, at some time in this run.
	isNew     bool // The driver has yet to be told.

	source      wire.NodeID
	askAt       time.Duration
	subscribers []*subscriber
}

type subscriber struct {
	proxy.Run
	has             wire.LogID
	heardAt, toldAt time.Duration
	isOwed          bool
}

func (f *userFeed) isSecure() bool { return f.config.FirstUsers != nil }

// mayBeStale reports whether the sessions here may be those of users who were removed long ago.
func (f *userFeed) mayBeStale() bool { return !f.isCurrent && f.isSecure() }

func (f *userFeed) pause() time.Duration { return 10 * f.config.Timing.Heartbeat }

func (f *userFeed) receive(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.UsersQuery:
		at := slices.IndexFunc(f.subscribers, func(s *subscriber) bool { return s.Node == envelope.From })
		if at < 0 && len(f.subscribers) < maxSubscribers {
			at, f.subscribers = len(f.subscribers), append(f.subscribers, &subscriber{toldAt: -f.pause()})
		}
		if at >= 0 {
			s := f.subscribers[at]
			s.Run = proxy.Run{Node: envelope.From, Incarnation: envelope.FromIncarnation}
			s.has, s.heardAt, s.isOwed = body.Version, f.now, true
		}
	case *wire.UsersReport:
		if envelope.From != f.node.Source() {
			return
		}
		report := *body
		if report.Users.Version == f.latest.Users.Version {
			report.Users = f.latest.Users
		} else if len(report.Users.All) == 0 {
			return // It answers a query from before the last change here.
		}
		f.adopt(report)
		f.becomeCurrent()
	}
}

func (f *userFeed) adopt(report wire.UsersReport) {
	if report.AsOf.Compare(f.latest.AsOf) <= 0 {
		return
	}
	if report.Users.Version != f.latest.Users.Version {
		f.isNew = true
		for _, s := range f.subscribers {
			s.isOwed = true
		}
	}
	f.latest = report
}

func (f *userFeed) becomeCurrent() {
	f.isNew = f.isNew || !f.isCurrent
	f.isCurrent = true
}

func (f *userFeed) advance() {
	if !f.isSecure() {
		return
	}
	if !f.state.IsHalfApplied() {
		f.adopt(wire.UsersReport{AsOf: f.state.LogID, Users: f.state.Users})
	}
	if f.node.Standing() == wire.Proven && !f.lags() && !f.config.Node.IsGateway() {
		f.becomeCurrent()
	}
	if source := f.node.Source(); source != f.source || f.now >= f.askAt {
		f.source, f.askAt = source, f.now+f.pause()
		if !f.isCurrent {
			f.askAt = f.now + f.config.Timing.Heartbeat
		}
		if source != 0 && source != f.config.Node {
			f.node.Send(source, &wire.UsersQuery{Version: f.latest.Users.Version})
		}
		f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool { return f.now-s.heardAt > 3*f.pause() })
	}
	if f.isCurrent {
		f.tellSubscribers()
	}
}

// tellSubscribers sends each about a megabyte a second at most, however often it asks or the users change.
func (f *userFeed) tellSubscribers() {
	const timePerUser = 500 * time.Microsecond
	for _, s := range f.subscribers {
		if !s.isOwed {
			continue
		}
		report := f.latest
		if s.has == report.Users.Version {
			report.Users.All = nil
		} else if f.now-s.toldAt < timePerUser*time.Duration(len(report.Users.All)) {
			continue
		} else {
			s.toldAt = f.now
		}
		s.isOwed = false
		f.node.SendTo(s.Node, s.Incarnation, new(report))
	}
}

// news is for Effects.
func (f *userFeed) news() *KnownUsers {
	if !f.isNew {
		return nil
	}
	f.isNew = false
	return &KnownUsers{Users: f.latest.Users, IsCurrent: f.isCurrent}
}

// KnownUsers is the users that a node should go by.
type KnownUsers struct {
	// Users has a zero Version if the log has none, as far as the node knows. Config.FirstUsers then stand in.
	wire.Users
	// IsCurrent is false until the node has heard from the cluster in this run. A login that fails may then be a good one.
	IsCurrent bool
}

// userChanges is the leader's part. Each change names the version before it, so at most one is ever uncommitted.
type userChanges struct {
	plannedIn    wire.Term
	plannedAfter wire.LogID
	importAt     time.Duration
}

// importUsers has the leader put the users of its file in the log, once for each generation.
func importUsers(r *router) {
	w, wanted := &r.writes, uint64(r.config.UsersGeneration)+1
	if !r.users.isSecure() || w.planner == nil || r.state.Users.Imported >= wanted || r.now < w.users.importAt {
		return
	}
	w.users.importAt = r.now + r.overloadWait()
	request := &wire.UsersRequest{Version: r.state.Users.Version, Change: wire.ChangeUsers{Put: r.config.FirstUsers, Imports: wanted}}
	w.queue.push(r.arrive(wire.BundleOf(uint64(ownConnection), request), proxy.Run{}))
}

// decideUsers may use the reserve, since the user to remove may be the one who has filled the disks.
func decideUsers(r *router, request *wire.UsersRequest, hasRoom bool, frameBytes int) state.Decision {
	planned, users := &r.writes.users, r.state.Users
	switch {
	case !r.users.isSecure():
		return refuse(wire.Invalid, "this cluster has no [security], and so no users: 'tideline init' makes one that has")
	case planned.plannedIn == r.writes.term && planned.plannedAfter == users.Version:
		return state.Decision{Result: access.Outdated}
	case users.Imported == 0 && request.Change.Imports == 0:
		return refuse(wire.Busy, "the leader has yet to put the users of its file in the log")
	}
	change, refusal := access.Decide(users, request)
	switch {
	case change == nil:
		return state.Decision{Result: refusal}
	case !hasRoom && !r.fitsOpenSegment(change, frameBytes, r.config.Limits.SegmentBytes*7/8):
		return state.RefuseFull()
	}
	planned.plannedIn, planned.plannedAfter = r.writes.term, users.Version
	return state.Decision{Command: change}
}
