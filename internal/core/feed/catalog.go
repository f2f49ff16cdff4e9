package feed

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// A page of a listing ends with the item that takes it to pageBytes, or after wire.MaxCatalogTopics slots.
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
	f.admitQuery(reader, request.ID, request.Linearizable, Footprint(request), func(q *query) {
		// The term is noted at the barrier. A later one would vouch for changes that this replica may not have applied.
		term, leader := f.node.Term(), f.node.Leader()
		q.start = func() builder {
			b := &catalogBuilder{Feed: f, self: self, user: reader.User, request: request, slot: request.From}
			b.catalog = &wire.Catalog{
				ID: request.ID, Cluster: cluster, Term: term, Leader: leader, Listing: request.ListTopics || request.ListStreams,
				Founding: f.node.Founding(),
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

	topicsDone, groupsDone, cursorsDone, txnsDone bool

	slot      uint64         // The next that a listing looks at.
	pageBytes int            // The size of a listing so far.
	offsets   int            // How many starts and ends the named topics have. Settings count by their size.
	described map[string]int // Where each named topic first appears in the catalog.
}

func (b *catalogBuilder) step() (work int, reply wire.Message) {
	switch request := b.request; {
	case b.offsets > wire.MaxCatalogOffsets:
		return 0, &wire.Result{ID: request.ID, Code: wire.TooLarge, Detail: "those topics have too many partitions: name fewer at a time"}
	case !b.topicsDone && request.ListTopics:
		return b.listTopic(), nil
	case !b.topicsDone && request.ListStreams:
		return b.listStream(), nil
	case !b.topicsDone:
		return b.describeTopic(), nil
	case !b.groupsDone && request.ListGroups:
		return b.listGroup(), nil
	case len(b.catalog.Txns) < len(request.Txns):
		return b.describeTxn(), nil
	case !b.txnsDone && request.ListTxns:
		return b.listTxn(), nil
	case !b.cursorsDone && request.ListCursors:
		return b.listCursor(), nil
	case !b.groupsDone && request.Group != "":
		work = b.describeGroup()
	}
	return work + b.describeCursors() + b.describeCluster(), b.catalog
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
		b.described[name] = len(catalog.Topics)
		work = len(view.Ends)
	}
	catalog.Topics = append(catalog.Topics, view)
	b.offsets += view.Offsets() + view.Settings.Size()/8
	return topicWork + work
}

// listTopic leaves out the topic of the whole log, which is served only by name. Some clients match their patterns against
// internal topics too, and would get every record twice.
func (b *catalogBuilder) listTopic() (work int) {
	catalog := b.catalog
	name, found := b.state.StreamAt(b.slot)
	if !found || b.endPageIfFull() {
		b.topicsDone = true
		return 0
	}
	b.slot++
	view := b.state.Topic(name)
	if name != wire.WholeLogTopic && view.Partitions > 0 {
		catalog.Topics = append(catalog.Topics, view)
		b.pageBytes += len(name) + 8*view.Offsets() + view.Settings.Size()
	}
	return topicWork + len(view.Ends)
}

// listStream describes streams, whatever their names, as topics of one partition.
func (b *catalogBuilder) listStream() (work int) {
	catalog, slot, isPaged := b.catalog, uint64(len(b.catalog.Topics)), !b.request.ListGroups
	if isPaged {
		slot += b.request.From
	}
	name, found := b.state.StreamAt(slot)
	if !found || len(catalog.Topics) == wire.SampledStreams {
		if found && isPaged {
			catalog.Next = slot
		}
		b.topicsDone = true
		return 0
	}
	ends := []wire.Offset{b.state.Stream(name).End.Offset}
	catalog.Topics = append(catalog.Topics, wire.TopicView{Name: name, Topic: wire.Topic{Partitions: 1}, Ends: ends})
	return topicWork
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
	return len(view.Bookmarks)
}

func (b *catalogBuilder) describeGroup() (work int) {
	bookmarks, pending := b.state.Bookmarks(b.request.Group), b.state.PendingBookmarks(b.request.Group)
	b.catalog.Groups = []wire.GroupView{{Name: b.request.Group, Group: wire.Group{Bookmarks: bookmarks}, Pending: pending}}
	return len(bookmarks) + len(pending)
}

// endPageIfFull notes where the next page begins if this one is full, and reports whether it is.
func (b *catalogBuilder) endPageIfFull() bool {
	full := b.pageBytes >= pageBytes || b.slot-b.request.From == wire.MaxCatalogTopics
	if full {
		b.catalog.Next = b.slot
	}
	return full
}

func (b *catalogBuilder) describeCluster() (work int) {
	catalog, relays := b.catalog, b.node.Tree().Neighbours()
	catalog.Members = slices.Concat(b.node.Log().Membership().Members, relays)
	catalog.Alive = append(b.node.InTouch(), b.self)
	catalog.Lapsed = b.node.LapsedWithin(lapsedFor)
	if b.request.LongLapsed {
		catalog.Lapsed = b.node.LapsedWithin(longLapsedFor)
	}
	for _, relay := range relays {
		catalog.Alive = append(catalog.Alive, relay.ID)
	}
	catalog.Stalled = b.node.Stalled()
	catalog.Readers = b.node.Readers()
	catalog.Entries = b.state.Entries()
	catalog.Trimmed = b.state.Cleaning.Expired > 0
	return len(catalog.Members)
}
