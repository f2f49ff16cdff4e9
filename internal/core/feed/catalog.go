package feed

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// A page of a listing ends with the item that takes it to pageBytes, or after wire.MaxCatalogPage slots.
	pageBytes = 1 << 20
	// lapsedFor outlasts the 5 s for which a Kafka client may keep to a broker that it was given.
	lapsedFor = 6 * time.Second
	// longLapsedFor outlasts the 15 s for which librdkafka remembers a coordinator.
	longLapsedFor = 20 * time.Second
	// topicWork is what it costs to describe a topic, apart from its partitions.
	topicWork = 4
)

// Catalog answers a CatalogRequest.
func (f *Feed) Catalog(reader *Reader, cluster wire.ClusterID, self wire.NodeID, request *wire.CatalogRequest) {
	if refusal := checkCatalogRequest(request); refusal != nil {
		reader.refuse(request.ID, refusal)
		return
	}
	isWithheld := func() bool { return f.withholding.lowersEndsOf(request) }
	f.admitQuery(reader, request.ID, request.Linearizable, isWithheld, Footprint(request), func(q *query) {
		// The term is noted at the barrier. A later one would vouch for changes that this replica may not have applied.
		term, leader := f.node.Term(), f.node.Leader()
		listing := newListing(request)
		q.start = func() builder {
			b := &catalogBuilder{Feed: f, self: self, user: reader.User, request: request, slot: request.From, query: q, listing: listing}
			b.catalog = &wire.Catalog{
				ID: request.ID, Cluster: cluster, Term: term, Leader: leader, Listing: request.ListTopics || request.ListStreams,
				Founding: f.node.Founding(), Defaults: f.state.Topics.Defaults(),
			}
			return b.step
		}
	})
}

func checkCatalogRequest(request *wire.CatalogRequest) *wire.Result {
	switch {
	case len(request.Topics)+len(request.Txns) > wire.MaxCatalogTopics:
		return &wire.Result{Code: wire.TooLarge, Detail: fmt.Sprintf("a request names at most %d topics", wire.MaxCatalogTopics)}
	case request.ListTxns && (request.ListTopics || request.ListGroups || request.ListStreams || request.ListCursors || len(request.Txns) > 0):
		return &wire.Result{Code: wire.Invalid, Detail: "a listing of transactions goes with no other, and names none"}
	case len(request.Prefix) > wire.MaxNameBytes || len(request.FromName) > wire.MaxNameBytes:
		return &wire.Result{Code: wire.Invalid, Detail: fmt.Sprintf("a listing's prefix and page have at most %d bytes, as names do", wire.MaxNameBytes)}
	case request.ListTopics && request.ListGroups:
		return &wire.Result{Code: wire.Invalid, Detail: "a request lists topics or groups, but not both"}
	case request.ListStreams && (request.ListTopics || len(request.Topics) > 0), request.ListGroups && request.Group != "":
		return &wire.Result{Code: wire.Invalid, Detail: "a listing of streams takes the place of topics, and one of groups that of a group"}
	}
	return checkCursorsAsked(request)
}

// catalogBuilder puts a Catalog together one topic or group at a time: first the topics, then the groups.
type catalogBuilder struct {
	*Feed
	self    wire.NodeID
	user    string
	request *wire.CatalogRequest
	catalog *wire.Catalog
	query   *query
	listing *listing

	topicsDone, groupsDone, cursorsDone, txnsDone, doorsDone bool

	slot      uint64         // The next that a listing looks at.
	doorSlot  uint64         // The same, for seekTxnDoor.
	pageBytes int            // The size of a listing so far.
	offsets   int            // How many starts and ends the named topics have. Settings count by their size.
	described map[string]int // Where each named topic first appears in the catalog.
}

func (b *catalogBuilder) step() (work int, reply wire.Message) {
	switch request := b.request; {
	case b.offsets > wire.MaxCatalogOffsets:
		return 0, &wire.Result{ID: request.ID, Code: wire.TooLarge, Detail: "those topics have too many partitions: name fewer at a time"}
	case !b.topicsDone && b.listing != nil:
		return b.listStream()
	case !b.topicsDone:
		if rest := request.Topics[len(b.catalog.Topics):]; len(rest) > 0 && !b.state.Knows(rest[0]) {
			rowGate{b.Feed}.lacks(b.query, b.user, request.Topics)
			return len(request.Topics), awaitsRows
		}
		return b.describeTopic(), nil
	case !b.groupsDone && request.ListGroups:
		if (rowGate{b.Feed}).lacks(b.query, b.user, b.state.UnknownGroups(b.slot)) {
			return 0, awaitsRows
		}
		return b.listGroup(), nil
	case len(b.catalog.Txns) < len(request.Txns):
		return b.describeTxn(), nil
	case !b.txnsDone && request.ListTxns:
		return b.listTxn(), nil
	case !b.doorsDone && request.WithTxnDoor:
		return b.seekTxnDoor(), nil
	case !b.cursorsDone && request.ListCursors:
		return b.listCursor(), nil
	case !b.groupsDone && request.Group != "":
		if (rowGate{b.Feed}).lacks(b.query, b.user, b.state.UnknownToGroup(request.Group)) {
			return 0, awaitsRows
		}
		work = b.describeGroup()
	}
	if b.request.ListUsers {
		b.catalog.Users = b.state.Users.WithoutKeys()
	}
	return work + len(b.catalog.Users.All) + b.describeCursors() + b.describeCluster(), b.catalog
}

