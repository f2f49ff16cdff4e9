package wire

// MaxCatalogTopics bounds the topics that one CatalogRequest names, and one page of a listing.
const MaxCatalogTopics = 1 << 14

// SampledStreams is few enough to list every second without holding up appends.
const SampledStreams = 256

// CatalogRequest asks a replica about the cluster and about some topics and groups.
type CatalogRequest struct {
	ID           RequestID
	Linearizable bool
	Topics       []string
	// ListTopics asks for a page of all topics instead, beginning at From. The first page begins at 0.
	ListTopics bool
	From       uint64
	Group      string // If not empty, asks for this group's bookmarks, but for those in deleted topics.
	ListGroups bool   // Asks for every group instead, whole.
	// ListStreams asks for the first SampledStreams streams instead of topics, each shown as a topic of one partition.
	ListStreams bool
}

// Catalog answers a CatalogRequest with figures from one instant.
type Catalog struct {
	ID      RequestID
	Cluster ClusterID
	Term    Term
	Leader  NodeID
	Members []Member // And after them, the relays.
	Alive   []NodeID // This replica, those that it is in touch with, and the relays.
	Readers []NodeID // Followers and relays that are fit to take readers. Only the leader knows them.
	Trimmed bool     // The retention rule has deleted entries, so a partition may begin later than its start.

	Listing bool        // It answers ListTopics.
	Topics  []TopicView // One for each that was named, in order, whether it exists or not.
	Next    uint64      // Where the next page of a listing begins, or 0 after the last.
	Groups  []GroupView
}

// TopicView is a topic, and where each of its partitions ends.
type TopicView struct {
	Name string
	Topic
	Ends   []Offset
	Denied bool // The user has no right to it, so it is shown as if it did not exist.
}

// Has reports whether the topic exists and has the partition.
func (v *TopicView) Has(partition int) bool { return 0 <= partition && partition < int(v.Partitions) }

// GroupView is a group and its name.
type GroupView struct {
	Name string
	Group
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
}

func (catalog *Catalog) Fields(c *Codec) {
	Uint(c, &catalog.ID)
	Uint(c, &catalog.Cluster)
	Uint(c, &catalog.Term)
	Uint(c, &catalog.Leader)
	List(c, &catalog.Members)
	Each(c, &catalog.Alive, Uint)
	Each(c, &catalog.Readers, Uint)
	c.Bool(&catalog.Trimmed)
	c.Bool(&catalog.Listing)
	List(c, &catalog.Topics)
	Uint(c, &catalog.Next)
	List(c, &catalog.Groups)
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
}
