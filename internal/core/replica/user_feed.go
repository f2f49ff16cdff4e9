package replica

import (
	"slices"
	"strings"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// The users are in the log, but a node cannot go by its own copy alone. A gateway has none, and that of a node with an empty,
// old or full disk would let a removed user in for as long as it is behind. So every node also subscribes to its source's users,
// and goes by whichever are from later in the log. It serves reads only while those are known to be current. Writes need no such
// care here, since the leader checks each against the users at its place in the log.

const (
	// maxSubscribers is more than the members and the visitors of one node.
	maxSubscribers = 512
	// keptVersions is how many versions a subscriber may be behind, and still be sent only what has changed.
	keptVersions = 16
	// usersLease is how long a node that is cut off goes on serving reads. It outlasts any election, and a machine's reboot.
	usersLease = 5 * time.Minute
)

// userFeed is a node's part in that. Without security it does nothing.
type userFeed struct {
	*parts

	latest  wire.Users
	asOf    wire.LogID
	roll    access.Roll
	earlier []wire.Users // Oldest first.

	leaseEnd time.Duration   // Zero until the node has heard in this run.
	told     access.Currency // As the driver was last told.
	toldAt   time.Duration
	isNew    bool // The driver has yet to be told of the latest.

	source      wire.NodeID
	askAt       time.Duration
	subscribers []*subscriber
}

type subscriber struct {
	proxy.Run
	has             wire.LogID
	heardAt, toldAt time.Duration
	isOwed          bool
	waiting         *wire.UsersReport // What it is owed, if that is too large to send yet.
}

func newUserFeed(p *parts) userFeed {
	return userFeed{parts: p, roll: access.NewRoll(wire.Users{}, p.config.FirstUsers)}
}

func (f *userFeed) isSecure() bool { return f.config.FirstUsers != nil }

func (f *userFeed) isCurrent() bool { return f.now < f.leaseEnd }

// freshFor allows a pause for each node between an edge and the leader to ask the next, and one to spare.
func (f *userFeed) freshFor() time.Duration { return 5 * f.pause() }

func (f *userFeed) currency() access.Currency {
	switch age := f.now + usersLease - f.leaseEnd; {
	case !f.isCurrent():
		return access.Unknown
	case age > f.freshFor() || f.node.Source() == 0:
		return access.Aging
	}
	return access.Fresh
}

func (f *userFeed) pause() time.Duration { return 10 * f.config.Timing.Heartbeat }

// refusalOfRead is nil unless the message asks for what only a user may see, and its sender may no longer be the one whom the door let in.
func (f *userFeed) refusalOfRead(admission wire.Admission, message wire.Message) *wire.Result {
	if !f.isSecure() {
		return nil
	}
	refusal := access.AccountChanged
	switch request := message.(type) {
	case *wire.ReadRequest:
		if refusal.ID = request.ID; request.ReadBack != nil {
			refusal.Code = wire.Busy // As in aimReadBack.
		}
	case *wire.EndRequest:
		refusal.ID = request.ID
	case *wire.CatalogRequest:
		refusal.ID = request.ID
	default:
		return nil
	}
	if !f.isCurrent() {
		wait, _ := f.node.Wait()
		refusal.Detail = strings.TrimSuffix("this node has not caught up with who the users are: "+wait.String(), ": ")
	} else if f.roll.Honours(admission) {
		return nil
	}
	return new(refusal)
}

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
			if s.has != body.Version {
				s.has, s.waiting = body.Version, nil
			}
			s.heardAt, s.isOwed = f.now, true
		}
	case *wire.UsersReport:
		if envelope.From != f.node.Source() {
			return
		}
		users, isKnown := f.version(body.Base)
		if !isKnown {
			return // It answers a query from long before the last change here.
		}
		if body.Version != body.Base {
			users = users.With(&body.Change, body.Version)
		}
		f.adopt(users, body.AsOf)
		f.confirm(time.Duration(body.AgeMillis) * time.Millisecond)
	}
}

