package wire

import (
	"bytes"
	"iter"
	"slices"
)

// MaxCatalogTopics bounds the topics that one CatalogRequest names. The Kafka door asks about all of a request's at once.
const MaxCatalogTopics = 1 << 15

// MaxCatalogPage bounds the items in one page of a listing.
const MaxCatalogPage = 1 << 14

// MaxCatalogOffsets bounds the starts and ends of partitions in one Catalog. A topic that is named twice counts twice.
const MaxCatalogOffsets = 1 << 20

// SampledStreams is few enough to list every second without holding up appends.
const SampledStreams = 256

// CatalogRequest asks a replica about the cluster and about some topics and groups.
type CatalogRequest struct {
	ID           RequestID
	Linearizable bool
	Topics       []string
	// ListTopics asks for a page of all topics instead, in the order of their names.
	ListTopics bool
	// A listing of topics or streams has those with a Prefix, and begins at FromName. Any other begins at From. Both are zero for the first page.
	Prefix, FromName string
	From             uint64
	visible          []string // Not encoded.
	Group            string   // If not empty, asks for this group's committed offsets, but for those in deleted topics.
	ListGroups       bool     // Asks for a page of whole groups instead, beginning at From. It cannot go with ListTopics.
	// ListStreams asks for a page of SampledStreams streams instead of topics, each shown as a topic of one partition.
	// With ListGroups it is only the first page.
	ListStreams bool
	// Cursors are those to describe. ListCursors asks for a page of them all instead, beginning at From.
	Cursors     []string
	ListCursors bool
	// Txns are transactional IDs of the user's to describe, WithStaged batches if there is only one. ListTxns asks for a page of them all.
	Txns                 []string
	WithStaged, ListTxns bool
	// ListUsers asks for all users, without their keys.
	ListUsers bool
	// WithProgress asks for Catalog.Progress.
	WithProgress bool
	// WithCoordinators asks for Catalog.Coordinators and Catalog.Copied.
	WithCoordinators bool
	// LongLapsed makes Catalog.Lapsed reach further back.
	LongLapsed bool
	// WithTxnDoor asks for Catalog.TxnDoor, for a client with this TxnDoor.Host.
	WithTxnDoor bool
	Host        uint32
	// EndsMayLag spares a linearizable request the wait for a transaction that is half published. It is never encoded.
	EndsMayLag bool
}

// OnlyNamesCursors reports whether the request asks about some cursors by name, and about nothing else.
func (r *CatalogRequest) OnlyNamesCursors() bool {
	bare := &CatalogRequest{ID: r.ID, Linearizable: r.Linearizable, Cursors: r.Cursors}
	return len(r.Cursors) > 0 && bytes.Equal(Marshal(nil, r), Marshal(nil, bare))
}

// EndOfName, which is in no name, ends a visible prefix that stands for one name alone.
const EndOfName = "\x00"

// SetVisible keeps a listing to the streams with these prefixes, unless they are nil.
func (r *CatalogRequest) SetVisible(prefixes []string) { r.visible = prefixes }

// Visible is the prefixes of the streams that a listing may look at.
func (r *CatalogRequest) Visible() []string {
	if r.visible == nil {
		return []string{""}
	}
	return r.visible
}

// Catalog answers a CatalogRequest. A large one is put together over some milliseconds: the figures of each topic and
// of each group are from one instant, and none is from before the Term and the Leader were noted.
type Catalog struct {
	ID       RequestID
	Cluster  ClusterID
	Founding Founding
	Term     Term
	Leader   NodeID
	Stalled  bool     // As in a Pong, or it has had no leader for some seconds. So the ends below are stale.
	Members  []Member // And after them, the relays.
	Progress []int64  // For each of those that is a replica, how many of the Entries it lately had, or -1 if that is not known.
	Alive    []NodeID // This replica, those that it is in touch with, and the relays that have not fallen silent.
	Zones    Zones
	Lapsed   []NodeID // Replicas that it was in touch with until a few seconds ago.
	Departed []NodeID // With LongLapsed, those that were members until a few seconds ago.
	Readers  []NodeID // Followers and relays that are fit to take readers, each as often as its weight. Only the leader knows them.
	Trimmed  bool     // The retention rule has deleted entries, so a partition may begin later than its start.
	Expires  bool     // The cluster is set to give up its oldest entries, whichever topics they belong to.

	// TxnDoor is the node of a recent ExtendTxnAt, in an open transaction of the user's that has a partition of the Topics
	// with no batch since the abort. Or it is 0.
	TxnDoor NodeID

	Rescues      Rescues
	Coordinators Coordinators
	Copied       []Position // For each replica among the Members, how much of the committed log it has. Only the leader knows.

	Listing  bool        // It answers ListTopics.
	Topics   []TopicView // One for each that was named, in order, whether it exists or not.
	Next     uint64      // Where the next page of a listing begins, or 0 after the last.
	NextName string      // The same, for topics and streams.
	Groups   []GroupView
	Cursors  []Cursor // One for each that was named, in order, whether it exists or not.
	Txns     []TxnView
	Users    Users
	Defaults Settings // For topics.
	Entries  Index    // Of the log, and no less than any of those cursors' positions.
}