func (b *catalogBuilder) describeTopic() (work int) {
	catalog := b.catalog
	if len(catalog.Topics) == len(b.request.Topics) {
		b.topicsDone = true
		return 0
	}
	if b.described == nil {
		b.described = make(map[string]int)
	}
	name := b.request.Topics[len(catalog.Topics)]
	var view wire.TopicView
	if first, repeated := b.described[name]; repeated {
		view = catalog.Topics[first]
	} else {
		view = b.state.Topic(name)
		b.state.Withheld.LowerEnds(&view)
		b.described[name] = len(catalog.Topics)
		work = len(view.Ends)
	}
	catalog.Topics = append(catalog.Topics, view)
	b.offsets += view.Offsets() + view.Settings.Size()/8
	return topicWork + work
}

func (b *catalogBuilder) listGroup() (work int) {
	view, found := b.state.GroupAt(b.slot)
	if !found || b.endPageIfFull() {
		b.groupsDone = true
		return 0
	}
	b.slot++
	if view.Name != "" {
		b.catalog.Groups = append(b.catalog.Groups, view)
		b.pageBytes += view.Size()
	}
	return len(view.CommittedOffsets)
}

func (b *catalogBuilder) describeGroup() (work int) {
	committedOffsets, pending := b.state.CommittedOffsets(b.request.Group), b.state.Txns.PendingOffsets(b.request.Group)
	b.catalog.Groups = []wire.GroupView{{Name: b.request.Group, Group: wire.Group{CommittedOffsets: committedOffsets}, Pending: pending}}
	return len(committedOffsets) + len(pending)
}

// endPageIfFull notes where the next page begins if this one is full, and reports whether it is.
func (b *catalogBuilder) endPageIfFull() bool {
	full := b.pageBytes >= pageBytes || b.slot-b.request.From == wire.MaxCatalogPage
	if full {
		b.catalog.Next = b.slot
	}
	return full
}

func (b *catalogBuilder) describeCluster() (work int) {
	catalog, relays := b.catalog, slices.Clone(b.node.Tree().Neighbours())
	relays = slices.DeleteFunc(relays, func(relay wire.Member) bool { return relay.ID.IsEdge() }) // They have no Kafka door.
	catalog.Members = slices.Concat(b.node.Log().Membership().Members, relays)
	catalog.Alive = append(b.node.Roster.InTouch(), b.self)
	catalog.Lapsed = b.node.Roster.LapsedWithin(lapsedFor)
	if b.request.LongLapsed {
		catalog.Lapsed = b.node.Roster.LapsedWithin(longLapsedFor)
		catalog.Departed = b.node.Roster.DepartedWithin(longLapsedFor)
	}
	for _, relay := range relays {
		if b.node.Tree().HasFallenSilent(relay.ID) {
			catalog.Lapsed = append(catalog.Lapsed, relay.ID)
		} else {
			catalog.Alive = append(catalog.Alive, relay.ID)
		}
	}
	if b.request.WithProgress {
		catalog.Progress = b.progress()
	}
	if b.request.WithCoordinators {
		catalog.Coordinators = b.state.Coordinators
		for _, member := range b.node.Log().Membership().Members {
			catalog.Copied = append(catalog.Copied, b.node.Copied(member.ID))
		}
	}
	catalog.Zones = b.node.Tree().Zones()
	catalog.Stalled = b.node.Stalled() || b.freshness.hasLapsed(b.now)
	catalog.Readers = b.node.Readers()
	catalog.Entries = b.state.Entries()
	catalog.Rescues = b.state.Rescues
	catalog.Trimmed = b.state.Cleaning.Expired > 0
	catalog.Expires = len(b.state.Consents) > 0 || len(b.state.ArchiveTerms) > 0
	return len(catalog.Members)
}

func (b *catalogBuilder) progress() (ends []int64) {
	for _, member := range b.node.Log().Membership().Members {
		end := int64(-1)
		if member.ID == b.self || member.ID == b.catalog.Leader {
			end = int64(b.state.Entries())
		} else if entries, known := b.node.Roster.EntriesOf(member.ID); known {
			end = int64(min(entries, b.state.Entries()))
		}
		ends = append(ends, end)
	}
	return ends
}