// version finds the users of a recent version. There are none in the zero version, which also stands in for one that is not known.
func (f *userFeed) version(wanted wire.LogID) (users wire.Users, isKnown bool) {
	if wanted == f.latest.Version {
		return f.latest, true
	}
	if at := slices.IndexFunc(f.earlier, func(users wire.Users) bool { return users.Version == wanted }); at >= 0 {
		return f.earlier[at], true
	}
	return users, wanted == users.Version
}

func (f *userFeed) adopt(users wire.Users, asOf wire.LogID) {
	if asOf.Compare(f.asOf) <= 0 {
		return
	}
	if f.asOf = asOf; users.Version == f.latest.Version {
		return
	}
	f.earlier = append(f.earlier[max(len(f.earlier)+1-keptVersions, 0):], f.latest)
	f.latest, f.roll, f.isNew = users, access.NewRoll(users, f.config.FirstUsers), true
	f.askAt = f.now // So the source's next report builds on these.
	for _, s := range f.subscribers {
		s.isOwed, s.waiting = true, nil
	}
}

// confirm notes that a leader had no later users so long ago.
func (f *userFeed) confirm(ago time.Duration) { f.leaseEnd = max(f.leaseEnd, f.now-ago+usersLease) }

func (f *userFeed) advance() {
	if !f.isSecure() {
		return
	}
	if !f.state.IsHalfApplied() {
		f.adopt(f.state.Users, f.state.LogID)
	}
	// A node is proven by a commit from after its start. That shows nothing later on, but a leader steps down without a majority.
	isLevel := f.node.Standing() == wire.Proven && !f.lags() && !f.config.Node.IsGateway()
	if isLevel && f.leaseEnd == 0 || (isLevel || f.isCurrent()) && f.node.Accepting() {
		f.confirm(0)
	}
	if source := f.node.Source(); source != f.source || f.now >= f.askAt {
		f.source, f.askAt = source, f.now+f.pause()
		if !f.isCurrent() {
			f.askAt = f.now + f.config.Timing.Heartbeat
		}
		if source != 0 && source != f.config.Node {
			f.node.Send(source, &wire.UsersQuery{Version: f.latest.Version})
		}
		f.subscribers = slices.DeleteFunc(f.subscribers, func(s *subscriber) bool { return f.now-s.heardAt > 3*f.pause() })
	}
	if f.isCurrent() {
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
		if s.waiting == nil {
			base, _ := f.version(s.has)
			s.waiting = &wire.UsersReport{AsOf: f.asOf, Base: base.Version, Version: f.latest.Version, Change: f.latest.Since(base)}
		}
		report := s.waiting
		if users := len(report.Change.Put); f.now-s.toldAt < timePerUser*time.Duration(users) {
			continue
		} else if users > 0 {
			s.toldAt = f.now
		}
		report.AgeMillis = uint32((f.now + usersLease - f.leaseEnd).Milliseconds())
		s.isOwed, s.waiting = false, nil
		f.node.SendTo(s.Node, s.Incarnation, report)
	}
}

// news is for Effects.
func (f *userFeed) news() *KnownUsers {
	currency := f.currency()
	if !f.isNew && f.told == currency && (currency != access.Fresh || f.now-f.toldAt < f.pause()) {
		return nil
	}
	f.isNew, f.told, f.toldAt = false, currency, f.now
	return &KnownUsers{Users: f.latest, Currency: currency, FreshFor: f.freshFor()}
}

// KnownUsers is the users that a node should go by.
type KnownUsers struct {
	// Users has a zero Version if the log has none, as far as the node knows. Config.FirstUsers then stand in.
	wire.Users
	// When Currency turns Unknown, the driver must end its users' reads.
	Currency access.Currency
	// FreshFor is how long Fresh holds unless it is repeated. When a paused node wakes, its doors may run before its replica does.
	FreshFor time.Duration
}