// Size is about how much memory the catalog takes, and no less than its encoding.
func (catalog *Catalog) Size() int {
	const rescueBytes = 24
	size := catalog.Users.Size() + catalog.Defaults.Size() + rescueBytes*len(catalog.Rescues)
	for _, member := range catalog.Members {
		size += viewBytes + len(member.Addr) + len(member.Peer) + len(member.Kafka) + len(member.HTTP)
	}
	for i := range catalog.Topics {
		size += viewBytes + len(catalog.Topics[i].Name) + 8*catalog.Topics[i].Offsets() + catalog.Topics[i].Settings.Size()
	}
	for i := range catalog.Groups {
		size += catalog.Groups[i].Size()
	}
	for i := range catalog.Txns {
		size += catalog.Txns[i].Size()
	}
	for i := range catalog.Cursors {
		size += catalog.Cursors[i].Size()
	}
	return size
}

// viewBytes is about the fixed size of one item in a Catalog.
const viewBytes = 96

// TopicView is a topic, and where each of its partitions ends.
type TopicView struct {
	Name string
	Topic
	Ends []Offset
	// Inherits says that Catalog.Defaults hold for it, as Topic.WasCreated does of its row.
	Inherits bool
	Denied   bool // The user has no right to it, so it is shown as if it did not exist.
}

// Has reports whether the topic exists and has the partition.
func (v *TopicView) Has(partition int) bool { return 0 <= partition && partition < int(v.Partitions) }

// Lag is how many entries lie beyond a committed offset in this topic, if the topic has its partition.
func (v *TopicView) Lag(committedOffset CommittedOffset, floor Floor) (lag uint64, exists bool) {
	partition := int(committedOffset.Partition)
	if !v.Has(partition) {
		return 0, false
	}
	return uint64(floor.Between(max(Offset(max(committedOffset.Offset, 0)), v.Start(partition)), v.Ends[partition])), true
}

// Offsets is how many starts and ends the view holds.
func (v *TopicView) Offsets() int { return len(v.Starts) + len(v.Ends) }

// GroupView is a group and its name.
type GroupView struct {
	Name string
	Group
	Pending  []CommittedOffset // The partitions for which open transactions have staged one, in order.
	Censored bool              // It has more committed offsets, of topics that the user may not see.
}

// Unbegun yields the start and the lag of each partition of a group's topics that has entries, and no committed offset.
func Unbegun(committed []CommittedOffset, topics map[string]*TopicView, floor Floor) iter.Seq2[CommittedOffset, uint64] {
	return func(yield func(CommittedOffset, uint64) bool) {
		for i, some := range committed {
			topic := topics[some.Topic]
			if topic == nil || i > 0 && committed[i-1].Topic == some.Topic {
				continue
			}
			for partition := range topic.Partitions {
				first := CommittedOffset{Topic: some.Topic, Partition: partition, Offset: int64(topic.Start(int(partition)))}
				_, isBegun := slices.BinarySearchFunc(committed, first, CommittedOffset.Compare)
				if lag, _ := topic.Lag(first, floor); !isBegun && lag > 0 && !yield(first, lag) {
					return
				}
			}
		}
	}
}

// Size is about how much memory the view takes.
func (v *GroupView) Size() int {
	return viewBytes + len(v.Name) + v.size() + (&Group{CommittedOffsets: v.Pending}).size()
}

func (r *CatalogRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	c.Bool(&r.Linearizable)
	Each(c, &r.Topics, (*Codec).Text)
	c.Bool(&r.ListTopics)
	Uint(c, &r.From)
	c.Text(&r.Group)
	c.Bool(&r.ListGroups)
	c.Bool(&r.ListStreams)
	Each(c, &r.Cursors, (*Codec).Text)
	c.Flags(&r.ListCursors, &r.WithStaged, &r.ListTxns, &r.LongLapsed, &r.ListUsers, &r.WithProgress, &r.WithCoordinators, &r.WithTxnDoor)
	if r.WithTxnDoor {
		Uint(c, &r.Host)
	}
	Each(c, &r.Txns, (*Codec).Text)
	c.Text(&r.Prefix)
	c.Text(&r.FromName)
}

func (catalog *Catalog) Fields(c *Codec) {
	Uint(c, &catalog.ID)
	Uint(c, &catalog.Cluster)
	Uint(c, &catalog.Term)
	Uint(c, &catalog.Leader)
	c.Bool(&catalog.Stalled)
	List(c, &catalog.Members)
	Each(c, &catalog.Alive, Uint)
	catalog.Zones.Fields(c)
	Each(c, &catalog.Lapsed, Uint)
	Each(c, &catalog.Departed, Uint)
	Each(c, &catalog.Readers, Uint)
	c.Bool(&catalog.Trimmed)
	c.Bool(&catalog.Listing)
	List(c, &catalog.Topics)
	Uint(c, &catalog.Next)
	List(c, &catalog.Groups)
	Uint(c, &catalog.Founding)
	List(c, &catalog.Cursors)
	List(c, &catalog.Txns)
	Uint(c, &catalog.Entries)
	c.Text(&catalog.NextName)
	catalog.Users.Fields(c)
	Each(c, &catalog.Progress, Int)
	catalog.Coordinators.Fields(c)
	Each(c, &catalog.Copied, Uint)
	c.Bool(&catalog.Expires)
	Uint(c, &catalog.TxnDoor)
	List(c, (*[]Rescue)(&catalog.Rescues))
	if c.More() {
		List(c, (*[]Setting)(&catalog.Defaults))
		for i := range catalog.Topics {
			c.Bool(&catalog.Topics[i].Inherits)
		}
	}
}

func (v *TopicView) Fields(c *Codec) {
	c.Text(&v.Name)
	v.Topic.Fields(c)
	Each(c, &v.Ends, Uint)
	c.Bool(&v.Denied)
}

func (v *GroupView) Fields(c *Codec) {
	c.Text(&v.Name)
	v.Group.Fields(c)
	List(c, &v.Pending)
	c.Bool(&v.Censored)
}
